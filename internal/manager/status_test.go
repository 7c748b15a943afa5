package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

func TestGrowthIsNotReportedAsUnavailable(t *testing.T) {
	config := testcluster.Config{PrepareNode: func(node *testcluster.Node) { node.Disk.SetSyncLatency(5 * time.Millisecond) }}
	runCluster(t, config, func(t *testing.T, c cluster) {
		stopLoad := startLoad(t, c.createFileSystem("show", client.FileSystemOptions{PartitionThreshold: 5}))
		for c.getStatus().PartitionCount < 12 {
			require.Zero(t, c.getStatus().UnavailablePartitionCount)
			time.Sleep(2 * time.Millisecond)
		}
		stopLoad()
	})
}
