package multiraft

import (
	"strings"
	"testing"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func TestKnownBugSlowCheckpointsDoNotBoundTheLog(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.nodes[0].disk.SetFault(func(operation memorydisk.Operation, path string) error {
			if operation == memorydisk.OperationSync && strings.Contains(path, "checkpoint") {
				time.Sleep(time.Minute)
			}
			return nil
		})
		knownbug.ExpectFailure(t, "slow-checkpoints-unbounded-wal", checkLogBound(c))
	}, checkpointOften)
}
