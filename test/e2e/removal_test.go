package e2e

import (
	"bufio"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestRemovalSkipsMovedDirectory(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("mkdir", "-p", "show:/old/shot/empty")
	c.RequireSuccess("touch", "show:/old/frame", "show:/old/shot/frame")
	fileSystem, err := c.Dial(client.Config{}).OpenFileSystem(t.Context(), "show")
	require.NoError(t, err)
	tree := treewalk.Tree{FileSystem: fileSystem, Inode: statEntry(c.CLI, "show:/old").Inode, StartPath: "/old", OnError: func(err error) { t.Error(err) }}

	// The move falls between the lookup of the directory and the removal of its entries.
	c.RequireSuccess("mv", "show:/old", "show:/kept")
	c.RequireSuccess("mkdir", "show:/old")
	expected := listTree(c, "show:/")
	isComplete, err := treewalk.RemoveContents(t.Context(), tree, new(atomic.Uint64))
	require.Equal(t, expected, listTree(c, "show:/"))
	require.ErrorIs(t, err, syscall.ENOENT)
	require.False(t, isComplete)
}

func TestFsDeleteRefusesReplacement(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	controller, terminal := openTerminal(t)
	command := c.NewCommand("fs", "delete", "show")
	command.Stdin, command.Stdout, command.Stderr = terminal, terminal, terminal
	require.NoError(t, command.Start())
	require.NoError(t, terminal.Close())
	output := bufio.NewScanner(controller)
	output.Split(bufio.ScanWords)
	for output.Text() != "permanently." {
		require.True(t, output.Scan(), "the command ended without a prompt")
	}

	c.RequireSuccess("fs", "delete", "show", "--yes")
	c.RequireSuccess("fs", "create", "show")
	_, err := io.WriteString(controller, "show\n")
	require.NoError(t, err)
	require.EqualError(t, command.Wait(), "exit status 1")
	c.RequireSuccess("stat", "show:/")
}

func TestConcurrentForcedRemovalsSucceed(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	for range 8 {
		c.RequireSuccess("mkdir", "-p", "show:/tree/a/b/c", "show:/tree/d/e")
		var removals sync.WaitGroup
		for range 8 {
			removals.Go(func() {
				output, err := c.NewCommand("rm", "-rf", "show:/tree").CombinedOutput()
				assert.NoError(t, err, "%s", output)
			})
		}
		removals.Wait()
		require.Empty(t, c.RequireSuccess("ls", "show:/"))
	}
}

func TestRemovalOfPathThatPassesThroughItsTree(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	for _, argument := range []string{"show:/old/a/../../old", "show:old/up/old/"} {
		c.RequireSuccess("mkdir", "-p", "show:/old/a", "show:/old/b/c/d")
		c.RequireSuccess("ln", "-s", "..", "show:/old/up")
		c.RequireSuccess("rm", "-rf", argument)
		require.Empty(t, c.RequireSuccess("ls", "show:/"), argument)
	}
}
