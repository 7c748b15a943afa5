package manager_test

import (
	"errors"
	"testing"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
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
