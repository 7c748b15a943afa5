package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// A leader that loses its majority may serve reads for leaderLeaseDuration, and no longer.
const leaderLeaseDuration = 300 * time.Millisecond

type fileSystemInfo struct {
	Name               string `json:"name"`
	PartitionThreshold uint64 `json:"partition_threshold"`
	RangeSize          uint64 `json:"range_size"`
	OpenPartitions     int    `json:"open_partitions"`
}

func TestCompletionAsksTheCluster(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show", "--partition-bytes", "64MiB")
	c.RequireSuccess("mkdir", "-p", "show:/shots/010")
	c.RequireSuccess("touch", "show:/a", "show:/sh", "show:/sh\x1b[2J", "show:/sh$(id)", "show:/z")
	for commandLine, expected := range map[string]string{
		"fs delete ":               "show\n:4\n",
		"dump s":                   "show\n:4\n",
		"dump show ":               ":0\n",
		"server drain ":            "server-1\nserver-2\nserver-3\n:4\n",
		"manager remove ":          "manager-1\n:4\n",
		"ls -l ":                   "show:/\n:6\n",
		"mv show:/a show:/sh":      "show:/sh\nshow:/shots/\n:4\n",
		"rm show:/shots/":          "show:/shots/010/\n:6\n",
		"ls absent:/":              ":4\n",
		"server run --log-format ": "text\njson\n:4\n",
	} {
		require.Equal(t, expected, c.RequireSuccess(strings.Split("__complete "+commandLine, " ")...), commandLine)
	}
	require.Contains(t, c.RequireSuccess("fs", "list", "--json"), "67108864")
}

func TestFileSystemCommands(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	require.JSONEq(t, "[]", c.RequireSuccess("fs", "list", "--json"))
	c.RequireSuccess("fs", "create", "b", "--partition-threshold", "500", "--range-size", "1000", "--open-partitions", "2")
	c.RequireSuccess("fs", "create", "a")
	c.RequireFailure(1, "EEXIST", "fs", "create", "a")
	c.RequireFailure(1, "EINVAL", "fs", "create", "a:b")
	c.RequireFailure(1, "EINVAL", "fs", "create", strings.Repeat("n", 300))
	c.RequireFailure(1, "ENOENT", "fs", "set", "unknown", "--range-size", "1000")
	c.RequireFailure(1, "ENOENT", "partition", "list", "unknown")
	require.Equal(t, []fileSystemInfo{{"a", 1_000_000, 1 << 36, 0}, {"b", 500, 1000, 2}}, harness.RunJSON[[]fileSystemInfo](c.CLI, "fs", "list"))
	require.Regexp(t, `^NAME +INODES .*\na .*\nb .*\n$`, c.RequireSuccess("fs", "list"))

	c.RequireSuccess("fs", "set", "b", "--open-partitions", "5")
	var list partitionList
	harness.WaitUntil(t, "b has five partitions", func() bool {
		list = harness.RunJSON[partitionList](c.CLI, "partition", "list", "b")
		return len(list.Partitions) >= 5
	})
	next := new(uint64(1))
	for _, partition := range list.Partitions {
		require.Equal(t, next, &partition.Start)
		require.ElementsMatch(t, []string{"server-1", "server-2", "server-3"}, partition.Replicas)
		next = partition.End
	}
	require.Nil(t, next)
	require.Regexp(t, `^Route version \d+\nID +START +END +STATE .*\n\d+ +1 +\d+ +open `, c.RequireSuccess("partition", "list", "b"))
	require.Equal(t, fileSystemInfo{"b", 700, 1000, 0},
		harness.RunJSON[fileSystemInfo](c.CLI, "fs", "set", "b", "--partition-threshold", "700", "--open-partitions", "0"))

	c.RequireSuccess("touch", "a:/file")
	c.RequireFailure(2, "pass --yes", "fs", "delete", "a")
	c.RequireSuccess("stat", "a:/file")
	c.RequireSuccess("fs", "delete", "a", "--yes")
	c.RequireFailure(1, "ENOENT", "fs", "delete", "a", "--yes")
	c.RequireSuccess("fs", "create", "a")
	require.Empty(t, c.RequireSuccess("ls", "a:/"))

	controller, terminal := openTerminal(t)
	for _, step := range []struct {
		answer                   string
		exitCode, remainingCount int
	}{{"y", 1, 2}, {"b", 0, 1}} {
		fmt.Fprintln(controller, step.answer)
		command := c.NewCommand("fs", "delete", "b")
		command.Stdin = terminal
		require.Equal(t, step.exitCode, c.RunCommand(command).ExitCode)
		require.Len(t, harness.RunJSON[[]fileSystemInfo](c.CLI, "fs", "list"), step.remainingCount)
	}
}

func TestStatusAndExitCodeDuringOutages(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "fs")
	require.Empty(t, waitForHealth(c.CLI, "healthy").Problems)
	require.Regexp(t, `^The cluster is healthy\.\n(?s:.*)Servers: +3 of 3 up`, c.RequireSuccess("status"))

	require.NoError(t, c.Pause("server-1"))
	c.RequireSuccess("touch", "fs:/file")
	harness.WaitUntil(t, "status names server-1", func() bool {
		return strings.Contains(c.RequireSuccess("status"), "Servers down: 1 of 3 (server-1).\n  Action: Restart")
	})
	require.False(t, harness.RunJSON[[]member](c.CLI, "server", "list")[0].IsUp)

	require.NoError(t, c.Kill("server-2"))
	leaseExpiry := time.After(leaderLeaseDuration)
	require.Contains(t, waitForHealth(c.CLI, "unavailable").Problems[0].Summary, "(fs)")
	<-leaseExpiry
	c.RequireFailure(75, "unavailable", "stat", "--timeout", "1s", "fs:/file")
	c.RequireFailure(75, "fs:/other", "touch", "--timeout", "1s", "fs:/other")

	require.NoError(t, c.Resume("server-1"))
	c.RestartNodes("server-2")
	waitForHealth(c.CLI, "healthy")
	c.RequireSuccess("stat", "fs:/file")

	require.NoError(t, c.Terminate("manager-1"))
	c.RequireFailure(75, "Check that a majority", "status", "--timeout", "200ms")
	c.RequireFailure(75, "unavailable", "ls", "--timeout", "200ms", "fs:/")
}

func TestServerDrainAndRemove(t *testing.T) {
	t.Parallel()
	exits := make(chan localcluster.Node, 8)
	c := harness.StartCluster(t, localcluster.Config{OnExit: func(node localcluster.Node, _ error) { exits <- node }})
	c.RequireSuccess("fs", "create", "fs")
	c.RequireSuccess("mkdir", "-p", "fs:/a/b/c")
	c.RequireFailure(1, "ENOENT", "server", "drain", "unknown")
	c.RequireFailure(1, "add a server", "server", "drain", "server-1")

	_, err := c.AddServer()
	require.NoError(t, err)
	c.RequireReady()
	require.Equal(t, "Server server-1 is drained.\n", c.RequireSuccess("server", "drain", "server-1"))
	require.Equal(t, member{Name: "server-1", IsUp: true, State: "draining"}, harness.RunJSON[[]member](c.CLI, "server", "list")[0])
	for _, partition := range harness.RunJSON[partitionList](c.CLI, "partition", "list", "fs").Partitions {
		require.ElementsMatch(t, []string{"server-2", "server-3", "server-4"}, partition.Replicas)
	}
	c.RequireSuccess("server", "resume", "server-1")
	c.RequireSuccess("server", "remove", "server-2")
	require.Regexp(t, `^NAME +ADDRESS .*\nserver-1 .* active .*\nserver-3 .*\nserver-4 .*\n$`, c.RequireSuccess("server", "list"))
	harness.WaitUntil(t, "the removed server exits", func() bool { return len(exits) != 0 })
	require.Equal(t, "server-2", (<-exits).Name)
	c.RequireSuccess("stat", "fs:/a/b/c")
}

func TestManagerAddAndRemove(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{ManagerCount: 3})
	c.RequireSuccess("fs", "create", "fs")
	require.Contains(t, c.RequireSuccess("manager", "list"), " leader\n")
	require.Contains(t, c.Run("manager", "add", "manager-4", "--timeout", "1s").Stderr, "has not joined")
	_, err := c.AddManager()
	require.NoError(t, err)
	require.True(t, harness.RunJSON[member](c.CLI, "manager", "add", "manager-4").IsVoter)
	require.NoError(t, c.Kill("manager-1"))
	c.RequireSuccess("manager", "remove", "manager-1")
	managers := harness.RunJSON[[]member](c.CLI, "manager", "list")
	require.Len(t, managers, 3)
	require.False(t, slices.ContainsFunc(managers, func(m member) bool { return m.Name == "manager-1" }))

	// The remaining majority needs the vote of the new manager.
	require.NoError(t, c.Kill("manager-2"))
	c.RequireSuccess("fs", "create", "second")
}

func TestPartitionRecover(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "fs", "--open-partitions", "1")
	id := fmt.Sprint(harness.RunJSON[partitionList](c.CLI, "partition", "list", "fs").Partitions[0].ID)
	c.RequireFailure(1, "EINVAL", "partition", "recover", "fs", id, "--accept-data-loss")

	// With server-2 down, the acknowledgement shows that server-1 has the file.
	require.NoError(t, c.Wipe("server-2"))
	c.RequireSuccess("touch", "fs:/file", "fs:/later")
	inode := statEntry(c.CLI, "fs:/later").Inode
	require.NoError(t, c.Wipe("server-3"))
	leaseExpiry := time.After(leaderLeaseDuration)
	harness.WaitUntil(t, "a recovery is offered", func() bool {
		return strings.Contains(c.Run("partition", "recover", "fs", id).Stdout, "Nothing was changed")
	})
	<-leaseExpiry
	c.RequireFailure(75, "unavailable", "stat", "--timeout", "500ms", "fs:/file")
	require.Contains(t, c.RequireSuccess("partition", "recover", "fs", id), "--stopped-servers server-2,server-3")
	c.RequireFailure(1, "--stopped-servers server-3", "partition", "recover", "fs", id, "--erased-servers", "server-2", "--accept-data-loss")
	require.Contains(t, c.RequireSuccess("partition", "recover", "fs", id, "--erased-servers", "server-2, server-3", "--accept-data-loss"), "Survivor:   server-1")
	c.RequireSuccess("stat", "fs:/file")
	require.Greater(t, harness.RunJSON[[]entry](c.CLI, "touch", "fs:/new")[0].Inode, inode)
}

func TestCertificatesAndRoles(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true})
	c.RequireSuccess("fs", "create", "allowed")
	c.RequireSuccess("fs", "create", "other")
	directory := t.TempDir()
	issueCertificate := func(authority string, flags ...string) harness.CLI {
		output := t.TempDir()
		c.RequireSuccess(append([]string{"cert", "issue", "--ca", authority, output}, flags...)...)
		return c.WithEnvironment("RANGEFS_TLS_DIR=" + output)
	}
	restricted := issueCertificate(c.AuthorityDirectory(), "--role", "Client", "--fs", "allowed")
	restricted.RequireSuccess("mkdir", "allowed:/directory")
	restricted.RequireFailure(1, "EACCES", "ls", "other:/")
	restricted.RequireFailure(1, "permission denied", "fs", "create", "third")
	c.WithEnvironment("RANGEFS_TLS_DIR=").RequireFailure(1, "TLS", "status")
	c.WithEnvironment("RANGEFS_TLS_DIR="+directory).RequireFailure(1, "ca.crt", "status")

	authority := filepath.Join(directory, "ca")
	c.RequireFailure(1, "ca.crt", "cert", "issue", "--ca", authority, "--role", "admin", directory)
	c.RequireSuccess("cert", "init", authority)
	c.RequireFailure(1, "exists", "cert", "init", authority)
	c.RequireFailure(2, "--fs is required", "cert", "issue", "--ca", authority, "--role", "client", directory)
	issueCertificate(authority, "--role", "admin").RequireFailure(1, "certificate", "status")
}
