package manager_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func setWriteLatency(nodes []*testcluster.Node, latency time.Duration) {
	for _, node := range nodes {
		node.Disk.SetFault(func(operation memorydisk.Operation, _ string) error {
			if operation == memorydisk.OperationWrite {
				time.Sleep(latency)
			}
			return nil
		})
	}
}

func runConcurrently(nodes []*testcluster.Node, action func(*testcluster.Node)) {
	var actions sync.WaitGroup
	for _, node := range nodes {
		actions.Go(func() { action(node) })
	}
	actions.Wait()
}

// Every voter fails after the addition of a learner has committed: before any has stored it as applied, or afterwards.
func TestVotersDoNotServeAfterARecoveryFromTheirLearner(t *testing.T) {
	const writeLatency = 100 * time.Millisecond
	for _, delay := range []time.Duration{writeLatency / 2, 3 * writeLatency} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
				stale := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
				expected := makeDirectories(t, stale, "before", 1)
				c.waitForCurrentVersion()
				id, voters := c.listPartitions("show")[0].Id, c.Servers()
				learner := c.AddServer()
				time.Sleep(5 * time.Second)
				setWriteLatency(voters, writeLatency)
				require.NoError(t, c.Admin.DrainServer(t.Context(), voters[0].Name))
				require.Eventually(t, func() bool { return len(c.listPartitions("show")[0].Replicas) == 4 }, time.Minute, time.Millisecond)
				time.Sleep(delay)
				runConcurrently(voters, (*testcluster.Node).Kill)
				c.Network.Isolate("client-0")
				time.Sleep(5 * time.Second)
				_, err := c.RecoverPartition(t.Context(), "show", id)
				c.loseManagers()
				learner.Kill()
				setWriteLatency(voters, 0)
				if err == nil {
					c.requireUnavailableAfterRestart(stale, voters)
					return
				}
				require.Less(t, delay, writeLatency, "the learner has no snapshot after the leader's sync")
				require.ErrorContains(t, err, "no live server has data")
				restartNodes(voters)
				c.Network.Rejoin("client-0")
				requireInodes(t, stale, expected)
			})
		})
	}
}
