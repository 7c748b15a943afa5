package e2e

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// runFileRound writes, overwrites, appends to, truncates, renames and removes a file through writer, and reads it through reader.
func runFileRound(writer, reader *harness.Mount, directory string) error {
	path := writer.Path(directory + "/temporary")
	err := errors.Join(os.Mkdir(writer.Path(directory), 0o755), os.WriteFile(path, []byte("former"), 0o644), os.WriteFile(path, []byte("frame."), 0o644), os.Truncate(path, 5))
	file, openError := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err = errors.Join(err, openError); err != nil {
		return err
	}
	_, err = file.WriteString(" 1")
	err = errors.Join(err, file.Close(), os.Rename(path, writer.Path(directory+"/frame")), os.Chmod(writer.Path(directory), 0o750))
	if text, readError := os.ReadFile(reader.Path(directory + "/frame")); string(text) != "frame 1" {
		err = errors.Join(err, readError, fmt.Errorf("read %q in %s", text, directory))
	}
	return errors.Join(err, os.RemoveAll(writer.Path(directory)))
}

func TestRollingUpgradeFromVersion3WithMountsCausesNoError(t *testing.T) {
	harness.SkipWithoutFUSE(t)
	binary := harness.GetBinaryOfVersion(t, schema.Version3)
	c := harness.StartCluster(t, localcluster.Config{Executable: binary, ManagerCount: 3, ServerCount: 5})
	released, dataDirectory := c.WithBinary(binary), t.TempDir()
	getVersion := func() schema.Version { return harness.RunJSON[status](c.CLI, "status").ClusterVersion }
	harness.WaitUntil(t, "the cluster has version 3", func() bool { return getVersion() == schema.Version3 })
	released.RequireSuccess("fs", "create", "show", "--partition-threshold", "64")
	mounts := []*harness.Mount{released.StartMount("show", "--data-dir", dataDirectory), c.StartMount("show", "--data-dir", dataDirectory)}
	var isStopped atomic.Bool
	var roundCounts [2]atomic.Int64
	var running sync.WaitGroup
	stop := func() {
		isStopped.Store(true)
		running.Wait()
	}
	defer stop()
	for index, writer := range mounts {
		running.Go(func() {
			for !isStopped.Load() && assert.NoError(t, runFileRound(writer, mounts[1-index], fmt.Sprint(index, "-", roundCounts[index].Load()))) {
				roundCounts[index].Add(1)
			}
		})
	}
	waitForRounds := func() {
		first, second := roundCounts[0].Load(), roundCounts[1].Load()
		harness.WaitUntil(t, "both mounts have made progress", func() bool {
			require.False(t, t.Failed())
			return roundCounts[0].Load() > first+1 && roundCounts[1].Load() > second+1
		})
	}
	nodes := c.Nodes()
	for _, node := range nodes[:len(nodes)-1] {
		waitForRounds()
		c.UpgradeNode(node.Name)
		waitForHealth(c.CLI, "healthy")
	}
	last := nodes[len(nodes)-1].Name
	require.NoError(t, c.Terminate(last))
	waitForRounds()
	require.Equal(t, schema.Version3, getVersion())
	c.RestartNodes(last)
	harness.WaitUntil(t, "the cluster version is raised", func() bool { return getVersion() == schema.CurrentVersion })
	waitForRounds()
	stop()
	waitForHealth(c.CLI, "healthy")
	c.RequireSuccess("fsck")
	released.RequireSuccess("trash", "restore", "show:/0-0")
	c.RequireSuccess("trash", "restore", "show:/1-0")
	for _, path := range []string{"0-0/frame", "1-0/frame"} {
		require.FileExists(t, mounts[1].Path(path))
	}
}

func TestMountWorksWhileAServerHoldsTheVersionAt2(t *testing.T) {
	harness.SkipWithoutFUSE(t)
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Executable: harness.GetReleasedBinary(t), ManagerCount: 1, ServerCount: 4})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("mkdir", "show:/shot")
	for _, name := range []string{"manager-1", "server-1", "server-2", "server-3"} {
		c.UpgradeNode(name)
		waitForHealth(c.CLI, "healthy")
	}
	require.NoError(t, c.Terminate("server-4"))
	m := c.StartMount("show", "--timeout", "1m")
	require.NoError(t, errors.Join(os.Chmod(m.Path("shot"), 0o700), os.Rename(m.Path("shot"), m.Path("moved"))))
	require.Equal(t, schema.Version2, harness.RunJSON[status](c.CLI, "status").ClusterVersion)
}
