package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func (f fixture) listServers() (names []string) {
	for _, node := range f.Nodes() {
		if node.Role == localcluster.RoleServer {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestWritesContinueThroughFailovers(t *testing.T) {
	f := startFixture(t, "--partition-threshold", "100")
	a, b := f.mount(), f.mount()
	progress, stop := make(chan string), make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		defer close(progress)
		for index := 0; ; index++ {
			name := fmt.Sprint("shot", index, "/frame")
			temporary := a.Path(name + ".tmp")
			// A repeated mkdir or rename would fail, so these also check that each is applied once.
			if err := errors.Join(unix.Mkdir(filepath.Dir(temporary), 0o755), os.WriteFile(temporary, []byte(name), 0o666), unix.Rename(temporary, a.Path(name))); err != nil {
				return err
			}
			select {
			case progress <- name:
			case <-stop:
				return nil
			}
		}
	})
	defer func() {
		close(stop)
		require.NoError(t, group.Wait())
	}()
	verifyFrames := func() {
		for range 15 {
			name, isRunning := <-progress
			require.True(t, isRunning)
			requireText(t, name, b.Path(name))
		}
	}
	for _, server := range f.listServers() {
		verifyFrames()
		require.NoError(t, f.Kill(server))
		verifyFrames()
		f.RestartNodes(server)
	}
}

// waitUntilBlocked waits until a process has a FUSE request in progress.
func waitUntilBlocked(t *testing.T, process *os.Process) {
	harness.WaitUntil(t, "the process waits for the mount", func() bool {
		channel, err := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", process.Pid))
		// A kernel without symbols reports 0.
		return err != nil || strings.Contains(string(channel), "request") || strings.Contains(string(channel), "fuse") || string(channel) == "0"
	})
	time.Sleep(300 * time.Millisecond)
}

func TestCallsWaitForMajority(t *testing.T) {
	f := startFixture(t)
	m, bounded := f.mount(), f.mount("--timeout", "2s")
	writeFile(t, m.Path("frame"), "data")
	for _, server := range f.listServers() {
		require.NoError(t, f.Kill(server))
	}

	// A timer signal does not end the wait.
	var waiter errgroup.Group
	waiter.Go(func() error {
		defer signalPeriodically(10 * time.Millisecond)()
		return unix.Mkdir(m.Path("late"), 0o755)
	})

	// SIGINT would do too, but a background job inherits it as ignored.
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		command := exec.Command("cat", m.Path("frame"))
		require.NoError(t, command.Start())
		waitUntilBlocked(t, command.Process)
		require.NoError(t, command.Process.Signal(signal))
		require.Error(t, command.Wait())
		require.Equal(t, signal, command.ProcessState.Sys().(syscall.WaitStatus).Signal())
	}

	// A program that handles the signal gets EINTR.
	var output strings.Builder
	command := exec.Command("sh", "-c", `trap 'echo handled' TERM; test -e "$0"`, m.Path("frame"))
	command.Stdout = &output
	require.NoError(t, command.Start())
	waitUntilBlocked(t, command.Process)
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.Error(t, command.Wait())
	require.Equal(t, "handled\n", output.String())

	require.ErrorIs(t, tryOpen(bounded.Path("frame"), os.O_RDONLY), syscall.ETIMEDOUT)
	f.RestartNodes(f.listServers()...)
	require.NoError(t, waiter.Wait())
	require.Equal(t, []string{"frame", "late"}, listNames(t, m.Directory))
}

func TestUnmount(t *testing.T) {
	f := startFixture(t)
	observer := f.mount()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		m := f.mount()
		require.Zero(t, m.Stop(signal))
		require.False(t, harness.IsMounted(t, m.Directory))
	}

	// A file that stays open does not prevent the exit, and its writes are kept.
	m := f.mount()
	writeAt(t, openFile(t, m.Path("open"), os.O_CREATE|os.O_WRONLY), "data", 0)
	require.Zero(t, m.Stop(syscall.SIGTERM))
	require.False(t, harness.IsMounted(t, m.Directory))
	requireText(t, "data", observer.Path("open"))

	m = f.mount("-o", "ro")
	requireText(t, "data", m.Path("open"))
	require.ErrorIs(t, os.Remove(m.Path("open")), syscall.EROFS)
	runScript(t, `umount -l "$1" || fusermount3 -u -z "$1"`, m.Directory)
	require.Zero(t, m.Wait())
}

func TestHangupCommitsOpenFiles(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) { // The mount would inherit that from nohup(1).
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	f := startFixture(t)
	m := f.mount()
	writeAt(t, openFile(t, m.Path("open"), os.O_CREATE|os.O_WRONLY), "data", 0)
	require.Zero(t, m.Stop(syscall.SIGHUP))
	require.False(t, harness.IsMounted(t, m.Directory))
	requireText(t, "data", f.mount().Path("open"))
}

func TestMountErrors(t *testing.T) {
	f := startFixture(t)
	directory := harness.CreateMountPoint(t)
	f.RequireFailure(1, "ENOENT", "mount", "absent", directory)
	f.RequireFailure(1, `"absent"`, "mount", "absent", directory, "--background", "--log-file", os.DevNull)
	f.RequireFailure(1, "mount point", "mount", fileSystemName, directory+"/absent")
	f.RequireFailure(1, "ENOTDIR", "mount", fileSystemName, harness.GetBinary(t))
	f.RequireFailure(2, `unknown mount option "sync"`, "mount", fileSystemName, directory, "-o", "sync")
	f.RequireFailure(2, `mount option "timeout=soon"`, "mount", fileSystemName, directory, "-o", "timeout=soon")
	for _, node := range f.Nodes() {
		require.NoError(t, f.Kill(node.Name))
	}
	f.RequireFailure(75, "unavailable", "mount", fileSystemName, directory, "--timeout", "300ms")
	f.RequireFailure(75, "unavailable", "mount", fileSystemName, directory, "--timeout", "300ms", "--background", "--log-file", os.DevNull)
	require.False(t, harness.IsMounted(t, directory))
}

// TestFstab runs mount(8) in a mount namespace in which /sbin holds the helper.
func TestFstab(t *testing.T) {
	skipUnlessRoot(t)
	harness.SkipWithoutNamespace(t, "--mount")
	f := startFixture(t)
	observer, directory, helpers := f.mount(), harness.CreateMountPoint(t), t.TempDir()
	for _, fileSystemType := range []string{"rangefs", "fuse.rangefs"} {
		require.NoError(t, os.Symlink(harness.GetBinary(t), helpers+"/mount."+fileSystemType))
		fstab, logPath := filepath.Join(t.TempDir(), "fstab"), filepath.Join(t.TempDir(), "log")
		writeFile(t, fstab, fmt.Sprintf("%s %s %s defaults,_netdev,nofail,x-systemd.after=storage.mount,managers=%s,data-dir=%s,log-file=%s 0 0\n",
			fileSystemName, directory, fileSystemType, f.Managers()[0], f.dataDirectory, logPath))
		runScript(t, `exec unshare --mount sh -ec '
			mount --bind "$1" /sbin
			mount --fstab "$2" "$3"
			trap "umount $3" EXIT
			echo mounted > "$3/$4"' sh "$@"`, helpers, fstab, directory, fileSystemType)
		requireText(t, "mounted\n", observer.Path(fileSystemType))
		harness.WaitUntil(t, "the background process has unmounted", func() bool {
			log, _ := os.ReadFile(logPath)
			return strings.Contains(string(log), "msg=unmounted")
		})
	}
}

func TestDeletedFileSystemFailsCalls(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	require.NoError(t, os.MkdirAll(m.Path("a/b"), 0o755))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	harness.WaitUntil(t, "calls fail with ESTALE", func() bool {
		return errors.Is(tryOpen(m.Path("a/b/frame"), os.O_CREATE), syscall.ESTALE)
	})
}
