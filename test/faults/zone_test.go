package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
)

func TestZoneIsCutOffAndReturns(t *testing.T) {
	skipWithProcesses(t)
	const zoneCount, serverCount, silenceLimit = 3, 9, 1500 * time.Millisecond
	s := setup{cluster: testcluster.Config{ServerCount: serverCount, PrepareNode: func(node *testcluster.Node) {
		node.Zone = fmt.Sprint(int(node.Name[len(node.Name)-1]-'0') % zoneCount)
	}}}
	runWorld(t, s, func(t *testing.T, w *world) {
		network := w.virtual.Network
		network.SetDelay(time.Millisecond, 3*time.Millisecond)
		report := w.runUnderLoad(load{frames: bench.Settings{Duration: time.Minute, ClientCount: 64, FileSystemCount: 4}}, func() {
			time.Sleep(5 * time.Second)
			zone := w.virtual.GetNode(w.getManagerLeader()).Zone
			for _, inside := range w.virtual.Nodes() {
				for _, outside := range w.virtual.Nodes() {
					if inside.Zone == zone && outside.Zone != zone {
						network.Cut(inside.Name, outside.Name)
					}
				}
				if inside.Zone == zone {
					network.Cut(inside.Name, "load")
				}
			}
			time.Sleep(25 * time.Second)
			network.HealAll()
			time.Sleep(25 * time.Second)
		})
		w.checkDuration("stall", convertMilliseconds(report.MaxStallMilliseconds), silenceLimit)
		w.checkDuration("stall of directory changes", convertMilliseconds(report.MaxDirectoryStallMilliseconds), silenceLimit)
		for _, info := range w.listServers() {
			require.NotZero(t, info.LeaderCount, "server %q leads nothing", info.Name)
		}
	})
}
