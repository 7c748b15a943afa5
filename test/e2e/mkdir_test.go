package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// The expected modes are those of coreutils 9.1.
func TestMkdirClearsAnInheritedSetgidBitOnlyWithFiveDigits(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("mkdir", "-m", "2777", "show:/shared")
	for mode, expected := range map[string]string{"755": "drwxr-sr-x", "1777": "drwxrwsrwt", "4755": "drwsr-sr-x", "04755": "drwsr-xr-x", "6755": "drwsr-sr-x", "00755": "drwxr-xr-x", "01777": "drwxrwxrwt"} {
		c.RequireSuccess("mkdir", "-m", mode, "show:/shared/"+mode)
		require.Contains(t, c.RequireSuccess("ls", "-ld", "show:/shared/"+mode), expected)
	}
}
