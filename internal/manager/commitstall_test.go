package manager_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// requireRefusal returns the first problem that 'rangefs status' lists.
func (c cluster) requireRefusal(root rootGroup) health.Problem {
	c.t.Helper()
	err := root.createFile(c.t, "/refused")
	require.ErrorIs(c.t, err, client.ErrUnavailable)
	require.NotErrorIs(c.t, err, client.ErrUnknownOutcome)
	require.NotEqual(c.t, pb.PartitionState_PARTITION_STATE_OPEN, c.listPartitions("show")[0].State)
	survey, err := c.NewAdmin().SurveyDisks(c.t.Context())
	require.NoError(c.t, err)
	servers := c.listServers().Servers
	survey.IgnoreStalled(servers)
	level, problems := health.Diagnose(c.getStatus(), servers, health.FormatConfirmationCommand(survey.ListSilent()))
	require.Equal(c.t, health.LevelUnavailable, level)
	return problems[0]
}

func TestLeaderRefusesWhileItsFollowersCannotWrite(t *testing.T) {
	for name, injectFaults := range map[string]func(first, second *testcluster.Node){
		"both are full":         func(first, second *testcluster.Node) { fillDisk(first.Disk); fillDisk(second.Disk) },
		"both are stalled":      func(first, second *testcluster.Node) { first.Disk.SetStalled(true); second.Disk.SetStalled(true) },
		"one stalled, one down": func(first, second *testcluster.Node) { first.Disk.SetStalled(true); second.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			runRootGroup(t, testcluster.Config{}, func(t *testing.T, c cluster, root rootGroup) {
				injectFaults(root.followers[0], root.followers[1])
				require.Error(t, root.createFile(t, "/stalls-the-disks"))
				require.Contains(t, c.requireRefusal(root).Action, "Repair or free the disks of")

				root.followers[0].Disk.SetFault(nil)
				root.followers[0].Disk.SetStalled(false)
				require.NoError(t, root.createFile(t, "/refused"))
				c.waitUntil(5*time.Second, "the partition is available", func() bool { return c.getStatus().UnavailablePartitionCount == 0 })
			})
		})
	}
}

// The server with the full disk keeps its connections, and so the leader its leadership.
func TestLeaderRefusesWhileARebootedFollowerAwaitsTheOther(t *testing.T) {
	runRootGroup(t, testcluster.Config{}, func(t *testing.T, c cluster, root rootGroup) {
		fillDisk(root.followers[0].Disk)
		require.NoError(t, root.createFile(t, "/stalls-the-disk"))
		c.Network.Cut(root.followers[0].Name, root.followers[1].Name) // Otherwise it would answer without a sync.
		rebootNodes(root.followers[1])
		require.Equal(t, "rangefs confirm-disks --silent "+root.followers[0].Name, c.requireRefusal(root).Command)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := c.RecoverPartition(ctx, "show", c.listPartitions("show")[0].Id)
		require.Error(t, err, "a recovery would discard an intact replica")

		require.NoError(t, c.ConfirmDisks(root.followers[0]))
		require.NoError(t, root.createFile(t, "/refused"))
		c.waitUntil(5*time.Second, "the partition is available", func() bool { return c.getStatus().UnavailablePartitionCount == 0 })
	})
}

// The leader sees no majority that could replace it, and one follower still hears it.
func TestLeaderWithAFullDiskIsReplacedBesideACutLink(t *testing.T) {
	for name, isCutFollowerBehind := range map[string]bool{"equal logs": false, "only the other follower can win": true} {
		t.Run(name, func(t *testing.T) {
			runRootGroup(t, testcluster.Config{}, func(t *testing.T, c cluster, root rootGroup) {
				if c.Network.Cut(root.leader.Name, root.followers[0].Name); isCutFollowerBehind {
					require.NoError(t, root.createFile(t, "/missed"))
				}
				fillDisk(root.leader.Disk)
				time.Sleep(4 * time.Second) // The fence of the cut follower is the first write that fails.
				startTime := time.Now()
				require.NoError(t, root.createFile(t, "/file"))
				require.Less(t, time.Since(startTime), 10*time.Second)
			})
		})
	}
}

// Only the last follower reaches all three writable voters.
func TestLeaderOfFiveVotersYieldsToAFollowerThatReachesAWritableMajority(t *testing.T) {
	runRootGroup(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, c cluster, root rootGroup) {
		root.followers[0].Kill()
		fillDisk(root.followers[1].Disk)
		require.NoError(t, root.createFile(t, "/stalls-the-disk"))
		time.Sleep(6 * time.Second)
		c.Network.Cut(root.leader.Name, root.followers[2].Name)
		startTime := time.Now()
		require.NoError(t, root.createFile(t, "/file"))
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}

func TestLeaderOfFiveVotersServesReadsWhileNoFollowerCanReplaceIt(t *testing.T) {
	runRootGroup(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, c cluster, root rootGroup) {
		runConcurrently(root.followers[:2], (*testcluster.Node).Kill)
		fillDisk(root.followers[2].Disk)
		root.startCreation(t, "/stalls-the-disk")
		time.Sleep(2 * fencingTime)
		_, err := root.fileSystem.Stat(t.Context(), "/absent")
		require.ErrorIs(t, err, syscall.ENOENT)
	})
}

func TestStartOnAFullDiskWaitsForSpace(t *testing.T) {
	runRootGroup(t, testcluster.Config{}, func(t *testing.T, _ cluster, root rootGroup) {
		restarted := root.followers[0]
		restarted.Kill()
		fillDisk(restarted.Disk)
		restarted.Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, restarted.Stop(), "a signal ends the wait")

		restarted.Start()
		time.Sleep(time.Minute)
		require.True(t, restarted.IsRunning())
		restarted.Disk.SetFault(nil)
		time.Sleep(5 * time.Second)
		root.followers[1].Kill()
		require.NoError(t, root.createFile(t, "/file"), "the majority needs the restarted server")
	})
}

// Each mkdir is a transaction with one of the other partitions. The decisions of the first ones stay in the log, since the stall is not yet known.
func TestCoordinatorThatCannotCommitRefusesTransactions(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 4}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{})
		c.waitUntilSettled(time.Minute)
		root := c.listPartitions("show")[0]
		for _, replica := range root.Replicas {
			if replica.ServerName != root.LeaderName {
				c.GetNode(replica.ServerName).Disk.SetStalled(true)
			}
		}
		createDirectories := func(prefix string) []error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var calls sync.WaitGroup
			results := make([]error, 32)
			for index := range results {
				calls.Go(func() { _, results[index] = fileSystem.Mkdir(ctx, fmt.Sprint(prefix, index), 0o755) })
				time.Sleep(100 * time.Millisecond)
			}
			calls.Wait()
			return results
		}
		createDirectories("/stalled")
		for _, err := range createDirectories("/refused") {
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.NotErrorIs(t, err, client.ErrUnknownOutcome)
		}
	})
}
