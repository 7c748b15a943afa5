package mount

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

// A lease blocks an open(2) in the kernel, between its last LOOKUP and its OPEN.
func TestCallThatStallsInTheKernelPreventsNewGrantsButNoRevocation(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	m, other := f.mount("--http-listen", "127.0.0.1:0"), f.openFileSystem()
	path, laterPath := m.Path("a/b/c/file"), m.Path("later/b/c/absent")
	require.NoError(t, os.MkdirAll(m.Path("a/b/c"), 0o755))
	writeFile(t, path, "text")
	obtainGrants(t, m, path)
	leased := openFile(t, path, os.O_RDONLY)
	if _, err := unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		t.Skipf("the kernel gives no lease: %v", err)
	}
	writer := exec.Command("sh", "-c", `printf more >> "$0"`, path)
	require.NoError(t, writer.Start())
	harness.WaitUntil(t, "the open waits for the lease", func() bool {
		leaseType, err := unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0)
		return err == nil && leaseType == unix.F_UNLCK
	})

	require.NoError(t, errors.Join(other.Rename(t.Context(), "a/b", "a/moved"), getError(other.MkdirAll(t.Context(), "later/b/c", 0o755))))
	requireAbsent(t, path)
	grantCount := readCounter(t, m, "grants_total")
	for range 600 {
		requireAbsent(t, laterPath)
	}
	require.Equal(t, grantCount, readCounter(t, m, "grants_total"))

	_, err := unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	require.NoError(t, errors.Join(err, writer.Wait()))
	requireText(t, "textmore", m.Path("a/moved/c/file"))
	obtainGrants(t, m, laterPath)
}
