package server_test

import (
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
	"github.com/mulberry-render-works/rangefs/snapshots"
)

const (
	// smallMemoryLimit gives the trash a budget of about 3 MB, or 10,000 of the files that createFiles makes.
	smallMemoryLimit = 8 << 20
	// filesPerBatch such files take about 1% of that limit in the trash.
	filesPerBatch = 250
)

// shortLogTuning makes a server that returns need snapshots.
var shortLogTuning = store.Tuning{SegmentBytes: 2 << 20, CheckpointLogBytes: 256 << 10}

// memoryFixture is a cluster whose servers count the pages of their own trees as their resident size.
type memoryFixture struct {
	*testcluster.Cluster
	t          *testing.T
	connection *client.Client
	nameCount  atomic.Int64
}

func runWithSmallMemory(t *testing.T, config testcluster.Config, test func(*testing.T, *memoryFixture)) {
	if config.Server.MemoryLimit = smallMemoryLimit; config.Server.GetPageBytes == nil {
		config.Server.GetPageBytes = func() (usedBytes, freeBytes int64) { return 0, 0 }
	}
	synctest.Test(t, func(t *testing.T) {
		f := &memoryFixture{Cluster: testcluster.Start(t, config), t: t}
		f.connection, _ = f.Dial(client.Config{})
		test(t, f)
	})
}

// createFileSystem creates the directories /0 and so on too.
func (f *memoryFixture) createFileSystem(name string, partitionCount, directoryCount int) *client.FileSystem {
	fileSystem, err := f.connection.CreateFileSystem(f.t.Context(), name, client.FileSystemOptions{OpenPartitions: partitionCount})
	require.NoError(f.t, err)
	for index := range directoryCount {
		require.NoError(f.t, getError(fileSystem.Mkdir(f.t.Context(), fmt.Sprint("/", index), 0o755)))
	}
	return fileSystem
}

// createFiles creates batches of files with long names, and returns their paths.
func (f *memoryFixture) createFiles(fileSystem *client.FileSystem, directory, batchCount int) (paths []string) {
	for range batchCount {
		requests := make([]client.CreateRequest, filesPerBatch)
		for index := range requests {
			requests[index].Path = fmt.Sprintf("%d/%08d%s", directory, f.nameCount.Add(1), strings.Repeat("x", 230))
			paths = append(paths, requests[index].Path)
		}
		for _, result := range fileSystem.CreateBatch(f.t.Context(), client.RootInode, requests) {
			if !assert.NoError(f.t, result.Err) {
				break
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
	return paths
}

func (f *memoryFixture) removeFiles(fileSystem *client.FileSystem, paths []string) {
	for batch := range slices.Chunk(paths, filesPerBatch) {
		assert.NoError(f.t, errors.Join(fileSystem.UnlinkBatch(f.t.Context(), client.RootInode, batch)...))
	}
}

// churnFiles creates and removes batches in the directories in turn, and returns the paths in the order of their removal.
func (f *memoryFixture) churnFiles(fileSystem *client.FileSystem, directoryCount, batchCount int) (removed []string) {
	for index := range batchCount {
		paths := f.createFiles(fileSystem, index%directoryCount, 1)
		f.removeFiles(fileSystem, paths)
		removed = append(removed, paths...)
	}
	return removed
}

// compactLog makes a replica of the directory /0 that is down need a snapshot.
func (f *memoryFixture) compactLog(fileSystem *client.FileSystem) {
	for range 200 {
		require.NoError(f.t, fileSystem.SetXattr(f.t.Context(), "/0", "user.padding", make([]byte, 60<<10), 0))
		time.Sleep(20 * time.Millisecond)
	}
}

// listTrash returns the restorable paths of the directories, in the order of their creation.
func (f *memoryFixture) listTrash(fileSystem *client.FileSystem, directoryCount int) (paths []string) {
	for directory := range directoryCount {
		listing, err := fileSystem.ListTrash(f.t.Context(), fmt.Sprint("/", directory), 0)
		require.NoError(f.t, err)
		for _, entry := range listing.Entries {
			paths = append(paths, fmt.Sprint(directory, "/", entry.Name))
		}
	}
	slices.SortFunc(paths, func(a, b string) int { return strings.Compare(a[2:], b[2:]) })
	return paths
}

// listServers returns the live servers, after their next heartbeats.
func (f *memoryFixture) listServers() []*pb.ServerInfo {
	time.Sleep(1500 * time.Millisecond)
	list, err := f.Admin.ListServers(f.t.Context())
	require.NoError(f.t, err)
	return slices.DeleteFunc(list.Servers, func(info *pb.ServerInfo) bool { return !info.IsLive })
}

// waitForPurges returns the live servers once none exceeds its budget. A replica that has just arrived raises the trash first.
func (f *memoryFixture) waitForPurges() (servers []*pb.ServerInfo) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, 15*time.Second, "each trash is within its budget", func() bool {
		servers = f.listServers()
		return !slices.ContainsFunc(servers, func(info *pb.ServerInfo) bool { return info.Memory.TrashBytes > info.Memory.TrashBudgetBytes })
	})
	return servers
}

// requireTrashAtBudget checks that no server exceeds its budget, and that the fullest one uses nearly all of it.
func (f *memoryFixture) requireTrashAtBudget() {
	f.t.Helper()
	var highestFill float64
	for _, info := range f.waitForPurges() {
		require.Equal(f.t, pb.MemoryState_MEMORY_STATE_NORMAL, info.MemoryState, info.Name)
		highestFill = max(highestFill, float64(info.Memory.TrashBytes)/float64(info.Memory.TrashBudgetBytes))
	}
	require.InDelta(f.t, 0.92, highestFill, 0.08)
}

func (f *memoryFixture) createSnapshots(fileSystemName string, first, count int) {
	config := client.Config{Managers: f.ManagerAddresses, Network: f.Network.Host("admin"), Clock: clock.Virtual{}, Credentials: &client.Credentials{}}
	for index := range count {
		_, err := snapshots.Create(f.t.Context(), config, fileSystemName, fmt.Sprint("s", first+index))
		require.NoError(f.t, err)
	}
}

// statInSnapshots reads path in each snapshot at the same time.
func (f *memoryFixture) statInSnapshots(fileSystemName string, count int, path string) {
	var readers sync.WaitGroup
	for index := range count {
		readers.Go(func() {
			opened, err := f.connection.OpenFileSystem(f.t.Context(), fmt.Sprint(fileSystemName, "@s", index))
			if assert.NoError(f.t, err) {
				assert.NoError(f.t, getError(opened.Stat(f.t.Context(), path)))
			}
		})
	}
	readers.Wait()
}

func TestExcessTrashLeavesOldestFirstFromTheFileSystemThatHoldsMost(t *testing.T) {
	t.Parallel()
	runWithSmallMemory(t, testcluster.Config{}, func(t *testing.T, f *memoryFixture) {
		const directoryCount = 8
		// The idle file system has the oldest trash, and more of it than any one partition of the busy one.
		idle, busy := f.createFileSystem("idle", 1, 1), f.createFileSystem("busy", directoryCount, directoryCount)
		idlePaths := f.churnFiles(idle, 1, 12)
		require.Empty(t, f.listServers()[0].Memory.ShortenedTrashes)
		removed := f.churnFiles(busy, directoryCount, 80)
		f.requireTrashAtBudget()
		require.Equal(t, idlePaths, f.listTrash(idle, 1))
		kept := f.listTrash(busy, directoryCount)
		require.Less(t, len(kept), len(removed)/2)
		// Each partition may keep the last few rows of an earlier batch.
		completeCount := len(kept) * 95 / 100
		require.True(t, slices.Equal(removed[len(removed)-completeCount:], kept[len(kept)-completeCount:]), "a recent removal was purged")

		time.Sleep(time.Minute)
		var shortened []*pb.ShortenedTrash
		for _, info := range f.listServers() {
			shortened = append(shortened, info.Memory.ShortenedTrashes...)
		}
		require.NotEmpty(t, shortened)
		for _, trash := range shortened {
			require.Equal(t, "busy", trash.FileSystem)
			require.InDelta(t, 65, trash.KeptSeconds, 5)
			require.EqualValues(t, 24*3600, trash.RetentionSeconds)
		}
	})
}

func TestShortenedTrashIsReportedAfterARestart(t *testing.T) {
	t.Parallel()
	var config testcluster.Config
	config.Server.StoreTuning = shortLogTuning
	runWithSmallMemory(t, config, func(t *testing.T, f *memoryFixture) {
		fileSystem := f.createFileSystem("show", 1, 1)
		f.churnFiles(fileSystem, 1, 50)
		f.compactLog(fileSystem)
		before := f.waitForPurges()[0].Memory.ShortenedTrashes
		require.Len(t, before, 1)
		for _, node := range f.Servers() {
			node.Kill()
			node.Start()
		}
		time.Sleep(time.Minute)
		for _, info := range f.listServers() {
			require.Len(t, info.Memory.ShortenedTrashes, 1)
			require.InDelta(t, before[0].KeptSeconds+62, info.Memory.ShortenedTrashes[0].KeptSeconds, 3)
		}
	})
}

func TestValuesOfRemovedFilesCountAsTrash(t *testing.T) {
	t.Parallel()
	runWithSmallMemory(t, testcluster.Config{}, func(t *testing.T, f *memoryFixture) {
		fileSystem := f.createFileSystem("show", 1, 1)
		f.createFiles(fileSystem, 0, 8)
		for index := range 200 { // Together they exceed the limit.
			path := fmt.Sprint("0/", index)
			require.NoError(t, getError(fileSystem.Create(t.Context(), path, 0o644)))
			require.NoError(t, fileSystem.SetXattr(t.Context(), path, "user.a", make([]byte, 60<<10), 0))
			require.NoError(t, fileSystem.Unlink(t.Context(), path))
			time.Sleep(100 * time.Millisecond)
		}
		f.requireTrashAtBudget()
		require.Contains(t, f.listTrash(fileSystem, 1), "0/170")
	})
}

func TestPurgeOfOldFilesWithLargeValuesTakesOnlyTheExcess(t *testing.T) {
	t.Parallel()
	runWithSmallMemory(t, testcluster.Config{}, func(t *testing.T, f *memoryFixture) {
		fileSystem := f.createFileSystem("show", 1, 1)
		for index := range 60 {
			path := fmt.Sprint("0/", index)
			require.NoError(t, getError(fileSystem.Create(t.Context(), path, 0o644)))
			require.NoError(t, fileSystem.SetXattr(t.Context(), path, "user.a", make([]byte, 30<<10), 0))
			require.NoError(t, fileSystem.Unlink(t.Context(), path))
			time.Sleep(20 * time.Millisecond)
		}
		for slices.Contains(f.listTrash(fileSystem, 1), "0/0") {
			f.churnFiles(fileSystem, 1, 1)
			time.Sleep(time.Second)
		}
		require.Contains(t, f.listTrash(fileSystem, 1), "0/20")
	})
}

func TestPurgeCountsTheRowsThatLeaveWhileItIsPlanned(t *testing.T) {
	t.Parallel()
	var config testcluster.Config
	var callCount atomic.Int64
	// This call lies between the measurement and the plan. A busy server waits there, and for the lock of each replica.
	config.Server.GetPageBytes = func() (usedBytes, freeBytes int64) {
		time.Sleep(time.Duration(callCount.Add(1)%3) * 200 * time.Millisecond)
		return 0, 0
	}
	runWithSmallMemory(t, config, func(t *testing.T, f *memoryFixture) {
		fileSystem := f.createFileSystem("show", 1, 1)
		f.churnFiles(fileSystem, 1, 30)
		for range 3 {
			f.removeFiles(fileSystem, f.createFiles(fileSystem, 0, 24))
			time.Sleep(5 * time.Second)
			report := f.waitForPurges()[0].Memory
			require.Greater(t, report.TrashBytes, report.TrashBudgetBytes/100*95)
		}
	})
}

func TestRemovalOfALargeTreePurgesOnlyItsOwnTrash(t *testing.T) {
	t.Parallel()
	runWithSmallMemory(t, testcluster.Config{}, func(t *testing.T, f *memoryFixture) {
		other, show := f.createFileSystem("other", 1, 1), f.createFileSystem("show", 1, 1)
		paths, precious := f.createFiles(show, 0, 60), f.createFiles(other, 0, 1)[:1]
		f.removeFiles(other, precious)
		f.removeFiles(show, paths)
		f.createFiles(other, 0, 1)
		require.Equal(t, precious, f.listTrash(other, 1))
		f.waitForPurges()
	})
}

func TestPurgeKeepsUpWithConcurrentRemovals(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const memoryLimit, clientCount, fileCount = 8 << 30, 16, 3000
		ctx, config := t.Context(), testcluster.Config{Server: server.Config{MemoryLimit: memoryLimit}}
		cluster, _ := startWithDirectories(t, config, client.FileSystemOptions{OpenPartitions: 1}, 0)
		var removers sync.WaitGroup
		start := make(chan struct{})
		for clientIndex := range clientCount {
			connection, _ := cluster.Dial(client.Config{})
			fileSystem, err := connection.OpenFileSystem(ctx, "show")
			require.NoError(t, err)
			names, requests := make([]string, fileCount), make([]client.CreateRequest, fileCount)
			for index := range names {
				names[index] = fmt.Sprint(clientIndex, "-", index)
				requests[index].Path = names[index]
			}
			require.NoError(t, fileSystem.CreateBatch(ctx, client.RootInode, requests)[fileCount-1].Err)
			removers.Go(func() {
				<-start
				assert.NoError(t, errors.Join(fileSystem.UnlinkBatch(ctx, client.RootInode, names)...))
			})
		}
		cluster.Servers()[0].MemoryUsage.Store(memoryLimit) // The trash has no budget.
		cluster.Network.SetDelay(50*time.Millisecond, 50*time.Millisecond)
		time.Sleep(time.Second)
		close(start)
		removers.Wait()
		// One command per round trip would need 9 s.
		time.Sleep(2 * time.Second)
		for _, info := range (&memoryFixture{Cluster: cluster, t: t}).listServers() {
			require.Zero(t, info.Memory.TrashBytes)
		}
	})
}

func TestReturningServerPurgesNoTrashThatItsPeersKeep(t *testing.T) {
	t.Parallel()
	var config testcluster.Config
	config.Server.StoreTuning = shortLogTuning
	runWithSmallMemory(t, config, func(t *testing.T, f *memoryFixture) {
		first, second := f.createFileSystem("first", 1, 1), f.createFileSystem("second", 1, 1)
		f.churnFiles(first, 1, 28)
		node := f.Servers()[0]
		node.Kill()
		f.compactLog(first)
		require.NoError(t, first.PurgeTrash(t.Context())) // The server's checkpoint still has such rows.
		partitions, err := f.Admin.ListPartitions(t.Context(), "first")
		require.NoError(t, err)
		node.Disk.SetFault(func(operation memorydisk.Operation, path string) error {
			if operation == memorydisk.OperationWrite && strings.HasSuffix(path, ".checkpoint") && slices.ContainsFunc(partitions.Partitions,
				func(info *pb.PartitionInfo) bool {
					return strings.HasPrefix(filepath.Base(path), fmt.Sprint(info.Id, "-"))
				}) {
				return syscall.ENOSPC
			}
			return nil
		})
		node.Start()
		time.Sleep(5 * time.Second)
		removed := f.churnFiles(second, 1, 30)
		require.Greater(t, f.listServers()[0].Memory.TrashBytes, uint64(smallMemoryLimit/2), "the replica of the first file system has caught up")
		require.Len(t, f.listTrash(second, 1), len(removed))
	})
}

func TestTrashMakesRoomForAReplica(t *testing.T) {
	t.Parallel()
	var config testcluster.Config
	config.Manager.DisableBalancing = true
	config.Server.StoreTuning = shortLogTuning
	runWithSmallMemory(t, config, func(t *testing.T, f *memoryFixture) {
		temporary, show := f.createFileSystem("temporary", 1, 1), f.createFileSystem("show", 1, 1)
		removed := f.churnFiles(temporary, 1, 18)
		node := f.Servers()[0]
		node.Kill()
		f.createFiles(show, 0, 24)
		f.compactLog(show)
		require.Len(t, f.listTrash(temporary, 1), len(removed))
		node.MemoryUsage.Store(smallMemoryLimit * 84 / 100)
		node.Start()
		testcluster.WaitUntil(t, 30*time.Second, "the trash shrinks", func() bool {
			time.Sleep(100 * time.Millisecond)
			return len(f.listTrash(temporary, 1)) < len(removed)*9/10
		})
		node.MemoryUsage.Store(0)
		time.Sleep(10 * time.Second)
		f.RequireConsistent()
		require.Contains(t, f.listTrash(temporary, 1), removed[len(removed)-1])
	})
}

func TestTrashMakesRoomForAVoterThatTheQuorumNeeds(t *testing.T) {
	t.Parallel()
	var config testcluster.Config
	config.Manager.DisableBalancing = true
	config.Server.StoreTuning = shortLogTuning
	runWithSmallMemory(t, config, func(t *testing.T, f *memoryFixture) {
		temporary, show := f.createFileSystem("temporary", 1, 1), f.createFileSystem("show", 1, 1)
		removed := f.churnFiles(temporary, 1, 18)
		node := f.Servers()[0]
		node.Kill()
		f.createFiles(show, 0, 24)
		f.compactLog(show)
		node.MemoryUsage.Store(smallMemoryLimit * 84 / 100)
		f.Servers()[1].Kill()
		node.Start()
		testcluster.WaitUntil(t, 30*time.Second, "the trash shrinks", func() bool {
			time.Sleep(100 * time.Millisecond)
			return len(f.listTrash(temporary, 1)) < len(removed)*9/10
		})
		node.MemoryUsage.Store(0)
		f.createFiles(show, 0, 1)
		require.Contains(t, f.listTrash(temporary, 1), removed[len(removed)-1])
	})
}

func TestSpikeOfBuffersFailsNoCreateAndPurgesOnlyIfItLasts(t *testing.T) {
	t.Parallel()
	runWithSmallMemory(t, testcluster.Config{}, func(t *testing.T, f *memoryFixture) {
		fileSystem := f.createFileSystem("show", 1, 1)
		removed := f.churnFiles(fileSystem, 1, 20)
		f.Servers()[0].MemoryUsage.Store(smallMemoryLimit * 96 / 100)
		time.Sleep(5 * time.Second)
		f.createFiles(fileSystem, 0, 1)
		require.Equal(t, len(removed), len(f.listTrash(fileSystem, 1)))
		time.Sleep(6 * time.Second)
		require.Less(t, len(f.listTrash(fileSystem, 1)), len(removed))
	})
}

// countPagesPerServer suits three servers that have the same replicas and cuts. No other test may run meanwhile.
func countPagesPerServer() func() (usedBytes, freeBytes int64) {
	initialBytes := btree.UsedBytes()
	return func() (usedBytes, freeBytes int64) { return (btree.UsedBytes() - initialBytes) / 3, 0 }
}

func TestSlowDumpPurgesNoTrash(t *testing.T) {
	runWithSmallMemory(t, testcluster.Config{Server: server.Config{GetPageBytes: countPagesPerServer()}}, func(t *testing.T, f *memoryFixture) {
		fileSystem := f.createFileSystem("show", 1, 1)
		f.churnFiles(fileSystem, 1, 50)
		for _, node := range f.Servers() {
			node.MemoryUsage.Store(smallMemoryLimit * 70 / 100)
		}
		churnBesideCut := sync.OnceFunc(func() {
			f.churnFiles(fileSystem, 1, 20)
			for _, node := range f.Servers() { // The cut keeps what has been purged.
				node.MemoryUsage.Store(smallMemoryLimit * 92 / 100)
			}
			f.churnFiles(fileSystem, 1, 10)
			f.requireTrashAtBudget()
			report := f.listServers()[0].Memory
			require.Greater(t, report.TransientBytes, uint64(smallMemoryLimit/5))
			require.Greater(t, report.TrashBytes, uint64(smallMemoryLimit*3/10))
		})
		_, err := dump.Write(t.Context(), f.ConnectAdministrator(), "show", hookedWriter(churnBesideCut), dump.Options{})
		require.NoError(t, err)
	})
}

// The test is not parallel, since btree.UsedBytes covers the process.
func TestViewsOfManySnapshotsStayWithinTheMemoryLimit(t *testing.T) {
	runWithSmallMemory(t, testcluster.Config{}, func(t *testing.T, f *memoryFixture) {
		const snapshotCount = 48
		ctx, fileSystem := t.Context(), f.createFileSystem("show", 1, 1)
		paths := f.createFiles(fileSystem, 0, 12)
		// Each snapshot differs from the next in every page of dentries, so that the views share little.
		getRemoved := func(index int) (removed []string) {
			for ; index < len(paths); index += snapshotCount {
				removed = append(removed, paths[index])
			}
			return removed
		}
		for index := range snapshotCount {
			f.createSnapshots("show", index, 1)
			f.removeFiles(fileSystem, getRemoved(index))
		}
		report, initialBytes := f.listServers()[0].Memory, btree.UsedBytes()
		var readers sync.WaitGroup
		for index := range snapshotCount {
			readers.Go(func() {
				opened, err := f.connection.OpenFileSystem(ctx, fmt.Sprint("show@s", index))
				if !assert.NoError(t, err) {
					return
				}
				for other, result := range opened.StatBatch(ctx, client.RootInode, paths[:snapshotCount]) {
					assert.Equal(t, other < index, errors.Is(result.Err, syscall.ENOENT), "file %d in snapshot %d: %v", other, index, result.Err)
					assert.Equal(t, other >= index, result.Err == nil)
				}
			})
		}
		readers.Wait()
		require.Less(t, btree.UsedBytes()-initialBytes, int64(smallMemoryLimit-report.LiveBytes-report.TrashBytes-report.UndoBytes))
		require.Len(t, f.listTrash(fileSystem, 1), len(paths))
		time.Sleep(2 * time.Minute)
		require.Zero(t, f.listServers()[0].Memory.TransientBytes)
		require.LessOrEqual(t, btree.UsedBytes(), initialBytes)
	})
}

func TestViewsOfConsecutiveSnapshotsShareTheLaterChanges(t *testing.T) {
	t.Parallel()
	runWithSmallMemory(t, testcluster.Config{}, func(t *testing.T, f *memoryFixture) {
		const snapshotCount = 18
		fileSystem := f.createFileSystem("show", 1, 1)
		paths := f.createFiles(fileSystem, 0, 4)
		f.createSnapshots("show", 0, snapshotCount)
		f.removeFiles(fileSystem, paths)
		f.statInSnapshots("show", snapshotCount, paths[0])
		for _, info := range f.listServers() {
			require.Less(t, info.Memory.TransientBytes, 4*info.Memory.UndoBytes)
		}
	})
}

func TestViewThatDoesNotFitIsRefusedUntilItDoes(t *testing.T) {
	t.Parallel()
	runWithSmallMemory(t, testcluster.Config{}, func(t *testing.T, f *memoryFixture) {
		fileSystem := f.createFileSystem("show", 1, 1)
		paths := f.createFiles(fileSystem, 0, 12)
		f.createSnapshots("show", 0, 1)
		f.removeFiles(fileSystem, paths)
		statAtUsage := func(percent uint64) error {
			for _, node := range f.Servers() {
				node.MemoryUsage.Store(smallMemoryLimit * percent / 100)
			}
			time.Sleep(time.Second)
			opened, err := f.connection.OpenFileSystem(t.Context(), "show@s0")
			if err == nil {
				_, err = opened.Stat(t.Context(), paths[0])
			}
			return err
		}
		err := statAtUsage(89)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "lacks the memory for a view")
		require.NoError(t, statAtUsage(70))
	})
}

func TestUndoRowsStopAtTheMemoryLimitAndStatusNamesTheSnapshot(t *testing.T) {
	t.Parallel()
	runWithSmallMemory(t, testcluster.Config{}, func(t *testing.T, f *memoryFixture) {
		ctx, fileSystem := t.Context(), f.createFileSystem("show", 1, 1)
		paths := f.createFiles(fileSystem, 0, 12)
		f.createSnapshots("show", 0, 2)
		f.removeFiles(fileSystem, paths[:2*filesPerBatch])
		paths, newer := paths[2*filesPerBatch:], f.createFiles(fileSystem, 0, 1)
		for _, node := range f.Servers() {
			node.MemoryUsage.Store(smallMemoryLimit * 96 / 100)
		}
		servers := f.listServers()
		refusedIndex := slices.IndexFunc(paths, func(path string) bool { return fileSystem.Chmod(ctx, path, 0o600) != nil })
		require.Positive(t, refusedIndex)
		require.ErrorIs(t, fileSystem.Chmod(ctx, paths[refusedIndex], 0o600), syscall.ENOSPC)
		require.ErrorIs(t, fileSystem.Unlink(ctx, paths[refusedIndex]), syscall.ENOSPC)
		require.ErrorContains(t, fileSystem.Chmod(ctx, paths[refusedIndex], 0o600), "for a snapshot")
		require.ErrorContains(t, fileSystem.Unlink(ctx, paths[refusedIndex]), "for a snapshot")
		parent, err := fileSystem.Stat(ctx, path.Dir(paths[refusedIndex]))
		require.NoError(t, err)
		require.ErrorContains(t, fileSystem.UnlinkBatch(ctx, parent.Inode, []string{path.Base(paths[refusedIndex])})[0], "for a snapshot")
		require.NoError(t, fileSystem.Chmod(ctx, paths[0], 0o400), "its row is saved already")
		f.removeFiles(fileSystem, newer)

		status, err := f.Admin.GetStatus(ctx)
		require.NoError(t, err)
		_, problems := health.Diagnose(status, servers, "")
		require.Equal(t, "rangefs snapshot delete show s0", problems[0].Command)
		require.NoError(t, errors.Join(fileSystem.DeleteSnapshot(ctx, "s0"), fileSystem.DeleteSnapshot(ctx, "s1")))
		time.Sleep(time.Second)
		f.removeFiles(fileSystem, paths)
	})
}

// TestTrashSurvivesRoutineEvents is the short form of the soak in test/e2e.
func TestTrashSurvivesRoutineEvents(t *testing.T) {
	t.Parallel()
	const directoryCount, snapshotCount = 6, 64
	config, serverCount := testcluster.Config{ServerCount: 5}, 0
	config.Manager.RepairDelay = 5 * time.Second
	config.Server.StoreTuning = shortLogTuning
	config.PrepareNode = func(node *testcluster.Node) {
		node.Zone, serverCount = fmt.Sprint("zone", serverCount%4), serverCount+1
	}
	runWithSmallMemory(t, config, func(t *testing.T, f *memoryFixture) {
		idle, show, busy := f.createFileSystem("idle", 1, 1), f.createFileSystem("show", 2, 4), f.createFileSystem("busy", directoryCount, directoryCount)
		precious := f.createFiles(idle, 0, 1)[:1]
		f.removeFiles(idle, precious)
		var shots [4][]string
		for index := range shots {
			shots[index] = f.createFiles(show, index, 5)
		}
		f.createSnapshots("show", 0, snapshotCount)
		f.churnFiles(busy, directoryCount, 70)
		first, last := f.Servers()[0], f.Servers()[4] // They share a zone.
		for _, event := range []struct {
			name string
			run  func()
		}{
			{"dump", func() {
				_, err := dump.Write(t.Context(), f.ConnectAdministrator(), "busy", io.Discard, dump.Options{})
				assert.NoError(t, err)
			}},
			{"fsck", func() { f.RequireConsistent() }},
			{"removal of a quarter", func() { f.removeFiles(show, shots[0]) }},
			{"reads of snapshots", func() { f.statInSnapshots("show", snapshotCount, shots[0][0]) }},
			{"restart", func() { first.Kill(); time.Sleep(3 * time.Second); first.Start() }},
			{"loss of a zone, and repair", func() { first.Kill(); last.Kill(); time.Sleep(20 * time.Second) }},
			{"return of the zone", func() { first.Start(); last.Start(); time.Sleep(5 * time.Second) }},
		} {
			t.Log(event.name)
			var churn sync.WaitGroup
			churn.Go(func() { f.churnFiles(busy, directoryCount, 18) })
			event.run()
			churn.Wait()
			require.Equal(t, precious, f.listTrash(idle, 1))
			var trashBytes uint64
			for _, info := range f.waitForPurges() {
				report := info.Memory
				require.Equal(t, pb.MemoryState_MEMORY_STATE_NORMAL, info.MemoryState)
				require.Less(t, report.LiveBytes+report.TrashBytes+report.UndoBytes+report.TransientBytes, report.LimitBytes)
				trashBytes += report.TrashBytes
			}
			require.Greater(t, trashBytes, uint64(3*smallMemoryLimit/5), "three servers alone have budgets of more")
		}
		f.RequireConsistent()
	})
}
