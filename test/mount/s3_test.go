package mount

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/bucket"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestWithS3(t *testing.T) {
	harness.SkipWithoutFUSE(t)
	harness.RunWithS3(t, TestLocksExcludeOtherMounts, TestGetLockNamesLocalProcess, TestDeadlockAcrossMountsIsDetected, TestReadersDoNotStarveWriter,
		TestFailedFlockConversionReleasesTheLock, TestSQLiteIndexIsLockedByOneMount, TestLockRaisesKernelSize, TestReadOnlyMountLocksUnwrittenFile)
}

func startS3Fixture(t *testing.T) (fixture, *harness.S3) {
	harness.SkipWithoutFUSE(t)
	server := harness.StartParallelS3(t)
	f := fixture{harness.StartCluster(t, localcluster.Config{}), server.URL}
	f.RequireSuccess("fs", "create", fileSystemName)
	return f, server
}

// listKeys returns the keys of the data directory that contain part.
func (f fixture) listKeys(part string) (keys []string) {
	objects, err := bucket.Open(f.T.Context(), f.dataDirectory)
	require.NoError(f.T, err)
	defer objects.Close()
	for info, err := range objects.ListObjects(f.T.Context(), "") {
		if require.NoError(f.T, err); strings.Contains(info.Key, part) {
			keys = append(keys, info.Key)
		}
	}
	return keys
}

// injectFaults throttles each fourth request, and loses the reply to each seventh, and to the first put of each inode.
func injectFaults(server *harness.S3) {
	var requestCount atomic.Int64
	var hasLostPut [1024]atomic.Bool
	server.Intercept(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		count, number := requestCount.Add(1), getObjectInode(request.URL.Path)
		isUpload := request.Method == http.MethodPut && number != 0
		switch {
		case count%4 == 0:
			_, _ = io.Copy(io.Discard, request.Body)
			writer.WriteHeader(http.StatusServiceUnavailable)
		case isUpload && !hasLostPut[number%1024].Swap(true), !isUpload && count%7 == 0:
			server.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		default:
			server.ServeHTTP(writer, request)
		}
	})
}

func TestEveryCommandUsesAFaultyBucket(t *testing.T) {
	f, server := startS3Fixture(t)
	injectFaults(server)
	source, copied, large := t.TempDir(), t.TempDir(), make([]byte, 9<<20)
	_, _ = rand.Read(large)
	require.NoError(t, os.WriteFile(filepath.Join(source, "large"), large, 0o644))
	for index := range 10 {
		writeFile(t, filepath.Join(source, fmt.Sprint(index)), fmt.Sprint("text ", index))
	}
	f.RequireSuccess("sync", source, fileSystemName+":/synced", "--data-dir", f.dataDirectory+"/")
	m := f.mount()
	requireText(t, "text 7", m.Path("synced/7"))
	writeFile(t, m.Path("synced/7"), "changed")
	require.NoError(t, unix.Statfs(m.Directory, new(unix.Statfs_t)))
	require.Zero(t, m.Stop(syscall.SIGTERM))

	// The other commands find the bucket in the metadata.
	f.RequireSuccess("gc", fileSystemName, "--sweep", "--retention", "0")
	require.Len(t, f.listKeys(object.Prefix), 12, "the sweep has found the objects whose reply was lost")
	f.RequireSuccess("fsck", fileSystemName, "--data-dir", f.dataDirectory)
	f.RequireSuccess("sync", fileSystemName+":/synced", copied)
	requireText(t, "changed", filepath.Join(copied, "7"))
	actual, err := os.ReadFile(filepath.Join(copied, "large"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, actual))

	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("gc", fileSystemName, "--deleted-file-system", "--data-dir", f.dataDirectory)
	require.Empty(t, f.listKeys(""))
}

func TestUnsuitableBucketIsRefused(t *testing.T) {
	f, server := startS3Fixture(t)
	ignoreCondition := func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		request.Header.Del("If-None-Match")
		harness.UseVirtualTime(writer, request, server) // The signature covers that header.
	}
	for range 2 { // The first mount would create the store.
		server.Intercept(ignoreCondition)
		require.Contains(t, f.RequireMountFailure(fileSystemName, "--data-dir", f.dataDirectory), "ignores the header If-None-Match")
		server.Intercept(nil)
		f.mount()
	}
	for url, expected := range map[string]string{
		f.dataDirectory + "/other": "every mount must use the same storage", "s3://absent": "NoSuchBucket", "gs://bucket": "neither a path nor s3://",
		"s3:bucket": "neither a path nor s3://", " s3://bucket": "neither a path nor s3://",
	} {
		require.Contains(t, f.RequireMountFailure(fileSystemName, "--data-dir", url), expected)
	}
}

// incrementCounter is a transaction with the locks of SQLite's rollback journal. It fails with EAGAIN if the database is busy.
func incrementCounter(database *os.File) error {
	const pending, reserved, shared, sharedLength = 1 << 30, 1<<30 + 1, 1<<30 + 2, 510
	var counter [8]byte
	setLock := func(lockType int16, start, length int64) func() error {
		return func() error { return setRangeLock(database, unix.F_OFD_SETLK, lockType, start, length) }
	}
	var err error
	for _, step := range []func() error{
		setLock(unix.F_RDLCK, pending, 1), setLock(unix.F_RDLCK, shared, sharedLength), setLock(unix.F_UNLCK, pending, 1),
		func() error { _, err := database.ReadAt(counter[:], 0); return err },
		setLock(unix.F_WRLCK, reserved, 1),
		func() error { return setRangeLock(database, unix.F_OFD_SETLKW, unix.F_WRLCK, pending, 1) },
		func() error { return setRangeLock(database, unix.F_OFD_SETLKW, unix.F_WRLCK, shared, sharedLength) },
		func() error {
			_, err := database.WriteAt(binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(counter[:])+1), 0)
			return err
		},
		setLock(unix.F_RDLCK, shared, sharedLength), setLock(unix.F_UNLCK, pending, 2),
	} {
		if err == nil {
			err = step()
		}
	}
	return errors.Join(err, setLock(unix.F_UNLCK, 0, 0)())
}

// The block of 'lock release' would cover every client of the test, so the test revokes the set itself.
func TestRevokedLockOfAnS3MountFailsItsWrites(t *testing.T) {
	f, _ := startS3Fixture(t)
	fileSystem := f.openFileSystem().WithCredentials(client.Credentials{})
	holder, next := openFile(t, f.mount().Path("file"), os.O_CREATE|os.O_RDWR), openFile(t, f.mount().Path("file"), os.O_RDWR)
	require.NoError(t, tryFlock(holder, unix.LOCK_EX))
	sets, err := fileSystem.FindLocks(t.Context(), getOpenStatus(t, holder).Ino, 0, client.LockRange{Space: client.LockSpaceFlock}, 0)
	require.NoError(t, err)
	require.Len(t, sets, 1)
	require.NoError(t, fileSystem.SetLocks(t.Context(), client.LockSet{Inode: sets[0].Inode, HolderID: sets[0].HolderID, IsRevoked: true}))
	require.Contains(t, f.RequireSuccess("lock", "list", fileSystemName), "revoked")
	require.NoError(t, runLocked(next, func() error { _, err := next.WriteString("next"); return err }))
	for range 2 {
		require.ErrorIs(t, os.WriteFile(holder.Name(), []byte("late"), 0o666), syscall.EIO)
		late := openFile(t, holder.Name(), os.O_WRONLY)
		writeAt(t, late, "late", 0)
		require.ErrorIs(t, late.Close(), syscall.EIO)
	}
	requireText(t, "next", next.Name())
	require.ErrorIs(t, tryFlock(holder, unix.LOCK_UN), syscall.EIO, "the unlock takes effect, and reports the lost writes")
	writeFile(t, holder.Name(), "again")
	requireText(t, "again", next.Name())
}

func TestTransactionsOfTwoMountsOutliveAKilledHolder(t *testing.T) {
	const transactionCount = 10
	f, _ := startS3Fixture(t)
	a, b, victim := f.mount(), f.mount(), f.mount()
	writeFile(t, a.Path("database"), string(make([]byte, 8)))
	var group errgroup.Group
	for _, m := range []*harness.Mount{a, a, b} {
		database := openFile(t, m.Path("database"), os.O_RDWR)
		group.Go(func() error {
			for count := 0; count < transactionCount; {
				if err := incrementCounter(database); err == nil {
					count++
				} else if !errors.Is(err, syscall.EAGAIN) {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())

	held, contender := openFile(t, victim.Path("database"), os.O_RDWR), openFile(t, b.Path("database"), os.O_RDWR)
	require.NoError(t, setRangeLock(held, unix.F_OFD_SETLK, unix.F_WRLCK, 1<<30, 512))
	f.mount()
	victim.Stop(syscall.SIGKILL)
	require.ErrorIs(t, incrementCounter(contender), syscall.EAGAIN, "neither the mount beside the holder nor its crash ends the lock")
	getOnlyLock := func() map[string]any {
		var locks []map[string]any
		require.NoError(t, json.Unmarshal([]byte(f.RequireSuccess("lock", "list", fileSystemName, "--json")), &locks))
		require.Len(t, locks, 1)
		return locks[0]
	}
	releaseOnlyLock := func() harness.Result {
		return f.Run("lock", "release", fileSystemName, "127.0.0.1", "--ended", "--mount", getOnlyLock()["mount_id"].(string))
	}
	require.Subset(t, getOnlyLock(), map[string]any{"kind": "fcntl", "exclusive": true, "start": float64(1 << 30), "host": "127.0.0.1", "mount_point": victim.Directory})
	require.Contains(t, f.Run("lock", "release", fileSystemName, "127.0.0.1").Stderr, "is this machine")
	f.mount()
	harness.WaitUntil(t, "the next mount has released the lock", func() bool { return incrementCounter(contender) == nil })
	requireText(t, string(binary.BigEndian.AppendUint64(nil, 3*transactionCount+1)), a.Path("database"))

	require.NoError(t, tryFlock(contender, unix.LOCK_EX))
	require.Contains(t, f.Run("lock", "release", fileSystemName, "127.0.0.1", "--ended").Stderr, "--mount must name")
	require.Contains(t, releaseOnlyLock().Stderr, "apart from running ones")
	require.Zero(t, b.Stop(syscall.SIGTERM))
	require.NoError(t, tryFlock(openFile(t, a.Path("database"), os.O_RDONLY), unix.LOCK_EX), "an unmount ends the locks of open files")
	a.Stop(syscall.SIGKILL)
	require.Contains(t, releaseOnlyLock().Stdout, "Released 1 locks")
}
