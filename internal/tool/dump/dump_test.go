package dump

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// world is a cluster with the file system "source".
type world struct {
	*testcluster.Cluster
	t      *testing.T
	client *client.Client
	source *client.FileSystem
}

func startWorld(t *testing.T, options client.FileSystemOptions) *world {
	w := &world{Cluster: testcluster.Start(t, testcluster.Config{ServerCount: 4}), t: t}
	w.client, _ = w.Dial(client.Config{})
	var err error
	w.source, err = w.client.CreateFileSystem(t.Context(), "source", options)
	require.NoError(t, err)
	return w
}

func (w *world) writeDump() []byte { return w.writeDumpWith(Options{}) }

func (w *world) writeDumpWith(options Options) []byte {
	var output bytes.Buffer
	summary, err := Write(w.t.Context(), w.ConnectAdministrator(), "source", &output, options)
	require.NoError(w.t, err)
	require.EqualValues(w.t, output.Len(), summary.ByteCount)
	return output.Bytes()
}

func (w *world) load(name string, input io.Reader) (*client.FileSystem, error) {
	if _, err := Load(w.t.Context(), w.ConnectAdministrator(), name, input, Options{}); err != nil {
		return nil, err
	}
	return w.client.OpenFileSystem(w.t.Context(), name)
}

func (w *world) requireInvisible(name string) {
	_, err := w.client.OpenFileSystem(w.t.Context(), name)
	require.ErrorIs(w.t, err, syscall.ENOENT)
	list, err := w.Admin.ListFileSystems(w.t.Context())
	require.NoError(w.t, err)
	require.Len(w.t, list, 1)
}

// waitUntilOnlySourceRemains checks the managers' records and the servers' replicas.
func (w *world) waitUntilOnlySourceRemains(timeout time.Duration) {
	testcluster.WaitUntil(w.t, timeout, "the failed load is removed", func() bool {
		status, err := w.Admin.GetStatus(w.t.Context())
		require.NoError(w.t, err)
		info, err := w.Admin.GetFileSystem(w.t.Context(), "source")
		require.NoError(w.t, err)
		return status.FileSystemCount == 1 && status.PartitionCount == info.PartitionCount && status.DeletingReplicaCount == 0
	})
	w.RequireConsistent()
}

// callback is a reader without data that calls the function.
type callback func()

func (c callback) Read([]byte) (int, error) { c(); return 0, io.EOF }

func interruptAt(data []byte, offset int, interrupt func()) io.Reader {
	return io.MultiReader(bytes.NewReader(data[:offset]), callback(interrupt), bytes.NewReader(data[offset:]))
}

func TestLoadIntoAnotherClusterKeepsEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		original := startWorld(t, client.FileSystemOptions{PartitionThreshold: 100, RangeSize: 1000, OpenPartitions: 3})
		testcluster.CreateSample(t, original.source, 12, 60)
		// The last number that each directory's partition issued is no longer in use.
		issued := map[uint64]bool{}
		for index := range 12 {
			path := fmt.Sprintf("/shots/%03d/retained", index)
			info, err := original.source.Create(ctx, path, 0o644)
			require.NoError(t, err)
			require.NoError(t, original.source.UnlinkAndRetain(ctx, client.RootInode, path, info.Inode))
			issued[info.Inode] = true
		}
		data := original.writeDump()
		expected := testcluster.DescribeContent(t, original.source)

		other := startWorld(t, client.FileSystemOptions{})
		restored, err := other.load("restored", bytes.NewReader(data))
		require.NoError(t, err)
		require.Equal(t, expected, testcluster.DescribeContent(t, restored))
		require.NoError(t, errors.Join(original.source.PurgeTrash(ctx), restored.PurgeTrash(ctx)))
		require.Equal(t, testcluster.DescribeContent(t, original.source), testcluster.DescribeContent(t, restored), "the queue of deleted inodes")
		info, err := other.Admin.GetFileSystem(ctx, "restored")
		require.NoError(t, err)
		require.True(t, info.Settings.EqualVT(&pb.FileSystemSettings{
			ThresholdInodes: 100, ThresholdBytes: state.DefaultThresholdBytes, RangeSize: 1000, OpenPartitions: 3}))
		for number := range issued {
			_, err := restored.StatAt(ctx, number, "")
			require.ErrorIs(t, err, syscall.ESTALE)
		}
		for index := range 600 {
			created, err := restored.MkdirAll(ctx, fmt.Sprintf("/shots/%03d/new%d", index%12, index), 0o755)
			require.NoError(t, err)
			file, err := restored.Create(ctx, fmt.Sprintf("/shots/%03d/file%d", index%12, index), 0o644)
			require.NoError(t, err)
			require.False(t, issued[created.Inode] || issued[file.Inode], "an inode number was issued again")
		}
		other.RequireConsistent()

		_, err = other.load("restored", bytes.NewReader(data))
		require.ErrorIs(t, err, syscall.EEXIST)
		for _, node := range other.Nodes() {
			node.LosePower()
		}
		for _, node := range other.Nodes() {
			node.Start()
		}
		_, err = restored.Stat(ctx, "/shots/011/file599")
		require.NoError(t, err)
	})
}

// Each worker moves its one file and its one directory between partitions, so a dump that is not a cut, or that
// resolves an intent wrongly, has one of them twice or not at all.
func TestDumpUnderLoadIsOneCut(t *testing.T) { dumpBesideRenames(t, 0) }

func TestDumpWithUnevenCommitsIsOneCut(t *testing.T) { dumpBesideRenames(t, 950*time.Millisecond) }

// dumpBesideRenames gives half of the servers syncLatency.
func dumpBesideRenames(t *testing.T, syncLatency time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, directoryCount = 8, 8
		ctx := t.Context()
		w := startWorld(t, client.FileSystemOptions{OpenPartitions: 4})
		testcluster.CreateSample(t, w.source, directoryCount, 1)
		workContext, stop := context.WithCancel(ctx)
		var workers sync.WaitGroup
		for worker := range workerCount {
			path, create := fmt.Sprintf("/shots/000/token%d", worker), w.source.Create
			if worker%2 == 0 {
				create = w.source.Mkdir
			}
			_, err := create(ctx, path, 0o755)
			require.NoError(t, err)
			workers.Go(func() {
				for random := rand.New(rand.NewPCG(1, uint64(worker))); workContext.Err() == nil; {
					next := fmt.Sprintf("/shots/%03d/token%d", random.IntN(directoryCount), worker)
					if err := w.source.Rename(ctx, path, next); err != nil {
						t.Errorf("rename during a dump: %v", err)
						return
					}
					path = next
				}
			})
		}
		for _, server := range w.Servers()[2:] {
			server.Disk.SetSyncLatency(syncLatency)
		}
		var dumps [][]byte
		var snapshots []*client.FileSystem
		for index := range 8 {
			time.Sleep(10 * time.Millisecond)
			if dumps = append(dumps, w.writeDump()); syncLatency == 0 && index%2 == 0 {
				snapshots = append(snapshots, w.takeSnapshot(fmt.Sprint(index)))
				dumps = append(dumps, w.writeDumpWith(Options{SnapshotID: snapshots[index/4].SnapshotID()}))
			}
		}
		for _, server := range w.Servers() {
			server.Disk.SetSyncLatency(0)
		}
		stop()
		workers.Wait()
		for index, data := range dumps {
			restored, err := w.load(fmt.Sprintf("restored%d", index), bytes.NewReader(data))
			require.NoError(t, err)
			tokens := slices.DeleteFunc(testcluster.DescribeContent(t, restored), func(line string) bool { return !strings.Contains(line, "/token") })
			require.Len(t, tokens, workerCount)
			if index == len(dumps)-1 {
				w.requireSnapshots(restored, snapshots...)
			}
		}
		w.RequireConsistent()
	})
}

func createLargeValues(w *world) {
	testcluster.CreateSample(w.t, w.source, 2, 5)
	data := w.writeDumpWithLargeRoot(newLargeXattrs())
	require.NoError(w.t, w.client.DeleteFileSystem(w.t.Context(), "source"))
	var err error
	w.source, err = w.load("source", bytes.NewReader(data))
	require.NoError(w.t, err)
	w.waitUntilOnlySourceRemains(time.Minute)
}

func TestDumpAndLoadSurviveFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, client.FileSystemOptions{OpenPartitions: 1})
		createLargeValues(w)
		expected := testcluster.DescribeContent(t, w.source)
		info, err := w.Admin.GetFileSystem(t.Context(), "source")
		require.NoError(t, err)
		route, err := w.Admin.GetRoute(t.Context(), info.Id, 0)
		require.NoError(t, err)
		sender := w.GetNode(route.Entries[0].Replicas[0].Address)
		var output bytes.Buffer
		_, err = Write(t.Context(), w.ConnectAdministrator(), "source", &output, Options{OnProgress: func(Summary) {
			if sender.IsRunning() {
				sender.Kill()
			}
		}})
		require.NoError(t, err)
		sender.Start()

		// Every leader is lost, of the partitions and of the managers.
		restored, err := w.load("restored", interruptAt(output.Bytes(), output.Len()/2, func() {
			time.Sleep(time.Second)
			w.requireInvisible("restored")
			for _, node := range w.Nodes() {
				node.Kill()
				node.Start()
			}
		}))
		require.NoError(t, err)
		require.Equal(t, expected, testcluster.DescribeContent(t, restored))
		time.Sleep(2 * state.LoadTimeout)
		require.Equal(t, 2, w.RequireConsistent().FileSystemCount)
	})
}

func TestDamagedDumpLeavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, client.FileSystemOptions{})
		testcluster.CreateSample(t, w.source, 4, 10)
		data := w.writeDump()
		flipped := bytes.Clone(data)
		flipped[len(flipped)-checksumSize-1] ^= 1 // The last byte of the last payload.
		for cause, damaged := range map[string][]byte{
			"truncated after 0 bytes": nil, "truncated after": data[:len(data)-1], "checksum": flipped,
			"data follows": append(bytes.Clone(data), 0), "not a dump": []byte("some other kind of file"),
			"format version 2": append([]byte(magic), 2, 0, 0, 0),
			"malformed record": encodeDump(t, []uint64{100}, &pb.DumpChunk{Records: []byte{9}, Summary: &pb.RangeSummary{}}),
			"does not match":   encodeDump(t, []uint64{100}, &pb.DumpChunk{Summary: &pb.RangeSummary{InodeCount: 1}}),
			"is empty":         encodeDump(t, []uint64{100, 100}),
			"at least one":     encodeDump(t, nil),
		} {
			_, err := w.load("restored", interruptAt(damaged, len(damaged), func() { time.Sleep(time.Second) }))
			require.ErrorContains(t, err, cause)
			w.requireInvisible("restored")
			w.waitUntilOnlySourceRemains(3 * time.Second)
		}
		_, err := w.load("restored", bytes.NewReader(data))
		require.NoError(t, err)
	})
}

func TestAbandonedLoadIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, client.FileSystemOptions{})
		createLargeValues(w)
		data := w.writeDump()
		access := w.ConnectAdministrator()
		_, err := Load(t.Context(), access, "restored", interruptAt(data, len(data)/2, func() {
			time.Sleep(2 * state.LoadTimeout)
			_, err := w.client.CreateFileSystem(t.Context(), "restored", client.FileSystemOptions{})
			require.ErrorContains(t, err, "is being loaded", "a slow load is not aborted")
			access.Pool.Close()
			w.waitUntilOnlySourceRemains(state.LoadTimeout + 3*time.Second)
		}), Options{})
		require.Error(t, err)
		_, err = w.load("restored", bytes.NewReader(data))
		require.NoError(t, err)
	})
}
