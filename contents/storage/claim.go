package storage

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	markerPrefix = "generations/"
	// markerLifetime is far longer than the time from the creation of a marker to its publication.
	markerLifetime = 7 * 24 * time.Hour

	monitorInterval = 3 * time.Second
	// bucketMonitorInterval is longer, since each check costs a bucket three requests for the same few keys.
	bucketMonitorInterval = 30 * time.Second
	monitorTimeout        = 10 * time.Second
)

// claim is the value of inode.ClaimXattr. Each one names a new marker, an empty object, so a directory that lacks the marker
// is a copy from before the claim.
type claim struct {
	Owner         ownerID `json:"owner"`
	OwnerSequence uint64  `json:"owner_sequence,omitempty"`
	// Generation increases when a writable store is opened, and when the last one is closed.
	Generation uint64 `json:"generation"`
	// Marker is empty in a claim by a mount of an earlier release.
	Marker    string `json:"marker,omitempty"`
	IsMounted bool   `json:"is_mounted"`
	// DataDirectory is the URL, or the path on the machine that made the claim.
	DataDirectory string `json:"data_directory,omitempty"`
	// DirectoryInode is the inode number of the store's directory, or zero. A copy by hard links keeps those of all files.
	DirectoryInode uint64 `json:"directory_inode,omitempty"`
	// AdoptionGeneration is only in a claim by a mount of an earlier release.
	AdoptionGeneration uint64 `json:"adoption_generation,omitempty"`
}

// fetchClaim returns the zero value if the file system has no claim.
func fetchClaim(ctx context.Context, fileSystem *client.FileSystem) (published claim, _ error) {
	encoded, err := fileSystem.GetXattr(ctx, "/", inode.ClaimXattr)
	if errors.Is(err, syscall.ENODATA) {
		return published, nil
	} else if err != nil {
		return published, err
	}
	if err := json.Unmarshal(encoded, &published); err != nil {
		return published, fmt.Errorf("parse extended attribute %s of the root: %w", inode.ClaimXattr, err)
	}
	return published, nil
}

// Location says where the contents of a file system are.
type Location struct {
	// StoreID is the name of its subdirectory in a data directory. It is empty if the file system has no store.
	StoreID string
	// DataDirectory is the path or the URL that the last writer has used, or empty. After a load it is that of the dumped file system.
	DataDirectory string
	// IsOwner is false after a load, until a writer has opened the store.
	IsOwner bool
	// IsUpgraded is false for [ErrNotUpgraded].
	IsUpgraded bool
}

// FetchLocation needs the credentials of root.
func FetchLocation(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem) (Location, error) {
	id, err := fetchStoreID(ctx, fileSystem)
	if errors.Is(err, syscall.ENODATA) {
		return Location{}, nil
	} else if err != nil {
		return Location{}, err
	}
	info, err := cluster.Admin().GetFileSystem(ctx, fileSystem.Name())
	if err != nil {
		return Location{}, err
	}
	published, err := fetchClaim(ctx, fileSystem)
	return Location{id.name, published.DataDirectory, published.Owner == ownerID{info.ClusterId, fileSystem.ID()}, id.isUpgraded}, err
}

// publishClaim follows previous. It fails with an error that isFull if the storage or the root's partition is full.
func (s *Store) publishClaim(ctx context.Context, previous claim, ownerSequence uint64, isMounted bool) error {
	next := claim{Owner: s.identity, OwnerSequence: ownerSequence, Generation: previous.Generation + 1, IsMounted: isMounted, DataDirectory: s.config.DataDirectory}
	next.DirectoryInode = s.directoryInode
	next.Marker = fmt.Sprintf("%s%016x-%s", markerPrefix, next.Generation, rand.Text())
	encoded, err := json.Marshal(next)
	if err == nil {
		err = s.objects.PutObject(ctx, next.Marker)
	}
	if err == nil {
		err = s.fileSystem.SetXattr(ctx, "/", inode.ClaimXattr, encoded, 0)
	}
	if err == nil {
		s.published.Store(&next)
	}
	return err
}

// renewClaim follows a successful VerifyOwner. Full storage must not prevent the mount through which files are deleted.
func (s *Store) renewClaim(ctx context.Context, isMounted bool) error {
	published := *s.published.Load()
	if err := s.publishClaim(ctx, published, published.OwnerSequence, isMounted); !isFull(err) {
		return err
	}
	return nil
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// hasMarker reports whether the directory is at least as recent as published.
func (s *Store) hasMarker(ctx context.Context, published claim) (bool, error) {
	if published.Marker == "" {
		return true, nil
	}
	return hasObject(ctx, s.objects, published.Marker)
}

// hasReachedClaim is hasMarker for the claim in a dump, whose marker may have expired. All earlier ones have then expired too. A
// later marker alone proves nothing, since another file system may have written it.
func (s *Store) hasReachedClaim(ctx context.Context, published claim) (bool, error) {
	if isCurrent, err := s.hasMarker(ctx, published); isCurrent || err != nil {
		return isCurrent, err
	}
	lowest, highest, err := s.findGenerationRange(ctx)
	return err == nil && highest > 0 && lowest > published.Generation, err
}

// findGenerationRange returns the lowest and the highest generation of the markers. highest is zero if there is none.
func (s *Store) findGenerationRange(ctx context.Context) (lowest, highest uint64, _ error) {
	lowest = math.MaxUint64
	for info, err := range s.objects.ListObjects(ctx, markerPrefix) {
		if err != nil {
			return 0, 0, err
		}
		var generation uint64
		if _, err := fmt.Sscanf(info.Key, markerPrefix+"%x-", &generation); err == nil {
			lowest, highest = min(lowest, generation), max(highest, generation)
		}
	}
	return lowest, highest, nil
}

// DeleteExpiredMarkers deletes the small objects that record former generations of the store.
func (s *Store) DeleteExpiredMarkers(ctx context.Context) error {
	if err := s.VerifyOwner(ctx); err != nil {
		return err
	}
	current, modifyTimes := s.published.Load().Marker, map[string]time.Time{}
	for info, err := range s.objects.ListObjects(ctx, markerPrefix) {
		if err != nil {
			return err
		}
		modifyTimes[info.Key] = info.ModifyTime
	}
	// They expire in the order of their generations, for hasReachedClaim.
	for _, key := range slices.Sorted(maps.Keys(modifyTimes)) {
		if key >= current || modifyTimes[current].Sub(modifyTimes[key]) <= markerLifetime {
			break
		}
		if err := s.DeleteObject(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// VerifyOwner fails if another file system has adopted the store since [Open], if the data directory has been rolled back or
// replaced by a copy, and if the storage or the root's partition does not respond.
func (s *Store) VerifyOwner(ctx context.Context) error {
	published, err := fetchClaim(ctx, s.fileSystem)
	if err != nil {
		return err
	}
	if err := s.verifyDirectory(ctx, published); err == nil {
		return nil
	}
	// A later claim may have let the marker expire.
	if published, err = fetchClaim(ctx, s.fileSystem); err != nil {
		return err
	}
	return s.verifyDirectory(ctx, published)
}

// verifyDirectory is the part of VerifyOwner that reads the storage.
func (s *Store) verifyDirectory(ctx context.Context, published claim) error {
	if published.Owner == s.identity {
		s.published.Store(&published)
	} else if known := s.published.Load(); known != nil {
		published = *known // A recovery has lost the claim.
	}
	startTime := time.Now()
	record, err := readOwnerRecord(ctx, s.objects)
	conflict := ""
	switch {
	case err != nil:
	case published.Owner == s.identity && s.id.isUpgraded && record.sequence == 0:
		err = fmt.Errorf("%w: %s has no owner record", object.ErrNoRoot, s.Directory()) // It may be the mount point of its storage.
	case published.Owner == s.identity && s.id.isUpgraded:
		conflict, err = s.findOwnConflict(ctx, published, record)
	default:
		err = s.directory.checkStore(ctx, s.id.name)
	}
	if conflict != "" {
		err = fmt.Errorf("data directory %q %w file system %q any more: %s", s.config.DataDirectory, ErrRefused, s.fileSystem.Name(), conflict)
	}
	if err == nil {
		err = s.answerProbes(ctx, record.probeKeys)
	}
	if err == nil {
		s.verificationTime.Store(&startTime)
	}
	if ctx.Err() == nil {
		s.failure.Store(&err)
	}
	return err
}

func (s *Store) getMonitorInterval() time.Duration {
	if s.IsBucket() && s.Check() == nil && s.CheckResponses(0) == nil {
		return bucketMonitorInterval
	}
	return monitorInterval
}

func (s *Store) runMonitor(ctx context.Context) {
	for clock.Sleep(ctx, s.getMonitorInterval()) == nil {
		previous := s.Check()
		s.monitorOnce(ctx)
		if err := s.Check(); err != nil && previous == nil && ctx.Err() == nil {
			s.config.Logger.Error("the data directory has failed; no write is committed until it is back", "error", err)
		} else if err == nil && previous != nil {
			s.config.Logger.Info("the data directory is back")
		}
	}
}

func (s *Store) monitorOnce(ctx context.Context) {
	requestContext, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	published, err := fetchClaim(requestContext, s.fileSystem)
	// During an outage of the cluster, the storage is compared with the last known claim.
	if s.verifyDirectory(ctx, published) != nil || err != nil || s.config.IsReadOnly {
		return
	}
	// The close of another store can overlap the opening of this one, and a recovery can lose both attributes.
	if published.Owner != s.identity || !published.IsMounted {
		if _, err = s.publishStoreID(requestContext, s.id); err == nil {
			err = s.renewClaim(requestContext, true)
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot record the use of the data directory; retrying", "error", err)
		}
	}
}
