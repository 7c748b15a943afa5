package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/bench"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

// Five of 100 servers in one zone lose power. A median create takes about 270 ms, like the slowest 1% on 100 machines.
func TestKnownBugStallBoundIsMissedAtScale(t *testing.T) {
	skipWithProcesses(t)
	const serverCount, zoneCount, lostCount, silenceLimit = 100, 5, 5, 1500 * time.Millisecond
	nodeCount := 0
	s := setup{cluster: testcluster.Config{ServerCount: serverCount, PrepareNode: func(node *testcluster.Node) {
		nodeCount++
		node.Zone = fmt.Sprint(nodeCount % zoneCount)
	}}}
	runWorld(t, s, func(t *testing.T, w *world) {
		w.virtual.Network.SetDelay(1250*time.Microsecond, 80*time.Millisecond)
		report := w.runUnderLoad(load{frames: bench.Settings{Duration: 8 * time.Second, Rate: 100, ClientCount: 64, FileSystemCount: 4}}, func() {
			var names []string
			for index := range lostCount {
				node := w.virtual.Servers()[index*zoneCount]
				node.LosePower()
				names = append(names, node.Name)
			}
			time.Sleep(5 * time.Second)
			w.applyToNodes(w.control.Restart, names...)
		})
		var violation error
		if stall := convertMilliseconds(report.MaxStallMilliseconds); stall > silenceLimit {
			violation = fmt.Errorf("a call took %v; the limit is %v", stall, silenceLimit)
		}
		knownbug.ExpectFailure(t, "stall-bound-missed-at-scale", violation)
	})
}
