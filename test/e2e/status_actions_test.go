package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// waitForProblem returns the first problem of 'rangefs status' whose summary and action together contain every text.
func waitForProblem(c *harness.Cluster, texts ...string) (found health.Problem) {
	c.T.Helper()
	harness.WaitUntil(c.T, "status reports "+strings.Join(texts, " and "), func() bool {
		return slices.ContainsFunc(harness.RunJSON[status](c.CLI, "status").Problems, func(problem health.Problem) bool {
			found = problem
			return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(problem.Summary+problem.Action, text) })
		})
	})
	return found
}

func getSuggestedArguments(c *harness.Cluster, problem health.Problem) []string {
	require.NotEmpty(c.T, problem.Command, problem.Action)
	return strings.Fields(problem.Command)[1:]
}

func TestSuggestedRemovalsFinish(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{ManagerCount: 3})
	c.RequireSuccess("fs", "create", "fs", "--open-partitions", "1")
	require.NoError(t, c.Kill("server-3"))
	require.Empty(t, waitForProblem(c, "Servers down").Command, "two servers cannot take three replicas")
	_, err := c.AddServer()
	require.NoError(t, err)
	c.RequireSuccess(getSuggestedArguments(c, waitForProblem(c, "Servers down", "server remove"))...)

	require.NoError(t, c.Kill("manager-3"))
	removal := waitForProblem(c, "Managers down")
	_, err = c.AddManager()
	require.NoError(t, err)
	c.RequireSuccess("manager", "add", "manager-4")
	c.RequireSuccess(getSuggestedArguments(c, removal)...)
	waitForHealth(c.CLI, "healthy")
}

func TestSuggestedRecoveriesEndAnOutage(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "fs", "--open-partitions", "2")
	require.NoError(t, c.Wipe("server-2"))
	c.RequireSuccess("touch", "fs:/file")
	require.NoError(t, c.Wipe("server-3"))
	first := waitForProblem(c, "without a leader: 2", "--erased-servers server-2,server-3")
	require.Empty(t, waitForProblem(c, "Servers down").Command, "a removal would wait for a leader")
	c.RequireSuccess(getSuggestedArguments(c, first)...)
	require.Empty(t, waitForProblem(c, "unchecked").Command, "fsck needs the other partition")

	// With new disks the servers need no declaration.
	require.NoError(t, c.Restart("server-2"))
	require.NoError(t, c.Restart("server-3"))
	c.RequireSuccess(getSuggestedArguments(c, waitForProblem(c, "without a leader: 1", "Restart server-2, server-3 with the former data directory"))...)
	waitForHealth(c.CLI, "healthy")
	c.RequireSuccess("rm", "fs:/file")
}

func TestSuggestedDeletionReleasesTheName(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "fs", "--open-partitions", "1")
	require.NoError(t, c.Kill("server-2"))
	require.NoError(t, c.Kill("server-3"))
	_, err := c.AddServer()
	require.NoError(t, err)
	harness.WaitUntil(t, "the deletion has begun", func() bool {
		result := c.Run("fs", "delete", "fs", "--yes", "--timeout", "2s")
		require.Equal(t, 75, result.ExitCode, result.Stderr)
		return strings.Contains(result.Stderr, "--stopped-servers server-2,server-3")
	})
	c.RequireFailure(1, "its deletion has not finished", "fs", "create", "fs")
	c.RequireSuccess(getSuggestedArguments(c, waitForProblem(c, "deletion of file system fs"))...)
	c.RequireFailure(1, "ENOENT", "fs", "delete", "fs", "--yes")
	require.NotContains(t, c.RequireSuccess("status"), "deletion")
}
