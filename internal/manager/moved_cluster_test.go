package manager_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func readIdentities(t *testing.T, nodes []*testcluster.Node) (identities []string) {
	for _, node := range nodes {
		identity, err := disk.ReadFile(node.Disk, "/data/store/identity", nil)
		require.NoError(t, err)
		identities = append(identities, string(identity))
	}
	return identities
}

// Every data directory is copied to another address and used there. Then the former machines start again.
func TestFormerMachinesDoNotQuarantineAMovedCluster(t *testing.T) {
	var formerNodes []*testcluster.Node
	useFormerMachine := func(node *testcluster.Node) {
		if len(formerNodes) > 0 {
			node.Address, node.Disk, formerNodes = formerNodes[0].Address, formerNodes[0].Disk, formerNodes[1:]
		}
	}
	runCluster(t, testcluster.Config{PrepareNode: useFormerMachine}, func(t *testing.T, c cluster) {
		openFileSystem := func() *client.FileSystem {
			dialed, _ := c.Dial(client.Config{})
			fileSystem, err := dialed.OpenFileSystem(t.Context(), "show")
			require.NoError(t, err)
			return fileSystem
		}
		c.createFileSystem("show", client.FileSystemOptions{})
		c.waitUntilSettled(time.Minute)
		movedNodes, formerManagers := c.Nodes(), c.ManagerAddresses
		runConcurrently(movedNodes, (*testcluster.Node).Kill)
		identities := readIdentities(t, movedNodes)
		for _, node := range movedNodes {
			formerNodes = append(formerNodes, &testcluster.Node{Address: node.Address, Disk: node.Disk})
			node.Address, node.Disk = strings.Split(node.Address, ":")[0]+":7999", node.Disk.Clone()
		}
		var movedManagers []string
		for _, node := range c.Managers() {
			movedManagers = append(movedManagers, node.Address)
		}
		c.ManagerAddresses = movedManagers
		restartNodes(movedNodes)
		time.Sleep(30 * time.Second)
		expected := makeDirectories(t, openFileSystem(), "moved", 3)

		c.ManagerAddresses = formerManagers
		for range formerManagers {
			c.AddManager()
		}
		for len(formerNodes) > 0 {
			c.AddServer()
		}
		for range 30 { // The sequences of the former stores pass those of the moved ones.
			c.createFileSystem("temporary", client.FileSystemOptions{})
			require.NoError(t, c.Admin.DeleteFileSystem(t.Context(), "temporary"))
		}
		time.Sleep(10 * time.Second)
		require.Equal(t, identities, readIdentities(t, movedNodes), "before a restart")

		c.ManagerAddresses = movedManagers
		restartNodes(movedNodes)
		time.Sleep(10 * time.Second)
		require.Equal(t, identities, readIdentities(t, movedNodes), "after a restart")
		requireInodes(t, openFileSystem(), expected)
	})
}
