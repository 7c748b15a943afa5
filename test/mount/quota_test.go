package mount

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestQuotaLimitsWritesAndShowsInStatfs(t *testing.T) {
	const mebibyte, directory = 1 << 20, fileSystemName + ":/shot"
	f := startSerialFixture(t) // The child of a parallel test could take the error of a close.
	m := f.mount()
	require.NoError(t, os.Mkdir(m.Path("shot"), 0o755))
	f.RequireSuccess("quota", "set", directory, "--bytes", "4MiB")
	f.RequireSuccess("quota", "set", directory, "--inodes", "2")
	writeFile(t, m.Path("shot/first"), strings.Repeat("x", 3*mebibyte))
	require.ErrorIs(t, os.WriteFile(m.Path("shot/second"), make([]byte, 2*mebibyte), 0o644), syscall.EDQUOT)
	require.ErrorIs(t, os.Truncate(m.Path("shot/first"), 5*mebibyte), syscall.EDQUOT)
	require.ErrorIs(t, os.Mkdir(m.Path("shot/third"), 0o755), syscall.EDQUOT)
	writeFile(t, m.Path("shot/second"), "")

	for _, name := range []string{"shot", "shot/first"} {
		var space unix.Statfs_t
		require.NoError(t, unix.Statfs(m.Path(name), &space))
		require.Equal(t, []uint64{4 * mebibyte, mebibyte, 2, 0}, []uint64{space.Blocks * uint64(space.Frsize), space.Bavail * uint64(space.Frsize), space.Files, space.Ffree})
	}
	require.Regexp(t, directory+` +\d+ +3.0 MiB of 4.0 MiB \(75%\) +2 of 2 \(100%\)`, f.RequireSuccess("quota", "list", fileSystemName))
	walked := f.RequireSuccess("du", "-b", "-d", "1", fileSystemName+":/")
	harness.WaitUntil(t, "the totals equal a walk", func() bool { return f.RequireSuccess("du", "-b", "-d", "1", "--cached", fileSystemName+":/") == walked })
	require.Regexp(t, `^3\tuid \d+\t`+directory+`\n$`, f.RequireSuccess("du", "--inodes", "--by", "user", directory))

	f.RequireSuccess("quota", "remove", directory)
	writeFile(t, m.Path("shot/second"), strings.Repeat("x", 2*mebibyte))
}
