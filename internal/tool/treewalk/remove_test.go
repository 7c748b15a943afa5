package treewalk_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

func TestUnreadableDirectoryIsRemovedIfEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		connection, _ := testcluster.Start(t, testcluster.Config{}).Dial(client.Config{})
		fileSystem, err := connection.CreateFileSystem(ctx, "show", client.FileSystemOptions{})
		require.NoError(t, err)
		require.NoError(t, fileSystem.Chmod(ctx, "/", 0o777))
		fileSystem = fileSystem.WithCredentials(client.Credentials{UID: 4321, GID: 4321})
		for _, path := range []string{"/empty", "/tree/empty", "/full/child"} {
			_, err := fileSystem.MkdirAll(ctx, path, 0o700)
			require.NoError(t, err)
		}
		for _, path := range []string{"/empty", "/tree/empty", "/full"} {
			require.NoError(t, fileSystem.Chmod(ctx, path, 0o300))
		}
		var removedCount atomic.Uint64
		for path, expected := range map[string]error{"/empty": nil, "/tree": nil, "/full": syscall.EACCES} {
			info, err := fileSystem.Stat(ctx, path)
			require.NoError(t, err)
			var reported error
			tree := treewalk.Tree{FileSystem: fileSystem, Inode: info.Inode, StartPath: path, OnError: func(err error) { reported = err }}
			isComplete, err := treewalk.RemoveContents(ctx, tree, &removedCount)
			require.NoError(t, err)
			require.ErrorIs(t, reported, expected, path)
			require.Equal(t, path == "/tree", isComplete, path)
		}
		require.EqualValues(t, 2, removedCount.Load())
		for path, expected := range map[string]error{"/empty": syscall.ENOENT, "/tree/empty": syscall.ENOENT, "/full/child": nil} {
			_, err := fileSystem.Stat(ctx, path)
			require.ErrorIs(t, err, expected, path)
		}
	})
}
