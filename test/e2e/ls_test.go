package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestLsFailsForAnUnresolvableSymlink(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("touch", "show:/file")
	for name, target := range map[string]string{"loop": "loop", "below-file": "file/child", "dangling": "missing"} {
		c.RequireSuccess("ln", "-s", target, "show:/"+name)
	}
	c.RequireFailure(1, "too many levels of symbolic links", "ls", "show:/loop")
	c.RequireFailure(1, "not a directory", "ls", "show:/below-file")
	require.Equal(t, "show:/dangling\n", c.RequireSuccess("ls", "show:/dangling"))
	require.Equal(t, "show:/loop\n", c.RequireSuccess("ls", "-d", "show:/loop"))
}
