package manager_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestStatusIsHealthyOnlyAfterReplicasHaveReturnedToTheirZone(t *testing.T) {
	config := testcluster.Config{ServerCount: 6, Manager: manager.Config{DisableBalancing: true, RepairDelay: 5 * time.Second},
		PrepareNode: func(node *testcluster.Node) { node.Zone = fmt.Sprint(node.Name[len(node.Name)-1] % 3) }}
	runCluster(t, config, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 24})
		c.waitUntilSettled(time.Minute)
		listZone := func(zone string) []*testcluster.Node {
			return slices.DeleteFunc(c.Servers(), func(server *testcluster.Node) bool { return server.Zone != zone })
		}
		runConcurrently(listZone("0"), (*testcluster.Node).Kill)
		time.Sleep(time.Minute)
		setWriteLatency(c.Servers(), 20*time.Millisecond)
		runConcurrently(listZone("0"), (*testcluster.Node).Start)
		c.waitUntil(2*time.Minute, "status lists no problem", func() bool { return len(c.describeProblems()) <= len("[]") })
		runConcurrently(listZone("1"), (*testcluster.Node).Kill)
		time.Sleep(10 * time.Second)
		require.Zero(t, c.getStatus().UnavailablePartitionCount)
	})
}
