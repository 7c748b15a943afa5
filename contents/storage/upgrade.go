package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
)

// The records of earlier releases, which kept the contents of each inode in one mutable content file.
const (
	// restoresXattr is an extended attribute of the root of a file system that was loaded from a dump.
	restoresXattr = "trusted.rangefs.restores"
	// reclaimLockName is locked by one of the writable mounts, also of release d5f92b9.
	reclaimLockName = "reclaim.lock"
	// openLockName has a locked byte for each file that a mount has open, also a read-only one.
	openLockName = "open.lock"
)

const (
	// closeTimeout bounds the wait for mounts and files that are being closed.
	closeTimeout = 5 * time.Second
	// reclaimTakeoverDelay exceeds the 2 s after which a mount of release d5f92b9 tries to lock reclaimLockName.
	reclaimTakeoverDelay = 3 * time.Second
)

// ErrUnverified means that content files may not match the metadata, which nothing can decide.
var ErrUnverified = errors.New("to use them as they are, run 'rangefs fs upgrade-contents' with --accept-unverified-contents")

// findFormerConflict is the part of findConflict for a store before its upgrade.
func (s *Store) findFormerConflict(ctx context.Context, i *inspection) (string, error) {
	switch {
	case i.published.Owner == s.identity && i.record.Owner != s.identity && i.record.Owner != ownerID{}:
		return "it belongs to another file system", nil
	case i.record.Generation < i.published.Generation && (i.record.Owner == i.published.Owner || i.record.Owner == ownerID{}):
		return fmt.Sprintf("it is a stale copy, with generation %d instead of %d", i.record.Generation, i.published.Generation), nil
	case i.record.Owner != ownerID{}:
		return "", nil
	}
	if isRestored, err := s.isRestored(ctx); !isRestored {
		return "", err
	}
	return "release d5f92b9 recorded no owner, so it may belong to the dumped file system", nil
}

// isRestored reports whether a load or a recovery has undone changes of the metadata.
func (s *Store) isRestored(ctx context.Context) (bool, error) {
	if _, err := s.fileSystem.GetXattr(ctx, "/", restoresXattr); !errors.Is(err, syscall.ENODATA) {
		return err == nil, err
	}
	published, err := fetchClaim(ctx, s.fileSystem)
	if err != nil || published.Owner != s.identity && published.Owner != (ownerID{}) {
		return err == nil, err
	}
	report, err := s.fileSystem.ListGarbage(ctx, client.RootInode, nil, 1)
	return report.MayHaveLostContents, err
}

func (s *Store) checkUnrestored(ctx context.Context) error {
	if isRestored, err := s.isRestored(ctx); !isRestored || s.id.isUpgrading {
		return err
	}
	return fmt.Errorf("file system %q was restored or recovered before the upgrade of its contents, so files may have earlier or later bytes than "+
		"their metadata describes; %w", s.fileSystem.Name(), ErrUnverified)
}

// checkFormerStore is the part of Open for a store before its upgrade.
func (s *Store) checkFormerStore(ctx context.Context) error {
	if err := s.checkUnrestored(ctx); err != nil {
		return err
	}
	_, err := s.inspectStore(ctx)
	return err
}

// FormerStore describes a store during its upgrade.
type FormerStore struct {
	// StatContentFile fails with fs.ErrNotExist if the inode has none.
	StatContentFile func(number uint64) (fs.FileInfo, error)
	// AdoptionGeneration is that of the last adoption, which has accepted the content files as they were.
	AdoptionGeneration uint64
}

// UpgradeOptions configure [Upgrade].
type UpgradeOptions struct {
	// AcceptsUnverified overrides [ErrUnverified].
	AcceptsUnverified bool
	// Inspect is called while no mount writes, and before the first change. Its error ends the upgrade.
	Inspect func(FormerStore) error
	// Convert is called once no mount of an earlier release can start, and while layouts can still be set.
	Convert func() error
}

// Upgrade makes the content files of a file system immutable, and unreachable for mounts of earlier releases. It fails while
// one of those is writable or has an open file. It can be repeated after any failure. For a store that is upgraded, it calls
// no function of options.
func Upgrade(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem, config Config, options UpgradeOptions) error {
	if err := checkClusterVersion(ctx, fileSystem); err != nil {
		return err
	}
	s, err := locateStore(ctx, cluster, fileSystem, config, true)
	if err != nil {
		return err
	}
	defer s.releaseResources() //nolint:errcheck // Every change is synced.
	if s.id.isUpgraded {
		// A recovery can undo the upgrade of a partition.
		return ControlPartitions(ctx, fileSystem, client.ContentsControl{Upgrade: true})
	}
	if !options.AcceptsUnverified {
		if err := s.checkUnrestored(ctx); err != nil {
			return err
		}
	}
	// A refusal of the directory is more useful than one of its owner's mounts.
	if _, err := s.inspectStore(ctx); err != nil {
		return err
	}
	if err := s.openMountLock(); err != nil {
		return err
	}
	if err := s.waitForFormerMounts(ctx); err != nil {
		return err
	}
	// Only one mount of release d5f92b9 shows itself at a time, and none in its first seconds.
	if err := clock.Sleep(ctx, reclaimTakeoverDelay); err != nil {
		return err
	}
	if err := s.findFormerMount(); err != nil {
		return err
	}
	// Another upgrade may have had the lock.
	if s.id, err = fetchStoreID(ctx, fileSystem); err != nil || s.id.isUpgraded {
		return err
	}
	i, err := s.inspectStore(ctx)
	if err != nil {
		return err
	}
	former := FormerStore{s.statContentFile, i.published.AdoptionGeneration}
	if i.isOverridden || i.record.sequence > 0 { // The operator or an interrupted upgrade has accepted the content files.
		former.AdoptionGeneration = math.MaxUint64
	}
	if err := options.Inspect(former); err != nil {
		return err
	}
	if err := s.convertStore(ctx, &i, options); err != nil {
		return fmt.Errorf("the upgrade is incomplete, so repeat it: %w", err)
	}
	return nil
}

func (s *Store) statContentFile(number uint64) (fs.FileInfo, error) {
	key := object.FormatKey(number, 0)
	info, err := os.Stat(filepath.Join(s.Directory(), strings.TrimPrefix(key, ContentFilePrefix)))
	if isAbsent(err) {
		return os.Stat(filepath.Join(s.Directory(), key))
	}
	return info, err
}

func (s *Store) convertStore(ctx context.Context, i *inspection, options UpgradeOptions) error {
	setStoreID := func(id storeID) error { return s.fileSystem.SetXattr(ctx, "/", storeIDXattr, id.encode(), 0) }
	for _, step := range []func() error{
		func() error { return setStoreID(storeID{name: s.id.name, isUpgrading: true}) },
		func() error { return s.becomeOwner(ctx, i) },
		options.Convert,
		func() error {
			return ControlPartitions(ctx, s.fileSystem, client.ContentsControl{Upgrade: true, StartHistory: i.record.IsAdoption})
		},
		s.moveContentFiles,
		func() error { return s.AcceptColdStart(ctx, s.coldStartID) },
		// A running mount takes the absence of its record for a rollback, and fails its reads.
		func() error { return s.objects.DeleteObject(ctx, formerOwnerKey) },
		// A read-only mount may have opened a file since the first wait. It cannot open another.
		func() error { return s.waitForFormerMounts(ctx) },
		func() error { return s.publishClaim(ctx, i.published, i.record.sequence, false) },
		func() error { return setStoreID(storeID{name: s.id.name, isUpgraded: true}) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// waitForFormerMounts takes the mount lock exclusively, and waits until no mount has an open file.
func (s *Store) waitForFormerMounts(ctx context.Context) error {
	for deadline := time.Now().Add(closeTimeout); ; {
		err := s.findFormerMount()
		if !errors.Is(err, syscall.EAGAIN) || time.Now().After(deadline) || clock.Sleep(ctx, claimRetryDelay) != nil {
			return err
		}
	}
}

// findFormerMount returns an error that matches EAGAIN if there is one.
func (s *Store) findFormerMount() error {
	err := s.tryMountLock(syscall.LOCK_EX)
	if err == nil {
		err = s.testLock(reclaimLockName, func(file *os.File) error {
			return errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.Flock(int(file.Fd()), syscall.LOCK_UN))
		})
	}
	if errors.Is(err, syscall.EAGAIN) {
		return fmt.Errorf("a writable mount uses data directory %q; end every mount of file system %q first: %w", s.config.DataDirectory, s.fileSystem.Name(), err)
	} else if err != nil {
		return err
	}
	return s.testLock(openLockName, func(file *os.File) error {
		lock := syscall.Flock_t{Type: syscall.F_WRLCK}
		if err := syscall.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock); err != nil || lock.Type == syscall.F_UNLCK {
			return err
		}
		return fmt.Errorf("a read-only mount has inode %d open; end every mount of file system %q first: %w", lock.Start, s.fileSystem.Name(), syscall.EAGAIN)
	})
}

// testLock calls test with the lock file name, if that exists.
func (s *Store) testLock(name string, test func(*os.File) error) error {
	file, err := os.OpenFile(filepath.Join(s.Directory(), name), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(test(file), file.Close())
}

// moveContentFiles moves each directory of content files below ContentFilePrefix, and leaves a regular file in its place.
// Mounts of earlier releases then get ENOTDIR; they would take ENOENT for a file that is empty, or that they have reclaimed.
func (s *Store) moveContentFiles() error {
	target := filepath.Join(s.Directory(), ContentFilePrefix)
	if err := os.Mkdir(target, directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for index := range 256 {
		name := fmt.Sprintf("%02x", index)
		path := filepath.Join(s.Directory(), name)
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
			continue
		}
		err := os.Rename(path, filepath.Join(target, name))
		if errors.Is(err, fs.ErrExist) { // After an interruption, a read-only mount has created the directory again for its locks.
			err = os.Rename(path, path+"-"+rand.Text())
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			err = os.WriteFile(path, nil, fileMode)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(disk.System{}.SyncDirectory(target), disk.System{}.SyncDirectory(s.Directory()))
}
