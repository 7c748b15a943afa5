package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// The lost managers may have given the claim to another run.
func TestRebuiltManagersDoNotVouchForAnEarlierCleanShutdown(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		c.waitUntilSettled(time.Minute)
		time.Sleep(5 * time.Second)
		rebooted, lost := c.Servers()[0], c.Servers()[1]
		require.NoError(t, rebooted.Stop())
		rebooted.Disk = rebooted.Disk.Crash()
		c.Network.Cut(lost.Name, c.Servers()[2].Name) // Without a leader, no fence of the rebooted server is recorded.
		time.Sleep(time.Second)
		c.loseManagers()
		require.NoError(t, c.rebuildManager(lost))
		restartNodes(c.Managers())
		lost.Kill()
		rebooted.Start()
		time.Sleep(30 * time.Second)
		_, err := fileSystem.Mkdir(t.Context(), "/refused", 0o755)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NoError(t, c.ConfirmDisks(lost))
		makeDirectories(t, fileSystem, "afterwards", 5)
	})
}
