package manager_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestRebuildKeepsAnAcknowledgedChange(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(cluster) error
		isApplied func(cluster) bool
	}{
		"drain": {func(c cluster) error { return c.Admin.DrainServer(c.t.Context(), "server-3") },
			func(c cluster) bool { return c.getStatus().DrainingServerCount == 1 }},
		"settings": {func(c cluster) error {
			_, err := c.Admin.SetFileSystem(c.t.Context(), "show", &pb.FileSystemSettings{OpenPartitions: 2}, false)
			return err
		}, func(c cluster) bool {
			info, err := c.Admin.GetFileSystem(c.t.Context(), "show")
			return err == nil && info.Settings.OpenPartitions == 2
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 4}, func(t *testing.T, c cluster) {
				c.createFileSystem("show", client.FileSystemOptions{})
				c.waitUntilSettled(20 * time.Second)
				require.NoError(t, test.change(c))
				runConcurrently(c.Managers(), (*testcluster.Node).Kill)
				c.loseManagers()
				require.NoError(t, c.rebuildManager(c.Servers()[0]))
				require.True(t, test.isApplied(c))
			})
		})
	}
}

func TestDrainBeginsWithoutBeingAcknowledgedWhileDisksStall(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 4}, func(t *testing.T, c cluster) {
		for _, server := range c.Servers()[1:] {
			server.Disk.SetStalled(true)
			defer server.Disk.SetStalled(false)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err := c.Admin.DrainServer(ctx, "server-3")
		require.ErrorIs(t, err, admin.ErrUnavailable)
		require.ErrorContains(t, err, "applied, but a rebuild of the managers would undo it")
		require.EqualValues(t, 1, c.getStatus().DrainingServerCount)
	})
}
