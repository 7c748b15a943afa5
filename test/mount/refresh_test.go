package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func skipBeforeLinux(t *testing.T, major, minor int) {
	var name unix.Utsname
	require.NoError(t, unix.Uname(&name))
	var actualMajor, actualMinor int
	_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &actualMajor, &actualMinor)
	require.NoError(t, err)
	if actualMajor < major || actualMajor == major && actualMinor < minor {
		harness.SkipOutsideCI(t, "the test needs Linux %d.%d", major, minor)
	}
}

func TestSeekFindsEndBesideReaders(t *testing.T) {
	f := startFixture(t)
	paths := []string{f.mount().Path("log"), f.mount().Path("log")}
	var files []*os.File
	for _, path := range paths {
		files = append(files, openFile(t, path, os.O_CREATE|os.O_WRONLY))
		reader := openFile(t, path, os.O_RDONLY)
		defer startLoops(t, func() error {
			return unix.FcntlFlock(reader.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
		}, func() error { return unix.Stat(path, new(unix.Stat_t)) })()
	}
	for index := range int64(100) {
		file := files[index%2]
		require.NoError(t, runLocked(file, func() error {
			end, err := file.Seek(0, io.SeekEnd)
			require.Equal(t, index, end)
			writeAt(t, file, "x", end)
			return err
		}))
	}
}

func TestLockRaisesKernelSize(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	writeFile(t, a.Path("file"), "old")
	file, output := openFile(t, a.Path("file"), os.O_RDONLY), openFile(t, t.TempDir()+"/output", os.O_CREATE|os.O_WRONLY)
	writeFile(t, b.Path("file"), "new contents")
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_SH))
	_, err := unix.Sendfile(int(output.Fd()), int(file.Fd()), nil, 100)
	require.NoError(t, err)
	requireText(t, "new contents", output.Name())
}

func TestReaderOfLogGetsNoZeros(t *testing.T) {
	skipBeforeLinux(t, 6, 6)
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	appender := openFile(t, a.Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	defer startLoops(t, func() error {
		_, err := appender.WriteString(strings.Repeat("x", 50))
		return err
	}, func() error { return os.Truncate(b.Path("log"), 0) })()
	for range 100 {
		data, err := os.ReadFile(a.Path("log"))
		require.NoError(t, err)
		require.Zero(t, bytes.Count(data, []byte{0}))
	}
}

// TestLateReleaseKeepsTheNextLock locks a new description, which may have the address of one that has just been closed.
func TestLateReleaseKeepsTheNextLock(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	for name, lock := range map[string]func(*os.File) error{
		"flock": func(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) },
		"ofd": func(file *os.File) error {
			return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
		},
	} {
		other := openFile(t, b.Path(name), os.O_CREATE|os.O_RDWR)
		for range 200 {
			file := openFile(t, a.Path(name), os.O_RDWR)
			if err := lock(file); !errors.Is(err, syscall.EAGAIN) {
				require.NoError(t, err)
				require.ErrorIs(t, lock(other), syscall.EAGAIN, name)
			}
			require.NoError(t, file.Close())
		}
	}
}

// TestSQLiteIndexIsLockedByOneMount takes the lock with which SQLite opens a database in WAL mode.
func TestSQLiteIndexIsLockedByOneMount(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	connect := func(path string) (*os.File, error) {
		file := openFile(t, path, os.O_CREATE|os.O_RDWR)
		return file, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: 128, Len: 1})
	}
	var files []*os.File
	for _, path := range []string{a.Path("db-shm"), a.Path("db-shm"), a.Path("other"), b.Path("other")} {
		file, err := connect(path)
		require.NoError(t, err)
		files = append(files, file)
	}
	_, err := connect(b.Path("db-shm"))
	require.ErrorIs(t, err, syscall.EAGAIN)
	require.NoError(t, errors.Join(files[0].Close(), files[1].Close()))
	harness.WaitUntil(t, "the first mount has released the file", func() bool {
		_, err := connect(b.Path("db-shm"))
		return err == nil
	})
}
