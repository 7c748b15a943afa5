package manager_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func runMoves(t *testing.T, test func(t *testing.T, c cluster, root rootGroup, startMove func())) {
	for name, evacuate := range map[string]func(cluster, *testcluster.Node){
		"repair": func(_ cluster, source *testcluster.Node) { source.Kill() },
		"drain": func(c cluster, source *testcluster.Node) {
			require.NoError(c.t, c.Admin.DrainServer(c.t.Context(), source.Name))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runRootGroup(t, testcluster.Config{Manager: manager.Config{RepairDelay: 5 * time.Second}}, func(t *testing.T, c cluster, root rootGroup) {
				test(t, c, root, func() { evacuate(c, root.followers[0]) })
			})
		})
	}
}

func (c cluster) waitUntilReplaced(timeout time.Duration, source, target *testcluster.Node) {
	c.t.Helper()
	c.waitUntil(timeout, target.Name+" has replaced "+source.Name, func() bool {
		holders := c.listHolders("show")
		return slices.Contains(holders, target) && !slices.Contains(holders, source)
	})
}

// addTarget registers a new server whose links to cutPeers are cut.
func (c cluster) addTarget(cutPeers ...*testcluster.Node) *testcluster.Node {
	added := c.AddServer()
	for _, peer := range cutPeers {
		c.Network.Cut(added.Name, peer.Name)
	}
	c.waitUntil(time.Minute, added.Name+" has registered", func() bool { return len(c.listServers().Servers) == len(c.Servers()) })
	return added
}

func TestMoveGetsALeaderThatReachesItsTarget(t *testing.T) {
	runMoves(t, func(t *testing.T, c cluster, root rootGroup, startMove func()) {
		target := c.addTarget(root.leader)
		startMove()
		c.waitUntilReplaced(30*time.Second, root.followers[0], target)
		require.NoError(t, root.createFile(t, "/file"))
	})
}

func TestMoveGetsATargetThatItsLeaderReaches(t *testing.T) {
	runMoves(t, func(t *testing.T, c cluster, root rootGroup, startMove func()) {
		unreachable := c.addTarget(c.Servers()...)
		startMove()
		c.waitUntil(30*time.Second, "the move has begun", func() bool { return slices.Contains(c.listHolders("show"), unreachable) })
		target := c.addTarget()
		c.waitUntilReplaced(40*time.Second, root.followers[0], target)
		require.NoError(t, root.createFile(t, "/file"))
	})
}

func TestOnlyTargetIsTriedAgainWithFewElections(t *testing.T) {
	runMoves(t, func(t *testing.T, c cluster, root rootGroup, startMove func()) {
		target := c.addTarget(c.Servers()...)
		startMove()
		leaderNames := []string{root.leader.Name}
		for range 180 {
			time.Sleep(time.Second)
			leaderNames = append(leaderNames, c.listPartitions("show")[0].LeaderName)
		}
		leaderNames = slices.Compact(slices.DeleteFunc(leaderNames, func(name string) bool { return name == "" }))
		require.LessOrEqual(t, len(leaderNames)-1, 6, "two changes of the leader in each of three attempts")
		c.Network.HealAll()
		c.waitUntilReplaced(90*time.Second, root.followers[0], target)
	})
}
