package manager_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/dump"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

func TestRebuildWithALostServerKeepsEveryRangeOfAFinishedLoad(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		inodes := makeDirectories(t, c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 3}), "shot", 40)
		var encoded bytes.Buffer
		administrator := c.ConnectAdministrator()
		_, err := dump.Write(t.Context(), administrator, "show", &encoded, dump.Options{})
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		_, err = dump.Load(t.Context(), administrator, "restored", &encoded, dump.Options{})
		require.NoError(t, err)
		runConcurrently(c.Nodes(), (*testcluster.Node).Kill)
		c.loseManagers()
		restartNodes(c.Servers()[:2])
		require.NoError(t, c.rebuildManager(c.Servers()[0], c.Servers()[2].Name))
		dialed, _ := c.Dial(client.Config{})
		restored, err := dialed.OpenFileSystem(t.Context(), "restored")
		require.NoError(t, err)
		requireInodes(t, restored, inodes)
	})
}
