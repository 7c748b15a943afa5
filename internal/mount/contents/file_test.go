package contents

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// TestCloseReleasesLocksOfInheritedDescriptor keeps a duplicate, as a child process does until its exec.
func TestCloseReleasesLocksOfInheritedDescriptor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for range 2 {
		file, err := openFile(path, os.O_RDWR|os.O_CREATE)
		require.NoError(t, err)
		duplicate, err := syscall.Dup(file.descriptor)
		require.NoError(t, err)
		t.Cleanup(func() { syscall.Close(duplicate) })
		require.NoError(t, errors.Join(file.SetRangeLock(getInodeLock(1, syscall.F_WRLCK)), file.SetFileLock(syscall.LOCK_EX), file.Close()))
	}
}

// Reading the holes would take hours.
func TestIsZeroSkipsHoles(t *testing.T) {
	const holeSize = 1 << 48
	descriptor, err := unix.MemfdCreate("sparse", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	file := File{file: os.NewFile(uintptr(descriptor), "sparse"), descriptor: descriptor}
	defer file.Close()
	_, err = file.WriteAt([]byte{0, 1}, holeSize)
	require.NoError(t, errors.Join(err, unix.Ftruncate(descriptor, 2*holeSize)))
	for tested, expected := range map[client.ByteRange]bool{
		{End: holeSize / 2}: true, {End: holeSize + 1}: true, {End: holeSize + 2}: false, {Start: holeSize + 2, End: 2 * holeSize}: true,
	} {
		isZero, err := file.IsZero(tested)
		require.NoError(t, err)
		require.Equal(t, expected, isZero, tested)
	}
}
