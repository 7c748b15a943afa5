package upgrade

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
)

const storeID = "AAAAAAAAAAAAAAAAAAAAAAAAAA"

// commitTime is the modification time of each content file.
var commitTime = time.Unix(1_700_000_000, 123_456_789)

// fixture has a file system as mounts of release d5f92b9 have left it, with the file "stored".
type fixture struct {
	*testcluster.Cluster
	t          *testing.T
	client     *client.Client
	fileSystem *client.FileSystem
	options    Options
}

func runWithFixture(t *testing.T, run func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, options: Options{Config: storage.Config{DataDirectory: t.TempDir()}}}
		f.Cluster = testcluster.Start(t, testcluster.Config{ManagerCount: 1})
		f.client, _ = f.Dial(client.Config{})
		var err error
		f.fileSystem, err = f.client.CreateFileSystem(t.Context(), "original", client.FileSystemOptions{OpenPartitions: 2})
		require.NoError(t, err)
		require.NoError(t, f.fileSystem.SetXattr(t.Context(), "/", "trusted.rangefs.store", []byte(storeID), 0))
		f.writeContentFile(f.createFile("stored", encodeCommit(commitTime)), commitTime)
		run(t, f)
	})
}

func encodeCommit(modifyTime time.Time) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(inode.StoreLayout), uint64(modifyTime.UnixNano())), 0, 0, 0, 0, 6, 0)
}

func (f *fixture) getPath(key string) string {
	return filepath.Join(f.options.DataDirectory, storeID, key)
}

// createFile creates a file of the size of "former".
func (f *fixture) createFile(name string, layout []byte) uint64 {
	_, err := f.fileSystem.Create(f.t.Context(), name, 0o644)
	require.NoError(f.t, err)
	info, err := f.fileSystem.SetAttr(f.t.Context(), name, client.AttributeChange{Fields: client.FieldLayout | client.FieldSize, Size: 6, Layout: layout})
	require.NoError(f.t, err)
	return info.Inode
}

func (f *fixture) writeContentFile(number uint64, modifyTime time.Time) {
	path := f.getPath(strings.TrimPrefix(object.FormatKey(number, 0), storage.ContentFilePrefix))
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(f.t, os.WriteFile(path, []byte("former"), 0o600))
	require.NoError(f.t, os.Chtimes(path, modifyTime, modifyTime))
}

func (f *fixture) upgrade() (Summary, error) {
	return Run(f.t.Context(), f.ConnectAdministrator(), f.client, f.fileSystem, f.options)
}

func (f *fixture) requireUpgrade(expected Summary) {
	f.t.Helper()
	summary, err := f.upgrade()
	require.NoError(f.t, err)
	require.Equal(f.t, expected, summary)
}

// useContents calls use with a writable store, unless the contents are not upgraded.
func (f *fixture) useContents(use func(*contents.FileSystem)) (isUpgraded bool) {
	f.t.Helper()
	store, err := storage.Open(f.t.Context(), f.client, f.fileSystem, storage.Config{DataDirectory: f.options.DataDirectory})
	require.NoError(f.t, err)
	files := contents.New(f.fileSystem, contents.Config{Store: store, IsReadOnly: !store.IsUpgraded()})
	defer func() {
		require.NoError(f.t, files.Close(f.t.Context()))
		require.NoError(f.t, store.Close(f.t.Context()))
	}()
	use(files)
	return store.IsUpgraded()
}

// requireFiles expects EIO for the value "".
func (f *fixture) requireFiles(expected map[string]string) (isUpgraded bool) {
	f.t.Helper()
	return f.useContents(func(files *contents.FileSystem) {
		for name, data := range expected {
			if actual, err := files.ReadFile(f.t.Context(), name); data == "" {
				require.ErrorIs(f.t, err, syscall.EIO, name)
			} else {
				require.NoError(f.t, err, name)
				require.Equal(f.t, data, string(actual), name)
			}
		}
	})
}

func TestFilesWithoutContentsGiveAnError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		importLayout := storage.EncodeUnstoredLayout(commitTime)
		f.createFile("undecided", nil)
		f.createFile("replaced", nil)
		f.createFile("imported", importLayout)
		f.writeContentFile(f.createFile("imported over a leftover", importLayout), commitTime.Add(-time.Hour))
		f.writeContentFile(f.createFile("imported and written", importLayout), commitTime.Add(time.Hour))
		f.requireUpgrade(Summary{UndecidedFileCount: 2})
		f.useContents(func(files *contents.FileSystem) {
			require.NoError(t, files.WriteFile(t.Context(), "replaced", []byte("latest"), 0o644))
		})
		f.createFile("later", nil)
		zeros := string(make([]byte, 6))
		expected := map[string]string{
			"stored": "former", "undecided": "", "replaced": "latest", "later": zeros,
			"imported": "", "imported over a leftover": "", "imported and written": "former",
		}
		f.requireUpgrade(Summary{WasUpgraded: true, UndecidedFileCount: 1})
		f.requireFiles(expected)

		f.options.AssumesSparseFiles, expected["undecided"] = true, zeros
		f.requireUpgrade(Summary{WasUpgraded: true})
		f.requireFiles(expected)
	})
}

func TestFileSystemWithoutAStoreIsUpgraded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.fileSystem.RemoveXattr(t.Context(), "/", "trusted.rangefs.store"))
		f.createFile("imported", nil)
		f.requireUpgrade(Summary{UndecidedFileCount: 1})
		f.requireFiles(map[string]string{"imported": ""})
	})
}

func TestContentFileFromBeforeItsCommitNeedsConsent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeContentFile(f.createFile("copied by tar", encodeCommit(commitTime)), commitTime.Truncate(time.Second))
		stale := f.createFile("stale", encodeCommit(commitTime))
		f.writeContentFile(stale, commitTime.Add(-time.Nanosecond))
		_, err := f.upgrade()
		require.ErrorIs(t, err, storage.ErrUnverified)
		require.ErrorContains(t, err, fmt.Sprint([]uint64{stale}))
		id, err := f.fileSystem.GetXattr(t.Context(), "/", "trusted.rangefs.store")
		require.NoError(t, err)
		require.Equal(t, storeID, string(id), "earlier mounts can still start")
		f.options.AcceptsUnverified = true
		f.requireUpgrade(Summary{})
	})
}

func TestLoadedFileSystemNeedsConsent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var dumped bytes.Buffer
		_, err := dump.Write(t.Context(), f.ConnectAdministrator(), "original", &dumped, dump.Options{})
		require.NoError(t, err)
		_, err = dump.Load(t.Context(), f.ConnectAdministrator(), "loaded", &dumped, dump.Options{})
		require.NoError(t, err)
		original := f.fileSystem
		f.fileSystem, err = f.client.OpenFileSystem(t.Context(), "loaded")
		require.NoError(t, err)

		_, err = storage.Open(t.Context(), f.client, f.fileSystem, f.options.Config)
		require.ErrorIs(t, err, storage.ErrUnverified)
		_, err = f.upgrade()
		require.ErrorIs(t, err, storage.ErrUnverified)
		f.options.AcceptsUnverified = true
		_, err = f.upgrade()
		require.ErrorIs(t, err, storage.ErrRefused)
		f.options.AdoptionToken = regexp.MustCompile(`--adopt-data-dir (\S+)`).FindStringSubmatch(err.Error())[1]
		f.requireUpgrade(Summary{})
		require.True(t, f.requireFiles(map[string]string{"stored": "former"}))

		f.fileSystem = original
		_, err = f.upgrade()
		require.ErrorIs(t, err, storage.ErrRefused)
	})
}

// failingStore fails each change of a key that starts with prefix.
type failingStore struct {
	object.Store
	prefix string
}

func (s failingStore) PutObject(ctx context.Context, key string, parts ...[]byte) error {
	if strings.HasPrefix(key, s.prefix) {
		return io.ErrClosedPipe
	}
	return s.Store.PutObject(ctx, key, parts...)
}

func (s failingStore) DeleteObject(ctx context.Context, key string) error {
	if strings.HasPrefix(key, s.prefix) {
		return io.ErrClosedPipe
	}
	return s.Store.DeleteObject(ctx, key)
}

func TestInterruptedUpgradeCanBeRepeated(t *testing.T) {
	for _, failedKey := range []string{"owners/", "files/", "owner.json", "generations/"} {
		t.Run(failedKey, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.createFile("undecided", nil)
				last := f.createFile("last", []byte(inode.StoreLayout))
				f.writeContentFile(last, commitTime)
				obstacle := f.getPath(filepath.Dir(object.FormatKey(last, 0)))
				if failedKey == "files/" { // The move stops at this directory.
					require.NoError(t, os.MkdirAll(filepath.Dir(obstacle), 0o700))
					require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
				}
				f.options.WrapObjects = func(store object.Store) object.Store { return failingStore{store, failedKey} }
				_, err := f.upgrade()
				require.ErrorContains(t, err, "repeat it")
				require.False(t, f.requireFiles(map[string]string{"stored": "former", "last": "former"}))

				if f.options.WrapObjects = nil; failedKey == "files/" {
					require.NoError(t, os.Remove(obstacle))
				}
				f.requireUpgrade(Summary{UndecidedFileCount: 1})
				require.True(t, f.requireFiles(map[string]string{"stored": "former", "last": "former", "undecided": ""}))
				f.useContents(func(files *contents.FileSystem) {
					require.NoError(t, files.WriteFile(t.Context(), "last", []byte("latest"), 0o644))
				})
			})
		})
	}
}

func FuzzDecodeCommit(f *testing.F) {
	f.Add(encodeCommit(commitTime))
	f.Fuzz(func(t *testing.T, layout []byte) {
		if decoded, _ := decodeCommit(layout); decoded != 0 {
			require.True(t, bytes.HasPrefix(layout, binary.BigEndian.AppendUint64([]byte(inode.StoreLayout), uint64(decoded))))
			require.False(t, isEarlier(decoded, decoded))
		}
	})
}

func TestMountThatTakesTheReclaimLockLateIsFound(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		lock, err := os.Create(f.getPath("reclaim.lock"))
		require.NoError(t, err)
		defer lock.Close()
		// A mount of release d5f92b9 tries the lock every 2 s.
		defer time.AfterFunc(2*time.Second, func() { _ = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }).Stop()
		_, err = f.upgrade()
		require.ErrorContains(t, err, "a writable mount uses")
		require.NotContains(t, err.Error(), "incomplete")
	})
}

func TestCommitOfAMissedMountIsRefused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		commit := client.AttributeChange{Fields: client.FieldSize | client.FieldGrowOnly | client.FieldOpenForWrite | client.FieldRequireNoDiscarded, Size: 6}
		_, err := f.fileSystem.SetAttr(t.Context(), "stored", commit)
		require.NoError(t, err)
		f.requireUpgrade(Summary{})
		for _, commit.Size = range []uint64{3, 12} {
			_, err = f.fileSystem.SetAttr(t.Context(), "stored", commit)
			require.ErrorIs(t, err, syscall.EROFS)
		}
		f.requireFiles(map[string]string{"stored": "former"})
	})
}
