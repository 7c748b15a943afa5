package manager_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestErasedManagerDoesNotCountAsVoting(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		time.Sleep(2 * time.Second)
		managers := c.listServers().Managers
		erased := managers[slices.IndexFunc(managers, func(m *pb.ManagerInfo) bool { return !m.IsLeader })]
		require.True(t, c.Admin.IsManagerVoting(t.Context(), erased))
		wipeNode(c.GetNode(erased.Name))
		c.waitUntil(30*time.Second, "the new store votes", func() bool {
			require.False(t, c.Admin.IsManagerVoting(t.Context(), erased))
			return slices.ContainsFunc(c.listServers().Managers, func(m *pb.ManagerInfo) bool {
				return m.Name == erased.Name && c.Admin.IsManagerVoting(t.Context(), m)
			})
		})
	})
}
