package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
)

// logTailSize bounds what a failed test prints of each node's log.
const logTailSize = 3000

// Cluster is a local cluster, and a CLI whose commands reach it.
type Cluster struct {
	*localcluster.Cluster
	CLI
}

// StartCluster starts a cluster on free ports in a temporary directory, with three servers and one
// manager unless config says otherwise. The test fails if a node exits by itself, unless config.OnExit
// is set, or if one does not stop cleanly when the test ends. A failed test prints the nodes' logs.
func StartCluster(t testing.TB, config localcluster.Config) *Cluster {
	t.Helper()
	config.Executable = cmp.Or(config.Executable, GetBinary(t))
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	isNew := !localcluster.HasCluster(config.Directory)
	if isNew {
		config.ServerCount, config.ManagerCount = cmp.Or(config.ServerCount, 3), cmp.Or(config.ManagerCount, 1)
	}
	if config.OnExit == nil {
		config.OnExit = func(_ localcluster.Node, err error) { t.Error(err) }
	}
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, cluster.Stop())
		if assert.NoError(t, localcluster.RemoveCounters(config.Directory)); !t.Failed() {
			return
		}
		for _, node := range cluster.Nodes() {
			log, _ := os.ReadFile(node.LogPath)
			t.Logf("end of the log of %s:\n%s", node.Name, log[max(0, len(log)-logTailSize):])
		}
	})
	c := &Cluster{cluster, CLI{T: t, Environment: []string{
		"RANGEFS_MANAGERS=" + strings.Join(cluster.Managers(), ","),
		"RANGEFS_TLS_DIR=" + cluster.AdminTLSDirectory(),
	}}}
	if isNew && config.Executable == GetBinary(t) {
		c.waitForVersion(schema.CurrentVersion)
	} else if isNew {
		c.waitForVersion(schema.Version2)
	}
	return c
}

// waitForVersion waits until a new cluster has the version of its program, which it gets once every daemon has sent a heartbeat.
// A server learns the version before it gets a replica of a file system that is created later.
func (c *Cluster) waitForVersion(version schema.Version) {
	c.T.Helper()
	WaitUntil(c.T, "the cluster version is raised", func() bool {
		var status struct {
			ClusterVersion schema.Version `json:"cluster_version"`
		}
		return json.Unmarshal([]byte(c.Run("status", "--json").Stdout), &status) == nil && status.ClusterVersion >= version
	})
}

// ForTest returns a view of the cluster that reports failures to t, a subtest.
func (c *Cluster) ForTest(t testing.TB) *Cluster {
	view := *c
	view.T = t
	return &view
}

// Dial returns a client of the cluster that is closed when the test ends. config needs no address.
func (c *Cluster) Dial(config client.Config) *client.Client {
	c.T.Helper()
	config.Managers, config.TLSDirectory = c.Managers(), cmp.Or(config.TLSDirectory, c.AdminTLSDirectory())
	connection, err := client.Dial(c.T.Context(), config)
	require.NoError(c.T, err)
	c.T.Cleanup(func() { connection.Close() })
	return connection
}

// RestartNodes restarts the named nodes, or all if names is empty, and waits until the cluster is ready.
func (c *Cluster) RestartNodes(names ...string) {
	c.T.Helper()
	for _, node := range c.Nodes() {
		if len(names) == 0 || slices.Contains(names, node.Name) {
			require.NoError(c.T, c.Restart(node.Name))
		}
	}
	c.RequireReady()
}

// RequireReady waits until the managers have a leader that sees every running server as up.
func (c *Cluster) RequireReady() {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), Timeout)
	defer cancel()
	require.NoError(c.T, c.WaitReady(ctx))
}
