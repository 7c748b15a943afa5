package contents

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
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
