package client_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestTraceHasTheCurrentPermissionsOfEachDirectory(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, other := f.open(client.Config{}), f.open(client.Config{})
		f.check(other.Mkdir(f.ctx, "a", 0o711))
		f.createRemoteDirectory(other, "a/b")
		f.check(other.Symlink(f.ctx, "target", "a/b/link"))
		traceModes := func(expectedError error, names ...string) (modes []uint32) {
			entries, err := u.TracePathAt(f.ctx, client.RootInode, names)
			require.ErrorIs(t, err, expectedError)
			for _, entry := range entries[1:] {
				modes = append(modes, entry.Attributes.Mode)
			}
			return modes
		}
		directories := []uint32{syscall.S_IFDIR | 0o711, syscall.S_IFDIR | 0o777}
		require.Equal(t, directories, traceModes(nil, "a", "b"))
		require.NoError(t, other.Chmod(f.ctx, "a", 0o700))
		require.NoError(t, other.Chmod(f.ctx, "a/b", 0o750))
		directories = []uint32{syscall.S_IFDIR | 0o700, syscall.S_IFDIR | 0o750}
		require.EqualValues(t, 3, u.countRequests(func() {
			require.Equal(t, directories, traceModes(nil, "a", "b"))
			require.Equal(t, directories, traceModes(syscall.ENOENT, "a", "b", "absent", "name"))
			require.Equal(t, append(directories, syscall.S_IFLNK|0o777), traceModes(nil, "a", "b", "link", "name"))
		}))
		require.NoError(t, other.Rename(f.ctx, "a/b", "a/c"))
		require.Equal(t, directories[:1], traceModes(syscall.ENOENT, "a", "b", "link"))
	})
}
