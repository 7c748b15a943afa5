package manager_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestKnownBugIsolatedDiscardedReplicasServe(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		var isolated []*testcluster.Node
		stale, survivor, _ := c.recoverRootAndLoseManagers(func(server *testcluster.Node) {
			for _, other := range c.Nodes() {
				c.Network.Cut(server.Name, other.Name)
			}
			if isolated = append(isolated, server); len(isolated) == 2 { // The two keep their link to each other.
				c.Network.Heal(isolated[0].Name, server.Name)
			}
		})
		survivor.Kill()
		c.Network.Rejoin("client-0")
		var violation error
		if _, err := stale.Create(t.Context(), "/lost", 0o644); err == nil {
			violation = errors.New("the discarded replicas acknowledged a create")
		}
		knownbug.ExpectFailure(t, "discarded-replicas-serve", violation)
	})
}

func TestKnownBugRemovedReplicasServeAfterEmptyRestart(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		stale := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		makeDirectories(t, stale, "before", 1)
		c.waitForCurrentVersion()
		id, removed := c.listPartitions("show")[0].Id, c.Servers()
		for _, server := range removed {
			server.Kill()
			c.AddServer()
		}
		c.Network.Isolate("client-0")
		time.Sleep(15 * time.Second)
		for _, server := range removed {
			require.NoError(t, c.Admin.RemoveServer(t.Context(), server.Name))
		}
		_, err := c.Admin.RecoverPartition(t.Context(), "show", id, true)
		require.NoError(t, err)
		c.loseManagers()
		restartNodes(removed)
		c.Network.Rejoin("client-0")
		var violation error
		if _, err := stale.Create(t.Context(), "/lost", 0o644); err == nil {
			violation = errors.New("the replicas of the removed servers acknowledged a create")
		}
		knownbug.ExpectFailure(t, "removed-replicas-serve-after-empty-restart", violation)
	})
}
