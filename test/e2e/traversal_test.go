package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestFindMatchesShellPatterns(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("touch", "show:/take1.mov", "show:/take[t].mov")
	require.Equal(t, "show:/take1.mov\n", c.RequireSuccess("find", "show:/", "--name", "*[[:digit:]].mov"))
	require.Empty(t, c.RequireSuccess("find", "show:/", "--name", ""))
	c.RequireFailure(2, "invalid --type", "find", "show:/", "--type", "")
}
