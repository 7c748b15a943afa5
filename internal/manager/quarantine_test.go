package manager_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/health"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

func TestStatusNamesNodesWithQuarantinedStores(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{})
		c.waitUntilSettled(time.Minute)
		listProblems := func() []health.Problem {
			_, problems := health.Diagnose(c.getStatus(), c.listServers().Servers, nil)
			return problems
		}
		damagedNodes := []*testcluster.Node{c.Managers()[1], c.Servers()[2]}
		for _, node := range damagedNodes {
			node.Kill()
			require.NoError(t, node.Disk.RemoveAll("/data/store/identity")) // No repair releases a store of an unknown cluster.
			node.Start()
		}
		c.waitUntil(time.Minute, "the quarantines are the only problem", func() bool {
			problems := listProblems()
			return len(problems) == 1 && strings.Contains(fmt.Sprint(problems), "damaged store: 2 (manager-1, server-2)")
		})
		for _, node := range damagedNodes {
			require.NoError(t, node.Disk.RemoveAll("/data/quarantine"))
		}
		c.waitUntil(time.Minute, "no problem is listed", func() bool { return len(listProblems()) == 0 })
	})
}
