package mount

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func syncPath(path string) error { return withOpenFile(path, os.O_RDONLY, (*os.File).Sync) }

func TestCallThatConfirmsALostWriteFails(t *testing.T) {
	m := startSmallStorageFixture(t).mount()
	writeFile(t, m.Path("scene"), "old")
	for name, confirm := range map[string]func(path string) error{
		"sync of the mount point": func(string) error { return syncPath(m.Directory) },
		"sync of the file":        syncPath,
		"rename":                  func(path string) error { return unix.Rename(path, m.Path("scene")) },
		"link":                    func(path string) error { return unix.Link(path, m.Path("link")) },
		"exchange": func(path string) error {
			return unix.Renameat2(unix.AT_FDCWD, m.Path("scene"), unix.AT_FDCWD, path, unix.RENAME_EXCHANGE)
		},
	} {
		for _, state := range []string{"open", "closed", "unlocked"} {
			file := openFile(t, m.Path("new"), os.O_CREATE|os.O_WRONLY|os.O_TRUNC)
			if state == "unlocked" {
				require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
			}
			writeAt(t, file, strings.Repeat("x", 100_000), 0)
			switch state {
			case "closed":
				require.ErrorIs(t, file.Close(), unix.ENOSPC)
			case "unlocked":
				require.ErrorIs(t, unix.Flock(int(file.Fd()), unix.LOCK_UN), unix.ENOSPC)
			}
			assert.ErrorIs(t, confirm(file.Name()), unix.ENOSPC, "%s, %s", name, state)
			requireText(t, "old", m.Path("scene"))
			require.NoError(t, syncPath(m.Directory), "a loss is reported once")
			require.Error(t, file.Close())
		}
	}
}

func TestTimeoutBoundsChangesOfTheSize(t *testing.T) {
	f := startSerialFixture(t)
	m := f.mount("--timeout", "2s")
	var calls []func() error
	for _, kind := range []string{"truncation", "allocation", "hole"} {
		writeFile(t, m.Path(kind), formerText)
		file := openFile(t, m.Path(kind), os.O_RDWR)
		calls = append(calls, func() error { return jobKinds[kind](int(file.Fd()), func() {}) })
	}
	defer f.pauseServers()()
	results := make(chan error, len(calls))
	for _, call := range calls {
		go func() { results <- call() }()
	}
	harness.WaitUntil(t, "the calls have ended", func() bool { return len(results) == len(calls) })
	for range calls {
		err := <-results
		assert.True(t, errors.Is(err, unix.EIO) || errors.Is(err, unix.ETIMEDOUT), "%v", err)
	}
}

// Its commit names the former version, and so fails whenever it arrives.
func TestLockAfterCrashOfSharedHolderThatHasWrittenReplacesVersion(t *testing.T) {
	f := startSerialFixture(t)
	victim, fileSystem := f.mount(), f.openFileSystem().WithContents()
	holder, contender := openFile(t, victim.Path("log"), os.O_CREATE|os.O_WRONLY), openFile(t, f.mount().Path("log"), os.O_RDWR)
	require.NoError(t, tryFlock(holder, unix.LOCK_SH))
	writeAt(t, holder, "record", 0)
	require.NoError(t, holder.Sync())
	before, err := fileSystem.Stat(t.Context(), "log")
	require.NoError(t, err)
	victim.Stop(unix.SIGKILL)
	require.NoError(t, unix.Flock(int(contender.Fd()), unix.LOCK_EX))
	after, err := fileSystem.Stat(t.Context(), "log")
	require.NoError(t, err)
	require.NotEqual(t, before.Contents.Version, after.Contents.Version)
}

// The mount cannot tell from its request that such a write has no further part.
func TestLargeInvisibleAppendIsCommittedWithoutAClose(t *testing.T) {
	skipUnlessRoot(t)
	f, text := startSerialFixture(t), strings.Repeat("x", 900_000)
	m, other := f.mountInPIDNamespace(), f.mount()
	for name, commit := range map[string]func(file *os.File){
		"read": func(file *os.File) { require.NoError(t, getError(file.ReadAt(make([]byte, len(text)), 0))) },
		"sync": func(*os.File) { require.NoError(t, syncPath(m.Directory)) },
	} {
		file := openFile(t, m.Path(name), os.O_CREATE|os.O_RDWR|os.O_APPEND)
		require.NoError(t, getError(file.WriteString(text)))
		commit(file)
		require.EqualValues(t, len(text), getStatus(t, other.Path(name)).Size, name)
	}
}

// The kernel has just had the size 0, so the write may be an append.
func TestInvisibleWriteOverStoredZerosSucceeds(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	path, otherPath := f.mountInPIDNamespace().Path("image"), f.mount().Path("image")
	writeFile(t, otherPath, "")
	openFile(t, path, os.O_RDONLY)
	writeFile(t, otherPath, "\x00\x00\x00\x00")
	require.NoError(t, writeDurably(path, 0, "da"))
	requireText(t, "da\x00\x00", otherPath)
}

func TestKnownBugSynchronousInvisibleAppendIsSplit(t *testing.T) {
	const length = 3 << 20
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	log := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	other := openFile(t, f.mount().Path("log"), os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	stop := startLoops(t, func() error { return appendWithFlag(other, "b") })
	defer stop()
	record := strings.Repeat("a", length)
	require.NoError(t, getError(log.WriteString(record)))
	stop()
	data, err := os.ReadFile(other.Name())
	require.NoError(t, err)
	require.Equal(t, length, strings.Count(string(data), "a"))
	var violation error
	if !strings.Contains(string(data), record) {
		violation = errors.New("another mount has appended within the record")
	}
	knownbug.ExpectFailure(t, "synchronous-hidden-append-is-split", violation)
}
