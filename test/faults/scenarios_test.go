package faults

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// inodeLedger records the files that a test creates in the root directory, and rejects a repeated number.
type inodeLedger struct {
	t          *testing.T
	fileSystem *client.FileSystem
	numbers    []uint64
	isIssued   map[uint64]bool
}

func (w *world) newLedger(options client.FileSystemOptions) *inodeLedger {
	return &inodeLedger{t: w.t, fileSystem: w.createFileSystem("show", options), isIssued: map[uint64]bool{}}
}

func (l *inodeLedger) createFiles(count int) {
	for range count {
		info, err := l.fileSystem.Create(l.t.Context(), fmt.Sprint(len(l.numbers)), 0o644)
		require.NoError(l.t, err)
		require.False(l.t, l.isIssued[info.Inode], "inode number %d was issued twice", info.Inode)
		l.numbers, l.isIssued[info.Inode] = append(l.numbers, info.Inode), true
	}
}

func (l *inodeLedger) requireUnchanged() {
	for index, expected := range l.numbers {
		info, err := l.fileSystem.Stat(l.t.Context(), fmt.Sprint(index))
		require.NoError(l.t, err)
		require.Equal(l.t, expected, info.Inode)
	}
}

func (w *world) cyclePower() {
	for _, node := range w.virtual.Nodes() {
		node.LosePower()
	}
	for _, node := range w.virtual.Nodes() {
		node.Start()
	}
}

func (w *world) getUsage(server *testcluster.Node) *pb.ProcessUsage {
	usage := new(pb.ProcessUsage)
	w.waitUntil("the server reports its usage", func() bool {
		return w.access.Pool.Call(w.t.Context(), server.Address, rpc.Method(pb.Method_METHOD_GET_USAGE), &pb.Empty{}, usage) == nil
	})
	return usage
}

// Scenario 3: a follower that replays a long log after a restart has the only copy of it.
func TestLeaderWithABacklogIssuesNoNumberTwice(t *testing.T) {
	skipWithProcesses(t)
	runWorld(t, setup{cluster: testcluster.Config{ServerCount: 3}}, func(t *testing.T, w *world) {
		ledger := w.newLedger(client.FileSystemOptions{OpenPartitions: 1})
		root := w.listPartitions("show")[0]
		followers := selectMajority(root)
		w.applyToNodes(w.control.Kill, followers[0])
		ledger.createFiles(500)
		w.applyToNodes(w.control.Kill, root.LeaderName)
		w.applyToNodes(w.control.Restart, followers...)
		ledger.createFiles(100)
		w.cyclePower()
		ledger.createFiles(100)
		ledger.requireUnchanged()
	})
}

// Scenario 4: the log is too short for a checkpoint, so the restart replays it under the new settings.
func TestReplayUnderOtherSettingsKeepsEveryNumber(t *testing.T) {
	skipWithProcesses(t)
	runWorld(t, setup{}, func(t *testing.T, w *world) {
		ledger := w.newLedger(client.FileSystemOptions{PartitionThreshold: 20, RangeSize: 50})
		for _, settings := range []*pb.FileSystemSettings{{ThresholdInodes: 1000, RangeSize: 1 << 20}, {ThresholdInodes: 10, RangeSize: 16, OpenPartitions: 2}} {
			ledger.createFiles(200)
			_, err := w.access.Admin.SetFileSystem(t.Context(), "show", settings, false)
			require.NoError(t, err)
			ledger.createFiles(20)
			w.cyclePower()
			ledger.requireUnchanged()
		}
	})
}

// Scenario 5.
func TestChurnReusesNoNumberAndEmptyPartitionsAreSilent(t *testing.T) {
	skipWithProcesses(t)
	const liveCount, rangeSize, rangeCount = 1000, 200, 50
	runWorld(t, setup{cluster: testcluster.Config{ServerCount: 3}}, func(t *testing.T, w *world) {
		ledger := w.newLedger(client.FileSystemOptions{PartitionThreshold: rangeSize / 2, RangeSize: rangeSize})
		countIdleMessages := func() uint64 {
			time.Sleep(100 * time.Second) // until the sessions have expired
			before := w.getUsage(w.virtual.Servers()[0]).PeerMessageCount
			time.Sleep(10 * time.Second)
			return w.getUsage(w.virtual.Servers()[0]).PeerMessageCount - before
		}
		initialMessageCount := countIdleMessages()
		ledger.createFiles(liveCount)
		for oldest := 0; len(ledger.numbers) < rangeCount*rangeSize; oldest++ {
			require.NoError(t, ledger.fileSystem.Unlink(t.Context(), fmt.Sprint(oldest)))
			ledger.createFiles(1)
		}
		require.LessOrEqual(t, countIdleMessages(), initialMessageCount+initialMessageCount/10)
		require.GreaterOrEqual(t, len(w.listPartitions("show")), rangeCount/2)
		require.EqualValues(t, liveCount+1, w.getStatus().InodeCount)
	})
}

// Scenarios 13 and 14: replicas leave a crashed server, which frees their files, and then return to it.
func TestReplicasReturnToAServerThatCrashed(t *testing.T) {
	skipWithProcesses(t)
	s := setup{cluster: testcluster.Config{ServerCount: 4}}
	s.cluster.Server.StoreTuning.CheckpointLogBytes = 1024
	runWorld(t, s, func(t *testing.T, w *world) {
		ctx, ledger := t.Context(), w.newLedger(client.FileSystemOptions{PartitionThreshold: 50})
		crashed, other := w.virtual.Servers()[0], w.virtual.Servers()[1]
		countCheckpoints := func() int {
			names, err := crashed.Disk.List("/data/store/checkpoints")
			require.NoError(t, err)
			return len(names)
		}
		ledger.createFiles(500)
		w.waitUntil("the server has a checkpoint", func() bool { return countCheckpoints() > 0 })
		crashed.LosePower()
		require.NoError(t, w.access.Admin.DrainServer(ctx, crashed.Name))
		w.waitUntil("the replicas have left", func() bool { return w.listServers()[0].ReplicaCount == 0 })
		ledger.createFiles(100)
		crashed.Start()
		w.waitUntil("the old replicas are deleted", func() bool { return w.getUsage(crashed).ReplicaCount == 0 && countCheckpoints() == 0 })

		require.NoError(t, w.access.Admin.ResumeServer(ctx, crashed.Name))
		require.NoError(t, w.access.Admin.DrainServer(ctx, other.Name))
		require.NoError(t, w.access.Admin.WaitDrained(ctx, other.Name, nil))
		w.virtual.Servers()[2].Kill()
		ledger.createFiles(100)
		ledger.requireUnchanged()
		w.virtual.Servers()[2].Start()
	})
}

// Scenario 16: one group's checkpoint cannot be read yet, and the others serve.
func TestGroupServesOnceItAloneIsLoaded(t *testing.T) {
	skipWithProcesses(t)
	s := setup{cluster: testcluster.Config{ServerCount: 1, ManagerCount: 1}}
	s.cluster.Server.StoreTuning.CheckpointLogBytes = 1024
	runWorld(t, s, func(t *testing.T, w *world) {
		slow, server := w.createFileSystem("slow", client.FileSystemOptions{}), w.virtual.Servers()[0]
		createFiles(t, slow, client.RootInode, 1000)
		var checkpoints []string
		w.waitUntil("the group has a checkpoint", func() bool {
			time.Sleep(2 * time.Second)
			checkpoints, _ = server.Disk.List("/data/store/checkpoints")
			return len(checkpoints) > 0
		})
		ledger := w.newLedger(client.FileSystemOptions{})
		ledger.createFiles(10)
		server.Kill()
		const loadDuration = 10 * time.Second
		loadedAt := time.Now().Add(loadDuration)
		server.Disk.SetFault(func(operation memorydisk.Operation, path string) error {
			if operation == memorydisk.OperationRead && slices.ContainsFunc(checkpoints, func(name string) bool { return strings.HasSuffix(path, name) }) {
				time.Sleep(time.Until(loadedAt))
			}
			return nil
		})
		server.Start()
		ledger.createFiles(10)
		ledger.requireUnchanged()
		require.Greater(t, time.Until(loadedAt), loadDuration/2)
		_, err := slow.Stat(t.Context(), "file-999")
		require.NoError(t, err)
		require.False(t, time.Now().Before(loadedAt), "the checkpoint was not read")
	})
}

func getLiveHeapSize() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// Scenario 18. With real processes, the heap of this process is that of the clients.
func TestListingOfAMillionEntriesStreams(t *testing.T) {
	const entryCount, batchSize, maxHeapGrowth = 1_000_000, 10_000, 16 << 20
	runWorld(t, setup{cluster: testcluster.Config{ServerCount: 1}, needsProcesses: true}, func(t *testing.T, w *world) {
		fileSystem := w.createFileSystem("show", client.FileSystemOptions{})
		getName := func(index int) string { return fmt.Sprintf("%07d", index) }
		for first := 0; first < entryCount; first += batchSize {
			requests := make([]client.CreateRequest, batchSize)
			for index := range requests {
				requests[index].Path = getName(first + index)
			}
			for _, result := range fileSystem.CreateBatch(t.Context(), client.RootInode, requests) {
				require.NoError(t, result.Err)
			}
		}
		ctx, stopWriters := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stopWriters()
		for writerIndex := range 8 {
			writer := w.openFileSystem("show", 0)
			writers.Go(func() {
				for count := 0; ctx.Err() == nil; count++ {
					_, err := writer.Create(context.WithoutCancel(ctx), fmt.Sprint(getName(count*7919%entryCount), "-", writerIndex, "-", count), 0o644)
					assert.NoError(t, err)
				}
			})
		}
		lister := w.dialClient(0)
		listed, err := lister.OpenFileSystem(ctx, "show")
		require.NoError(t, err)
		initialHeapSize, nextIndex := getLiveHeapSize(), 0
		for entry, err := range listed.List(ctx, "/", client.ListOptions{}) {
			require.NoError(t, err)
			if strings.Contains(entry.Name(), "-") {
				continue
			}
			if entry.Name() != getName(nextIndex) {
				require.Equal(t, getName(nextIndex), entry.Name())
			}
			if nextIndex++; nextIndex == 1 {
				require.LessOrEqual(t, lister.Statistics().RequestCount, uint64(3), "requests before the first entry")
			} else if nextIndex%(entryCount/4) == 0 {
				require.Less(t, getLiveHeapSize()-initialHeapSize, int64(maxHeapGrowth))
			}
		}
		require.Equal(t, entryCount, nextIndex)
	})
}

// Scenario 19. If the creates in one directory ran one at a time, they would take 64 times as long.
func TestCreatesInOneDirectoryRunConcurrently(t *testing.T) {
	const threadCount, fileCount = 64, 50
	s := setup{cluster: testcluster.Config{PrepareNode: func(node *testcluster.Node) { node.Disk.SetSyncLatency(time.Millisecond) }}}
	runWorld(t, s, func(t *testing.T, w *world) {
		fileSystem := w.createFileSystem("show", client.FileSystemOptions{})
		measureCreates := func(directoryCount int) time.Duration {
			for index := range directoryCount {
				_, err := fileSystem.Mkdir(t.Context(), fmt.Sprint(directoryCount, "-", index), 0o755)
				require.NoError(t, err)
			}
			startTime := time.Now()
			var threads sync.WaitGroup
			for thread := range threadCount {
				threads.Go(func() {
					for index := range fileCount {
						_, err := fileSystem.Create(t.Context(), fmt.Sprintf("%d-%d/%d-%d", directoryCount, thread%directoryCount, thread, index), 0o644)
						assert.NoError(t, err)
					}
				})
			}
			threads.Wait()
			return time.Since(startTime)
		}
		w.checkDuration("creates in one directory, against twice those in 64", measureCreates(1), 2*measureCreates(threadCount))
	})
}

// Scenario 22: every client has path-cache grants from the leader that is killed.
func TestFailoverWithAThousandClientsHappensOnce(t *testing.T) {
	skipWithProcesses(t)
	s := setup{cluster: testcluster.Config{ServerCount: 3}}
	s.cluster.Manager.DisableBalancing = true
	runWorld(t, s, func(t *testing.T, w *world) {
		fileSystem := w.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		directory, err := fileSystem.MkdirAll(t.Context(), "/a/b", 0o755)
		require.NoError(t, err)
		createFiles(t, fileSystem, directory.Inode, 50_000)
		faultyNode, endTime := w.virtual.GetNode(w.listPartitions("show")[0].LeaderName), time.Now().Add(10*time.Second)
		var clients sync.WaitGroup
		for index := range 1000 {
			writer := w.openFileSystem("show", 0)
			clients.Go(func() {
				for count := 0; time.Now().Before(endTime); count++ {
					_, err := writer.Create(t.Context(), fmt.Sprint("/a/b/", index, "-", count), 0o644)
					assert.NoError(t, err)
					time.Sleep(time.Second)
				}
			})
		}
		time.Sleep(2 * time.Second)
		faultyNode.Kill()
		time.Sleep(time.Second)
		successor := w.listPartitions("show")[0].LeaderName
		electionCount := w.getUsage(w.virtual.GetNode(successor)).ElectionCount
		faultyNode.Start()
		clients.Wait()
		root := w.listPartitions("show")[0]
		require.Equal(t, successor, root.LeaderName)
		require.Equal(t, electionCount, w.getUsage(w.virtual.GetNode(successor)).ElectionCount)
		require.EqualValues(t, 1, root.ConfigurationVersion)
	})
}
