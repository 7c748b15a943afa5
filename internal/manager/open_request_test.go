package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestOpenReturnsTheRouteWithLeaderHints(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 6})
		c.waitUntilSettled(time.Minute)
		info, wholeRoute, err := c.Admin.GetFileSystemWithRoute(t.Context(), "show")
		require.NoError(t, err)
		expected, err := c.Admin.GetRoute(t.Context(), info.Id, 0)
		require.NoError(t, err)
		require.True(t, expected.EqualVT(wholeRoute))
		require.NotZero(t, wholeRoute.Entries[5].LeaderReplicaId)
	})
}
