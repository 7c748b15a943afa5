package mount

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func (f fixture) waitUntilReclaimed() {
	harness.WaitUntil(f.T, "all contents are reclaimed", func() bool { return len(f.listContentFiles()) == 0 })
}

func waitForFailedPass(t *testing.T, m *harness.Mount) {
	harness.WaitUntil(t, "a pass of the reclaimer fails", func() bool { return strings.Contains(m.ReadLog(), "cannot reclaim") })
}

func TestReclaimerWaitsForMissingStorage(t *testing.T) {
	f := startFixture(t)
	m, movedPath := f.mount(), filepath.Join(t.TempDir(), "moved")
	writeFile(t, m.Path("frame"), "pixels")
	harness.WaitUntil(t, "the reclaimer has its lock file", func() bool {
		paths, _ := filepath.Glob(f.dataDirectory + "/*/reclaim.lock")
		return len(paths) > 0
	})
	require.NoError(t, os.Rename(f.dataDirectory, movedPath))
	f.RequireSuccess("rm", fileSystemName+":/frame")
	waitForFailedPass(t, m)
	require.NoError(t, os.Rename(movedPath, f.dataDirectory))
	f.waitUntilReclaimed()
}

func TestStoppedMountDoesNotBlockReclamation(t *testing.T) {
	f := startFixture(t)
	createAndReclaim := func(m *harness.Mount) {
		writeFile(t, m.Path("frame"), "pixels")
		require.NoError(t, os.Remove(m.Path("frame")))
		f.waitUntilReclaimed()
	}
	holder := f.mount()
	createAndReclaim(holder)
	other := f.mount()
	holder.SendSignal(syscall.SIGSTOP)
	defer holder.SendSignal(syscall.SIGCONT)
	createAndReclaim(other)
}

func TestKnownBugDeletedFileSystemKeepsContents(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "pixels")
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	waitForFailedPass(t, m)
	var violation error
	if len(f.listContentFiles()) > 0 {
		violation = errors.New("a content file remains after the deletion of its file system")
	}
	knownbug.ExpectFailure(t, "deleted-file-system-keeps-contents", violation)
}
