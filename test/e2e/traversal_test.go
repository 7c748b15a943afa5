package e2e

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestFindMatchesShellPatterns(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("touch", "show:/take1.mov", "show:/take[t].mov")
	require.Equal(t, "show:/take1.mov\n", c.RequireSuccess("find", "show:/", "--name", "*[[:digit:]].mov"))
	require.Empty(t, c.RequireSuccess("find", "show:/", "--name", ""))
	c.RequireFailure(2, "invalid --type", "find", "show:/", "--type", "")
}

func TestWalkOfDeletedFileSystemFails(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("mkdir", "-p", "show:/shots/010")
	fileSystem, err := c.Dial(client.Config{}).OpenFileSystem(t.Context(), "show")
	require.NoError(t, err)
	start, err := fileSystem.Stat(t.Context(), "/shots")
	require.NoError(t, err)

	c.RequireSuccess("fs", "delete", "show", "--yes")
	harness.WaitUntil(t, "the servers have deleted the file system", func() bool {
		_, err := fileSystem.ReadDirPageAt(t.Context(), start.Inode, "", client.ListOptions{})
		return errors.Is(err, syscall.ESTALE)
	})
	tree := treewalk.Tree{FileSystem: fileSystem, Inode: start.Inode, OnError: func(err error) { t.Error(err) }}
	err = treewalk.Walk(t.Context(), tree, treewalk.Options{}, func(*treewalk.Directory, []client.DirEntry) error { return nil })
	require.ErrorIs(t, err, syscall.ESTALE)
}

func TestDuCountsOverlappingArgumentsOnce(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "s")
	c.RequireSuccess("mkdir", "-p", "s:/a/b")
	c.RequireSuccess("touch", "s:/a/single", "s:/a/b/first")
	c.RequireSuccess("ln", "s:/a/b/first", "s:/a/b/second")
	// Each expected output is that of coreutils.
	for expected, paths := range map[string][]string{
		"2\ts:/a/b\n2\ts:/a\n":       {"s:/a/b", "s:/a"},
		"4\ts:/a\n":                  {"s:/a", "s:/a/b", "s:/a/single", "s:/a/b/first", "s:/a/b/.."},
		"1\ts:/a/single\n3\ts:/a\n":  {"s:/a/single", "s:/a/single", "s:/a"},
		"1\ts:/a/b/first\n3\ts:/a\n": {"s:/a/b/first", "s:/a/b/second", "s:/a"},
	} {
		require.Equal(t, expected, c.RequireSuccess(append([]string{"du", "-s", "--inodes"}, paths...)...))
	}
}
