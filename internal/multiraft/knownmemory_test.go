package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func TestKnownBugVoterTakesSnapshotWithoutMemory(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader, n := c.nodes[0], c.nodes[2]
		c.createGroups(1, c.nodes...)
		n.crash()
		c.compactLog(leader, 10)
		c.network.Isolate(n.name)
		n.start()
		n.host.Load().SetAvailableMemory(0)
		c.network.Rejoin(n.name)
		time.Sleep(time.Minute)
		var violation error
		if n.getStatistics().SnapshotsReceived > 0 {
			violation = errors.New("a voter with 0 bytes of available memory took a snapshot")
		}
		knownbug.ExpectFailure(t, "voter-snapshot-passes-memory-limit", violation)
	}, checkpointOften)
}
