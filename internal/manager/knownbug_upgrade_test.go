package manager_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// A new cluster stays at version 1 only if a manager stops between the bootstrap and its first heartbeat.
func TestKnownBugRecoveryIsRefusedDuringUpgrade(t *testing.T) {
	t.Parallel()
	for attemptCount, isVersion1 := 0, false; !isVersion1; attemptCount++ {
		require.Less(t, attemptCount, 5000, "no cluster stayed at version 1")
		synctest.Test(t, func(t *testing.T) {
			c := cluster{testcluster.Start(t, testcluster.Config{ManagerCount: 3}), t}
			c.Managers()[2].Kill()
			time.Sleep(5 * time.Second)
			if isVersion1 = schema.DecodeVersion(c.getStatus().ClusterVersion) == schema.Version1; !isVersion1 {
				return
			}
			makeDirectories(t, c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1}), "before", 1)
			runConcurrently(c.Servers()[1:], (*testcluster.Node).Kill)
			time.Sleep(10 * time.Second)
			_, violation := c.Admin.RecoverPartition(t.Context(), "show", c.listPartitions("show")[0].Id, true)
			knownbug.ExpectFailure(t, "recovery-refused-during-upgrade", violation)
		})
	}
}
