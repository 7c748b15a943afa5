package faults

import (
	"fmt"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
)

const diskFaultDuration = 6 * time.Second

// damageFiles inverts bytes 32 to 63 of each file in a directory of a stopped node.
func damageFiles(t *testing.T, node *testcluster.Node, directory string) {
	names, err := node.Disk.List(directory)
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		file, err := node.Disk.Open(path.Join(directory, name))
		require.NoError(t, err)
		content := make([]byte, 64)
		size, _ := file.ReadAt(content, 0)
		for index := size / 2; index < size; index++ {
			content[index] ^= 0xff
		}
		_, err = file.WriteAt(content[:size], 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

// refuseWrites is a full disk on which even an overwrite fails, as on a copy-on-write file system.
func refuseWrites(operation memorydisk.Operation, _ string) error {
	if operation == memorydisk.OperationWrite || operation == memorydisk.OperationCreate {
		return syscall.ENOSPC
	}
	return nil
}

func TestFaultOfEveryDiskLosesNothing(t *testing.T) {
	skipWithProcesses(t)
	for name, setFault := range map[string]func(disk *memorydisk.Disk, isFaulty bool){
		"stalled": (*memorydisk.Disk).SetStalled,
		"full": func(disk *memorydisk.Disk, isFaulty bool) {
			if disk.SetFault(nil); isFaulty {
				disk.SetFault(refuseWrites)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWorld(t, setup{}, func(_ *testing.T, w *world) {
				w.runUnderLoad(load{frames: bench.Settings{Duration: 15 * time.Second}}, func() {
					for _, isFaulty := range []bool{true, false} {
						for _, node := range w.virtual.Nodes() {
							setFault(node.Disk, isFaulty)
						}
						time.Sleep(diskFaultDuration)
					}
				})
			})
		})
	}
}

func TestDiskFaultOfALeaderCausesNoError(t *testing.T) {
	skipWithProcesses(t)
	for name, fault := range map[string]struct {
		replacesStore bool
		inject        func(t *testing.T, node *testcluster.Node)
	}{
		"old": {true, func(_ *testing.T, node *testcluster.Node) {
			backup := node.Disk.Clone()
			time.Sleep(diskFaultDuration)
			node.Kill()
			node.Disk = node.Disk.RollBack(backup)
		}},
		"old after a reboot": {true, func(_ *testing.T, node *testcluster.Node) {
			backup := node.Disk.Clone()
			time.Sleep(diskFaultDuration)
			node.LosePower()
			node.Disk = backup
		}},
		"empty": {true, func(_ *testing.T, node *testcluster.Node) {
			node.Kill()
			node.Disk = memorydisk.New(1)
		}},
		"damaged log": {true, func(t *testing.T, node *testcluster.Node) {
			node.LosePower()
			damageFiles(t, node, "/data/store/wal")
		}},
		"damaged checkpoints": {true, func(t *testing.T, node *testcluster.Node) {
			time.Sleep(diskFaultDuration)
			node.LosePower()
			damageFiles(t, node, "/data/store/checkpoints")
		}},
		"full": {false, func(t *testing.T, node *testcluster.Node) {
			node.Disk.SetFault(refuseWrites)
			time.Sleep(diskFaultDuration)
			node.Disk.SetFault(nil)
			require.True(t, node.IsRunning())
		}},
		"stalled": {false, func(_ *testing.T, node *testcluster.Node) {
			node.Disk.SetStalled(true)
			time.Sleep(diskFaultDuration)
			node.Disk.SetStalled(false)
		}},
		"failed sync": {false, func(t *testing.T, node *testcluster.Node) {
			node.Disk.SetFault(func(operation memorydisk.Operation, _ string) error {
				if operation == memorydisk.OperationSync {
					return syscall.EIO
				}
				return nil
			})
			time.Sleep(diskFaultDuration)
			require.False(t, node.IsRunning())
			require.ErrorIs(t, node.Wait(), syscall.EIO)
			node.LosePower()
		}},
	} {
		for _, role := range []string{"server", "manager"} {
			t.Run(role+"/"+name, func(t *testing.T) {
				var s setup
				s.cluster.Server.StoreTuning = store.Tuning{CheckpointLogBytes: 256}
				s.cluster.Manager.StoreTuning = s.cluster.Server.StoreTuning
				runWorld(t, s, func(t *testing.T, w *world) {
					report := w.runUnderLoad(load{frames: bench.Settings{Duration: 18 * time.Second, Rate: 30, PartitionThreshold: 50}}, func() {
						faultyNode, peers := w.getManagerLeader(), w.listManagerNames()
						if role == "server" {
							faultyNode, peers = w.listPartitions("history")[0].LeaderName, w.listServerNames()
						}
						storeID := w.getStoreID(faultyNode)
						// The load need not make the managers commit anything, and without a commit a backup is not old.
						created := make(chan error, 1)
						time.AfterFunc(diskFaultDuration/4, func() {
							_, err := w.virtual.Admin.CreateFileSystem(t.Context(), "after-the-backup", nil)
							created <- err
						})
						fault.inject(t, w.virtual.GetNode(faultyNode))
						// A server keeps its store, and loses only the replicas whose checkpoints are damaged.
						replacesStore, damagedReplicaIDs := fault.replacesStore, map[uint64]uint64{}
						if role == "server" && name == "damaged checkpoints" {
							replacesStore, damagedReplicaIDs = false, listReplicasWithCheckpoints(t, w.virtual.GetNode(faultyNode))
						}
						w.virtual.GetNode(faultyNode).Start()
						require.NoError(t, <-created)
						w.waitUntilReplicasRemoved(damagedReplicaIDs)
						if replacesStore {
							w.waitUntil("the store is replaced", func() bool { current := w.getStoreID(faultyNode); return current != storeID && current != 0 })
						}
						w.waitUntilRepaired()
						require.Equal(t, replacesStore, storeID != w.getStoreID(faultyNode))
						// Groups that the faultyNode shares with this peer now need the faultyNode for their majority.
						peer := peers[0]
						if peer == faultyNode {
							peer = peers[1]
						}
						w.applyToNodes(w.control.Kill, peer)
						time.Sleep(2 * time.Second)
						w.applyToNodes(w.control.Restart, peer)
					})
					w.checkDuration("stall", convertMilliseconds(report.MaxStallMilliseconds), diskFaultDuration/2)
				})
			})
		}
	}
}

// listReplicasWithCheckpoints returns the id of each replica of a stopped server that has a checkpoint file, by partition id.
func listReplicasWithCheckpoints(t *testing.T, node *testcluster.Node) map[uint64]uint64 {
	copied, err := store.Open(store.Config{FileSystem: node.Disk.Clone(), Directory: "/data", Role: "server"})
	require.NoError(t, err)
	defer copied.Close()
	replicaIDs := map[uint64]uint64{}
	for _, replica := range copied.Replicas() {
		if replica.Checkpoint().Index > 1 {
			replicaIDs[replica.GroupID()] = replica.ReplicaID()
		}
	}
	require.NotEmpty(t, replicaIDs)
	return replicaIDs
}

func (w *world) waitUntilReplicasRemoved(replicaIDs map[uint64]uint64) {
	if len(replicaIDs) == 0 {
		return
	}
	hasListedReplica := func(partition *pb.PartitionInfo) bool {
		return slices.ContainsFunc(partition.Replicas, func(replica *pb.ReplicaInfo) bool { return replica.Member.ReplicaId == replicaIDs[partition.Id] })
	}
	for _, fileSystem := range queryManagers(w, w.access.Admin.ListFileSystems) {
		w.waitUntil("the damaged replicas are removed", func() bool { return !slices.ContainsFunc(w.listPartitions(fileSystem.Name), hasListedReplica) })
	}
}

func restartWithUnreadableCheckpoints(t *testing.T, node *testcluster.Node) {
	node.Kill()
	unreadableNames, err := node.Disk.List("/data/store/checkpoints")
	require.NoError(t, err)
	require.NotEmpty(t, unreadableNames)
	node.Disk.SetFault(func(operation memorydisk.Operation, name string) error {
		if operation == memorydisk.OperationOpen && slices.Contains(unreadableNames, path.Base(name)) {
			return syscall.EACCES
		}
		return nil
	})
	node.Start()
}

// With three servers the new replica goes to the same server, after the old one has left the group.
func TestReplicaThatNeverLoadsIsReplaced(t *testing.T) {
	skipWithProcesses(t)
	for _, serverCount := range []int{3, 4} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			s := setup{cluster: testcluster.Config{ServerCount: serverCount}}
			s.cluster.Manager.DisableBalancing, s.cluster.Server.StoreTuning.CheckpointLogBytes = true, 512
			runWorld(t, s, func(t *testing.T, w *world) {
				fileSystem := w.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
				for index := range 100 {
					_, err := fileSystem.Create(t.Context(), fmt.Sprint(index), 0o644)
					require.NoError(t, err)
				}
				time.Sleep(5 * time.Second)
				before := w.listPartitions("show")[0]
				faultyNode := w.virtual.GetNode(before.LeaderName)
				storeID := w.getStoreID(faultyNode.Name)
				restartWithUnreadableCheckpoints(t, faultyNode)
				time.Sleep(30 * time.Second)
				require.EqualValues(t, 1, w.getStatus().UnderReplicatedPartitionCount)
				require.Equal(t, before.ConfigurationVersion, w.listPartitions("show")[0].ConfigurationVersion)
				time.Sleep(40 * time.Second)
				require.Zero(t, w.getStatus().UnderReplicatedPartitionCount)
				require.Greater(t, w.listPartitions("show")[0].ConfigurationVersion, before.ConfigurationVersion)
				require.Equal(t, storeID, w.getStoreID(faultyNode.Name))
				entries, err := fileSystem.ReadDir(t.Context(), "/")
				require.NoError(t, err)
				require.Len(t, entries, 100)
			})
		})
	}
}

// runWithManagerCheckpoints runs test once every manager has a checkpoint that includes the file system "show".
func runWithManagerCheckpoints(t *testing.T, test func(t *testing.T, w *world)) {
	skipWithProcesses(t)
	var s setup
	s.cluster.Manager.StoreTuning.CheckpointLogBytes = 256
	runWorld(t, s, func(t *testing.T, w *world) {
		w.createFileSystem("show", client.FileSystemOptions{})
		time.Sleep(5 * time.Second)
		test(t, w)
		require.NotEmpty(t, w.listPartitions("show"))
	})
}

func TestManagerWhoseReplicaNeverLoadsIsReplaced(t *testing.T) {
	runWithManagerCheckpoints(t, func(t *testing.T, w *world) {
		faultyNode := w.virtual.GetNode(w.getManagerLeader())
		storeID := w.getStoreID(faultyNode.Name)
		restartWithUnreadableCheckpoints(t, faultyNode)
		time.Sleep(20 * time.Second)
		require.Equal(t, storeID, w.getStoreID(faultyNode.Name))
		require.ErrorContains(t, w.access.Admin.RemoveManager(t.Context(), w.getManagerLeader()), "no majority")
		time.Sleep(60 * time.Second)
		require.NotEqual(t, storeID, w.getStoreID(faultyNode.Name))
		quarantined, err := faultyNode.Disk.List("/data/quarantine")
		require.NoError(t, err)
		require.Empty(t, quarantined)
		// The remaining majority includes the new store.
		peers := slices.DeleteFunc(w.listManagerNames(), func(name string) bool { return name == faultyNode.Name })
		w.applyToNodes(w.control.Kill, peers[0])
		w.createFileSystem("next", client.FileSystemOptions{})
		w.applyToNodes(w.control.Restart, peers[0])
	})
}

func TestManagersWithoutAMajorityKeepTheirFailedReplicas(t *testing.T) {
	runWithManagerCheckpoints(t, func(t *testing.T, w *world) {
		faultyNodes := w.virtual.Managers()[:2]
		storeIDs := []uint64{w.getStoreID(faultyNodes[0].Name), w.getStoreID(faultyNodes[1].Name)}
		for _, node := range faultyNodes {
			restartWithUnreadableCheckpoints(t, node)
		}
		time.Sleep(90 * time.Second)
		for _, node := range faultyNodes {
			node.Kill()
			node.Disk.SetFault(nil)
			node.Start()
		}
		w.waitUntilRepaired()
		require.Equal(t, storeIDs, []uint64{w.getStoreID(faultyNodes[0].Name), w.getStoreID(faultyNodes[1].Name)})
	})
}

func TestManagerIsNotReplacedWhileItsMajorityDependsOnARecentlyFailedReplica(t *testing.T) {
	runWithManagerCheckpoints(t, func(t *testing.T, w *world) {
		faultyNode, recoveringNode := w.virtual.Managers()[0], w.virtual.Managers()[1]
		storeID := w.getStoreID(faultyNode.Name)
		restartWithUnreadableCheckpoints(t, faultyNode)
		restartWithUnreadableCheckpoints(t, recoveringNode)
		time.Sleep(50 * time.Second)
		recoveringNode.Disk.SetFault(nil) // Its next reload is at 63 s, when the other has failed seven times.
		time.Sleep(30 * time.Second)
		require.Equal(t, storeID, w.getStoreID(faultyNode.Name))
		time.Sleep(40 * time.Second)
		require.NotEqual(t, storeID, w.getStoreID(faultyNode.Name))
	})
}
