package object

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func openTestDirectory(t *testing.T) *Directory {
	directory, err := OpenDirectory(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { directory.Close() })
	return directory
}

func runOnBothStores(t *testing.T, test func(t *testing.T, store Store)) {
	t.Run("memory", func(t *testing.T) { test(t, NewMemory()) })
	t.Run("directory", func(t *testing.T) { test(t, openTestDirectory(t)) })
}

func listSizes(t *testing.T, store Store, prefix string) map[string]int64 {
	sizes := map[string]int64{}
	for info, err := range store.ListObjects(t.Context(), prefix) {
		require.NoError(t, err)
		sizes[info.Key] = info.Size
	}
	return sizes
}

func TestStoreCreatesExclusivelyListsAndDeletes(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, store Store) {
		ctx, buffer := t.Context(), make([]byte, 4)
		require.Empty(t, listSizes(t, store, Prefix))
		require.NoError(t, store.PutObject(ctx, "objects/a/b/first", []byte("ab"), nil, []byte("cde")))
		require.NoError(t, store.PutObject(ctx, "objects/empty"))
		require.NoError(t, store.PutObject(ctx, "other", []byte("x")))
		require.ErrorIs(t, store.PutObject(ctx, "objects/a/b/first", []byte("x")), fs.ErrExist)
		require.Equal(t, map[string]int64{"objects/a/b/first": 5, "objects/empty": 0}, listSizes(t, store, Prefix))
		for offset, expectedError := range []error{nil, nil, io.EOF} {
			count, err := store.ReadObject(ctx, "objects/a/b/first", int64(offset), buffer)
			require.Equal(t, expectedError, err)
			require.Equal(t, "abcde"[offset:min(offset+4, 5)], string(buffer[:count]))
		}
		for range 2 {
			require.NoError(t, store.DeleteObject(ctx, "objects/a/b/first"))
		}
		_, err := store.ReadObject(ctx, "objects/a/b/first", 0, buffer)
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}

// A power loss keeps the bytes of a file, and the names in a directory, as of its last sync.
func TestPutSucceedsOnlyAfterTheObjectAndAllItsNamesAreSynced(t *testing.T) {
	const key, syncCount = "objects/a/b/object", 5
	for failedIndex := range syncCount + 1 {
		directory := openTestDirectory(t)
		// Another process has created these, and has not synced them.
		require.NoError(t, os.MkdirAll(directory.getPath("objects/a"), directoryMode))
		var durable []string
		index := -1
		directory.syncFile = func(file *os.File) error {
			if index++; index == failedIndex {
				return syscall.EIO
			}
			if data, err := os.ReadFile(file.Name()); err == nil {
				durable = append(durable, string(data))
			}
			entries, _ := os.ReadDir(file.Name())
			for _, entry := range entries {
				durable = append(durable, entry.Name())
			}
			return nil
		}
		if err := directory.PutObject(t.Context(), key, []byte("data")); failedIndex < syncCount {
			require.ErrorIs(t, err, syscall.EIO)
			require.NoError(t, directory.PutObject(t.Context(), key+"2", []byte("data")))
			require.Subset(t, durable, []string{"objects", "a", "b", "object2", "data"})
		} else {
			require.NoError(t, err)
			require.ElementsMatch(t, []string{"objects", "a", "b", "object", "data"}, durable)
		}
	}
}

func TestAbsentRootIsNeitherCreatedNorTakenForAnAbsentObject(t *testing.T) {
	directory, ctx := openTestDirectory(t), t.Context()
	require.ErrorIs(t, directory.PutObject(ctx, "../outside"), syscall.EINVAL)
	require.NoError(t, os.Remove(directory.root))
	_, readError := directory.ReadObject(ctx, "objects/a", 0, nil)
	results := []error{directory.PutObject(ctx, "objects/a"), directory.DeleteObject(ctx, "objects/a"), readError}
	for _, err := range directory.ListObjects(ctx, Prefix) {
		results = append(results, err)
	}
	require.Len(t, results, 4)
	for _, err := range results {
		require.ErrorIs(t, err, ErrNoRoot)
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
	require.NoDirExists(t, directory.root)
}

func TestListingFollowsALinkToOtherStorage(t *testing.T) {
	directory := openTestDirectory(t)
	require.NoError(t, os.Mkdir(directory.getPath("objects"), directoryMode))
	require.NoError(t, os.Symlink(t.TempDir(), directory.getPath("objects/a")))
	require.NoError(t, directory.PutObject(t.Context(), "objects/a/b/object"))
	require.Equal(t, map[string]int64{"objects/a/b/object": 0}, listSizes(t, directory, Prefix))
}

func TestOpenDescriptorsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := openTestDirectory(t)
		directory.syncFile = func(*os.File) error { return nil }
		countDescriptors := func() (count int) {
			links, _ := filepath.Glob("/proc/self/fd/*")
			for _, link := range links {
				if target, _ := os.Readlink(link); filepath.Dir(target) == directory.getPath("objects/00/00") {
					count++
				}
			}
			return count
		}
		for id := range uint64(2 * maxCachedDescriptors) {
			require.NoError(t, directory.PutObject(t.Context(), FormatKey(1, id+1), []byte("x")))
			_, err := directory.ReadObject(t.Context(), FormatKey(1, id+1), 0, make([]byte, 1))
			require.NoError(t, err)
		}
		require.Equal(t, maxCachedDescriptors, countDescriptors())
		time.Sleep(descriptorLifetime + time.Second)
		require.Zero(t, countDescriptors())
	})
}
