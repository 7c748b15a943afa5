package manager_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestRebuildKeepsAnAcknowledgedChange(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(cluster) error
		isApplied func(cluster) bool
	}{
		"drain": {func(c cluster) error { return c.Admin.DrainServer(c.t.Context(), "server-3") },
			func(c cluster) bool { return c.getStatus().DrainingServerCount == 1 }},
		"settings": {func(c cluster) error {
			_, err := c.Admin.SetFileSystem(c.t.Context(), "show", &pb.FileSystemSettings{OpenPartitions: 2}, false)
			return err
		}, func(c cluster) bool {
			info, err := c.Admin.GetFileSystem(c.t.Context(), "show")
			return err == nil && info.Settings.OpenPartitions == 2
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 4}, func(t *testing.T, c cluster) {
				c.createFileSystem("show", client.FileSystemOptions{})
				c.waitUntilSettled(20 * time.Second)
				require.NoError(t, test.change(c))
				runConcurrently(c.Managers(), (*testcluster.Node).Kill)
				c.loseManagers()
				require.NoError(t, c.rebuildManager(c.Servers()[0]))
				require.True(t, test.isApplied(c))
			})
		})
	}
}

func TestDrainBeginsWithoutBeingAcknowledgedWhileDisksStall(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 4}, func(t *testing.T, c cluster) {
		for _, server := range c.Servers()[1:] {
			server.Disk.SetStalled(true)
			defer server.Disk.SetStalled(false)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err := c.Admin.DrainServer(ctx, "server-3")
		require.ErrorIs(t, err, admin.ErrUnavailable)
		require.ErrorContains(t, err, "applied, but a rebuild of the managers would undo it")
		require.EqualValues(t, 1, c.getStatus().DrainingServerCount)
	})
}

func (c cluster) prepareDeletion() *client.Client {
	c.createFileSystem("show", client.FileSystemOptions{})
	c.createFileSystem("finished", client.FileSystemOptions{})
	c.waitUntilSettled(20 * time.Second)
	dialed, _ := c.Dial(client.Config{})
	time.Sleep(2 * time.Second)
	return dialed
}

func TestDeletionIsNotAcknowledgedWithoutServers(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		dialed := c.prepareDeletion()
		for _, server := range c.Servers() {
			c.Network.Isolate(server.Name)
		}
		require.ErrorIs(t, dialed.DeleteFileSystem(t.Context(), "finished"), client.ErrUnknownOutcome)
	})
}

func TestDeletionDoesNotBeginWithOneLiveServer(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		dialed := c.prepareDeletion()
		for _, server := range c.Servers()[1:] {
			server.Kill()
		}
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, dialed.DeleteFileSystem(t.Context(), "finished"), "needs 2 live servers")
		require.EqualValues(t, 2, c.getStatus().FileSystemCount)
		c.AddServer()
		require.NoError(t, c.Admin.DeleteFileSystemWithID(t.Context(), "finished", 0, "server-1", "server-2"))
	})
}

// The longer latency exceeds the timeout of one attempt.
func TestRebuildKeepsADeletionAfterAPowerLoss(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, 1600 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
				dialed := c.prepareDeletion()
				setWriteLatency(c.Servers(), latency)
				require.NoError(t, dialed.DeleteFileSystem(t.Context(), "finished"))
				runConcurrently(c.Nodes(), (*testcluster.Node).LosePower)
				c.loseManagers()
				setWriteLatency(c.Servers(), 0)
				for _, server := range c.Servers() {
					server.SkipManagerWitnesses = true
				}
				restartNodes(c.Servers())
				time.Sleep(25 * time.Second) // The wait for silent witnesses ends.
				require.NoError(t, c.rebuildManager(c.Servers()[0]))
				require.EqualValues(t, 1, c.getStatus().FileSystemCount)
			})
		})
	}
}

// A server whose heartbeats are forwarded gets no push, so it can need longer than one attempt to report a catalog.
func TestDeletionFinishesWithForwardedHeartbeatsAndAChangingCatalog(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 16}, func(t *testing.T, c cluster) {
		c.createFileSystem("finished", client.FileSystemOptions{OpenPartitions: 1})
		dialed, _ := c.Dial(client.Config{})
		leader, spare := c.getManagerLeader(), c.AddServer()
		for _, server := range c.Servers()[:16] {
			c.Network.Cut(leader.Name, server.Name)
			time.Sleep(time.Second / 16)
		}
		time.Sleep(20 * time.Second)
		result := make(chan error, 1)
		go func() { result <- dialed.DeleteFileSystem(t.Context(), "finished") }()
		for len(result) == 0 {
			require.NoError(t, c.Admin.DrainServer(t.Context(), spare.Name))
			require.NoError(t, c.Admin.ResumeServer(t.Context(), spare.Name))
			time.Sleep(50 * time.Millisecond)
		}
		require.NoError(t, <-result)
	})
}

func TestServerThatMissedADeletionAndARebuildDeletesItsReplicas(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.waitForCurrentVersion()
		dialed := c.prepareDeletion()
		c.Servers()[2].Kill()
		require.NoError(t, dialed.DeleteFileSystem(t.Context(), "finished"))
		c.loseManagers()
		require.NoError(t, c.rebuildManager(c.Servers()[0]))
		restartNodes(c.Servers()[2:])
		c.waitUntilSettled(time.Minute)
		require.EqualValues(t, 1, c.getStatus().FileSystemCount)
	})
}

func TestRequestWaitsForTheRebuild(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{})
		c.waitUntilSettled(20 * time.Second)
		c.loseManagers()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		result := make(chan error, 1)
		go func() {
			_, err := c.Admin.SetFileSystem(ctx, "show", &pb.FileSystemSettings{OpenPartitions: 2}, false)
			result <- err
		}()
		require.NoError(t, c.rebuildManager(c.Servers()[0]))
		require.NoError(t, <-result)
	})
}

// The target of a cancelled move misses the deletion of its replica, which has the highest id of the partition.
func TestKnownBugRebuildLeavesAStrayLearner(t *testing.T) {
	runCluster(t, testcluster.Config{Manager: manager.Config{DisableBalancing: true}}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		c.waitUntilSettled(time.Minute)
		members, target := c.listHolders("show"), c.AddServer()
		for _, member := range members {
			c.Network.Cut(member.Name, target.Name) // The move cannot finish.
		}
		time.Sleep(5 * time.Second) // The target registers.
		require.NoError(t, c.Admin.DrainServer(t.Context(), members[0].Name))
		time.Sleep(2 * time.Second)
		require.NotZero(t, c.getStatus().MovingPartitionCount)
		target.Kill()
		require.NoError(t, c.Admin.ResumeServer(t.Context(), members[0].Name))
		c.waitUntil(5*time.Minute, "the cancellation of the move", func() bool { return c.getStatus().MovingPartitionCount == 0 })
		c.loseManagers()
		c.Network.HealAll()
		target.Start()
		require.NoError(t, c.rebuildManager(members[0]))
		time.Sleep(time.Minute)

		strays, err := c.Admin.ListStrayReplicas(t.Context())
		require.NoError(t, err)
		var violation error
		if len(strays) > 0 {
			violation = fmt.Errorf("stray replicas remain a minute after the rebuild: %v", strays)
		}
		knownbug.RequireFailure(t, "rebuild-leaves-stray-learner", violation)
	})
}
