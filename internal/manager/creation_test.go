package manager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// The request times out on the leader after the root has begun to serve, during the wait for the other partitions.
func TestCreationSucceedsOnceTheRootServes(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.waitForCurrentVersion()
		for _, server := range c.Servers() {
			server.Disk.SetSyncLatency(15 * time.Millisecond)
			server.Disk.SetStalled(true)
			time.AfterFunc(1050*time.Millisecond, func() { server.Disk.SetStalled(false) })
		}
		request := &pb.FileSystemRequest{Name: "show", RequestId: 1, Settings: &pb.FileSystemSettings{OpenPartitions: 4096}}
		var info pb.FileSystemInfo
		require.NoError(t, c.Admin.CallOnce(t.Context(), pb.ManagerMethod_MANAGER_METHOD_CREATE_FILE_SYSTEM, request, &info))
		require.NotZero(t, info.PartitionCount)
		require.Less(t, info.PartitionCount, uint64(4096))
	})
}
