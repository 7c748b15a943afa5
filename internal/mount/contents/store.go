// Package contents is the reference data layer: the contents of each inode are one file in a directory
// on storage that every mount shares.
//
//	DATA_DIRECTORY/STORE_ID/owner.json
//	DATA_DIRECTORY/STORE_ID/mounts.lock
//	DATA_DIRECTORY/STORE_ID/reclaim.lock
//	DATA_DIRECTORY/STORE_ID/leftover.lock
//	DATA_DIRECTORY/STORE_ID/size.lock
//	DATA_DIRECTORY/STORE_ID/priority.lock
//	DATA_DIRECTORY/STORE_ID/dirty.lock
//	DATA_DIRECTORY/STORE_ID/mode.lock
//	DATA_DIRECTORY/STORE_ID/open.lock
//	DATA_DIRECTORY/STORE_ID/mapping.lock
//	DATA_DIRECTORY/STORE_ID/closing.lock
//	DATA_DIRECTORY/STORE_ID/waiting.lock
//	DATA_DIRECTORY/STORE_ID/watch.lock
//	DATA_DIRECTORY/STORE_ID/change.lock
//	DATA_DIRECTORY/STORE_ID/changes/INODE
//	DATA_DIRECTORY/STORE_ID/waiters/ID
//	DATA_DIRECTORY/STORE_ID/displaced/INODE-TIME
//	DATA_DIRECTORY/STORE_ID/dumps/ESTIMATE-BOUND
//	DATA_DIRECTORY/STORE_ID/XX/INODE       both in hexadecimal; XX is the low byte of INODE
//
// The size in the inode is authoritative. A content file may be shorter, and the rest reads as zeros.
// A content file is created before its inode gets the layout, and written only afterwards, so whatever
// holds data reaches the queue of deleted inodes.
package contents

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// Layout marks an inode whose contents are in a Store. It includes the format version. A commit appends a timedLayout.
	Layout = inode.StoreLayout
	// StoreIDXattr is the extended attribute of the root directory that holds the store id. It lets a
	// mount detect a wrong data directory, and lets file systems and clusters share one.
	StoreIDXattr = "trusted.rangefs.store"

	// Only the user of the mount processes may reach contents without the file system's permission checks.
	directoryMode = 0o700
	fileMode      = 0o600
)

var storeIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)

// Store holds the contents of one file system.
type Store struct {
	directory  string
	isReadOnly bool
	// owner, mountLock and restores are set by Claim. Each writable mount holds mountLock in shared mode.
	owner     ownerID
	mountLock *File
	restores  []restore
	// adoptionGeneration is that of the claim.
	adoptionGeneration uint64
	// minGeneration is a generation that the store has had.
	minGeneration atomic.Uint64
	// hasChanges is set if this mount has taken a size lock since it last raised the generation.
	hasChanges, isRolledBack atomic.Bool
	// pins holds the locks of Pin.
	pins *File
}

// OpenStore opens the store of fileSystem in dataDirectory, and creates it if the file system has none.
// fileSystem must have the credentials of root. The caller must call Claim next.
func OpenStore(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem, dataDirectory string, isReadOnly bool) (*Store, error) {
	dataDirectory, err := filepath.Abs(dataDirectory)
	if err != nil {
		return nil, err
	}
	id, err := fileSystem.GetXattr(ctx, "/", StoreIDXattr)
	if errors.Is(err, syscall.ENODATA) {
		if id, err = recoverStoreID(ctx, cluster, fileSystem, dataDirectory); id == nil && err == nil {
			id, err = createStore(ctx, fileSystem, dataDirectory)
		}
	}
	if err != nil {
		return nil, err
	}
	if id = trimFence(id); !storeIDPattern.Match(id) {
		return nil, fmt.Errorf("extended attribute %s of the root is %q: expected a store id", StoreIDXattr, id)
	}
	store := &Store{directory: filepath.Join(dataDirectory, string(id)), isReadOnly: isReadOnly}
	if _, err := os.Stat(store.directory + "/."); err != nil {
		return nil, fmt.Errorf("data directory %q does not hold the contents of file system %q; every mount must use the same storage: %w",
			dataDirectory, fileSystem.Name(), err)
	}
	store.openPins()
	return store, nil
}

// recoverStoreID registers the store whose owner record names fileSystem or the origin of its dump, or returns nil. A recovery of
// the root's partition can lose StoreIDXattr, while files in other partitions keep their contents.
func recoverStoreID(ctx context.Context, cluster *client.Client, fileSystem *client.FileSystem, dataDirectory string) ([]byte, error) {
	owner, ownerError := fetchOwnerID(ctx, cluster, fileSystem)
	restores, err := fetchRootRecord[[]restore](ctx, fileSystem, RestoresXattr)
	if err := errors.Join(ownerError, err); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dataDirectory)
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return nil, err
	}
	for _, entry := range entries {
		// The stores of other users are unreadable.
		store := &Store{directory: filepath.Join(dataDirectory, entry.Name())}
		if record, _ := store.readOwnerRecord(); record.Owner == owner && storeIDPattern.MatchString(entry.Name()) {
			return store.republishRootRecords(ctx, fileSystem, record)
		} else if len(restores) > 0 && record.hasClaimOf(restores[len(restores)-1].Origin) && storeIDPattern.MatchString(entry.Name()) {
			return registerStoreID(ctx, fileSystem, []byte(entry.Name()+fenceSuffix))
		}
	}
	if len(restores) > 0 && restores[len(restores)-1].Origin.ClusterID != 0 {
		return nil, fmt.Errorf("the dump of file system %q has no store id, and no store in data directory %q names the dumped file system",
			fileSystem.Name(), dataDirectory)
	}
	return nil, nil
}

// repairRootRecords is recoverStoreID for a running mount.
func (s *Store) repairRootRecords(ctx context.Context, fileSystem *client.FileSystem) error {
	if _, err := fileSystem.GetXattr(ctx, "/", StoreIDXattr); !errors.Is(err, syscall.ENODATA) {
		return err
	}
	record, err := s.readOwnerRecord()
	if err == nil && record.Owner == s.owner && record.Generation >= s.minGeneration.Load() {
		_, err = s.republishRootRecords(ctx, fileSystem, record)
	}
	return err
}

// republishRootRecords returns the result of registerStoreID. The id is last, so an interrupted call is repeated.
func (s *Store) republishRootRecords(ctx context.Context, fileSystem *client.FileSystem, record ownerRecord) ([]byte, error) {
	err := createRootRecord(ctx, fileSystem, ClaimXattr, s.buildPublishedClaim(record))
	id := filepath.Base(s.directory)
	if err == nil && len(record.Restores) > 0 {
		id += fenceSuffix
		err = createRootRecord(ctx, fileSystem, RestoresXattr, record.Restores)
	}
	if err != nil {
		return nil, err
	}
	return registerStoreID(ctx, fileSystem, []byte(id))
}

// registerStoreID returns id, or the one that another mount registered first.
func registerStoreID(ctx context.Context, fileSystem *client.FileSystem, id []byte) ([]byte, error) {
	err := fileSystem.SetXattr(ctx, "/", StoreIDXattr, id, client.XattrCreate)
	if errors.Is(err, syscall.EEXIST) {
		return fileSystem.GetXattr(ctx, "/", StoreIDXattr)
	}
	return id, err
}

// createStore returns the id of a new store, or of the one that another mount registered first.
func createStore(ctx context.Context, fileSystem *client.FileSystem, dataDirectory string) ([]byte, error) {
	id := rand.Text()
	directory := filepath.Join(dataDirectory, id)
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	if err := syncDirectory(dataDirectory); err != nil {
		return nil, err
	}
	registered, err := registerStoreID(ctx, fileSystem, []byte(id))
	if err == nil && string(registered) != id {
		_ = os.Remove(directory) // An empty directory that remains is harmless.
	}
	return registered, err
}

func (s *Store) getPath(number uint64) string {
	return s.directory + "/" + formatRelativePath(number)
}

func formatRelativePath(number uint64) string {
	return fmt.Sprintf("%02x/%x", number&0xff, number)
}

// Open opens the content file of an inode.
func (s *Store) Open(number uint64) (*File, error) {
	if s.isReadOnly {
		return openFile(s.getPath(number), os.O_RDONLY)
	}
	return openFile(s.getPath(number), os.O_RDWR)
}

// create opens the content file of an inode, and creates it if it does not exist.
func (s *Store) create(number uint64) (*File, error) {
	if s.isReadOnly {
		return nil, syscall.EROFS
	}
	path := s.getPath(number)
	file, err := openFile(path, os.O_RDWR|os.O_CREATE)
	if !errors.Is(err, syscall.ENOENT) {
		return file, err
	}
	if err := s.createSubdirectory(path); err != nil {
		return nil, err
	}
	return openFile(path, os.O_RDWR|os.O_CREATE)
}

// createSubdirectory durably creates the parent of the content file path.
func (s *Store) createSubdirectory(path string) error {
	if err := os.Mkdir(filepath.Dir(path), directoryMode); err != nil && !errors.Is(err, syscall.EEXIST) {
		return err
	}
	return syncDirectory(s.directory)
}

// Shrink durably discards the contents of an inode from size on. If size is 0, it recreates a content file that was lost.
func (s *Store) Shrink(number, size uint64) error {
	open := s.Open
	if size == 0 {
		open = s.create
	}
	file, err := open(number)
	if err != nil {
		return err
	}
	info, err := file.file.Stat()
	switch {
	case err != nil:
	case s.mayBeNewerThanDump(info) && size == 0:
		err = s.displaceContents(file, info)
	case s.isNewerThanDump(info): // It stays unreadable, and a truncation would hide that.
	case uint64(info.Size()) > size:
		err = errors.Join(file.file.Truncate(int64(size)), file.file.Sync())
	}
	return errors.Join(err, file.Close())
}

// Remove deletes the content file of an inode, if it exists. It fails if the storage is not mounted.
func (s *Store) Remove(number uint64) error {
	if stored, err := os.Stat(s.getPath(number)); err == nil && s.mayBeNewerThanDump(stored) {
		path, err := s.prepareDisplacedPath(stored)
		if err != nil {
			return err
		}
		return os.Rename(s.getPath(number), path)
	}
	directory, err := openFile(s.directory, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Unlinkat(directory.descriptor, formatRelativePath(number)); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// GetSpace describes the storage of the store.
func (s *Store) GetSpace() (space syscall.Statfs_t, err error) {
	err = syscall.Statfs(s.directory, &space)
	return space, err
}
