package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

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
