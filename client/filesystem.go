package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
)

// FileSystem is a handle on one file system, with the credentials of one caller. It needs no Close.
type FileSystem struct {
	state       *fileSystemState
	credentials pb.Credentials
	// protectedInodes is set by WithProtectedInodes.
	protectedInodes []uint64
	options         requestOptions
}

// fileSystemState is shared by all handles that one client has on a file system.
type fileSystemState struct {
	client *Client
	// clusterID is zero in the state of a snapshot.
	clusterID, id uint64
	name          string
	// snapshot and live are set only in the state of a snapshot, which has no hints and no sessions.
	snapshot  Snapshot
	live      *fileSystemState
	route     atomic.Pointer[route.Table]
	isDeleted atomic.Bool
	// announcedVersion is the highest route version that a response has shown since the last refresh.
	announcedVersion atomic.Uint64
	indexSnapshot    atomic.Pointer[indexSnapshot]
	hints            hintTable
	lookups          lookupTable
	removals         removalTable
	creations        creationTable
	// walkTurn is held by the one call that walks without hints because its edges could not be verified.
	walkTurn chan struct{}
	acls     atomic.Pointer[aclCache]
	// checksEdges is set once a response has shown that the cluster has version 3.
	checksEdges atomic.Bool
	// routeFetches has the addresses for which askServer has a request pending.
	routeFetches sync.Map

	mutex          sync.Mutex
	refresh        refreshState
	sessions       map[uint64]*session  // by partition id
	retained       map[uint64]retention // by inode number
	retentionLocks sync.Map             // has the inode numbers of tryLockRetention
	retainedTimer  *time.Timer          // nil while retained is empty
}

func newFileSystem(state *fileSystemState, credentials Credentials) *FileSystem {
	return &FileSystem{
		state:       state,
		credentials: pb.Credentials{Uid: credentials.UID, Gid: credentials.GID, Groups: credentials.Groups},
	}
}

// Name returns the name of the file system.
func (f *FileSystem) Name() string { return f.state.name }

// ID returns the id of the file system, which its cluster never reuses.
func (f *FileSystem) ID() uint64 { return f.state.id }

// VolumeID returns a text without spaces that is equal for two handles of [Client.OpenFileSystem] only if they have the same cluster,
// file system and snapshot, and so the same inodes.
func (f *FileSystem) VolumeID() string {
	return fmt.Sprintf("%x/%x/%x", cmp.Or(f.state.live, f.state).clusterID, f.state.id, f.SnapshotID())
}

// RouteVersion returns the version of the client's route. It never decreases.
func (f *FileSystem) RouteVersion() uint64 { return f.state.route.Load().Version() }

// Credentials returns the credentials of the calls through f. The caller must not modify Groups.
func (f *FileSystem) Credentials() Credentials {
	return Credentials{UID: f.credentials.Uid, GID: f.credentials.Gid, Groups: f.credentials.Groups}
}

// WithCredentials returns a handle whose calls are made with other credentials. It shares everything
// else with f, and costs one small allocation.
func (f *FileSystem) WithCredentials(credentials Credentials) *FileSystem {
	other := newFileSystem(f.state, credentials)
	other.protectedInodes, other.options = f.protectedInodes, f.options
	return other
}

// StatFS returns the size of the file system. It asks the managers.
func (f *FileSystem) StatFS(ctx context.Context) (usage Usage, err error) {
	c := f.state.client
	err = c.callManagers(ctx, false, func(ctx context.Context) error {
		info, err := c.managers.GetFileSystem(ctx, f.state.name)
		if errors.Is(err, syscall.ENOENT) {
			return errFileSystemDeleted
		}
		if err != nil {
			return err
		}
		if info.Id != f.state.id {
			return errFileSystemDeleted
		}
		usage = Usage{InodeCount: info.InodeCount, InodeQuota: info.Settings.GetInodeQuota(), MetadataBytes: info.SizeBytes, PartitionCount: int(info.PartitionCount)}
		return nil
	})
	return usage, wrapPathError("statfs", f.state.name, err)
}

// operation is the state of one call of the public API, which may take several requests.
type operation struct {
	*fileSystemState
	ctx         context.Context
	credentials *pb.Credentials
	// protectedInodes and options are those of the FileSystem.
	protectedInodes []uint64
	options         requestOptions
	// symlinkCount counts the symbolic links followed in the current path.
	symlinkCount int
	// isRepeatable is set inside runWithHints, and usesHints too until the call has had too many refusals.
	isRepeatable, usesHints bool
	// sharesLookups is not set in a batch, which would wait once for each element.
	sharesLookups bool
	edges         assumedEdges
	// needsEntryParent makes walk look up the last component by itself, and set entryParent to its directory.
	// entryParent is zero otherwise, and for a cached entry.
	needsEntryParent bool
	entryParent      uint64
	// defersNameClaim is set for a link. It keeps its age at its coordinator, and would lose that while it waited for a claim.
	defersNameClaim bool
	// entryTarget is the target of the symbolic link that walk has returned, if its lookup had it.
	entryTarget []byte
	// hasMetSilentServer shortens the wait for each further one.
	hasMetSilentServer bool
	// hasCheckedRoute is set once findNewerRoute has asked for the route, so that a batch waits for that only once.
	hasCheckedRoute bool
	// lastParent is reused for the next path with the same parent, in a rename or a batch.
	lastParent resolvedParent
	// failures holds the partitions on which the call has given up, so that a batch waits for each only once.
	failures map[uint64]error
	// hasAbandonedDeferred is set once a leader has deferred a request for the whole timeout. The later requests of a
	// batch are still sent, but not repeated if they are deferred too.
	hasAbandonedDeferred bool
	// hasMetEarlierVersion is set once a server that knows no cluster version 4 has answered a mutation.
	hasMetEarlierVersion bool
	// isBatch is set for a call with several mutations.
	isBatch bool
}

func (o *operation) getSilenceTimeout() time.Duration {
	if o.hasMetSilentServer {
		return router.RepeatedSilenceTimeout
	}
	return router.SilenceTimeout
}

func (f *FileSystem) newOperation(ctx context.Context) operation {
	return operation{fileSystemState: f.state, ctx: ctx, credentials: &f.credentials, protectedInodes: f.protectedInodes, options: f.options}
}
