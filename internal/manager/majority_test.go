package manager_test

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

const (
	// fencingTime exceeds the 6 s after which a lost server is fenced.
	fencingTime = 8 * time.Second
	// rejoinTime exceeds the wait of a rebooted server for its silent witnesses.
	rejoinTime = 25 * time.Second
)

// rootGroup is the only partition of the file system "show".
type rootGroup struct {
	fileSystem *client.FileSystem
	leader     *testcluster.Node
	followers  []*testcluster.Node
}

func runRootGroup(t *testing.T, config testcluster.Config, test func(t *testing.T, c cluster, root rootGroup)) {
	config.Manager.DisableBalancing = true
	runCluster(t, config, func(t *testing.T, c cluster) {
		c.waitForCurrentVersion()
		root := rootGroup{fileSystem: c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})}
		makeDirectories(t, root.fileSystem, "before", 3)
		c.waitUntilSettled(time.Minute)
		time.Sleep(2 * time.Second)
		root.leader = c.GetNode(c.listPartitions("show")[0].LeaderName)
		root.followers = slices.DeleteFunc(c.listHolders("show"), func(node *testcluster.Node) bool { return node == root.leader })
		test(t, c, root)
	})
}

func (r rootGroup) createFile(t *testing.T, path string) error {
	_, err := r.fileSystem.Create(t.Context(), path, 0o644)
	return err
}

// startCreation gives the replicas an entry to write, which need not commit.
func (r rootGroup) startCreation(t *testing.T, path string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, _ = r.fileSystem.Create(ctx, path, 0o644)
}

func fillDisk(device *memorydisk.Disk) {
	device.SetFault(func(operation memorydisk.Operation, _ string) error {
		if operation == memorydisk.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
}

func rebootNodes(nodes ...*testcluster.Node) {
	runConcurrently(nodes, (*testcluster.Node).LosePower)
	runConcurrently(nodes, (*testcluster.Node).Start)
	time.Sleep(rejoinTime)
}

// restartTwice ends the run between the restarts before it has reached the managers, as one with a wrong setting does.
func (c cluster) restartTwice(node *testcluster.Node) {
	require.NoError(c.t, node.Stop())
	for _, managerNode := range c.Managers() {
		c.Network.Cut(node.Name, managerNode.Name)
	}
	node.Start()
	time.Sleep(20 * time.Millisecond)
	require.NoError(c.t, node.Stop())
	c.Network.HealAll()
	node.Start()
	time.Sleep(rejoinTime)
}

func TestSecondRestartKeepsAPartitionAvailable(t *testing.T) {
	runRootGroup(t, testcluster.Config{}, func(t *testing.T, c cluster, root rootGroup) {
		root.followers[0].Kill()
		time.Sleep(fencingTime)
		c.restartTwice(root.leader)
		require.NoError(t, root.createFile(t, "/file"))
	})
}

func TestRebootedServerRejoinsBesideAFullDisk(t *testing.T) {
	runRootGroup(t, testcluster.Config{}, func(t *testing.T, _ cluster, root rootGroup) {
		fillDisk(root.followers[0].Disk)
		require.NoError(t, root.createFile(t, "/stalls-the-disk"))
		time.Sleep(2 * fencingTime)
		rebootNodes(root.followers[1])
		require.NoError(t, root.createFile(t, "/file"))
	})
}

// The other follower has fenced the rebooted one, and sends no heartbeat that could end that fence.
func TestServerWhoseDiskFillsDuringARebootLiftsItsFence(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before the fence": 2 * time.Second, "after its record": fencingTime} {
		t.Run(name, func(t *testing.T) {
			runRootGroup(t, testcluster.Config{}, func(t *testing.T, c cluster, root rootGroup) {
				full, rebooted := root.followers[0], root.followers[1]
				rebooted.LosePower()
				time.Sleep(delay)
				fillDisk(full.Disk)
				root.startCreation(t, "/stalls-the-disk")
				time.Sleep(2 * fencingTime)
				c.Network.Cut(rebooted.Name, root.leader.Name) // So the record would be void before the catch-up could use it.
				rebooted.Start()
				time.Sleep(rejoinTime)
				c.Network.HealAll()
				require.NoError(t, root.createFile(t, "/file"))
			})
		})
	}
}

// An election that needs the full disk would only raise the term, and void the record of the lost voter.
func TestLeaderOfFiveVotersRejoinsBesideALostServerAndAFullDisk(t *testing.T) {
	runRootGroup(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, _ cluster, root rootGroup) {
		root.followers[0].Kill()
		fillDisk(root.followers[1].Disk) // Its first write is the fence, so the group has no pending one.
		time.Sleep(2 * fencingTime)
		rebootNodes(root.leader)
		require.NoError(t, root.createFile(t, "/file"))
	})
}

func TestRootSurvivesARebootAfterAZoneLoss(t *testing.T) {
	config := testcluster.Config{ServerCount: 6, PrepareNode: func(node *testcluster.Node) { node.Zone = fmt.Sprint(node.Name[len(node.Name)-1] % 3) }}
	runRootGroup(t, config, func(t *testing.T, _ cluster, root rootGroup) {
		voters := append(root.followers, root.leader)
		require.Len(t, voters, 5)
		votersByZone := map[string][]*testcluster.Node{}
		for _, voter := range voters {
			votersByZone[voter.Zone] = append(votersByZone[voter.Zone], voter)
		}
		lostZone := voters[slices.IndexFunc(voters, func(voter *testcluster.Node) bool { return len(votersByZone[voter.Zone]) == 2 })].Zone
		runConcurrently(votersByZone[lostZone], (*testcluster.Node).LosePower)
		time.Sleep(fencingTime)
		rebootNodes(voters[slices.IndexFunc(voters, (*testcluster.Node).IsRunning)])
		require.NoError(t, root.createFile(t, "/file"))
	})
}

func TestCleanStopKeepsAPeerFence(t *testing.T) {
	runRootGroup(t, testcluster.Config{}, func(t *testing.T, _ cluster, root rootGroup) {
		root.followers[0].LosePower()
		time.Sleep(fencingTime)
		require.NoError(t, root.leader.Stop())
		time.Sleep(fencingTime)
		rebootNodes(root.followers[0])
		require.NoError(t, root.createFile(t, "/file"))
	})
}

func TestFenceIsRecordedInSixSecondsWithoutTheManagersLeader(t *testing.T) {
	for heartbeatPhase := time.Duration(0); heartbeatPhase < time.Second; heartbeatPhase += 200 * time.Millisecond {
		t.Run(heartbeatPhase.String(), func(t *testing.T) {
			runRootGroup(t, testcluster.Config{}, func(t *testing.T, c cluster, root rootGroup) {
				time.Sleep(heartbeatPhase)
				runConcurrently([]*testcluster.Node{c.getManagerLeader(), root.followers[0]}, (*testcluster.Node).LosePower)
				time.Sleep(6 * time.Second)
				rebootNodes(root.leader, root.followers[1])
				require.NoError(t, root.createFile(t, "/file"))
			})
		})
	}
}

// The survivors cannot tell this case from the next test's, in which no disk is old.
func TestLostServerWaivesNoCatchUpOfAnOldDisk(t *testing.T) {
	runRootGroup(t, testcluster.Config{ManagerCount: 1}, func(t *testing.T, c cluster, root rootGroup) {
		restored, lagging := root.followers[0], root.followers[1]
		c.loseManagers()
		lagging.Kill()
		backup := restored.Disk.Clone()
		require.NoError(t, root.createFile(t, "/acknowledged"))
		runConcurrently([]*testcluster.Node{root.leader, restored}, (*testcluster.Node).LosePower)
		restored.Disk, restored.SkipManagerWitnesses = backup, true
		runConcurrently(root.followers, (*testcluster.Node).Start)
		time.Sleep(rejoinTime)
		require.NoError(t, c.rebuildManager(restored, root.leader.Name))
		time.Sleep(rejoinTime)
		_, err := root.fileSystem.Stat(t.Context(), "/acknowledged")
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestKnownBugLostServerIsAwaitedAfterARebuild(t *testing.T) {
	runRootGroup(t, testcluster.Config{ManagerCount: 1}, func(t *testing.T, c cluster, root rootGroup) {
		c.loseManagers()
		root.leader.LosePower()
		for _, survivor := range root.followers {
			survivor.SkipManagerWitnesses = true
		}
		rebootNodes(root.followers...)
		require.NoError(t, c.rebuildManager(root.followers[0], root.leader.Name))
		time.Sleep(rejoinTime)
		knownbug.RequireFailure(t, "lost-server-still-awaited", root.createFile(t, "/file"))
		require.NoError(t, c.ConfirmDisks(root.leader))
		require.NoError(t, root.createFile(t, "/confirmed"))
	})
}

func TestKnownBugRebootAfterAFailedStartStopsAPartition(t *testing.T) {
	runRootGroup(t, testcluster.Config{}, func(t *testing.T, c cluster, root rootGroup) {
		rebooted := root.followers[1]
		require.NoError(t, rebooted.Stop())
		root.followers[0].Kill()
		for _, managerNode := range c.Managers() {
			c.Network.Cut(rebooted.Name, managerNode.Name)
		}
		rebooted.Start()
		time.Sleep(20 * time.Millisecond)
		rebooted.LosePower()
		c.Network.HealAll()
		rebooted.Start()
		time.Sleep(rejoinTime)
		knownbug.RequireFailure(t, "reboot-awaits-unfenced-peer", root.createFile(t, "/file"))
	})
}

// The run between the stops reaches the managers, but ends before its first tick, at 100 ms, marks the store as caught up.
func TestKnownBugStopAfterAStartAwaitsALostPeer(t *testing.T) {
	runRootGroup(t, testcluster.Config{}, func(t *testing.T, c cluster, root rootGroup) {
		lost, restarted := root.followers[0], root.leader
		lost.Kill()
		time.Sleep(2 * fencingTime)
		require.NoError(t, restarted.Stop())
		restarted.Start()
		time.Sleep(50 * time.Millisecond)
		require.NoError(t, restarted.Stop())
		restarted.Start()
		time.Sleep(rejoinTime)
		knownbug.RequireFailure(t, "stop-after-start-awaits-lost-peer", root.createFile(t, "/file"))
		require.NoError(t, c.ConfirmDisks(lost))
		require.NoError(t, root.createFile(t, "/confirmed"))
	})
}

func TestKnownBugFullDiskIsNotFenced(t *testing.T) {
	runRootGroup(t, testcluster.Config{}, func(t *testing.T, _ cluster, root rootGroup) {
		fillDisk(root.followers[0].Disk)
		require.NoError(t, root.createFile(t, "/stalls-the-disk"))
		time.Sleep(2 * fencingTime)
		root.followers[0].LosePower()
		rebootNodes(root.followers[1])
		knownbug.RequireFailure(t, "reboot-awaits-unfenced-peer", root.createFile(t, "/file"))
	})
}

func TestKnownBugRebootedManagerWaitsForAFullDisk(t *testing.T) {
	runRootGroup(t, testcluster.Config{ManagerCount: 3}, func(t *testing.T, c cluster, _ rootGroup) {
		leader := c.getManagerLeader()
		followers := slices.DeleteFunc(slices.Clone(c.Managers()), func(node *testcluster.Node) bool { return node == leader })
		fillDisk(followers[0].Disk)
		c.createFileSystem("stalls-the-disk", client.FileSystemOptions{OpenPartitions: 1})
		time.Sleep(2 * fencingTime)
		rebootNodes(followers[1])
		dialed, _ := c.Dial(client.Config{})
		_, err := dialed.CreateFileSystem(t.Context(), "other", client.FileSystemOptions{})
		knownbug.RequireFailure(t, "reboot-awaits-unfenced-peer", err)
	})
}
