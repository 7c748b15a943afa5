package mount

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func readDescriptorPath(t *testing.T, file *os.File) string {
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	require.NoError(t, err)
	return path
}

func TestCallsOutsideThePIDNamespaceKeepUnrelatedDirectories(t *testing.T) {
	skipUnlessRoot(t)
	for _, flag := range []string{"--disable-path-cache=false", "--disable-path-cache=true"} {
		t.Run(flag, func(t *testing.T) { testUnrelatedDirectoriesAreKept(t, flag) })
	}
}

func testUnrelatedDirectoriesAreKept(t *testing.T, flag string) {
	m := startFixture(t).StartMountInPIDNamespace(fileSystemName, flag)
	runScript(t, `cd "$1"; mkdir -p a/kept b`, m.Directory)
	kept, parent := openFile(t, m.Path("a/kept"), os.O_RDONLY), int(openFile(t, m.Path("b"), os.O_RDONLY).Fd())
	ancestor := openFile(t, m.Path("a"), os.O_RDONLY)
	resolve := func() error { return tryOpen(m.Path("a/kept"), unix.O_PATH) }
	defer startLoops(t, resolve, resolve, resolve)()
	for range 100 {
		require.NoError(t, errors.Join(unix.Mkdirat(parent, "source", 0o755), unix.Mkdirat(parent, "target", 0o755),
			unix.Renameat(parent, "source", parent, "target"), unix.Unlinkat(parent, "target", unix.AT_REMOVEDIR)))
		require.Equal(t, kept.Name(), readDescriptorPath(t, kept))
		require.Equal(t, ancestor.Name(), readDescriptorPath(t, ancestor))
	}
}

func TestCallOnDescriptorOutsideThePIDNamespaceNeverReachesAReplacement(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mountInPIDNamespace(), f.mount()
	writeFile(t, other.Path("file"), "text")
	// The first ESTALE makes the mount take the next lookup for the kernel's retry.
	for range 3 {
		path := reopenPath(t, m.Path("file"))
		writeFile(t, other.Path("new"), "text")
		require.NoError(t, os.Rename(other.Path("new"), other.Path("file")))
		require.NoError(t, ignoreErrnos(unix.Truncate(path, 0), syscall.ESTALE))
		requireText(t, "text", other.Path("file"))
	}
}

// makeDirectoryInOutage returns the duration and the result of a mkdir(2) that receives timer signals.
func makeDirectoryInOutage(t *testing.T, timeout string) (time.Duration, error) {
	f := startFixture(t)
	m := f.StartMountInPIDNamespace(fileSystemName, "--timeout", timeout)
	for _, server := range f.listServers() {
		require.NoError(t, f.Kill(server))
	}
	defer signalPeriodically(10 * time.Millisecond)()
	startedAt := time.Now()
	err := unix.Mkdir(m.Path("shot"), 0o755)
	return time.Since(startedAt), err
}

func TestSignalOutsideThePIDNamespaceOutlastsFailover(t *testing.T) {
	if duration, err := makeDirectoryInOutage(t, "5s"); duration < 10*time.Second {
		require.ErrorIs(t, err, syscall.ETIMEDOUT)
	}
}

func TestKnownBugAnySignalInterruptsOutsideThePIDNamespace(t *testing.T) {
	_, err := makeDirectoryInOutage(t, "15s")
	knownbug.ExpectFailure(t, "any-signal-interrupts-invisible-caller", ignoreErrnos(err, syscall.ETIMEDOUT))
}
