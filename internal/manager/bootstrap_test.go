package manager_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestRestoredCopyDoesNotStartAsAnEmptyCluster(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{})
		inodes := makeDirectories(t, fileSystem, "a", 3)
		backups := map[string]*memorydisk.Disk{}
		for _, node := range c.Nodes() {
			node.Kill()
			backups[node.Name] = node.Disk.Clone()
		}
		restartNodes(c.Nodes())
		c.createFileSystem("later", client.FileSystemOptions{})
		time.Sleep(time.Second) // Every follower has stored it.
		for _, node := range c.Nodes() {
			node.Kill()
			node.Disk = node.Disk.RollBack(backups[node.Name].Clone())
		}
		restartNodes(c.Nodes())
		exitedIndex := -1
		c.waitUntil(time.Minute, "a manager has exited", func() bool {
			exitedIndex = slices.IndexFunc(c.Managers(), func(node *testcluster.Node) bool { return !node.IsRunning() })
			return exitedIndex >= 0
		})
		require.ErrorContains(t, c.Managers()[exitedIndex].Wait(), "refusing to create an empty cluster")

		for _, node := range c.Nodes() { // Without the counters, the copy serves.
			node.Kill()
			node.Disk = backups[node.Name]
		}
		restartNodes(c.Nodes())
		requireInodes(t, fileSystem, inodes)
	})
}
