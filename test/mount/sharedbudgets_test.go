package mount

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// startWithSeparateDirectory returns a mount, a directory in it, and a function that takes the majority from the partition of
// that directory, but not from the root's.
func startWithSeparateDirectory(t *testing.T) (m *harness.Mount, directory string, pause func() (resume func())) {
	harness.SkipWithoutFUSE(t)
	t.Parallel()
	f := fixture{harness.StartCluster(t, localcluster.Config{ServerCount: 6}), t.TempDir()}
	f.RequireSuccess("fs", "create", fileSystemName, "--open-partitions", "8")
	m = f.mount()
	number, servers := f.createDirectoryApartFromRoot(f.openFileSystem())
	for _, name := range listNames(t, m.Directory) {
		if getStatus(t, m.Path(name)).Ino == number {
			directory = m.Path(name)
		}
	}
	return m, directory, func() func() {
		require.NoError(t, errors.Join(f.Pause(servers[0]), f.Pause(servers[1])))
		return func() { assert.NoError(t, errors.Join(f.Resume(servers[0]), f.Resume(servers[1]))) }
	}
}

func TestReadAheadOfLostPartitionBlocksNoOtherProgram(t *testing.T) {
	const backgroundRequestCount = 128
	m, directory, pause := startWithSeparateDirectory(t)
	runScript(t, `cp /bin/true "$1"`, m.Directory)
	// A read that reaches the end of a file needs its partition. The kernel reads ahead two pages of each.
	text := string(make([]byte, os.Getpagesize())) + "end"
	var files []*os.File
	for index := range backgroundRequestCount {
		path := fmt.Sprint(directory, "/", index)
		writeFile(t, path, text)
		files = append(files, openFile(t, path, os.O_RDONLY))
	}
	func() {
		defer pause()()
		for _, file := range files {
			require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_WILLNEED))
		}
		runScript(t, `timeout -s KILL 60 "$1"`, m.Path("true"))
	}()
	for _, file := range files {
		actual, err := readWithSendfile(t, file)
		require.NoError(t, err, "the failure of a read-ahead has reached a program")
		require.Equal(t, text[:4096], actual)
	}
}

// The child process that makes the kernel store a new mode can need the lock of a parent, which the rename holds.
func TestRenameDoesNotWaitForItsOwnPermissionRefresh(t *testing.T) {
	const refreshTimeout, minOtherCount, renameCount = 5 * time.Second, 500, 60
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir -p queued/shot running`, m.Directory)
	paths := [2]string{"queued/shot", "running/shot"}
	var otherCount atomic.Int64
	var loops []func() error
	for index, path := range paths {
		loops = append(loops, func() error {
			return ignoreErrnos(other.Rename(t.Context(), path, paths[1-index]), syscall.ENOENT)
		}, func() error {
			change := client.AttributeChange{Fields: client.FieldMode, Mode: 0o700 | uint32(otherCount.Add(1)%0o100)}
			_, err := other.SetAttr(t.Context(), path, change)
			return ignoreErrnos(err, syscall.ENOENT)
		}, func() error {
			return ignoreErrnos(unix.Stat(m.Path(path+"/frame"), new(unix.Stat_t)), syscall.ENOENT, syscall.ESTALE)
		})
	}
	defer startLoops(t, loops...)()
	for index := range renameCount {
		startedAt, formerCount := time.Now(), otherCount.Load()
		require.NoError(t, ignoreErrnos(unix.Rename(m.Path(paths[index%2]), m.Path(paths[1-index%2])), syscall.ENOENT, syscall.ESTALE))
		// A stall of the machine or of the servers also stops the other client.
		require.False(t, time.Since(startedAt) >= refreshTimeout && otherCount.Load()-formerCount >= minOtherCount, "rename %d has waited for the timeout", index)
	}
}
