package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

type waitingDisk struct {
	Name        string   `json:"name"`
	Awaits      []string `json:"awaits"`
	IsConfirmed bool     `json:"confirmed"`
}

// rebootNode ends a node with stop, and starts it without its counter.
func rebootNode(c *harness.Cluster, stop func(name string) error, name string) {
	require.NoError(c.T, stop(name))
	require.NoError(c.T, disk.System{}.RemoveCounters(filepath.Join(c.Directory(), name)))
	require.NoError(c.T, c.Restart(name))
}

func TestSuggestedConfirmationEndsAnOutageOfPartitions(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "fs")
	c.RequireFailure(2, "no disk waits", "confirm-disks")
	require.NoError(t, c.Kill("server-1"))
	rebootNode(c, c.Kill, "server-2")
	arguments := getSuggestedArguments(c, waitForProblem(c, "without a leader", "confirm-disks --silent server-1"))
	c.RequireFailure(2, "--silent server-1", "confirm-disks")
	c.RequireFailure(1, `"server-9"`, "confirm-disks", "--silent", "server-9", "--yes")

	for _, isConfirmed := range []bool{false, true} {
		if isConfirmed {
			arguments = append(arguments, "--yes")
		}
		listed := harness.RunJSON[[]waitingDisk](c.CLI, arguments...)
		require.Len(t, listed, 1)
		require.Equal(t, "server-2", listed[0].Name)
		require.Contains(t, listed[0].Awaits, "server-1")
		require.Equal(t, isConfirmed, listed[0].IsConfirmed)
	}
	c.RequireSuccess("touch", "fs:/file")
	require.Empty(t, harness.RunJSON[[]waitingDisk](c.CLI, arguments...))
}

func TestSuggestedConfirmationEndsAnOutageOfTheManagers(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{ManagerCount: 3})
	c.RequireSuccess("fs", "create", "fs")
	require.NoError(t, c.Kill("manager-1"))
	rebootNode(c, c.Terminate, "manager-2")
	var command string
	harness.WaitUntil(t, "status suggests a confirmation", func() (isFound bool) {
		_, command, isFound = strings.Cut(c.Run("status", "--timeout", "1s").Stderr, "run: rangefs ")
		return isFound
	})
	c.RequireSuccess(append(strings.Fields(command), "--yes")...)
	c.RequireSuccess("touch", "fs:/file")
}

func TestRemovedDaemonSettingsNameTheirReplacement(t *testing.T) {
	t.Parallel()
	cli := harness.CLI{T: t}
	cli.RequireFailure(2, "'rangefs confirm-disks' replaces it", "server", "run", "--skip-peer-witnesses")
	cli.RequireFailure(2, "leader leases are gone", "manager", "run", "--disable-leader-leases=false")
}
