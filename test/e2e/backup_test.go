package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/snapshots"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestDumpAndLoadCommands(t *testing.T) {
	t.Parallel()
	c, other := harness.StartCluster(t, localcluster.Config{}), harness.StartCluster(t, localcluster.Config{TLS: true})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("mkdir", "-p", "show:/a/b/c")
	c.RequireSuccess("touch", "show:/a/b/file")
	expected := harness.RunJSON[[]entry](c.CLI, "find", "show:/a/b/file")
	directory := t.TempDir()
	path := filepath.Join(directory, "show.dump")
	summary := harness.RunJSON[map[string]float64](c.CLI, "dump", "show", path)
	require.EqualValues(t, 5, summary["inode_count"])
	require.Positive(t, summary["pause_ms"])
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Len(t, data, int(summary["byte_count"]))

	c.RequireFailure(1, "ENOENT", "dump", "absent", path)
	c.RequireFailure(1, "not a regular file", "dump", "show", directory)
	c.RequireFailure(2, "--json", "dump", "show", "-", "--json")
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, files, 1, "a failed dump leaves no temporary file")

	loadFromPipe := func(name string, input []byte) harness.Result {
		command := other.NewCommand("load", name, "-")
		command.Stdin = bytes.NewReader(input)
		return other.RunCommand(command)
	}
	result := loadFromPipe("piped", data[:len(data)-1])
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "truncated")
	require.Empty(t, harness.RunJSON[[]entry](other.CLI, "fs", "list"))
	require.Zero(t, loadFromPipe("piped", []byte(c.RequireSuccess("dump", "show", "-"))).ExitCode)
	other.RequireSuccess("load", "show", path)
	other.RequireFailure(1, "EEXIST", "load", "show", path)
	require.Equal(t, expected, harness.RunJSON[[]entry](other.CLI, "find", "show:/a/b/file"))
	require.Equal(t, expected[0].Inode, harness.RunJSON[[]entry](other.CLI, "stat", "piped:/a/b/file")[0].Inode)
	other.RequireSuccess("fsck")
}

func TestQuotaCommands(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show", "--inode-quota", "2")
	c.RequireSuccess("touch", "show:/first")
	c.RequireFailure(1, "EDQUOT", "touch", "show:/second")
	type fileSystem struct {
		InodeQuota int `json:"inode_quota"`
	}
	require.Equal(t, 2, harness.RunJSON[fileSystem](c.CLI, "fs", "set", "show", "--open-partitions", "2").InodeQuota)
	require.Equal(t, []fileSystem{{2}}, harness.RunJSON[[]fileSystem](c.CLI, "fs", "list"))
	c.RequireSuccess("fs", "set", "show", "--inode-quota", "0")
	harness.WaitUntil(t, "the quota is lifted", func() bool { return c.Run("touch", "show:/second").ExitCode == 0 })
}

func TestServerAtItsMemoryLimitRefusesGrowth(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	c := harness.StartCluster(t, localcluster.Config{Directory: directory, BasePort: harness.ChooseBasePort(t)})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("touch", "show:/file")
	require.NoError(t, c.Stop())
	c = harness.StartCluster(t, localcluster.Config{Directory: directory, ServerFlags: []string{"--memory-limit", "1MiB"}})
	harness.WaitUntil(t, "status names the limit", func() bool {
		return bytes.Contains([]byte(c.RequireSuccess("status")), []byte("Servers at their memory limit: 3"))
	})
	c.RequireFailure(1, "ENOSPC", "touch", "show:/new")
	c.RequireSuccess("stat", "show:/file")
	c.RequireSuccess("rm", "show:/file")
}

func TestDumpOutput(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Config{})
	cluster.RequireSuccess("fs", "create", "show")

	t.Run("symbolic link", func(t *testing.T) {
		c := cluster.ForTest(t)
		target, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
		require.NoError(t, os.Symlink(target, link))
		require.NoError(t, os.WriteFile(target, nil, 0o600))
		c.RequireSuccess("dump", "show", link)
		c.RequireSuccess("load", "copy", target)
		require.NoError(t, os.Remove(target))
		c.RequireFailure(1, "ENOENT", "dump", "show", link)
	})

	t.Run("closed", func(t *testing.T) {
		c := cluster.ForTest(t)
		for redirection, expected := range map[string]int{">&-": 1, ">/dev/null": 0} {
			command := c.NewCommand("dump", "show", "-")
			command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `exec "$@" ` + redirection, "sh"}, command.Args...)
			require.Equal(t, expected, c.RunCommand(command).ExitCode, redirection)
		}
	})

	// A Go program cannot distinguish this from a closed descriptor. See journal/bugs/dump-refuses-dev-null.md.
	t.Run("null device in mode O_RDWR", func(t *testing.T) {
		c := cluster.ForTest(t)
		command := c.NewCommand("dump", "show", "-")
		command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `exec "$@" 1<>/dev/null`, "sh"}, command.Args...)
		result := c.RunCommand(command)
		require.Equal(t, 1, result.ExitCode)
		require.Contains(t, result.Stderr, "pass /dev/null as FILE")
		c.RequireSuccess("dump", "show", os.DevNull)
	})
}

func TestSnapshotsAndHoldsNeedAnAdministrator(t *testing.T) {
	t.Parallel()
	c, certificate := harness.StartCluster(t, localcluster.Config{TLS: true}), t.TempDir()
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("cert", "issue", "--ca", c.AuthorityDirectory(), "--role", "client", "--fs", "show", certificate)
	c.RequireSuccess("dump", "show", os.DevNull, "--hold", "nightly")
	config := client.Config{Managers: c.Managers(), TLSDirectory: c.AdminTLSDirectory(), Credentials: &client.Credentials{}}
	_, err := snapshots.Create(t.Context(), config, "show", "delivery")
	require.NoError(t, err)

	fileSystem, err := c.Dial(client.Config{TLSDirectory: certificate, Credentials: &client.Credentials{}}).OpenFileSystem(t.Context(), "show")
	require.NoError(t, err)
	require.ErrorContains(t, fileSystem.DeleteSnapshot(t.Context(), "delivery"), "role admin")
	require.ErrorContains(t, fileSystem.ControlContents(t.Context(), client.RootInode, client.ContentsControl{AddHold: "other"}), "role admin")
	require.NoError(t, fileSystem.ControlContents(t.Context(), client.RootInode, client.ContentsControl{ReplaceUploadEpoch: true}))
	c.WithEnvironment("RANGEFS_TLS_DIR="+certificate).RequireFailure(1, "role admin", "gc", "show", "--release", "nightly")
	c.RequireSuccess("ls", "show@delivery:/")

	c.RequireSuccess("gc", "show", "--release", "nightly")
	fileSystem, err = c.Dial(config).OpenFileSystem(t.Context(), "show")
	require.NoError(t, err)
	require.NoError(t, fileSystem.DeleteSnapshot(t.Context(), "delivery"))
}

func TestLostStoreIDFailsChecksUntilItIsRestored(t *testing.T) {
	t.Parallel()
	c, source, dataDirectory := harness.StartCluster(t, localcluster.Config{}), t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "frame"), []byte("pixels"), 0o644))
	c.RequireSuccess("fs", "create", "show")
	fileSystem, err := c.Dial(client.Config{Credentials: &client.Credentials{}}).OpenFileSystem(t.Context(), "show")
	require.NoError(t, err)
	require.NoError(t, fileSystem.Chmod(t.Context(), "/", 0o777))
	c.RequireSuccess("sync", source, "show:/shot", "--data-dir", dataDirectory)
	// A root's partition that restarts empty has a new history and no attribute.
	require.NoError(t, fileSystem.ControlContents(t.Context(), client.RootInode, client.ContentsControl{StartHistory: true}))
	for _, name := range []string{"trusted.rangefs.store", inode.ClaimXattr} {
		require.NoError(t, fileSystem.RemoveXattr(t.Context(), "/", name))
	}

	require.Contains(t, c.RequireFailure(1, "found 1 problems", "fsck", "show", "--data-dir", dataDirectory).Stdout, "lost the id")
	for _, arguments := range [][]string{{"dump", "show", os.DevNull}, {"gc", "show"}, {"fsck", "show", "--link-orphans"}} {
		c.RequireFailure(1, "lost the id", arguments...)
	}
	c.RequireFailure(1, "has no store", "sync", source, "show:/other", "--data-dir", t.TempDir())
	c.RequireFailure(1, "Restored the id", "fsck", "show", "--link-orphans", "--data-dir", dataDirectory)
	c.RequireSuccess("fsck", "show", "--data-dir", dataDirectory)
	c.RequireSuccess("dump", "show", os.DevNull)
}

func TestFailedDumpKeepsTheHoldOfALaterOne(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, size))
	require.NoError(t, err)
	stalled := c.NewCommand("dump", "show", "-", "--hold", "nightly")
	stalled.Stdout = writer
	require.NoError(t, stalled.Start())
	harness.WaitUntil(t, "the first dump has its hold", func() bool { return strings.Contains(c.Run("status").Stdout, "nightly") })
	c.RequireSuccess("dump", "show", os.DevNull, "--hold", "nightly")
	require.NoError(t, stalled.Process.Signal(os.Interrupt))
	require.Error(t, stalled.Wait())
	require.NoError(t, reader.Close())
	c.RequireSuccess("gc", "show", "--release", "nightly")
}
