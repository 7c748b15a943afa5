package mount

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

type skewedClock struct {
	clock.System
	offset time.Duration
}

func (c skewedClock) WallTime() time.Time { return time.Now().Add(c.offset) }

// dumpWithClockOffset is `rangefs dump` on a machine whose clock is offset ahead of the storage's.
func (f fixture) dumpWithClockOffset(t *testing.T, offset time.Duration, hooksBeforeCut ...func()) (dumpPath string) {
	cluster := cut.Connect(rpc.TransportConfig{Logger: slog.New(slog.DiscardHandler)}, f.Managers(), skewedClock{offset: offset})
	defer cluster.Pool.Close()
	dumpClock, err := contents.StartDumpClock(t.Context(), f.Dial(client.Config{}), f.openFileSystem().WithCredentials(client.Credentials{}), cluster.Clock)
	require.NoError(t, err)
	for _, runHook := range hooksBeforeCut {
		runHook()
	}
	output := openFile(t, filepath.Join(t.TempDir(), "dump"), os.O_CREATE|os.O_WRONLY)
	_, err = dump.Write(t.Context(), cluster, fileSystemName, output, dump.Options{RecordCut: dumpClock.RecordCut, HasStorageTime: dumpClock.HasStorageTime()})
	require.NoError(t, err)
	return output.Name()
}

func requireUnreadable(t *testing.T, path string) {
	t.Helper()
	_, err := os.ReadFile(path)
	require.ErrorIs(t, err, syscall.EIO)
}

func TestRestoreToleratesClockSkew(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		for _, isMounted := range []bool{false, true} {
			t.Run(fmt.Sprintf("offset=%s,mounted=%t", offset, isMounted), func(t *testing.T) {
				f := startFixture(t)
				m := f.mount()
				writeFile(t, m.Path("unchanged"), "before")
				writeFile(t, m.Path("changed"), "before")
				if !isMounted {
					require.Zero(t, m.Stop(syscall.SIGTERM))
				}
				dumpPath := f.dumpWithClockOffset(t, offset)
				if !isMounted {
					f.RequireSuccess("dump", fileSystemName, dumpPath+".second")
					m = f.mount()
				}
				writeFile(t, m.Path("changed"), "latest")
				require.Zero(t, m.Stop(syscall.SIGTERM))
				f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
				f.RequireSuccess("load", fileSystemName, dumpPath)

				reader := f.mount("-o", "ro")
				requireText(t, "before", reader.Path("unchanged"))
				requireUnreadable(t, reader.Path("changed"))
				m = f.mount()
				requireText(t, "before", m.Path("unchanged"))
				requireUnreadable(t, m.Path("changed"))
				writeFile(t, m.Path("changed"), "restored")
				requireText(t, "restored", reader.Path("changed"))
			})
		}
	}
}

func TestRestoreOverCopyWithWholeSecondTimes(t *testing.T) {
	f := startFixture(t)
	copyWithTar := func(source fixture) fixture {
		copied := fixture{f.Cluster, t.TempDir()}
		runScript(t, `tar --format=gnu -C "$1" -cf - . | tar -C "$2" -xf -`, source.dataDirectory, copied.dataDirectory)
		return copied
	}
	m := f.mount()
	writeFile(t, m.Path("changed"), "before")
	original, dumpPath := f.dumpFrame(t)
	writeFile(t, m.Path("changed"), "latest")
	require.Zero(t, m.Stop(syscall.SIGTERM)+original.Stop(syscall.SIGTERM))
	f.RequireSuccess("load", "copy", dumpPath)
	for index := range 2 {
		f = copyWithTar(f)
		m = f.StartMount("copy", "--data-dir", f.dataDirectory)
		if index == 0 {
			writeFile(t, m.Path("new"), "restored")
		}
		requireText(t, "restored", m.Path("new"))
		requireText(t, "original", m.Path("frame"))
		requireUnreadable(t, m.Path("changed"))
		require.Zero(t, m.Stop(syscall.SIGTERM))
	}
}

func TestTruncationByAPIReplacesRestoredContents(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("missing"), "before")
	missingPath := f.listContentFiles()[0]
	_, dumpPath := f.dumpFrame(t)
	waitForStorageClock(t)
	writeFile(t, m.Path("frame"), "latest")
	require.NoError(t, os.Remove(missingPath))
	f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
	f.RequireSuccess("load", fileSystemName, dumpPath)
	a, b := f.mount(), f.mount()
	require.NoError(t, tryFlock(openFile(t, a.Path("frame"), os.O_RDONLY), syscall.LOCK_EX))
	require.ErrorIs(t, tryFlock(openFile(t, b.Path("frame"), os.O_RDONLY), syscall.LOCK_SH), syscall.EAGAIN)
	for _, name := range []string{"frame", "missing"} {
		requireUnreadable(t, a.Path(name))
		require.NoError(t, f.openFileSystem().Truncate(t.Context(), name, 0))
		require.NoError(t, writeDurably(a.Path(name), os.O_APPEND, "new"), name)
		requireText(t, "new", b.Path(name))
	}
}

func TestRestoreOverCopyFromBeforeDumpNeedsAdoption(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"running": 0, "stopped": syscall.SIGTERM, "crashed": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			m, dumpPath := f.mount(), filepath.Join(t.TempDir(), "dump")
			writeFile(t, m.Path("frame"), "old")
			require.Zero(t, m.Stop(syscall.SIGTERM))
			m = f.mount()
			copied := f.copyDataDirectory(t)
			writeFile(t, m.Path("frame"), "new")
			if signal != 0 {
				m.Stop(signal)
			}
			f.RequireSuccess("dump", fileSystemName, dumpPath)
			f.RequireSuccess("load", "copy", dumpPath)
			token := copied.requireMountRefusal("a copy from before the dump", "copy")
			requireText(t, "old", f.StartMount("copy", "--data-dir", copied.dataDirectory, "--adopt-data-dir", token).Path("frame"))
		})
	}
}

func TestTrialRestoreDoesNotHideEarlierCopy(t *testing.T) {
	t.Parallel()
	for _, isOriginalWritten := range []bool{true, false} {
		t.Run(fmt.Sprintf("original_written=%t", isOriginalWritten), func(t *testing.T) {
			f := startFixture(t)
			m, dumpPath := f.mount(), filepath.Join(t.TempDir(), "dump")
			writeFile(t, m.Path("frame"), "old")
			require.Zero(t, m.Stop(syscall.SIGTERM))
			f.RequireSuccess("dump", fileSystemName, dumpPath)
			f.RequireSuccess("load", "trial", dumpPath)
			f.RequireSuccess("load", "repeated", dumpPath)
			copied := f.copyDataDirectory(t)
			if isOriginalWritten {
				m = f.mount()
				writeFile(t, m.Path("frame"), "newer")
				require.Zero(t, m.Stop(syscall.SIGTERM))
				f.RequireSuccess("dump", fileSystemName, dumpPath)
			}
			for range 2 {
				m = f.StartMount("trial", "--data-dir", copied.dataDirectory)
				writeFile(t, m.Path("frame"), "trial")
				require.Zero(t, m.Stop(syscall.SIGTERM))
			}
			f.RequireSuccess("fs", "delete", "trial", "--yes")
			if !isOriginalWritten {
				f.RequireSuccess("dump", fileSystemName, dumpPath)
			}
			f.RequireSuccess("load", "copy", dumpPath)
			copied.requireMountRefusal("a copy from before the dump", "copy")
			requireUnreadable(t, f.StartMount("repeated", "--data-dir", copied.dataDirectory).Path("frame"))
		})
	}
}

func TestRestoreOverCopyFromBeforeCutNeedsAdoption(t *testing.T) {
	f := startFixture(t)
	f.mount()
	var copied fixture
	f.RequireSuccess("load", "copy", f.dumpWithClockOffset(t, 0, func() { copied = f.copyDataDirectory(t) }))
	copied.requireMountRefusal("a copy from before the dump", "copy")
	f.StartMount("copy", "--data-dir", f.copyDataDirectory(t).dataDirectory)
}

func TestUnansweredDumpToleratesClockSkew(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			f := startFixture(t)
			m := f.mount()
			// A descriptor of this process could reach the child of a parallel test, which would block in closing it.
			runScript(t, `printf before > "$1"; printf before > "$2"`, m.Path("changed"), m.Path("unchanged"))
			m.SendSignal(syscall.SIGSTOP)
			defer m.SendSignal(syscall.SIGCONT)
			dumpPath := f.dumpWithClockOffset(t, offset)
			m.SendSignal(syscall.SIGCONT)
			writeFile(t, m.Path("changed"), "latest")
			f.RequireSuccess("fs", "delete", fileSystemName, "--yes")
			f.RequireSuccess("load", fileSystemName, dumpPath)
			for _, option := range []string{"ro", "rw"} {
				m = f.mount("-o", option)
				requireText(t, "before", m.Path("unchanged"))
				requireUnreadable(t, m.Path("changed"))
			}
			writeFile(t, m.Path("changed"), "restored")
			requireText(t, "restored", m.Path("changed"))
			require.Equal(t, "latest", runScript(t, `cat "$1"/*/displaced/*`, f.dataDirectory))
		})
	}
}
