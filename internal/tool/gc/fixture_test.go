package gc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

const (
	fileSystemName = "original"
	testRetention  = time.Minute
)

// hook is called before an operation of the storage, and its error replaces that operation.
type hook func(operation, key string) error

// hookedStore has a hook, and the virtual clock plus an offset.
type hookedStore struct {
	object.Store
	*fixture
}

func (s hookedStore) callHook(operation, key string) error {
	if call := s.hook.Load(); call != nil {
		return (*call)(operation, key)
	}
	return nil
}

func (s hookedStore) PutObject(ctx context.Context, key string, parts ...[]byte) error {
	if err := s.callHook("put", key); err != nil {
		return err
	}
	s.putTimes.Store(key, time.Now().Add(time.Duration(s.storageClockOffset.Load())))
	if err := s.Store.PutObject(ctx, key, parts...); err != nil {
		return err
	}
	return s.callHook("end put", key)
}

func (s hookedStore) DeleteObject(ctx context.Context, key string) error {
	if err := s.callHook("delete", key); err != nil {
		return err
	}
	return s.Store.DeleteObject(ctx, key)
}

func (s hookedStore) ListObjects(ctx context.Context, prefix string) iter.Seq2[object.Info, error] {
	return func(yield func(object.Info, error) bool) {
		if err := s.callHook("list", prefix); err != nil {
			yield(object.Info{}, err)
			return
		}
		for info, err := range s.Store.ListObjects(ctx, prefix) {
			if putTime, found := s.putTimes.Load(info.Key); found {
				info.ModifyTime = putTime.(time.Time)
			}
			if !yield(info, err) {
				return
			}
		}
		_ = s.callHook("end list", prefix)
	}
}

// fixture is a cluster with one file system of several partitions, and its store.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	client    *client.Client
	directory string
	volume

	hook               atomic.Pointer[hook]
	putTimes           sync.Map
	storageClockOffset atomic.Int64
}

// volume is a file system with its store.
type volume struct {
	fileSystem *client.FileSystem
	store      *storage.Store
}

// createDirectory prefers memory, since each object costs two syncs.
func createDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/dev/shm", "rangefs-gc-")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func TestWithS3(t *testing.T) {
	harness.RunWithS3(t, TestNoObjectRemainsAfterItsLastReference, TestCrashAtEachStepLosesNoEntry, TestRetentionNeedsBothClocks, TestFormerOwnerDeletesNothing,
		TestListsOfTheFormerOwnerAreDiscarded, TestStoppedCollectorsAreReplaced, TestSweepBesideAWriterPausedAtEachStep,
		TestSweepKeepsEachKindOfReference, TestSweepAfterALoadNeedsConsent, testRandomOperationsInABucket)
}

func runWithFixture(t *testing.T, run func(*testing.T, *fixture)) {
	t.Parallel()
	directory := harness.CreateVirtualDataDirectory(t, createDirectory(t))
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, directory: directory}
		f.Cluster = testcluster.Start(t, testcluster.Config{ManagerCount: 1})
		f.client, _ = f.Dial(client.Config{})
		fileSystem, err := f.client.CreateFileSystem(t.Context(), fileSystemName, client.FileSystemOptions{OpenPartitions: 3})
		require.NoError(t, err)
		f.setRetention(testRetention)
		f.volume = f.openVolume(f.client, fileSystem, f.directory)
		run(t, f)
	})
}

var copyRefusalPattern = regexp.MustCompile(`unless it is a copy.*--adopt-data-dir (\S+)`)

// openVolume adopts a copy of the store of a file system that may still exist.
func (f *fixture) openVolume(connection *client.Client, fileSystem *client.FileSystem, directory string) volume {
	config := storage.Config{DataDirectory: directory, WrapObjects: func(store object.Store) object.Store { return hookedStore{store, f} }}
	store, err := storage.Open(f.t.Context(), connection, fileSystem, config)
	if match := copyRefusalPattern.FindStringSubmatch(fmt.Sprint(err)); match != nil {
		config.AdoptionToken = match[1]
		store, err = storage.Open(f.t.Context(), connection, fileSystem, config)
	}
	require.NoError(f.t, err)
	f.t.Cleanup(func() {
		f.hook.Store(nil)
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = store.Close(ctx)
	})
	return volume{fileSystem, store}
}

// dialVolume opens the file system through a new client.
func (f *fixture) dialVolume() volume {
	connection, _ := f.Dial(client.Config{})
	fileSystem, err := connection.OpenFileSystem(f.t.Context(), fileSystemName)
	require.NoError(f.t, err)
	return f.openVolume(connection, fileSystem, f.directory)
}

func (f *fixture) setRetention(retention time.Duration) {
	_, err := f.Admin.SetFileSystem(f.t.Context(), fileSystemName, &pb.FileSystemSettings{ContentsRetentionSeconds: new(uint64(retention / time.Second))}, false)
	require.NoError(f.t, err)
}

// disableTrash makes the objects of a file garbage at its removal.
func (f *fixture) disableTrash() {
	_, err := f.Admin.SetFileSystem(f.t.Context(), fileSystemName, &pb.FileSystemSettings{TrashRetentionSeconds: new(uint64)}, false)
	require.NoError(f.t, err)
}

func (f *fixture) getHolds() Holds { return Holds{f.client, f.fileSystem} }

func (f *fixture) setHook(call hook) { f.hook.Store(&call) }

// runOnce calls run at the first operation on a key that starts with prefix. The operation continues afterwards.
func (f *fixture) runOnce(operation, prefix string, run func()) {
	var hasRun atomic.Bool
	f.setHook(func(actual, key string) error {
		if actual == operation && strings.HasPrefix(key, prefix) && !hasRun.Swap(true) {
			run()
		}
		return nil
	})
	f.t.Cleanup(func() { require.True(f.t, hasRun.Load(), "no %s of %s", operation, prefix) })
}

func (f *fixture) failOperations(operation, prefix string, err error) {
	f.setHook(func(actual, key string) error {
		if actual == operation && strings.HasPrefix(key, prefix) {
			return err
		}
		return nil
	})
}

// startCollector runs a collector until the test ends.
func (f *fixture) startCollector(store *storage.Store) {
	var group sync.WaitGroup
	group.Go(func() { Run(f.t.Context(), store, slog.New(slog.DiscardHandler)) })
	f.t.Cleanup(group.Wait)
}

// immediately are the options of "rangefs gc --retention 0", except that deleted files stay readable.
var immediately = Options{Retention: new(time.Duration(0))}

func withSweep(options Options) Options {
	options.Sweeps = true
	return options
}

func withExpiry(options Options) Options {
	options.ExpiresRemovedFiles = true
	return options
}

func (v volume) collect(t *testing.T, options Options) Summary {
	t.Helper()
	summary, err := Collect(t.Context(), v.store, options)
	require.NoError(t, err)
	return summary
}

func (v volume) countKeys(t *testing.T, prefix string) (count int) {
	for _, err := range v.store.ListObjects(t.Context(), prefix) {
		require.NoError(t, err)
		count++
	}
	return count
}

func (f *fixture) waitForKeyCount(timeout time.Duration, prefix string, expected int) {
	f.t.Helper()
	for deadline := time.Now().Add(timeout); f.countKeys(f.t, prefix) != expected && time.Now().Before(deadline); {
		time.Sleep(time.Second)
	}
	require.Equal(f.t, expected, f.countKeys(f.t, prefix))
}

// upload is an object that its writer has yet to commit.
type upload struct {
	number uint64
	change client.ExtentChange
}

func (v volume) startUpload(ctx context.Context, number uint64) (upload, error) {
	page, err := v.fileSystem.ReadExtents(ctx, number, 0, 1)
	if err != nil {
		return upload{}, err
	}
	return upload{number, client.ExtentChange{Kind: client.ExtentWrite, UploadEpoch: page.Info.Contents.UploadEpoch}}, nil
}

func (v volume) putData(ctx context.Context, u *upload, data string) error {
	id, err := object.Write(ctx, v.store, u.number, []byte(data))
	u.change.Extents = []client.Extent{{Length: uint64(len(data)), ObjectID: id, ObjectLength: uint64(len(data))}}
	return err
}

func (v volume) commit(ctx context.Context, u upload) error {
	_, err := v.fileSystem.ChangeExtents(ctx, u.number, u.change)
	return err
}

// write replaces the start of a file, and uploads again after a sweep.
func (v volume) write(ctx context.Context, number uint64, data string) error {
	for {
		u, err := v.startUpload(ctx, number)
		if err == nil {
			err = v.putData(ctx, &u, data)
		}
		if err == nil {
			err = v.commit(ctx, u)
		}
		if !errors.Is(err, syscall.EKEYEXPIRED) {
			return err
		}
	}
}

func (v volume) read(ctx context.Context, number uint64) (string, error) {
	page, err := v.fileSystem.ReadExtents(ctx, number, 0, 0)
	data := make([]byte, page.Info.Attributes.Size)
	for _, extent := range page.Extents {
		err = errors.Join(err, object.Read(ctx, v.store, number, extent, data[extent.Offset:extent.End()]))
	}
	return string(data), err
}

func (v volume) createFile(t *testing.T, path, data string) uint64 {
	t.Helper()
	info, err := v.fileSystem.Create(t.Context(), path, 0o644)
	require.NoError(t, err)
	if data != "" {
		require.NoError(t, v.write(t.Context(), info.Inode, data))
	}
	return info.Inode
}

// createFiles creates one file in each of count directories, which the cluster spreads over the partitions.
func (v volume) createFiles(t *testing.T, count int, data string) (numbers []uint64) {
	for index := range count {
		_, err := v.fileSystem.Mkdir(t.Context(), fmt.Sprint(index), 0o755)
		require.NoError(t, err)
		numbers = append(numbers, v.createFile(t, fmt.Sprintf("%d/file", index), data))
	}
	return numbers
}

func (v volume) overwrite(t *testing.T, data string, numbers ...uint64) {
	t.Helper()
	for _, number := range numbers {
		require.NoError(t, v.write(t.Context(), number, data))
	}
}

func (v volume) requireData(t *testing.T, expected string, numbers ...uint64) {
	t.Helper()
	for _, number := range numbers {
		actual, err := v.read(t.Context(), number)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func (f *fixture) writeDump(options dump.Options) []byte {
	var output bytes.Buffer
	_, err := dump.Write(f.t.Context(), f.ConnectAdministrator(), fileSystemName, &output, options)
	require.NoError(f.t, err)
	return output.Bytes()
}

func (f *fixture) load(dumped []byte, directory string) volume {
	_, err := dump.Load(f.t.Context(), f.ConnectAdministrator(), "loaded", bytes.NewReader(dumped), dump.Options{})
	require.NoError(f.t, err)
	fileSystem, err := f.client.OpenFileSystem(f.t.Context(), "loaded")
	require.NoError(f.t, err)
	return f.openVolume(f.client, fileSystem, directory)
}

// replaceByDump deletes the file system, and loads dumped with the same data directory.
func (f *fixture) replaceByDump(dumped []byte) volume {
	require.NoError(f.t, f.client.DeleteFileSystem(f.t.Context(), fileSystemName))
	return f.load(dumped, f.directory)
}

func (f *fixture) listPartitions() []client.Partition {
	partitions, err := f.fileSystem.ListPartitions(f.t.Context())
	require.NoError(f.t, err)
	return partitions
}

// addPartitions returns once the file system has count partitions.
func (f *fixture) addPartitions(count int) {
	_, err := f.Admin.SetFileSystem(f.t.Context(), f.fileSystem.Name(), &pb.FileSystemSettings{OpenPartitions: uint32(count)}, false)
	require.NoError(f.t, err)
	testcluster.WaitUntil(f.t, time.Minute, "the partitions exist", func() bool { return len(f.listPartitions()) >= count })
}

// recoverWithoutMutations runs mutate while one of three servers is down, and recovers every partition from that server.
func (f *fixture) recoverWithoutMutations(mutate func()) {
	time.Sleep(time.Second)
	survivor := f.Servers()[0]
	survivor.Kill()
	mutate()
	for _, server := range f.Servers()[1:] {
		server.Kill()
	}
	survivor.Start()
	time.Sleep(5 * time.Second)
	for _, partition := range f.listPartitions() {
		_, err := f.Admin.RecoverPartition(f.t.Context(), fileSystemName, partition.ID, admin.RecoveryOptions{AcceptDataLoss: true, StoppedServers: []string{"server-1", "server-2"}})
		require.NoError(f.t, err)
	}
	time.Sleep(3 * time.Second)
}

func (f *fixture) finishRecoveries() {
	report, err := fsck.Check(f.t.Context(), f.ConnectAdministrator(), fsck.Options{FileSystem: fileSystemName})
	require.NoError(f.t, err)
	require.NotEmpty(f.t, report.UncheckedRecoveries)
	for _, recovery := range report.UncheckedRecoveries {
		require.NoError(f.t, f.Admin.FinishRecovery(f.t.Context(), fileSystemName, recovery.PartitionID, recovery.Version))
	}
	time.Sleep(3 * time.Second)
}
