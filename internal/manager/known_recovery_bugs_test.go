package manager_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
	pb "github.com/mulberry-render-works/rangefs/proto"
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

func TestKnownBugDeadManagerCountsAsLive(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.waitForCurrentVersion()
		index := slices.IndexFunc(c.getStatus().Managers, func(info *pb.ManagerInfo) bool { return !info.IsLeader })
		c.GetNode(c.getStatus().Managers[index].Name).Kill()
		time.Sleep(time.Second)
		var violation error
		if c.getStatus().Managers[index].IsLive {
			violation = errors.New("a manager is live 1 s after it was killed")
		}
		knownbug.ExpectFailure(t, "healthy-with-dead-manager", violation)
	})
}
