package manager_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestKnownBugRebuildUndoesRecentDrain(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 4}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{})
		c.waitUntilSettled(20 * time.Second)
		require.NoError(t, c.Admin.DrainServer(t.Context(), c.Servers()[3].Name))
		runConcurrently(c.Managers(), (*testcluster.Node).Kill)
		c.loseManagers()
		require.NoError(t, c.rebuildManager(c.Servers()[0]))
		var violation error
		if count := c.getStatus().DrainingServerCount; count != 1 {
			violation = fmt.Errorf("%d servers are draining after the rebuild, expected 1", count)
		}
		knownbug.ExpectFailure(t, "rebuild-undoes-recent-drain", violation)
	})
}
