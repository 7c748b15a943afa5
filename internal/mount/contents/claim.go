package contents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// ErrClaimRefused means that a data directory has the store of a file system, in a state that needs an adoption.
var ErrClaimRefused = errors.New("cannot serve")

// Claim fails unless the store is the current one of fileSystem, or fileSystem is a restored dump and no other file
// system uses the store. adoptionToken overrides the refusal that named it. Unless the store is read-only, Claim records
// fileSystem as the owner, and the caller must call Release. See journal/bug-restored-copy-shares-contents.md.
func (s *Store) Claim(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem, adoptionToken string) (err error) {
	if s.owner, err = fetchOwnerID(ctx, cluster, fileSystem); err != nil {
		return err
	}
	// The record is read later, because another mount changes the two in the opposite order.
	published, err := fetchRootRecord[claim](ctx, fileSystem, ClaimXattr)
	if err != nil {
		return err
	}
	check := func(record *ownerRecord) error {
		current, err := s.readFingerprint()
		if err != nil {
			return err
		}
		if err = s.loadRestores(ctx, fileSystem, *record); err != nil {
			return err
		}
		isCopy := current.Inode != record.Fingerprint.Inode && current.ChangeTime != record.Fingerprint.ChangeTime
		conflict, err := s.findConflict(ctx, cluster, published, *record, isCopy)
		if err == nil && conflict == "" {
			conflict, err = s.findEarlierCopy(ctx, fileSystem, published, *record, isCopy)
		}
		conflict = cmp.Or(conflict, s.findRestoreConflict(published, *record))
		generation := max(record.Generation, published.Generation)
		if s.adoptionGeneration = published.AdoptionGeneration; conflict != "" {
			s.adoptionGeneration = generation + 1
		} else if record.Owner == s.owner {
			s.adoptionGeneration = record.AdoptionGeneration
		}
		switch {
		case err != nil:
			return err
		case conflict != "" && adoptionToken != record.formatToken():
			return fmt.Errorf("data directory %q %w file system %q: %s. If this directory is the right one, and no other "+
				"file system needs it, mount once with --adopt-data-dir %s", filepath.Dir(s.directory), ErrClaimRefused, fileSystem.Name(), conflict, record.formatToken())
		case s.isReadOnly:
			return s.completeRestore(ctx, fileSystem, published, *record)
		case conflict != "":
			if s.mountLock.SetFileLock(syscall.LOCK_EX) != nil || s.hasReclaimer() {
				return fmt.Errorf("cannot adopt data directory %q while other mounts use it", filepath.Dir(s.directory))
			}
		}
		if err := s.completeRestore(ctx, fileSystem, published, *record); err != nil {
			return err
		}
		if s.hasOtherOwner(*record) {
			record.FormerClaims = record.listClaims(isCopy)
			if record.FormerClaims[0].EndTime, err = s.readStorageTime(); err != nil {
				return err
			}
		}
		*record = ownerRecord{claim{s.owner, generation, s.adoptionGeneration}, current, true, s.restores, record.FormerClaims}
		return s.mountLock.SetFileLock(syscall.LOCK_SH)
	}
	if s.isReadOnly {
		record, err := s.readOwnerRecord()
		if err != nil {
			return err
		}
		return check(&record)
	}
	if s.mountLock, err = openFile(s.getMountLockPath(), os.O_RDWR|os.O_CREATE); err != nil {
		return err
	}
	if err = s.advanceGeneration(ctx, fileSystem, check); err == nil && !s.mayHaveLaterContents() {
		err = removeFence(ctx, fileSystem)
	}
	if err != nil {
		s.mountLock.Close()
	}
	return err
}

// Release records the end of a mount that has called Claim.
func (s *Store) Release(ctx context.Context, fileSystem *client.FileSystem) error {
	if s.isReadOnly {
		return nil
	}
	defer s.mountLock.Close()
	return s.renewClaim(ctx, fileSystem, func(record *ownerRecord) error {
		record.IsMounted = s.mountLock.SetFileLock(syscall.LOCK_EX) != nil
		return s.mountLock.SetFileLock(syscall.LOCK_UN)
	})
}

var errOtherOwner = errors.New("owner.json in the data directory does not name this file system")

// advanceGeneration applies update to the owner record, and stores the result with the next generation.
func (s *Store) advanceGeneration(ctx context.Context, fileSystem *client.FileSystem, update func(*ownerRecord) error) error {
	lockContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	lock, err := s.acquireLock(lockContext)
	if err != nil {
		// A stopped mount may hold the lock. Another one can start and end beside it with no change of the record.
		if record, _ := s.readOwnerRecord(); record.Owner == s.owner && record.IsMounted {
			s.hasChanges.Store(true)
			return update(&record)
		}
		lock, err = s.acquireLock(ctx)
	}
	if err != nil {
		return err
	}
	record, err := s.readOwnerRecord()
	isTakeover := s.hasOtherOwner(record)
	if err == nil {
		err = update(&record)
	}
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	record.Generation++
	if err = errors.Join(s.writeOwnerRecord(record), lock.Close()); err == nil {
		s.raiseMinGeneration(record.Generation)
		err = publishRootRecord(ctx, fileSystem, ClaimXattr, s.buildPublishedClaim(record))
	}
	// Full storage or a full server must not prevent the mount through which files are deleted.
	if !isTakeover && isFull(err) {
		s.hasChanges.Store(true) // MonitorGeneration repeats the increase.
		return nil
	}
	return err
}

func (s *Store) hasOtherOwner(record ownerRecord) bool {
	return record.Owner != s.owner && record.Owner != ownerID{}
}

// findConflict returns the reason why s.owner must not use the store, or an empty string.
func (s *Store) findConflict(ctx context.Context, cluster *client.Client, published claim, record ownerRecord, isCopy bool) (string, error) {
	switch isClaimed := published.Owner == s.owner; {
	case isClaimed && s.hasOtherOwner(record):
		return "it belongs to another file system", nil
	case isClaimed && record.Generation < published.Generation:
		return fmt.Sprintf("it is a stale copy, with generation %d instead of %d", record.Generation, published.Generation), nil
	case record.Owner == ownerID{}:
		return s.findOriginal(ctx, cluster)
	case record.Owner == s.owner && isCopy && record.IsMounted:
		return "it may be a stale copy, since it was copied before every mount had ended", nil
	case record.Owner == s.owner || isCopy:
		return "", nil
	case record.Owner.ClusterID != s.owner.ClusterID:
		return fmt.Sprintf("it belongs to a file system of cluster %x, which may still exist", record.Owner.ClusterID), nil
	}
	return findExistingOwner(ctx, cluster, record.Owner.FileSystemID)
}

// findExistingOwner is findConflict for a store of the file system id, which the certificate need not cover.
func findExistingOwner(ctx context.Context, cluster *client.Client, id uint64) (string, error) {
	_, err := cluster.Admin().GetRoute(ctx, id, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if errors.Is(err, fs.ErrPermission) {
		err = nil
	}
	return fmt.Sprintf("it belongs to the file system with id %d, which still exists", id), err
}

// findOriginal is findConflict for a store without an owner record. It belongs to the oldest file system with its id.
func (s *Store) findOriginal(ctx context.Context, cluster *client.Client) (string, error) {
	subdirectories, err := fs.Glob(os.DirFS(s.directory), "??")
	own := s.findOwnRestore()
	if err != nil || len(subdirectories) == 0 && own == nil {
		return "", err // A new store has no contents to protect.
	}
	if own != nil && len(subdirectories) > 0 && s.isUnusedCopy(subdirectories, own.Start) {
		return "", nil
	}
	_, conflict, err := s.searchOriginal(ctx, cluster)
	if err != nil || conflict != "" || own == nil {
		return conflict, err
	}
	if own.Origin.ClusterID != s.owner.ClusterID && (own.Origin.ClusterID != 0 || own.OriginalID == 0) {
		return "it may belong to a file system of another cluster, which may still exist", nil
	}
	originalID := cmp.Or(own.OriginalID, own.Origin.FileSystemID)
	if _, err := cluster.Admin().GetRoute(ctx, originalID, 0); errors.Is(err, fs.ErrPermission) {
		return findExistingOwner(ctx, cluster, originalID)
	}
	return "", nil
}

// isUnusedCopy reports whether each of subdirectories was created after dumpTime and modified before that, as only one of a
// copy is, and no writable mount runs.
func (s *Store) isUnusedCopy(subdirectories []string, dumpTime int64) bool {
	for _, name := range subdirectories {
		var status unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, filepath.Join(s.directory, name), unix.AT_STATX_FORCE_SYNC, unix.STATX_BTIME|unix.STATX_MTIME, &status)
		birthTime, modifyTime := time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec))
		if err != nil || status.Mask&unix.STATX_BTIME == 0 || birthTime.UnixNano() <= max(dumpTime, modifyTime.UnixNano()) {
			return false
		}
	}
	return !s.hasReclaimer()
}

// searchOriginal searches the file systems that the certificate covers.
func (s *Store) searchOriginal(ctx context.Context, cluster *client.Client) (fileSystemID uint64, conflict string, _ error) {
	infos, err := cluster.Admin().ListFileSystems(ctx)
	for _, info := range infos {
		if info.Id >= s.owner.FileSystemID {
			continue
		}
		id, err := s.fetchUnclaimedStoreID(ctx, cluster, info.Name)
		if string(id) == filepath.Base(s.directory) {
			return info.Id, fmt.Sprintf("it belongs to file system %q, unless it is a copy, which a first mount of that file system would show", info.Name), nil
		}
		if err != nil && !errors.Is(err, syscall.ENODATA) && !errors.Is(err, syscall.ENOENT) {
			return info.Id, fmt.Sprintf("it may belong to file system %q (%v)", info.Name, err), nil
		}
	}
	return 0, "", err
}

// fetchUnclaimedStoreID returns nil for a file system whose store has an owner record. It has its own timeout, so that an
// unavailable file system leaves time for an adoption.
func (s *Store) fetchUnclaimedStoreID(ctx context.Context, cluster *client.Client, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	fileSystem, err := cluster.OpenFileSystem(ctx, name)
	if err != nil {
		return nil, err
	}
	published, err := fetchRootRecord[claim](ctx, fileSystem, ClaimXattr)
	if err != nil || published.Owner == (ownerID{s.owner.ClusterID, fileSystem.ID()}) {
		return nil, err
	}
	return fileSystem.GetXattr(ctx, "/", StoreIDXattr)
}

func fetchOwnerID(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem) (ownerID, error) {
	info, err := cluster.Admin().GetFileSystem(ctx, fileSystem.Name())
	if err != nil || info.ClusterId != 0 {
		return ownerID{info.GetClusterId(), fileSystem.ID()}, err
	}
	status, err := cluster.Admin().GetStatus(ctx)
	if err != nil {
		err = fmt.Errorf("get the cluster id from a manager of the first release; upgrade the managers first: %w", err)
	}
	return ownerID{status.GetClusterId(), fileSystem.ID()}, err
}
