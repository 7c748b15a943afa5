package storage

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// storeIDXattr is the extended attribute of the root that names the store's directory.
	storeIDXattr = "trusted.rangefs.store"
	// A mount of an earlier release refuses a store id with one of these suffixes, and prints it.
	upgradingSuffix = " (repeat 'rangefs fs upgrade-contents')"
	upgradedSuffix  = " (immutable objects; mounts need a newer release)"

	// Only the user of the mount processes may reach contents without the file system's permission checks.
	directoryMode = 0o700
	fileMode      = 0o600

	// versionTimeout bounds a request that waits for cluster version 3.
	versionTimeout = 15 * time.Second
)

var storeNamePattern = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)

// IsReservedXattr reports whether name is an extended attribute of the root that belongs to the store.
func IsReservedXattr(name string) bool {
	return name == storeIDXattr || name == inode.ClaimXattr || name == inode.ClockXattr || name == restoresXattr
}

// storeID is the value of storeIDXattr.
type storeID struct {
	name                    string
	isUpgrading, isUpgraded bool
}

func (id storeID) encode() []byte {
	switch {
	case id.isUpgraded:
		return []byte(id.name + upgradedSuffix)
	case id.isUpgrading:
		return []byte(id.name + upgradingSuffix)
	}
	return []byte(id.name)
}

// fetchStoreID fails with ENODATA for a file system without a store.
func fetchStoreID(ctx context.Context, fileSystem *client.FileSystem) (storeID, error) {
	encoded, err := fileSystem.GetXattr(ctx, "/", storeIDXattr)
	if err != nil {
		return storeID{}, err
	}
	value := string(encoded)
	name, _, _ := strings.Cut(value, " ")
	if !storeNamePattern.MatchString(name) {
		return storeID{}, fmt.Errorf("extended attribute %s of the root is %q: expected a store id", storeIDXattr, value)
	}
	return storeID{name, strings.Contains(value, upgradingSuffix), strings.Contains(value, upgradedSuffix)}, nil
}

// registerStore gives a store to a file system that has none, and returns the one that was registered first. isUpgrade states
// that the caller has marked the files without a layout.
func (s *Store) registerStore(ctx context.Context, isUpgrade bool) (storeID, error) {
	// A recovery of the root's partition can lose the id, while files in other partitions keep their contents.
	stores, err := listStores(ctx, s.directory)
	if err != nil {
		return storeID{}, err
	}
	for _, stored := range stores {
		if stored.record.Owner == s.identity && (stored.record.sequence == 0 || stored.isClaimed) {
			return s.publishStoreID(ctx, storeID{name: stored.name, isUpgraded: stored.record.sequence > 0})
		}
	}
	if err := checkClusterVersion(ctx, s.fileSystem); err != nil {
		return storeID{}, err
	}
	if !isUpgrade {
		if err := s.checkNoLostStore(ctx); err != nil {
			return storeID{}, err
		}
		if err := CheckNoFormerImports(ctx, s.fileSystem); err != nil {
			return storeID{}, err
		}
	}
	created := storeID{name: rand.Text(), isUpgraded: true}
	if err := s.createStore(ctx, created.name); err != nil {
		_ = s.directory.deleteAll(ctx, created.name) // It would repeat the cause.
		return storeID{}, err
	}
	registered, err := s.publishStoreID(ctx, created)
	if err == nil && registered.name != created.name {
		err = s.directory.deleteAll(ctx, created.name)
	}
	return registered, err
}

// checkNoLostStore fails if a new store could hide the contents of files that have outlasted the root's partition.
func (s *Store) checkNoLostStore(ctx context.Context) error {
	state, err := s.fileSystem.ListGarbage(ctx, client.RootInode, nil, 1)
	if err != nil || state.HistoryID == 0 {
		return err
	}
	return fmt.Errorf("data directory %q has no store of file system %q, which was loaded or recovered and may have lost the id of its store; pass the data "+
		"directory of its mounts. If it has had none, run 'rangefs fs upgrade-contents %[2]s --data-dir DIRECTORY' once", s.config.DataDirectory, s.fileSystem.Name())
}

func (s *Store) publishStoreID(ctx context.Context, id storeID) (storeID, error) {
	err := s.fileSystem.SetXattr(ctx, "/", storeIDXattr, id.encode(), client.XattrCreate)
	if errors.Is(err, syscall.EEXIST) {
		return fetchStoreID(ctx, s.fileSystem)
	}
	return id, err
}

func (s *Store) createStore(ctx context.Context, name string) error {
	if err := s.directory.createStore(ctx, name); err != nil {
		return err
	}
	directory, err := s.directory.openStore(name)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := errors.Join(directory.PutObject(ctx, mountLockName), putColdStart(ctx, directory, s.coldStartID)); err != nil {
		return err
	}
	record := ownerRecord{Owner: s.identity, FileSystemName: s.fileSystem.Name(), sequence: 1}
	if record.Fingerprint, err = s.directory.readFingerprint(ctx, name); err != nil {
		return err
	}
	return putOwnerRecord(ctx, directory, record)
}

// CheckNoFormerImports fails if release d5f92b9 may have imported files, which would read as zeros.
func CheckNoFormerImports(ctx context.Context, fileSystem *client.FileSystem) error {
	root, err := fileSystem.WithContents().Lstat(ctx, "/")
	if err != nil || root.Contents.Generation != inode.InitialGeneration {
		return err
	}
	for _, err := range fileSystem.List(ctx, "/", client.ListOptions{}) {
		return cmp.Or(err, fmt.Errorf("file system %q was loaded or is from an earlier release, and may have files that were imported without their contents; "+
			"run 'rangefs fs upgrade-contents %[1]s --data-dir DIRECTORY' once", fileSystem.Name()))
	}
	return nil
}

// checkClusterVersion sends a mutation that changes nothing, and that the servers accept from cluster version 3 on.
func checkClusterVersion(ctx context.Context, fileSystem *client.FileSystem) error {
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	if err := fileSystem.ControlContents(ctx, client.RootInode, client.ContentsControl{}); err != nil {
		return fmt.Errorf("contents need an available cluster of version 3, which it has once every daemon is upgraded; see 'rangefs status': %w", err)
	}
	return nil
}

// listedStore is a store in a data directory.
type listedStore struct {
	name   string
	record ownerRecord
	// isClaimed is false for a store that its creator may not have registered.
	isClaimed bool
}

// listStores omits the stores that this user cannot read.
func listStores(ctx context.Context, parent dataDirectory) (stores []listedStore, _ error) {
	names, err := parent.listNames(ctx, "")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !storeNamePattern.MatchString(name) {
			continue
		}
		stored, err := describeStore(ctx, parent, name)
		if err == nil {
			stores = append(stores, stored)
		} else if !errors.Is(err, fs.ErrPermission) && !isAbsent(err) {
			return nil, err
		}
	}
	return stores, nil
}

func describeStore(ctx context.Context, parent dataDirectory, name string) (stored listedStore, _ error) {
	directory, err := parent.openStore(name)
	if err != nil {
		return stored, err
	}
	defer directory.Close()
	stored.name = name
	if stored.record, err = readOwnerRecord(ctx, directory); err != nil {
		return stored, err
	}
	for _, err := range directory.ListObjects(ctx, markerPrefix) {
		stored.isClaimed = true
		return stored, err
	}
	return stored, nil
}
