package manager_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

func TestKnownBugTemporaryStoresKeepPartitionsUnavailable(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{})
		var disks []*memorydisk.Disk
		for index, server := range c.Servers() {
			server.Kill()
			disks, server.Disk = append(disks, server.Disk), memorydisk.New(uint64(90+index))
		}
		restartNodes(c.Servers())
		time.Sleep(10 * time.Second)
		for index, server := range c.Servers() {
			server.Kill()
			server.Disk = disks[index]
		}
		restartNodes(c.Servers())
		time.Sleep(2 * time.Minute)
		var violation error
		if count := c.getStatus().UnavailablePartitionCount; count > 0 {
			violation = fmt.Errorf("%d partitions are unavailable although every server has its original directory", count)
		}
		knownbug.ExpectFailure(t, "temporary-stores", violation)
	})
}

func TestKnownBugIsolatedDiscardedReplicasServe(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		stale, survivor, discarded := c.recoverRootAndLoseManagers(func(server *testcluster.Node) { c.Network.Isolate(server.Name) })
		survivor.Kill()
		for _, server := range discarded {
			c.Network.Rejoin(server.Name)
		}
		c.Network.Rejoin("client-0")
		var violation error
		if _, err := stale.Create(t.Context(), "/lost", 0o644); err == nil {
			violation = errors.New("the discarded replicas acknowledged a create")
		}
		knownbug.ExpectFailure(t, "discarded-replicas-serve", violation)
	})
}
