// Package storage opens the objects of one file system in a data directory. It makes sure that the directory is the
// right one, and that only one file system writes to it. docs/formats.md has the layout.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/bucket"
	"github.com/mulberry-render-works/rangefs/contents/object"
)

// ContentFilePrefix starts the keys of the content files that mounts of earlier releases have written.
const ContentFilePrefix = "files/"

var (
	// ErrRefused means that a data directory has the store of a file system, in a state that needs an adoption.
	ErrRefused = object.ErrRefused
	// ErrNotUpgraded explains why a store is read-only.
	ErrNotUpgraded = errors.New("mounts of an earlier release have written its contents, which are read-only until 'rangefs fs upgrade-contents'")
)

// Config configures [Open].
type Config struct {
	// DataDirectory is a path on storage that all clients share, or s3://BUCKET/PREFIX (see [bucket.Open]). Several file systems can share one.
	DataDirectory string
	// AdoptionToken overrides the [ErrRefused] that has named it.
	AdoptionToken string
	IsReadOnly    bool
	// Logger may be nil.
	Logger *slog.Logger
	// WrapObjects, if set, intercepts every access to the objects.
	WrapObjects func(object.Store) object.Store
}

// Store is the [object.Store] of one file system. Its methods may be called concurrently.
type Store struct {
	cluster    *client.Client
	fileSystem *client.FileSystem
	config     Config
	identity   ownerID
	// coldStartID is that of the cluster at the open.
	coldStartID uint64
	id          storeID
	directory   dataDirectory
	// objects is unwrapped, or its wrapper.
	objects   object.Store
	unwrapped closableStore
	// mountLock is locked in shared mode by each writable store. It is nil in a bucket.
	mountLock *os.File
	// directoryInode is zero in a bucket.
	directoryInode uint64
	// writerKey is empty unless the store is writable and in a bucket.
	writerKey string
	// verificationTime is the start of the last check of the owner that has succeeded.
	verificationTime atomic.Pointer[time.Time]
	// published is the last claim that the store has read or written.
	published atomic.Pointer[claim]
	// failure is the result of the last check by the monitor.
	failure     atomic.Pointer[error]
	stopMonitor context.CancelFunc
	monitor     sync.WaitGroup
}

// Open opens the store of fileSystem, which must have the credentials of root. It creates the store of a new file system.
// Unless it is read-only, it makes a loaded file system the owner of a store that no other one uses.
func Open(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem, config Config) (*Store, error) {
	s, err := locateStore(ctx, cluster, fileSystem, config, false)
	if err != nil {
		return nil, err
	}
	s.verificationTime.Store(new(time.Now()))
	if s.id.isUpgraded {
		err = s.claimStore(ctx)
	} else {
		s.config.IsReadOnly = true
		err = s.checkFormerStore(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, s.releaseResources())
	}
	ctx, s.stopMonitor = context.WithCancel(context.WithoutCancel(ctx))
	s.monitor.Go(func() { s.runMonitor(ctx) })
	return s, nil
}

// locateStore finds or creates the store, and does not check its owner. isUpgrade is for registerStore.
func locateStore(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem, config Config, isUpgrade bool) (s *Store, err error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.DataDirectory, err = ResolveDataDirectory(config.DataDirectory); err != nil {
		return nil, err
	}
	info, err := cluster.Admin().GetFileSystem(ctx, fileSystem.Name())
	if err != nil {
		return nil, err
	}
	s = &Store{cluster: cluster, fileSystem: fileSystem, config: config, identity: ownerID{info.ClusterId, fileSystem.ID()}, coldStartID: info.ColdStartId}
	if s.directory, err = openDataDirectory(ctx, config.DataDirectory); err != nil {
		return nil, err
	}
	if err := s.openObjects(ctx, isUpgrade); err != nil {
		return nil, errors.Join(err, s.directory.Close())
	}
	return s, nil
}

func (s *Store) openObjects(ctx context.Context, isUpgrade bool) (err error) {
	if s.id, err = fetchStoreID(ctx, s.fileSystem); errors.Is(err, syscall.ENODATA) {
		s.id, err = s.registerStore(ctx, isUpgrade)
	}
	if err != nil {
		return err
	}
	if err = s.directory.checkStore(ctx, s.id.name); isAbsent(err) {
		return fmt.Errorf("data directory %q does not hold the contents of file system %q; every mount must use the same storage: %w",
			s.config.DataDirectory, s.fileSystem.Name(), err)
	} else if err != nil {
		return err
	}
	if isUpgrade && !s.id.isUpgraded && s.IsBucket() {
		return fmt.Errorf("the upgrade needs the directory that the mounts of the earlier release have used, not %s", s.config.DataDirectory)
	}
	if !s.IsBucket() {
		info, err := os.Stat(s.Directory())
		if err != nil {
			return err
		}
		s.directoryInode = info.Sys().(*syscall.Stat_t).Ino
	}
	if s.unwrapped, err = s.directory.openStore(s.id.name); err != nil {
		return err
	}
	if s.objects = s.unwrapped; s.config.WrapObjects != nil {
		s.objects = s.config.WrapObjects(s.unwrapped)
	}
	return nil
}

// Close ends the use of the store. Once the last writable one has been closed, a copy of the data directory can replace it,
// unless that is a bucket. It returns when ctx ends, even if the storage does not respond.
func (s *Store) Close(ctx context.Context) error {
	s.stopMonitor()
	result := make(chan error, 1)
	go func() { result <- s.endClaim(ctx) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *Store) endClaim(ctx context.Context) (err error) {
	s.monitor.Wait()
	if !s.config.IsReadOnly && s.tryMountLock(syscall.LOCK_EX) == nil && s.tryMountLock(syscall.LOCK_UN) == nil {
		if err = s.VerifyOwner(ctx); err == nil {
			err = s.renewClaim(ctx, false)
		}
	}
	_ = s.unregisterWriter(ctx) // After a failure, the next adoption waits as after a crash.
	return errors.Join(err, s.releaseResources())
}

func (s *Store) releaseResources() error {
	if s.mountLock != nil {
		// A child process may have a copy of the descriptor.
		_ = errors.Join(s.tryMountLock(syscall.LOCK_UN), s.mountLock.Close())
	}
	return errors.Join(s.unwrapped.Close(), s.directory.Close())
}

// Directory returns the store's subdirectory of the data directory. It is a URL if [Store.IsBucket].
func (s *Store) Directory() string { return s.directory.formatLocation(s.id.name) }

// IsBucket reports whether the store is in S3, which has no locks and no limit of space.
func (s *Store) IsBucket() bool { return IsURL(s.config.DataDirectory) }

// CheckResponses fails if each request to a bucket has failed for longer than duration, although it may still be repeated.
func (s *Store) CheckResponses(duration time.Duration) error {
	if objects, isBucket := s.unwrapped.(*bucket.Bucket); isBucket {
		return objects.CheckResponses(duration)
	}
	return nil
}

// FileSystem returns the argument of [Open].
func (s *Store) FileSystem() *client.FileSystem { return s.fileSystem }

// Cluster returns the argument of [Open].
func (s *Store) Cluster() *client.Client { return s.cluster }

// IsUpgraded is false if the store is read-only because of [ErrNotUpgraded].
func (s *Store) IsUpgraded() bool { return s.id.isUpgraded }

// Check returns the last result of [Store.VerifyOwner], which the store calls periodically.
func (s *Store) Check() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// checkWritable repeats a check that has failed, so that a transient error of the storage fails no later write.
func (s *Store) checkWritable(ctx context.Context) error {
	switch {
	case s.config.IsReadOnly:
		return fmt.Errorf("a read-only store %w a write: %w", ErrRefused, syscall.EROFS)
	case s.Check() != nil || s.isLeaseExpired():
		return s.verifyDirectory(ctx, claim{})
	}
	return nil
}

// PutObject implements [object.Store]. It fails while [Store.Check] does.
func (s *Store) PutObject(ctx context.Context, key string, parts ...[]byte) error {
	if err := s.checkWritable(ctx); err != nil {
		return err
	}
	return s.objects.PutObject(ctx, key, parts...)
}

// DeleteObject implements [object.Store]. It fails while [Store.Check] does.
func (s *Store) DeleteObject(ctx context.Context, key string) error {
	if err := s.checkWritable(ctx); err != nil {
		return err
	}
	return s.objects.DeleteObject(ctx, key)
}

// ReadObject implements [object.Store].
func (s *Store) ReadObject(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	// The upgrade moves the content files, and can do so while this store is open.
	if formerKey, isContentFile := strings.CutPrefix(key, ContentFilePrefix); isContentFile && !s.id.isUpgraded {
		if count, err := s.objects.ReadObject(ctx, formerKey, offset, buffer); !isAbsent(err) {
			return count, err
		}
	}
	return s.objects.ReadObject(ctx, key, offset, buffer)
}

// ListObjects implements [object.Store].
func (s *Store) ListObjects(ctx context.Context, prefix string) iter.Seq2[object.Info, error] {
	return s.objects.ListObjects(ctx, prefix)
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
