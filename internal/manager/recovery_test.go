package manager_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

func TestRecoveryAcceptsALeaderlessMajority(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		expected := makeDirectories(t, fileSystem, "before", 3)
		id, servers := c.listPartitions("show")[0].Id, c.Servers()
		for index, server := range servers {
			c.Network.Cut(server.Name, servers[(index+1)%len(servers)].Name)
		}
		restartNodes(servers)
		_, err := c.Admin.RecoverPartition(t.Context(), "show", id, true)
		require.NoError(t, err)
		requireInodes(t, fileSystem, expected)
	})
}
