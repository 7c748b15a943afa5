package mount

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstLockSurvivesCreateConflictOfStorage(t *testing.T) {
	f, storage := startFaultyFixture(t)
	file, contender := openFile(t, f.mount().Path("lock"), os.O_CREATE), openFile(t, f.mount().Path("lock"), os.O_RDONLY)
	storage.hasCreateConflicts.Store(true)
	require.NoError(t, tryFlock(file, syscall.LOCK_EX))
	require.ErrorIs(t, tryFlock(contender, syscall.LOCK_SH), syscall.EAGAIN)
}

func TestStorageErrorsReachTheWriter(t *testing.T) {
	f, storage := startFaultyFixture(t)
	path, otherPath := f.mount().Path("log"), f.mount().Path("log")
	for errno, expected := range map[syscall.Errno]error{syscall.EIO: syscall.EIO, syscall.EDQUOT: syscall.EDQUOT, syscall.EROFS: syscall.EIO} {
		writeFile(t, path, "old")
		file := openFile(t, path, os.O_RDWR)
		mapping := mapFile(t, file, 3)
		storage.writeErrno.Store(uintptr(errno))
		mapping[0] = 'O'
		syncError, appendError := file.Sync(), writeDurably(otherPath, os.O_APPEND, "lost")
		storage.writeErrno.Store(0)
		require.ErrorIs(t, syncError, expected)
		require.ErrorIs(t, appendError, expected)
		require.Error(t, file.Close())
		require.NoError(t, errors.Join(writeDurably(otherPath, os.O_APPEND, "new"), compareText(t, "oldnew", otherPath), os.Remove(path)))
	}
}

func TestOpenDropsPagesOfFailedWriteback(t *testing.T) {
	f, storage := startFaultyFixture(t)
	path := f.mount().Path("file")
	writeFile(t, path, "old")
	file := openFile(t, path, os.O_RDWR)
	storage.writeErrno.Store(uintptr(syscall.ENOSPC))
	copy(mapFile(t, file, 3), "new")
	err := file.Sync()
	storage.writeErrno.Store(0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	text, err := readWithSendfile(t, openFile(t, path, os.O_RDONLY))
	require.NoError(t, err)
	require.Equal(t, "old", text)
}

func TestDamagedObjectFailsRead(t *testing.T) {
	f := startFixture(t)
	writer := f.mount()
	damages := map[string]func(path string) error{
		"missing": os.Remove,
		"short":   func(path string) error { return os.Truncate(path, 3) },
		"flipped": func(path string) error { return writeDurably(path, 0, "P") },
	}
	for name, damage := range damages {
		writeFile(t, writer.Path(name), "pixels")
		require.NoError(t, damage(f.listObjects(getStatus(t, writer.Path(name)).Ino)[0]))
	}
	m := f.mount()
	for name := range damages {
		requireUnreadable(t, m.Path(name))
		for _, size := range []int64{3, 9} {
			require.NoError(t, os.Truncate(m.Path(name), size))
			requireUnreadable(t, m.Path(name))
		}
		writeFile(t, m.Path(name), "new")
		requireText(t, "new", writer.Path(name))
	}
}
