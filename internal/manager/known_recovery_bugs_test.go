package manager_test

import (
	"errors"
	"testing"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

func TestKnownBugIsolatedDiscardedReplicasServe(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		stale, survivor, discarded := c.recoverRootAndLoseManagers(func(server *testcluster.Node) { c.Network.Isolate(server.Name) })
		survivor.Kill()
		for _, server := range discarded {
			c.Network.Rejoin(server.Name)
		}
		c.Network.Rejoin("client-0")
		var violation error
		if _, err := stale.Create(t.Context(), "/lost", 0o644); err == nil {
			violation = errors.New("the discarded replicas acknowledged a create")
		}
		knownbug.ExpectFailure(t, "discarded-replicas-serve", violation)
	})
}
