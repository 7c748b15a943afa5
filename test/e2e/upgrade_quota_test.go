package e2e

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// Version 3 commits its audits, and version 4 does not. A server of the release that is down keeps the cluster at version 3.
func TestQuotaHoldsBeforeAndAfterTheUpgradeToVersion4(t *testing.T) {
	t.Parallel()
	const directoryCount = 8
	c := harness.StartCluster(t, localcluster.Config{Executable: harness.GetBinaryOfVersion(t, schema.Version3)})
	waitForVersion := func(version schema.Version) {
		harness.WaitUntil(t, fmt.Sprint("cluster version ", version), func() bool { return harness.RunJSON[status](c.CLI, "status").ClusterVersion == version })
	}
	waitForVersion(schema.Version3)
	c.RequireSuccess("fs", "create", "show", "--open-partitions", "3")
	for _, name := range []string{"manager-1", "server-1", "server-2"} {
		c.UpgradeNode(name)
	}
	require.NoError(t, c.Terminate("server-3"))
	ctx := t.Context()
	fileSystem, err := c.Dial(client.Config{}).OpenFileSystem(ctx, "show")
	require.NoError(t, err)
	for index := range directoryCount {
		c.RequireSuccess("mkdir", "-p", fmt.Sprint("show:/", index, "/child"))
	}
	require.NoError(t, fileSystem.SetQuota(ctx, "/", client.Quota{MaxInodes: 2 * directoryCount}))
	requireLimit := func(version schema.Version) {
		waitForVersion(version)
		harness.WaitUntil(t, "the total is at the limit", func() bool {
			usage, err := fileSystem.GetUsage(ctx, "/")
			return err == nil && usage.InodeCount == 2*directoryCount
		})
		harness.WaitUntil(t, "a create is refused", func() bool {
			_, err := fileSystem.Create(ctx, "/excess", 0o644)
			if err == nil { // Version 3 admits it after an audit that has failed.
				require.NoError(t, fileSystem.Unlink(ctx, "/excess"))
				return false
			}
			require.ErrorIs(t, err, syscall.EDQUOT)
			return true
		})
	}
	requireLimit(schema.Version3)
	c.RestartNodes("server-3")
	requireLimit(schema.Version4)
	require.NoError(t, fileSystem.Rmdir(ctx, "/7/child"))
	// A server learns the version after the managers, and until then refuses by its last audit.
	harness.WaitUntil(t, "there is space", func() bool {
		_, err := fileSystem.Create(ctx, "/new", 0o644)
		return err == nil
	})
}
