package client

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// logPosition is an applied index that a response has shown, with its pb.Response.RecoveryCount.
type logPosition struct {
	index, recoveryCount uint64
	// isFromListing is set if the response belongs to the page that is being read. See pb.Read.AcceptsFormerAttributes.
	isFromListing bool
}

// indexSnapshot is an immutable map from partition ids to applied indexes that responses have shown.
type indexSnapshot map[uint64]logPosition

// getIndexSnapshot must precede the lookups whose names a condition covers.
func (s *fileSystemState) getIndexSnapshot() indexSnapshot {
	if snapshot := s.indexSnapshot.Load(); snapshot != nil {
		return *snapshot
	}
	return nil
}

// updateIndexSnapshot records the index of a partition that has refused a condition. It is lower after a
// recovery, and a lower index is always safe. It requires s.mutex.
func (s *fileSystemState) updateIndexSnapshot(partitionID uint64, response *pb.Response) {
	position := logPosition{index: response.AppliedIndex, recoveryCount: response.RecoveryCount}
	if current := s.getIndexSnapshot(); response.Status == pb.Status_STATUS_INDIRECT && position != current[partitionID] {
		next := make(indexSnapshot, len(current)+1)
		maps.Copy(next, current)
		next[partitionID] = position
		s.indexSnapshot.Store(&next)
	}
}

// addNameCondition makes a request by inode number fail with errIndirect if the inode has lost name since its lookup,
// which indexes must precede. It is called once for each inode of the request. parent is the directory of name, or zero for any.
func (x *exchange) addNameCondition(indexes indexSnapshot, parent uint64, name string) {
	if (lastComponent{name: name}).isSpecial() {
		return
	}
	x.conditionIndexes, x.condition.NameHashes = indexes, append(x.condition.NameHashes, uint32(inode.HashName([]byte(name)))^inode.HashParent(parent))
	x.read.Condition, x.mutation.Condition = &x.condition, &x.condition
}

// resolvedInode is the inode of a path. The name of its entry is the last component that was looked up, if any.
type resolvedInode struct {
	DirEntry
	// indexes precedes that lookup.
	indexes indexSnapshot
	// parent is the directory of that component, or zero.
	parent uint64
}

func newNumberedInode(number uint64) resolvedInode {
	return resolvedInode{DirEntry: DirEntry{Inode: number}}
}

// setInodeRead is setRead on the condition that target still has its name.
func (x *exchange) setInodeRead(kind pb.ReadKind, target resolvedInode, path string) *pb.Read {
	x.addNameCondition(target.indexes, target.parent, target.name)
	return x.setRead(kind, target.Inode, path)
}

// setInodeMutation is setMutation on the condition that target still has its name.
func (x *exchange) setInodeMutation(kind pb.MutationKind, target resolvedInode, name string) *pb.Mutation {
	x.addNameCondition(target.indexes, target.parent, target.name)
	return x.setMutation(kind, target.Inode, name)
}

// nameClaim makes the replacements of a name wait for one lookup and one request by number. Safety does not depend on it.
type nameClaim struct {
	// callID is zero until the first claim.
	callID, parent uint64
	name           string
	// repetitionTime is when the last lookup began.
	repetitionTime time.Duration
}

// claimName returns once name is claimed for twice the duration of the last repetition, or that has failed.
func (o *operation) claimName(claim *nameClaim, parent uint64, name string) {
	if parent == 0 || o.snapshot.id != 0 || o.client.getClusterVersion() < schema.Version4 {
		return
	}
	claim.callID, claim.parent, claim.name = cmp.Or(claim.callID, rand.Uint64()|1), parent, name
	o.sendClaim(claim, 2*(o.client.clock.Now()-claim.repetitionTime)+time.Millisecond)
}

func (o *operation) releaseName(claim *nameClaim) {
	if claim.callID != 0 {
		o.sendClaim(claim, 0)
	}
}

// sendClaim ignores failures: the next lookup reports them, and a claim expires.
func (o *operation) sendClaim(claim *nameClaim, duration time.Duration) {
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	read := x.setRead(pb.ReadKind_READ_KIND_CLAIM_NAME, claim.parent, claim.name)
	read.StartOffset, read.Limit = claim.callID, uint32(duration.Milliseconds())
	if duration > 0 {
		_ = o.execute(x)
	} else if o.send(x, false) == nil { // The result of the call must not wait for a lost partition.
		_, _ = o.waitForSearch(x, x.search.StartedAt()+router.SilenceTimeout)
	}
}

// readBeforeDeletion repeats a read that has failed with cause, and returns what target had just before it lost its name, if it has been
// deleted since the lookup. Otherwise it returns cause. A name that gets a new inode within each round trip would starve the call.
func (o *operation) readBeforeDeletion(kind pb.ReadKind, target resolvedInode, cause error, decode func(*exchange) error) error {
	if target.parent == 0 || o.options.includesContents || !errors.Is(cause, errIndirect) && !errors.Is(cause, syscall.ESTALE) {
		return cause
	}
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setInodeRead(kind, target, "").UsesRemovalHistory = true
	if x.read.Condition == nil || o.execute(x) != nil {
		return cause
	}
	return decode(x)
}

// readTarget returns the target of a symbolic link, which never changes.
func (o *operation) readTarget(link resolvedInode) ([]byte, error) {
	target, err := o.readValue(pb.ReadKind_READ_KIND_READ_LINK, link.Inode, "")
	err = o.readBeforeDeletion(pb.ReadKind_READ_KIND_READ_LINK, link, err, func(x *exchange) error {
		target = x.response.Value
		return nil
	})
	return target, err
}
