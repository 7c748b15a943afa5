package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
)

const successorTimeout = 30 * time.Second

// The tails keep issuing numbers for 10 s after the last report that the managers have when they cap them.
func TestCapsWithDelayedHeartbeatsAndManagerKills(t *testing.T) {
	skipWithProcesses(t)
	const heartbeatDelay, cycleCount = 10 * time.Second, 6
	var mutex sync.Mutex
	partitionCounts, capped := map[uint64]int{}, make(chan struct{})
	var s setup
	s.cluster.Manager.ObserveRoute = func(fileSystemID uint64, table *route.Table) {
		mutex.Lock()
		defer mutex.Unlock()
		if count := len(table.Entries()); count > partitionCounts[fileSystemID] {
			partitionCounts[fileSystemID] = count
			close(capped)
			capped = make(chan struct{})
		}
	}
	runWorld(t, s, func(t *testing.T, w *world) {
		mutex.Lock()
		capped = make(chan struct{}) // Only a wait for a channel of the bubble advances its clock.
		mutex.Unlock()
		frames := bench.Settings{Duration: cycleCount * 18 * time.Second, PartitionThreshold: 50}
		w.runUnderLoad(load{frames: frames, historyOptions: client.FileSystemOptions{PartitionThreshold: 10, RangeSize: 40}}, func() {
			for cycle := range cycleCount {
				leader := w.getManagerLeader()
				for _, server := range w.virtual.Servers() {
					for _, manager := range w.virtual.Managers() {
						w.virtual.Network.Stall(server.Name, manager.Name, heartbeatDelay)
					}
				}
				time.Sleep(heartbeatDelay)
				// Each kill is at another offset from a cap, and interrupts the caps of the other file systems.
				for kill := range 2 {
					mutex.Lock()
					nextCap := capped
					mutex.Unlock()
					select {
					case <-nextCap:
					case <-time.After(successorTimeout):
						require.FailNow(t, "no tail was capped")
					}
					time.Sleep(time.Duration(2*cycle+kill) * 50 * time.Microsecond)
					w.applyToNodes(w.control.Restart, leader)
					leader = w.getManagerLeader()
				}
			}
		})
	})
}

// makeDirectoryPerPartition returns the inode number of one new directory in each partition.
func makeDirectoryPerPartition(t *testing.T, fileSystem *client.FileSystem, partitions []*pb.PartitionInfo) map[*pb.PartitionInfo]uint64 {
	directories := map[*pb.PartitionInfo]uint64{}
	for index := 0; len(directories) < len(partitions); index++ {
		name := fmt.Sprint("directory-", index)
		info, err := fileSystem.Mkdir(t.Context(), name, 0o755)
		if !assert.NoError(t, err) || !assert.Less(t, index, 1000*len(partitions)) {
			break
		}
		if owner := findOwner(partitions, info.Inode); directories[owner] == 0 {
			directories[owner] = info.Inode
		} else {
			assert.NoError(t, fileSystem.Rmdir(t.Context(), name))
		}
	}
	return directories
}

// createFiles creates file-0 and so on in one batch.
func createFiles(t *testing.T, fileSystem *client.FileSystem, directory uint64, count int) {
	requests := make([]client.CreateRequest, count)
	for index := range requests {
		requests[index] = client.CreateRequest{Path: fmt.Sprint("file-", index), Node: client.Node{Mode: 0o644}}
	}
	for _, result := range fileSystem.CreateBatch(t.Context(), directory, requests) {
		assert.NoError(t, result.Err)
	}
}

func TestGrowthStorm(t *testing.T) {
	if testing.Short() {
		t.Skip("creates 4,000 groups")
	}
	const serverCount, fileSystemCount, openCount, threshold = 60, 40, 50, 8
	runWorld(t, setup{cluster: testcluster.Config{ServerCount: serverCount}}, func(t *testing.T, w *world) {
		var fileSystems [fileSystemCount]*client.FileSystem
		var directories [fileSystemCount]map[*pb.PartitionInfo]uint64
		var tasks sync.WaitGroup
		for index := range fileSystems {
			fileSystems[index] = w.createFileSystem(fmt.Sprint("show-", index), client.FileSystemOptions{PartitionThreshold: threshold, OpenPartitions: openCount})
		}
		// listOpen omits the partitions before firstIndex.
		listOpen := func(fileSystem *client.FileSystem, firstIndex int) []*pb.PartitionInfo {
			return slices.DeleteFunc(w.listPartitions(fileSystem.Name())[firstIndex:], func(p *pb.PartitionInfo) bool { return !isOpen(p) })
		}
		w.waitUntilRepaired()
		for index, fileSystem := range fileSystems {
			w.waitUntil("the first partitions are open", func() bool { return len(listOpen(fileSystem, 0)) == openCount })
			partitions := w.listPartitions(fileSystem.Name())
			require.Len(t, partitions, openCount)
			tasks.Go(func() { directories[index] = makeDirectoryPerPartition(t, fileSystem, partitions) })
		}
		tasks.Wait()

		w.runUnderLoad(load{frames: bench.Settings{Duration: 10 * time.Second}}, func() {
			faultyNodes := []string{w.listServerNames()[0], w.getManagerLeader()}
			initialCount, startTime := w.getStatus().PartitionCount, time.Now()
			for index, fileSystem := range fileSystems {
				for _, directory := range directories[index] {
					tasks.Go(func() { createFiles(t, fileSystem, directory, threshold) })
				}
			}
			for index, faultyNode := range faultyNodes {
				for status := w.getStatus(); status.CreatingPartitionCount == 0 || status.PartitionCount < initialCount+uint64(100+200*index); status = w.getStatus() {
					require.Less(t, time.Since(startTime), successorTimeout, "the kill of %s found no creation in progress: %v", faultyNode, status)
					time.Sleep(100 * time.Microsecond)
				}
				w.applyToNodes(w.control.Kill, faultyNode)
			}
			tasks.Wait()
			for _, fileSystem := range fileSystems {
				w.waitUntil("every successor serves", func() bool { return len(listOpen(fileSystem, openCount)) >= openCount })
			}
			w.checkDuration("last of 2,000 successors serves", time.Since(startTime), successorTimeout)
			w.waitUntil("no half-built group remains", func() bool { return w.getStatus().CreatingPartitionCount == 0 })
			var total, highest uint64
			for _, server := range w.listServers() {
				total, highest = total+server.ReplicaCount, max(highest, server.ReplicaCount)
			}
			ratio := float64(highest) * serverCount / float64(total)
			t.Logf("%d groups created; the highest replica count is %.3f times the mean", w.getStatus().PartitionCount-initialCount, ratio)
			assert.LessOrEqual(t, ratio, 1.2)
			w.applyToNodes(w.control.Restart, faultyNodes...)
		})
	})
}

func TestSuccessorsServeWith49PercentOfServersDown(t *testing.T) {
	const serverCount, downCount, threshold, successorCount = 51, 25, 20, 10
	runWorld(t, setup{cluster: testcluster.Config{ServerCount: serverCount}}, func(t *testing.T, w *world) {
		fileSystem := w.createFileSystem("show", client.FileSystemOptions{PartitionThreshold: threshold, OpenPartitions: 1})
		w.runUnderLoad(load{frames: bench.Settings{Duration: 20 * time.Second}, allowsErrors: true}, func() {
			// The first partition needs a majority to pass its threshold.
			root, names, faultyNodes := w.listPartitions("show")[0], w.listServerNames(), []string{w.getManagerLeader()}
			for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(serverCount) {
				if extended := append(slices.Clone(faultyNodes), names[index]); len(faultyNodes) <= downCount && hasMajority(root, extended) {
					faultyNodes = extended
				}
			}
			require.Len(t, faultyNodes, 1+downCount)
			for _, name := range faultyNodes {
				if w.virtual != nil {
					w.virtual.GetNode(name).LosePower()
				} else {
					w.applyToNodes(w.control.Kill, name)
				}
			}
			var slowest time.Duration
			directory, filled := client.RootInode, root
			for range successorCount {
				createFiles(t, fileSystem, directory, threshold)
				slowest = max(slowest, w.waitUntil("a directory is allocated in a successor", func() bool {
					info, err := fileSystem.MkdirAt(t.Context(), directory, "next", 0o755)
					require.NoError(t, err)
					if owner := findOwner(w.listPartitions("show"), info.Inode); owner.Start > filled.Start {
						directory, filled = info.Inode, owner
						return true
					}
					require.NoError(t, fileSystem.RmdirAt(t.Context(), directory, "next"))
					return false
				}))
			}
			w.checkDuration("slowest successor", slowest, successorTimeout)
			w.applyToNodes(w.control.Restart, faultyNodes...)
		})
	})
}
