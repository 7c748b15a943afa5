package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	// maxClaimAttempts and claimRetryDelay let another process finish its owner record, or its test of the mount lock.
	maxClaimAttempts = 10
	claimRetryDelay  = 100 * time.Millisecond

	partitionParallelism = 16
)

// errConcurrentClaim means that another process may be changing the owner.
var errConcurrentClaim = errors.New("another process is claiming or upgrading it")

// inspection is what a file system and a directory have recorded of each other.
type inspection struct {
	published claim
	record    ownerRecord
	current   fingerprint
	// isOtherDirectory is set if the claim was made in a directory with another inode number.
	isOtherDirectory bool
	// isOverridden is set if the adoption token has overridden a conflict.
	isOverridden bool
}

// isCopy also covers a copy by hard links, which changes only the time of the fingerprint.
func (i *inspection) isCopy() bool {
	return i.current.isCopyOf(i.record.Fingerprint) || i.isOtherDirectory && i.current.ChangeTime != i.record.Fingerprint.ChangeTime
}

// inspectStore fails with ErrRefused if the file system must not use the directory.
func (s *Store) inspectStore(ctx context.Context) (i inspection, err error) {
	// The storage is read later, because a writer changes the two in the opposite order.
	if i.published, err = fetchClaim(ctx, s.fileSystem); err != nil {
		return i, err
	}
	if i.record, err = readOwnerRecord(ctx, s.objects); err != nil {
		return i, err
	}
	if i.current, err = s.directory.readFingerprint(ctx, s.id.name); err != nil {
		return i, err
	}
	i.isOtherDirectory = i.published.DirectoryInode != 0 && i.published.DirectoryInode != s.directoryInode
	conflict, err := s.findConflict(ctx, &i)
	if i.isOverridden = conflict != ""; err != nil || conflict == "" {
		return i, err
	}
	token := fmt.Sprintf("%x-%d-%d-%d", s.identity.ClusterID, s.identity.FileSystemID, i.record.sequence, i.published.Generation)
	if s.config.AdoptionToken == token {
		return i, nil
	}
	return i, fmt.Errorf("data directory %q %w file system %q: %s. If this directory is the right one, and no other "+
		"file system needs it, run mount, gc, fs upgrade-contents or a sync into it once with --adopt-data-dir %s", s.config.DataDirectory, ErrRefused, s.fileSystem.Name(), conflict, token)
}

// findConflict returns the reason why the file system must not use the directory, or an empty string.
func (s *Store) findConflict(ctx context.Context, i *inspection) (string, error) {
	const copiedInUse = "it may be a stale copy, since it was copied before every mount had ended, or from a bucket"
	switch isClaimed := i.published.Owner == s.identity; {
	case !s.id.isUpgraded && i.record.sequence == 0:
		if conflict, err := s.findFormerConflict(ctx, i); conflict != "" || err != nil || i.record.Owner == (ownerID{}) {
			return conflict, err
		} else if i.record.Owner == s.identity && i.isCopy() && i.record.IsMounted {
			return copiedInUse, nil
		}
	case isClaimed:
		if conflict, err := s.findOwnConflict(ctx, i.published, i.record); conflict != "" || err != nil {
			return conflict, err
		} else if i.isCopy() && i.published.IsMounted {
			return copiedInUse, nil
		}
	case i.record.Owner == ownerID{}:
		return "its owner record is absent or damaged", nil
	case i.record.Owner != s.identity:
		if isCurrent, err := s.hasReachedClaim(ctx, i.published); !isCurrent {
			return "it is a copy from before the dump, and may lack contents", err
		}
	}
	// Objects never change, so a reader does no harm to their owner.
	if i.record.Owner == s.identity || s.config.IsReadOnly && (s.id.isUpgraded || i.isCopy()) {
		return "", nil
	}
	conflict, err := findExistingOwner(ctx, s.cluster, s.identity.ClusterID, i.record.Owner)
	if conflict != "" && i.isCopy() {
		conflict += ", unless it is a copy; nothing tells a copy from the same storage under another name or protocol"
	}
	return conflict, err
}

// findOwnConflict is findConflict for a file system that has owned its store.
func (s *Store) findOwnConflict(ctx context.Context, published claim, record ownerRecord) (string, error) {
	switch {
	case record.sequence == 0 || record.Owner == ownerID{}:
		return "its owner record is absent or damaged", nil
	case record.Owner != s.identity:
		return "it belongs to another file system", nil
	}
	if isCurrent, err := s.hasMarker(ctx, published); isCurrent || err != nil {
		return "", err
	}
	return fmt.Sprintf("it is a stale copy, or was rolled back: it lacks generation %d", published.Generation), nil
}

// findExistingOwner is findConflict for the directory that owner uses. The certificate need not cover that file system.
func findExistingOwner(ctx context.Context, cluster *client.Client, clusterID uint64, owner ownerID) (string, error) {
	if owner.ClusterID != clusterID {
		return fmt.Sprintf("it belongs to a file system of cluster %x, which may still exist", owner.ClusterID), nil
	}
	_, err := cluster.Admin().GetRoute(ctx, owner.FileSystemID, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if errors.Is(err, fs.ErrPermission) {
		err = nil
	}
	return fmt.Sprintf("it belongs to the file system with id %d, which still exists", owner.FileSystemID), err
}

// claimStore is the part of Open for an upgraded store.
func (s *Store) claimStore(ctx context.Context) (err error) {
	if s.config.IsReadOnly {
		_, err = s.inspectStore(ctx)
		return err
	}
	if err := errors.Join(s.directory.prepareWrites(ctx, s.id.name), s.openMountLock()); err != nil {
		return err
	}
	for attempt := 1; ; attempt++ {
		if err = s.tryClaim(ctx); err == nil {
			return s.registerWriter(ctx)
		} else if !errors.Is(err, errConcurrentClaim) || attempt == maxClaimAttempts || clock.Sleep(ctx, claimRetryDelay) != nil {
			return err
		}
	}
}

func (s *Store) tryClaim(ctx context.Context) error {
	// Storage without locks is no error here. It only makes each copy need an adoption.
	if errors.Is(s.tryMountLock(syscall.LOCK_SH), syscall.EAGAIN) {
		return fmt.Errorf("data directory %q: %w", s.config.DataDirectory, errConcurrentClaim)
	}
	i, err := s.inspectStore(ctx)
	if errors.Is(err, ErrRefused) && i.record.sequence > 0 && i.record.Owner == (ownerID{}) {
		return fmt.Errorf("%w (unless %w)", err, errConcurrentClaim)
	} else if err != nil {
		return err
	}
	if i.isOverridden {
		if err := s.checkNoWriters(ctx); err != nil {
			return err
		}
	}
	if err := s.becomeOwner(ctx, &i); err != nil {
		return err
	}
	if i.published.Owner == s.identity && i.published.OwnerSequence == i.record.sequence {
		s.published.Store(&i.published)
		return s.renewClaim(ctx, true)
	}
	if i.record.IsAdoption {
		if err := ControlPartitions(ctx, s.fileSystem, client.ContentsControl{Upgrade: true, StartHistory: true}); err != nil {
			return fmt.Errorf("adopt data directory %q: %w", s.config.DataDirectory, err)
		}
	}
	// The former owner has continued after the dump or the state to which a recovery has returned.
	_, highest, err := s.findGenerationRange(ctx)
	if err != nil {
		return err
	}
	i.published.Generation = max(i.published.Generation, highest)
	return s.publishClaim(ctx, i.published, i.record.sequence, true)
}

// becomeOwner adds an owner record, unless the highest one names this file system and this directory.
func (s *Store) becomeOwner(ctx context.Context, i *inspection) error {
	isAdoption := i.isOverridden || i.record.Owner != s.identity && i.record.Owner != ownerID{}
	if !isAdoption && !i.isCopy() && i.record.sequence > 0 {
		return nil
	}
	// An adoption that was interrupted before its claim is still due.
	isAdoption = isAdoption || i.record.IsAdoption && (i.published.Owner != s.identity || i.published.OwnerSequence != i.record.sequence)
	// Competing processes choose the same sequence. The claim of a stale directory's successor may have it too, and must not count.
	i.record = ownerRecord{Owner: s.identity, FileSystemName: s.fileSystem.Name(), Fingerprint: i.current, IsAdoption: isAdoption, sequence: i.record.sequence + 1}
	i.published.OwnerSequence = 0
	err := putOwnerRecord(ctx, s.objects, i.record)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("data directory %q: %w", s.config.DataDirectory, errConcurrentClaim)
	}
	return err
}

// ControlPartitions applies control in every partition of fileSystem.
func ControlPartitions(ctx context.Context, fileSystem *client.FileSystem, control client.ContentsControl) error {
	partitions, err := fileSystem.ListPartitions(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partitionParallelism)
	for _, partition := range partitions {
		group.Go(func() error { return fileSystem.ControlContents(ctx, partition.Start, control) })
	}
	return group.Wait()
}
