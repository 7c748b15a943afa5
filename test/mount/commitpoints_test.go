package mount

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Each call must commit the earlier write, although the mount is killed before the close.
func TestCallsCommitEarlierWrites(t *testing.T) {
	f := startSerialFixture(t)
	observer := f.mount()
	calls := map[string]func(*os.File) error{
		"fsync":    (*os.File).Sync,
		"chmod":    func(file *os.File) error { return file.Chmod(0o600) },
		"futimens": func(file *os.File) error { return unix.Futimes(int(file.Fd()), []unix.Timeval{{}, {Sec: 1000}}) },
		"fstat":    func(file *os.File) error { return unix.Fstat(int(file.Fd()), new(unix.Stat_t)) },
		"lock":     func(file *os.File) error { return tryFlock(file, unix.LOCK_EX) },
		"unlock":   func(file *os.File) error { return tryFlock(file, unix.LOCK_UN) },
		"setxattr": func(file *os.File) error { return unix.Fsetxattr(int(file.Fd()), "trusted.complete", nil, 0) },
		"link":     func(file *os.File) error { return unix.Link(file.Name(), file.Name()+".link") },
		"rename": func(file *os.File) error {
			return errors.Join(unix.Rename(file.Name(), file.Name()+".final"), unix.Link(observer.Path("rename.final"), observer.Path("rename")))
		},
	}
	victim := f.mount()
	for name, call := range calls {
		file := openFile(t, victim.Path(name), os.O_CREATE|os.O_WRONLY)
		writeAt(t, file, "pixels", 0)
		require.NoError(t, call(file), name)
	}
	victim.Stop(syscall.SIGKILL)
	for name := range calls {
		assert.NoError(t, compareText(t, "pixels", observer.Path(name)), name)
	}
	require.EqualValues(t, 1000, getStatus(t, observer.Path("futimens")).Mtim.Sec)
}

// Without cache-timeout, the lookups that precede a rename have already committed its files.
func TestRenameOfCachedNamesCommitsEarlierWrites(t *testing.T) {
	f := startSerialFixture(t)
	observer, victim := f.mount(), f.mount("--cache-timeout", "1h")
	for _, name := range []string{"renamed", "first", "second"} {
		writeAt(t, openFile(t, victim.Path(name), os.O_CREATE|os.O_WRONLY), name, 0)
	}
	require.NoError(t, unix.Rename(victim.Path("renamed"), victim.Path("final")))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, victim.Path("first"), unix.AT_FDCWD, victim.Path("second"), unix.RENAME_EXCHANGE))
	victim.Stop(syscall.SIGKILL)
	for name, expected := range map[string]string{"final": "renamed", "first": "second", "second": "first"} {
		assert.NoError(t, compareText(t, expected, observer.Path(name)), name)
	}
}

func TestFsyncOfRootCommitsEveryFile(t *testing.T) {
	f := startSerialFixture(t)
	victim := f.mount()
	require.NoError(t, os.Mkdir(victim.Path("shot"), 0o755))
	for _, name := range []string{"log", "shot/frame"} {
		writeAt(t, openFile(t, victim.Path(name), os.O_CREATE|os.O_WRONLY), name, 0)
	}
	require.NoError(t, openFile(t, victim.Directory, os.O_RDONLY).Sync())
	victim.Stop(syscall.SIGKILL)
	observer := f.mount()
	requireText(t, "log", observer.Path("log"))
	requireText(t, "shot/frame", observer.Path("shot/frame"))
}

func TestWriteNeedsNoServer(t *testing.T) {
	skipUnlessRoot(t)
	f := startSerialFixture(t)
	file := openFile(t, f.mount("--timeout", "20s").Path("frame"), os.O_CREATE|os.O_WRONLY)
	resume := f.pauseServers()
	writeAt(t, file, "pixels", 0)
	resume()
	require.NoError(t, file.Close())
	requireText(t, "pixels", f.mount().Path("frame"))
}

func TestOpenFilesExceedDescriptorLimitOfMount(t *testing.T) {
	const fileCount, descriptorLimit = 1500, 1024
	skipUnlessRoot(t)
	m := startSerialFixture(t).mount()
	require.NoError(t, unix.Prlimit(m.GetProcessID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	var files []*os.File
	for index := range fileCount {
		files = append(files, openFile(t, m.Path(fmt.Sprint(index)), os.O_CREATE|os.O_RDWR))
		writeAt(t, files[index], fmt.Sprint(index), 0)
	}
	for index, file := range files {
		require.NoError(t, file.Sync())
		requireOpenText(t, fmt.Sprint(index), file)
	}
}
