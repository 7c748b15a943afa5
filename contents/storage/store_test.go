package storage_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/bucket"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// getMonitorTimeout covers one check of a running store.
func (f *fixture) getMonitorTimeout() time.Duration {
	if storage.IsURL(f.directory) {
		return 40 * time.Second
	}
	return 10 * time.Second
}

// fixture is a cluster with the file system "original", whose data directory is directory.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	client    *client.Client
	original  *client.FileSystem
	directory string
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, testcluster.Config{ManagerCount: 1}), t: t, directory: t.TempDir()}
	f.client, _ = f.Dial(client.Config{})
	var err error
	f.original, err = f.client.CreateFileSystem(t.Context(), "original", client.FileSystemOptions{OpenPartitions: 2})
	require.NoError(t, err)
	return f
}

func runWithFixture(t *testing.T, run func(*testing.T, *fixture)) {
	t.Parallel()
	directory := harness.CreateVirtualDataDirectory(t, t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.directory = directory
		run(t, f)
	})
}

func TestWithS3(t *testing.T) {
	harness.RunWithS3(t, TestConcurrentOpensCreateOneStore, TestReadOnlyStoreChangesNothing, TestLoadedFileSystemAdoptsACopy, TestInterruptedAdoptionIsCompleted,
		TestLoadedFileSystemAdoptsTheDirectoryOfADeletedOne, TestIncompleteOwnerRecordNeedsAToken, TestStoreIsDeletedOnlyIfNoFileSystemNeedsIt, TestLostAttributesOfTheRootAreRestored)
}

func TestStoreMovesIntoAndOutOfABucket(t *testing.T) {
	server := harness.StartParallelS3(t)
	server.Intercept(harness.UseVirtualTime)
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.openAndClose(f.original, f.getConfig())
		former := f.getConfig()
		f.copyObjects(server.URL)
		f.directory = server.URL
		f.openAndClose(f.original, f.getConfig())
		require.Zero(t, f.getHistoryID(f.original))
		f.requireRefusal(f.original, former, "stale copy")
		copied := f.copyDirectory()
		copied.AdoptionToken = f.requireRefusal(f.original, copied, "from a bucket")
		f.open(f.original, copied)
		f.requireRefusal(f.original, f.getConfig(), "stale copy")
	})
}

func (f *fixture) openObjects(location string) (objects object.Store) {
	var err error
	if storage.IsURL(location) {
		objects, err = bucket.Open(f.t.Context(), location)
	} else {
		objects, err = object.OpenDirectory(location)
	}
	require.NoError(f.t, err)
	return objects
}

// listStores returns the names of the stores in the data directory that have an object.
func (f *fixture) listStores() (names []string) {
	if !storage.IsURL(f.directory) {
		entries, err := os.ReadDir(f.directory)
		require.NoError(f.t, err)
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
		return names
	}
	for info, err := range f.openObjects(f.directory).ListObjects(f.t.Context(), "") {
		require.NoError(f.t, err)
		names = append(names, strings.Split(info.Key, "/")[0])
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// copyObjects copies the data directory between both kinds of storage.
func (f *fixture) copyObjects(location string) {
	source, target, ctx := f.openObjects(f.directory), f.openObjects(location), f.t.Context()
	for _, name := range f.listStores() {
		for info, err := range source.ListObjects(ctx, name+"/") {
			require.NoError(f.t, err)
			data := make([]byte, info.Size)
			_, err = source.ReadObject(ctx, info.Key, 0, data)
			require.NoError(f.t, errors.Join(err, target.PutObject(ctx, info.Key, data)))
		}
	}
}

// open returns a function that closes the store, which the end of the test also does.
func (f *fixture) open(fileSystem *client.FileSystem, config storage.Config) (*storage.Store, func()) {
	f.t.Helper()
	store, err := storage.Open(f.t.Context(), f.client, fileSystem, config)
	require.NoError(f.t, err)
	closeStore := sync.OnceFunc(func() { _ = store.Close(context.Background()) })
	f.t.Cleanup(closeStore)
	return store, closeStore
}

func (f *fixture) openAndClose(fileSystem *client.FileSystem, config storage.Config) {
	f.t.Helper()
	_, closeStore := f.open(fileSystem, config)
	closeStore()
}

// requireRefusal returns the adoption token.
func (f *fixture) requireRefusal(fileSystem *client.FileSystem, config storage.Config, reason string) string {
	f.t.Helper()
	_, err := storage.Open(f.t.Context(), f.client, fileSystem, config)
	require.ErrorIs(f.t, err, storage.ErrRefused)
	require.ErrorContains(f.t, err, reason)
	return regexp.MustCompile(`--adopt-data-dir (\S+)`).FindStringSubmatch(err.Error())[1]
}

// addToken returns config with the token that lets a loaded file system adopt a copy of the store of one that may still exist.
func (f *fixture) addToken(loaded *client.FileSystem, config storage.Config) storage.Config {
	f.t.Helper()
	config.AdoptionToken = f.requireRefusal(loaded, config, "unless it is a copy")
	return config
}

func (f *fixture) getConfig() storage.Config { return storage.Config{DataDirectory: f.directory} }

func (f *fixture) copyDirectory() storage.Config {
	target := f.t.TempDir()
	if storage.IsURL(f.directory) {
		f.copyObjects(target)
	} else {
		require.NoError(f.t, exec.CommandContext(f.t.Context(), "cp", "-a", f.directory+"/.", target).Run())
	}
	return storage.Config{DataDirectory: target}
}

func (f *fixture) writeDump() []byte {
	var output bytes.Buffer
	_, err := dump.Write(f.t.Context(), f.ConnectAdministrator(), "original", &output, dump.Options{})
	require.NoError(f.t, err)
	return output.Bytes()
}

func (f *fixture) load(name string, dumped []byte) *client.FileSystem {
	_, err := dump.Load(f.t.Context(), f.ConnectAdministrator(), name, bytes.NewReader(dumped), dump.Options{})
	require.NoError(f.t, err)
	fileSystem, err := f.client.OpenFileSystem(f.t.Context(), name)
	require.NoError(f.t, err)
	return fileSystem
}

func (f *fixture) getHistoryID(fileSystem *client.FileSystem) uint64 {
	state, err := fileSystem.ListGarbage(f.t.Context(), client.RootInode, nil, 1)
	require.NoError(f.t, err)
	return state.HistoryID
}

func TestConcurrentOpensCreateOneStore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				if store, err := storage.Open(t.Context(), f.client, f.original, f.getConfig()); assert.NoError(t, err) {
					assert.True(t, store.IsUpgraded())
					assert.NoError(t, store.Close(t.Context()))
				}
			})
		}
		group.Wait()
		require.Len(t, f.listStores(), 1)
		require.Zero(t, f.getHistoryID(f.original), "a new file system has lost no contents")
	})
}

func TestOtherDirectoryIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		store, _ := f.open(f.original, f.getConfig())
		other := storage.Config{DataDirectory: t.TempDir()}
		_, err := storage.Open(t.Context(), f.client, f.original, other)
		require.ErrorContains(t, err, "every mount must use the same storage")
		require.NoError(t, os.Mkdir(filepath.Join(other.DataDirectory, filepath.Base(store.Directory())), 0o700))
		f.requireRefusal(f.original, other, "owner record is absent")
	})
}

func TestReadOnlyStoreChangesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		store, _ := f.open(f.original, storage.Config{DataDirectory: f.directory, IsReadOnly: true})
		require.ErrorIs(t, store.PutObject(t.Context(), "key"), syscall.EROFS)
		require.ErrorIs(t, store.DeleteObject(t.Context(), "key"), syscall.EROFS)
	})
}

func TestMovedDirectoryReplacesTheFormerOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openAndClose(f.original, f.getConfig())
		moved := f.copyDirectory()
		f.open(f.original, moved)
		f.open(f.original, moved)
		f.requireRefusal(f.original, f.getConfig(), "stale copy")
		f.requireRefusal(f.original, storage.Config{DataDirectory: f.directory, IsReadOnly: true}, "stale copy")
		require.Zero(t, f.getHistoryID(f.original))
	})
}

func TestCopyBesideAWriterIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, closeStore := f.open(f.original, f.getConfig())
		f.openAndClose(f.original, f.getConfig())
		copied := f.copyDirectory()
		earlierToken := f.requireRefusal(f.original, copied, "before every mount had ended")
		closeStore()
		copied.AdoptionToken = earlierToken
		copied.AdoptionToken = f.requireRefusal(f.original, copied, "stale copy")
		f.openAndClose(f.original, copied)
		require.NotZero(t, f.getHistoryID(f.original))
		f.requireRefusal(f.original, storage.Config{DataDirectory: f.directory, AdoptionToken: copied.AdoptionToken}, "stale copy")
	})
}

func TestRunningStoreNoticesAFailedDirectory(t *testing.T) {
	for _, damaged := range []string{"", "generations"} {
		t.Run(damaged, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				store, _ := f.open(f.original, f.getConfig())
				path := filepath.Join(store.Directory(), damaged)
				require.NoError(t, os.Rename(path, path+".away"))
				testcluster.WaitUntil(t, f.getMonitorTimeout(), "the store fails", func() bool { return store.Check() != nil })
				require.Error(t, store.PutObject(t.Context(), "key"))
				require.NoError(t, os.Rename(path+".away", path))
				testcluster.WaitUntil(t, f.getMonitorTimeout(), "the store recovers", func() bool { return store.Check() == nil })
				require.NoError(t, store.PutObject(t.Context(), "key"))
			})
		})
	}
}

func TestOutageOfTheClusterDoesNotFailTheStore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		store, _ := f.open(f.original, f.getConfig())
		for _, node := range f.Nodes() {
			node.Kill()
		}
		time.Sleep(time.Minute)
		require.NoError(t, store.PutObject(t.Context(), "key"))
	})
}

func TestLoadedFileSystemAdoptsACopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openAndClose(f.original, f.getConfig())
		early := f.copyDirectory()
		original, _ := f.open(f.original, f.getConfig())
		dumped := f.writeDump()
		copied, loaded := f.copyDirectory(), f.load("loaded", dumped)
		f.requireRefusal(loaded, early, "copy from before the dump")
		f.requireRefusal(loaded, f.getConfig(), "still exists")
		f.openAndClose(loaded, storage.Config{DataDirectory: f.directory, IsReadOnly: true})
		historyID := f.getHistoryID(loaded)
		f.open(loaded, f.addToken(loaded, copied))
		require.NotEqual(t, historyID, f.getHistoryID(loaded))
		require.NoError(t, original.VerifyOwner(t.Context()))
		f.requireRefusal(f.load("second", dumped), copied, "still exists")
		f.requireRefusal(f.original, copied, "another file system")
	})
}

func TestLoadedFileSystemAdoptsTheDirectoryOfADeletedOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		original, _ := f.open(f.original, f.getConfig())
		dumped := f.writeDump()
		require.NoError(t, f.client.DeleteFileSystem(t.Context(), "original"))
		f.open(f.load("original", dumped), f.getConfig())
		testcluster.WaitUntil(t, f.getMonitorTimeout(), "the former owner fails", func() bool { return original.Check() != nil })
		require.ErrorIs(t, original.DeleteObject(t.Context(), "key"), storage.ErrRefused)
	})
}

func TestOtherClusterAdoptsOnlyWithAToken(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, closeStore := f.open(f.original, f.getConfig())
		other := startFixture(t)
		loaded, config := other.load("loaded", f.writeDump()), f.getConfig()
		config.AdoptionToken = other.requireRefusal(loaded, config, "which may still exist")
		_, err := storage.Open(t.Context(), other.client, loaded, config)
		require.ErrorContains(t, err, "while other mounts use it")
		closeStore()
		other.open(loaded, config)
		f.requireRefusal(f.original, config, "another file system")
	})
}

// failingStore fails each put below prefix.
type failingStore struct {
	object.Store
	prefix string
	err    error
}

func (s failingStore) PutObject(ctx context.Context, key string, parts ...[]byte) error {
	if strings.HasPrefix(key, s.prefix) {
		return s.err
	}
	return s.Store.PutObject(ctx, key, parts...)
}

func failPuts(config storage.Config, prefix string, err error) storage.Config {
	config.WrapObjects = func(store object.Store) object.Store { return failingStore{store, prefix, err} }
	return config
}

func TestInterruptedAdoptionIsCompleted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openAndClose(f.original, f.getConfig())
		loaded, copied := f.load("loaded", f.writeDump()), f.copyDirectory()
		_, err := storage.Open(t.Context(), f.client, loaded, failPuts(f.addToken(loaded, copied), "generations/", io.ErrClosedPipe))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		historyID := f.getHistoryID(loaded)
		f.openAndClose(loaded, copied)
		require.NotEqual(t, historyID, f.getHistoryID(loaded))
		historyID = f.getHistoryID(loaded)
		f.openAndClose(loaded, copied)
		require.Equal(t, historyID, f.getHistoryID(loaded))
	})
}

func TestIncompleteOwnerRecordNeedsAToken(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		store, closeStore := f.open(f.original, f.getConfig())
		require.NoError(t, store.PutObject(t.Context(), "owners/0000000000000002", []byte(`{"owner":`)))
		closeStore()
		config := f.getConfig()
		config.AdoptionToken = f.requireRefusal(f.original, config, "damaged")
		f.open(f.original, config)
	})
}

func TestFullStorageCanBeOpened(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openAndClose(f.original, f.getConfig())
		store, _ := f.open(f.original, failPuts(f.getConfig(), "", syscall.ENOSPC))
		require.NoError(t, store.DeleteObject(t.Context(), "key"))
	})
}

func TestLostAttributesOfTheRootAreRestored(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		removeAttributes := func() {
			require.NoError(t, f.original.RemoveXattr(t.Context(), "/", "trusted.rangefs.store"))
			require.NoError(t, f.original.RemoveXattr(t.Context(), "/", inode.ClaimXattr))
		}
		first, closeStore := f.open(f.original, f.getConfig())
		removeAttributes()
		testcluster.WaitUntil(t, f.getMonitorTimeout(), "the running store publishes them", func() bool {
			location, err := storage.FetchLocation(t.Context(), f.client, f.original)
			return err == nil && location == storage.Location{StoreID: filepath.Base(first.Directory()), DataDirectory: f.directory, IsOwner: true, IsUpgraded: true}
		})
		closeStore()
		removeAttributes()
		second, _ := f.open(f.original, f.getConfig())
		require.Equal(t, first.Directory(), second.Directory())
	})
}

func TestOnlyOldMarkersExpire(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openAndClose(f.original, f.getConfig())
		store, _ := f.open(f.original, f.getConfig())
		listMarkers := func() []string {
			paths, err := filepath.Glob(store.Directory() + "/generations/*")
			require.NoError(t, err)
			return paths
		}
		markers := listMarkers()
		require.Len(t, markers, 3)
		require.NoError(t, os.Chtimes(markers[0], time.Time{}, time.Unix(1, 0)))
		require.NoError(t, store.DeleteExpiredMarkers(t.Context()))
		require.Equal(t, markers[1:], listMarkers())
	})
}

func TestStoreIsDeletedOnlyIfNoFileSystemNeedsIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		store, closeStore := f.open(f.original, f.getConfig())
		closeStore()
		deleteStore := func(connection *client.Client) error {
			_, err := storage.DeleteStore(t.Context(), connection, f.directory, "original")
			return err
		}
		loaded, copied := f.load("loaded", f.writeDump()), f.copyDirectory()
		require.ErrorContains(t, deleteStore(f.client), "still exists")
		require.NoError(t, f.client.DeleteFileSystem(t.Context(), "original"))
		require.ErrorContains(t, deleteStore(startFixture(t).client), "may still exist")
		require.ErrorContains(t, deleteStore(f.client), `"loaded" was loaded from a dump`)
		f.openAndClose(loaded, copied)

		successor, err := f.client.CreateFileSystem(t.Context(), "original", client.FileSystemOptions{})
		require.NoError(t, err)
		kept, _ := f.open(successor, f.getConfig())
		require.NoError(t, deleteStore(f.client))
		require.NotContains(t, f.listStores(), filepath.Base(store.Directory()))
		require.NoError(t, kept.VerifyOwner(t.Context()))
	})
}
