package mount

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestStatusAndMetricsShowLostStorage(t *testing.T) {
	f := startFixture(t)
	m, movedPath := f.mount("--http-listen", "127.0.0.1:0"), t.TempDir()+"/moved"
	writeFile(t, m.Path("frame"), "pixels")
	isReported := func() bool {
		return strings.Contains(f.Run("status").Stdout, "Mounts that cannot use their storage: 1 (show on ")
	}
	require.Contains(t, fetchMetrics(t, m), `rangefs_mount_bytes_total{kind="written"} 6`)
	require.Contains(t, fetchMetrics(t, m), "rangefs_ready 1")

	require.NoError(t, os.Rename(f.dataDirectory, movedPath))
	require.ErrorIs(t, writeDurably(m.Path("frame"), 0, "lost"), syscall.EIO)
	harness.WaitUntil(t, "status names the mount", isReported)
	require.Contains(t, fetchMetrics(t, m), "rangefs_ready 0")

	require.NoError(t, os.Rename(movedPath, f.dataDirectory))
	harness.WaitUntil(t, "a write succeeds", func() bool { return writeDurably(m.Path("frame"), 0, "P") == nil })
	harness.WaitUntil(t, "status no longer names the mount", func() bool { return !isReported() })
	requireText(t, "Pixels", m.Path("frame"))
}
