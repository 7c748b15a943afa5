package multiraft

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
)

func TestDamagedCheckpointOnEveryNodeFailsOnlyThoseReplicas(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		const commandCount, directory = 200, "/data/store/checkpoints"
		c.createGroups(3, c.nodes...)
		for _, g := range c.nodes[0].host.Load().Groups() {
			for range commandCount {
				_, err := c.increment(g)
				require.NoError(t, err)
			}
		}
		for index, n := range c.nodes {
			c.waitUntil("a checkpoint exists", func() bool { return n.store.GetReplica(uint64(index+1)).Checkpoint().Index > initialIndex })
		}
		for index, n := range c.nodes {
			n.close()
			names, err := n.disk.List(directory)
			require.NoError(t, err)
			for _, name := range names {
				if strings.HasPrefix(name, fmt.Sprint(index+1, "-")) {
					data, err := disk.ReadFile(n.disk, directory+"/"+name, nil)
					require.NoError(t, err)
					data[len(data)/2] ^= 1
					require.NoError(t, disk.ReplaceFile(n.disk, directory+"/"+name, data))
				}
			}
		}
		for _, n := range c.nodes {
			n.start()
		}
		for index, n := range c.nodes {
			groupID := uint64(index + 1)
			count, err := c.increment(c.waitForLeaderOf(groupID, c.nodes...).getGroup(groupID))
			require.NoError(t, err)
			require.EqualValues(t, commandCount+1, count)
			require.NoError(t, n.store.Err())
			require.EqualValues(t, MaxFailureCount, n.getGroup(groupID).GetFailureCount())
		}
	}, checkpointOften)
}
