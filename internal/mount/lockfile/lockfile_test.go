package lockfile

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func openLockFile(t *testing.T, directory Directory) *File {
	file, err := directory.Open(7, 1)
	require.NoError(t, err)
	t.Cleanup(file.Close)
	return file
}

func TestRangesKeepTheirOffsetsAndCoverNoMark(t *testing.T) {
	directory := Directory(t.TempDir())
	holder, contender := openLockFile(t, directory), openLockFile(t, directory)
	whole := Range{syscall.F_WRLCK, 0, math.MaxInt64}
	for _, lock := range []Range{whole, {syscall.F_WRLCK, 0, 0}, {syscall.F_RDLCK, 1 << 30, 1<<30 + 511}, {syscall.F_WRLCK, math.MaxInt64 - 1, math.MaxInt64 - 1}} {
		require.NoError(t, holder.SetRange(lock))
		conflict, err := contender.FindRange(whole)
		require.NoError(t, err)
		require.Equal(t, lock, conflict)
		require.ErrorIs(t, contender.SetRange(Range{syscall.F_WRLCK, lock.End, lock.End}), syscall.EAGAIN)
		require.NoError(t, contender.SetMark(Flock, syscall.F_WRLCK))
		require.True(t, holder.HasMark(Flock))
		require.False(t, holder.HasMark(Closing))
		require.NoError(t, holder.SetRange(Range{syscall.F_UNLCK, 0, math.MaxInt64}))
	}
}

func TestAbsentStorageIsNotCreated(t *testing.T) {
	_, err := Directory(t.TempDir()+"/absent").Open(7, 1)
	require.ErrorIs(t, err, syscall.ENOLCK)
}

func TestSlotShowsCrashUntilItIsFenced(t *testing.T) {
	directory := Directory(t.TempDir())
	acquireSlot := func() *WriterSlot {
		slot, err := openLockFile(t, directory).AcquireSlot()
		require.NoError(t, err)
		return slot
	}
	requireCrash := func(expected bool, fenceError error) {
		t.Helper()
		require.Equal(t, fenceError, openLockFile(t, directory).RecoverCrashedWriters(func(hasCrashed bool) error {
			require.Equal(t, expected, hasCrashed)
			return fenceError
		}))
	}
	crashed, running := acquireSlot(), acquireSlot()
	requireCrash(false, nil)
	crashed.file.Close()
	running.Release()
	acquireSlot().Release() // It must not take the slot of the crash.
	requireCrash(true, syscall.ETIMEDOUT)
	requireCrash(true, nil)
	requireCrash(false, nil)
}
