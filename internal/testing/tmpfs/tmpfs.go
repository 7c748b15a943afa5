// Package tmpfs gives tests directories for the counters of package disk.
package tmpfs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// MakeDirectory is t.TempDir in /dev/shm.
func MakeDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("/dev/shm", "rangefs-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}
