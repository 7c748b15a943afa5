package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// The certificates are absent, so a daemon that accepts the sizes ends too.
func TestDaemonRefusesUnusableSizes(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"manager", "server"} {
		for flag, value := range map[string]string{"--wal-segment-size": "16GiB", "--snapshot-rate": "24KiB"} {
			harness.CLI{T: t}.RequireFailure(2, flag, role, "run", "--listen", "127.0.0.1:0", "--data-dir", t.TempDir(), "--tls-dir", t.TempDir(), flag, value)
		}
	}
}

func TestMountRefusesTheStateDirectoryOfTheConfigurationFile(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "rangefs.toml")
	require.NoError(t, os.WriteFile(path, []byte(`data-dir = "/var/lib/rangefs"`), 0o644))
	arguments := []string{"mount", "show", filepath.Join(t.TempDir(), "absent"), "--config", path}
	harness.CLI{T: t}.RequireFailure(2, "state directory of a daemon", arguments...)
	harness.CLI{T: t}.RequireFailure(1, "mount point", append(arguments, "-o", "data-dir="+t.TempDir())...)
}
