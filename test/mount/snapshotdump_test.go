package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestSnapshotOfBusyDataDirectoryMatchesDump(t *testing.T) {
	f := startFixture(t)
	mounts, dumpPath, copyPath := []*harness.Mount{f.mount(), f.mount()}, filepath.Join(t.TempDir(), "dump"), t.TempDir()
	writeFile(t, mounts[0].Path("deleted"), "pixels")
	formatVersion := func(version byte) string { return strings.Repeat(string([]byte{version}), int(version)) }
	ctx, cancel := context.WithCancel(t.Context())
	var writers errgroup.Group
	defer func() { cancel(); _ = writers.Wait() }()
	var startedCount atomic.Int32
	const writerCount = 4
	for index := range writerCount {
		writers.Go(func() (err error) {
			m := mounts[index%len(mounts)]
			for count := 0; err == nil && ctx.Err() == nil; count++ {
				err = errors.Join(os.WriteFile(m.Path(fmt.Sprint(index)), []byte(formatVersion(byte(1+count%255))), 0o666),
					writeDurably(m.Path("log"), os.O_CREATE|os.O_APPEND, "line\n"))
				if count == 0 {
					startedCount.Add(1)
				}
			}
			return err
		})
	}
	harness.WaitUntil(t, "every writer has written", func() bool { return startedCount.Load() == writerCount })
	// The command deletes a file, and waits for the start of two passes of the reclaimer.
	script := fmt.Sprintf(`set -e; rm %q; cd %q
		for pass in 1 2; do last=$(stat -c %%y */reclaim.lock || true); while [ "$last" = "$(stat -c %%y */reclaim.lock)" ]; do sleep 0.1; done; done
		cp -a . %q`, mounts[0].Path("deleted"), f.dataDirectory, copyPath)
	f.RequireSuccess("dump", fileSystemName, dumpPath, "--data-dir", f.dataDirectory, "--snapshot-command", script)
	cancel()
	require.NoError(t, writers.Wait())

	f.RequireSuccess("load", "copy", dumpPath)
	restored := f.StartMount("copy", "--data-dir", copyPath)
	requireText(t, "pixels", restored.Path("deleted"))
	for index := range writerCount {
		path := restored.Path(fmt.Sprint(index))
		requireText(t, formatVersion(byte(getStatus(t, path).Size)), path)
	}
	lineCount := int(getStatus(t, restored.Path("log")).Size) / len("line\n")
	require.GreaterOrEqual(t, lineCount, writerCount)
	require.NoError(t, writeDurably(restored.Path("log"), os.O_APPEND, "end"))
	requireText(t, strings.Repeat("line\n", lineCount)+"end", restored.Path("log"))
}

func TestFailedSnapshotFailsDumpAndResumesWrites(t *testing.T) {
	f := startFixture(t)
	m, dumpPath := f.mount(), filepath.Join(t.TempDir(), "dump")
	arguments := []string{"dump", fileSystemName, dumpPath, "--snapshot-command", "exit 3", "--data-dir"}
	f.RequireFailure(1, "exit status 3", append(arguments, f.dataDirectory)...)
	f.RequireFailure(1, "does not hold the contents", append(arguments, t.TempDir())...)
	lock := openFile(t, filepath.Join(f.dataDirectory, listNames(t, f.dataDirectory)[0], "size.lock"), os.O_RDWR)
	require.NoError(t, syscall.FcntlFlock(lock.Fd(), unix.F_OFD_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK, Start: 999, Len: 1}))
	f.RequireFailure(75, "lock inode 999", append(arguments, f.dataDirectory, "--timeout", "10s")...)
	requireAbsent(t, dumpPath)
	writeFile(t, m.Path("frame"), "pixels")
}
