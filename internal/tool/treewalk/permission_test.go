package treewalk_test

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

func TestWalkStopsAtAnUnsearchableDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		connection, _ := testcluster.Start(t, testcluster.Config{}).Dial(client.Config{})
		fileSystem, err := connection.CreateFileSystem(ctx, "show", client.FileSystemOptions{})
		require.NoError(t, err)
		_, err = fileSystem.MkdirAll(ctx, "/parent/child/secret", 0o755)
		require.NoError(t, err)
		require.NoError(t, fileSystem.Chmod(ctx, "/parent", 0o744))
		var names []string
		var reported error
		tree := treewalk.Tree{FileSystem: fileSystem.WithCredentials(client.Credentials{UID: 4321, GID: 4321}), Inode: client.RootInode,
			OnError: func(err error) { reported = err }}
		require.NoError(t, treewalk.Walk(ctx, tree, treewalk.Options{NamesOnly: true}, func(_ *treewalk.Directory, entries []client.DirEntry) error {
			for _, entry := range entries {
				names = append(names, entry.Name())
			}
			return nil
		}))
		require.Equal(t, []string{"parent", "child"}, names)
		require.ErrorIs(t, reported, syscall.EACCES)
		require.ErrorContains(t, reported, "parent/child")
	})
}
