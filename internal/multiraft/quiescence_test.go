package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A replica that is loading does not answer, although its store is live.
func TestSilentFollowerDoesNotDeposeAnIdleLeader(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.createGroups(1, c.nodes...)
		c.waitForQuiescence(c.nodes...)
		electionCount := countElections(c.nodes...)
		require.NoError(t, c.nodes[2].group().execute(t.Context(), func(*burst) error {
			_, err := c.increment(c.nodes[0].group())
			time.Sleep(20 * time.Second)
			return err
		}))
		require.Equal(t, electionCount, countElections(c.nodes...))
	})
}
