package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestOverwriteGuards(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Config{})
	cluster.RequireSuccess("fs", "create", "show")
	cluster.RequireSuccess("mkdir", "show:/a", "show:/b", "show:/linked", "show:/moved")

	t.Run("equal base names", func(t *testing.T) {
		c := cluster.ForTest(t)
		c.RequireSuccess("touch", "show:/a/frame", "show:/b/frame")
		first, second := statEntry(c.CLI, "show:/a/frame").Inode, statEntry(c.CLI, "show:/b/frame").Inode
		c.RequireFailure(1, "will not overwrite", "ln", "-f", "show:/a/frame", "show:/b/frame", "show:/linked")
		c.RequireFailure(1, "will not overwrite", "mv", "show:/a/frame", "show:/b/frame", "show:/moved")
		require.Equal(t, first, statEntry(c.CLI, "show:/linked/frame").Inode)
		require.Equal(t, first, statEntry(c.CLI, "show:/moved/frame").Inode)
		require.Equal(t, second, statEntry(c.CLI, "show:/b/frame").Inode)
	})

	t.Run("same file", func(t *testing.T) {
		c := cluster.ForTest(t)
		c.RequireSuccess("touch", "show:/a/tree")
		c.RequireSuccess("ln", "-s", "../a/tree", "show:/b/tree")
		c.RequireSuccess("ln", "show:/a/tree", "show:/linked/tree")
		expected := statEntry(c.CLI, "show:/a/tree")
		for _, arguments := range [][]string{
			{"ln", "-sf", "show:/a/tree", "show:/a/"},
			{"ln", "-sf", "tree", "show:/a/tree"},
			{"ln", "-sf", "a/tree", "show:a/tree"},
			{"ln", "-sf", "show:a/tree", "show:a"},
			{"ln", "-sf", "../b/tree", "show:/a/tree"},
			{"ln", "-f", "show:/b/tree", "show:/a/tree"},
			{"mv", "show:/b/tree", "show:/a/"},
			{"mv", "show:/linked/tree", "show:/a/tree"},
		} {
			c.RequireFailure(1, "same file", arguments...)
			require.Equal(t, expected, statEntry(c.CLI, "show:/a/tree"))
		}
		c.RequireSuccess("ln", "-sf", "../a/tree", "show:/linked/tree")
		c.RequireSuccess("ln", "-sf", "../a/tree", "show:/b/tree")
		c.RequireSuccess("mv", "show:/a/tree", "show:/b/tree")
	})
}

func TestLastOfNoClobberAndForceApplies(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("touch", "show:/source", "show:/target")
	source := statEntry(c.CLI, "show:/source")
	c.RequireSuccess("mv", "-f", "-n", "show:/source", "show:/target")
	require.NotEqual(t, source.Inode, statEntry(c.CLI, "show:/target").Inode)
	c.RequireSuccess("mv", "-n", "-f", "show:/source", "show:/target")
	require.Equal(t, source.Inode, statEntry(c.CLI, "show:/target").Inode)
}
