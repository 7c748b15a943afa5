package manager_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestRequestWaitsForTheRebuild(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{})
		c.waitUntilSettled(20 * time.Second)
		c.loseManagers()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		result := make(chan error, 1)
		go func() {
			_, err := c.Admin.SetFileSystem(ctx, "show", &pb.FileSystemSettings{OpenPartitions: 2}, false)
			result <- err
		}()
		require.NoError(t, c.rebuildManager(c.Servers()[0]))
		require.NoError(t, <-result)
	})
}
