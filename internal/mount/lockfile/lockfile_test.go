package lockfile

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func openLockFile(t *testing.T, directory Directory) *File {
	file, err := directory.Open(7, 1)
	require.NoError(t, err)
	t.Cleanup(file.Close)
	return file.(*File)
}

func TestRangesKeepTheirOffsetsAndCoverNoMark(t *testing.T) {
	directory, ctx := Directory(t.TempDir()), t.Context()
	holder, contender := openLockFile(t, directory), openLockFile(t, directory)
	findRange := func(owner Owner, lock Range) Range {
		conflict, err := owner.FindRange(ctx, lock)
		require.NoError(t, err)
		return conflict
	}
	whole, flock := Range{Type: syscall.F_WRLCK, End: math.MaxInt64}, Range{Space: client.LockSpaceFlock, Type: syscall.F_WRLCK}
	for _, lock := range []Range{
		whole, {Type: syscall.F_WRLCK}, {Type: syscall.F_RDLCK, Start: 1 << 30, End: 1<<30 + 511}, {Type: syscall.F_WRLCK, Start: math.MaxInt64 - 1, End: math.MaxInt64 - 1},
	} {
		require.NoError(t, holder.SetRange(ctx, lock))
		require.Equal(t, lock, findRange(contender, whole))
		require.ErrorIs(t, contender.SetRange(ctx, Range{Type: syscall.F_WRLCK, Start: lock.End, End: lock.End}), syscall.EAGAIN)
		require.NoError(t, contender.SetRange(ctx, flock))
		require.Equal(t, flock, findRange(holder, flock))
		require.Equal(t, Range{Type: syscall.F_UNLCK}, findRange(holder, Range{Space: client.LockSpaceClosing, Type: syscall.F_WRLCK}))
		require.NoError(t, holder.SetRange(ctx, Range{Type: syscall.F_UNLCK, End: math.MaxInt64}))
	}
}

// The duplicate stands for the descriptor that a child process has until its exec.
func TestCloseReleasesLocksOfInheritedDescriptor(t *testing.T) {
	directory := Directory(t.TempDir())
	for range 2 {
		file := openLockFile(t, directory)
		duplicate, err := syscall.Dup(int(file.file.Fd()))
		require.NoError(t, err)
		t.Cleanup(func() { _ = syscall.Close(duplicate) })
		require.NoError(t, file.SetRange(t.Context(), Range{Type: syscall.F_WRLCK}))
		require.NoError(t, file.SetRange(t.Context(), Range{Space: client.LockSpaceFlock, Type: syscall.F_WRLCK}))
		file.Close()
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
		require.Equal(t, fenceError, RecoverCrashedWriters(openLockFile(t, directory), func(hasCrashed bool) error {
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

func TestSlotShowsTheLossOfItsLock(t *testing.T) {
	directory := Directory(t.TempDir())
	slot, err := openLockFile(t, directory).AcquireSlot()
	require.NoError(t, err)
	require.NoError(t, slot.Verify())
	require.NoError(t, slot.file.setLock(syscall.F_UNLCK, 0, 0)) // The storage reports no loss.
	require.NoError(t, RecoverCrashedWriters(openLockFile(t, directory), func(bool) error { return nil }))
	require.ErrorIs(t, slot.Verify(), ErrLost)
}
