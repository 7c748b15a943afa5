package faults

import (
	"context"
	"io/fs"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc/memorynetwork"
)

func convertMilliseconds(value float64) time.Duration {
	return time.Duration(value * float64(time.Millisecond))
}

// startProbe repeats call every 10 ms. The returned function stops it and returns its longest duration.
func startProbe(t *testing.T, call func() error) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(t.Context())
	var longest time.Duration
	var probe sync.WaitGroup
	probe.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			startTime := time.Now()
			assert.NoError(t, call())
			longest = max(longest, time.Since(startTime))
		}
	})
	t.Cleanup(probe.Wait)
	return func() time.Duration {
		cancel()
		probe.Wait()
		return longest
	}
}

// beginFault starts a fault of one node, and returns the function that ends it.
type beginFault func(w *world, name string) (end func(name string) error)

func cutLinks(cut func(w *world, name string)) beginFault {
	return func(w *world, name string) func(string) error {
		cut(w, name)
		return func(string) error { w.virtual.Network.HealAll(); return nil }
	}
}

func cutServerLinks(cut func(network *memorynetwork.Network, name, peer string)) beginFault {
	return cutLinks(func(w *world, name string) {
		for _, peer := range w.virtual.Servers() {
			cut(w.virtual.Network, name, peer.Name)
		}
	})
}

func TestFailoverStall(t *testing.T) {
	const killLimit, silenceLimit = 500 * time.Millisecond, 1500 * time.Millisecond
	for name, test := range map[string]struct {
		limit     time.Duration
		isVirtual bool
		begin     beginFault
	}{
		"killed": {killLimit, false, func(w *world, name string) func(string) error {
			w.applyToNodes(w.control.Kill, name)
			return w.control.Restart
		}},
		"paused": {silenceLimit, false, func(w *world, name string) func(string) error {
			w.applyToNodes(w.control.Pause, name)
			return w.control.Resume
		}},
		"cut off":                    {silenceLimit, true, cutLinks(func(w *world, name string) { w.virtual.Network.Isolate(name) })},
		"cut off from the servers":   {silenceLimit, true, cutServerLinks((*memorynetwork.Network).Cut)},
		"output to the servers cut":  {silenceLimit, true, cutServerLinks((*memorynetwork.Network).CutOneWay)},
		"input from the servers cut": {silenceLimit, true, cutServerLinks(func(network *memorynetwork.Network, name, peer string) { network.CutOneWay(peer, name) })},
		"cut off from one server": {silenceLimit, true, cutLinks(func(w *world, name string) {
			w.virtual.Network.Cut(name, selectMajority(w.listPartitions("show")[0])[0])
		})},
		"power loss": {silenceLimit, true, func(w *world, name string) func(string) error {
			w.virtual.GetNode(name).LosePower()
			return w.control.Restart
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if test.isVirtual {
				skipWithProcesses(t)
			}
			runWorld(t, setup{}, func(t *testing.T, w *world) {
				ctx, fileSystem := t.Context(), w.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
				_, err := fileSystem.MkdirAll(ctx, "/a/b", 0o755)
				require.NoError(t, err)
				var directoryStall time.Duration
				report := w.runUnderLoad(load{frames: bench.Settings{Duration: 15 * time.Second, Rate: 100}}, func() {
					mode := fs.FileMode(0o755)
					stopProbe := startProbe(t, func() error { mode ^= 0o001; return fileSystem.Chmod(ctx, "/a", mode) })
					faultyNode := w.listPartitions("show")[0].LeaderName
					end := test.begin(w, faultyNode)
					time.Sleep(8 * time.Second)
					w.applyToNodes(end, faultyNode)
					time.Sleep(4 * time.Second)
					directoryStall = stopProbe()
				})
				w.checkDuration("stall", convertMilliseconds(report.MaxStallMilliseconds), test.limit)
				w.checkDuration("stall of directory changes", max(directoryStall, convertMilliseconds(report.MaxDirectoryStallMilliseconds)), test.limit)
			})
		})
	}
}

// Scenario 17: each server has 200 groups, slow syncs, and a log that triggers checkpoints throughout.
func TestBusyClusterHoldsNoElection(t *testing.T) {
	s := setup{cluster: testcluster.Config{ServerCount: 3, PrepareNode: func(node *testcluster.Node) { node.Disk.SetSyncLatency(2 * time.Millisecond) }}}
	s.cluster.Manager.DisableBalancing, s.cluster.Server.StoreTuning.CheckpointLogBytes = true, 512
	runWorld(t, s, func(t *testing.T, w *world) {
		const threshold = 1_000_000 // A new group would count as an election.
		frames := bench.Settings{Duration: 20 * time.Second, Rate: 400, ClientCount: 200, FileSystemCount: 1, PartitionThreshold: threshold, OpenPartitions: 200}
		report := w.runUnderLoad(load{frames: frames, historyOptions: client.FileSystemOptions{PartitionThreshold: threshold}}, func() { time.Sleep(15 * time.Second) })
		require.Zero(t, report.ElectionCount)
		w.checkDuration("longest call", convertMilliseconds(report.MaxStallMilliseconds), 50*time.Millisecond)
	})
}

// Scenario 16 as well: every node restarts in turn under load.
func TestKillOfAnyProcessCausesNoError(t *testing.T) {
	t.Run("no path cache", func(t *testing.T) { checkKillOfAnyProcess(t, false) })
	t.Run("path cache", func(t *testing.T) { checkKillOfAnyProcess(t, true) })
}

func checkKillOfAnyProcess(t *testing.T, usesPathCache bool) {
	s := setup{cluster: testcluster.Config{ServerCount: 3}, needsProcesses: true}
	runWorld(t, s, func(t *testing.T, w *world) {
		w.clientConfig.DisablePathCache = !usesPathCache
		w.runUnderLoad(load{frames: bench.Settings{Duration: 12 * time.Second}}, func() {
			for _, node := range w.processes.Nodes() {
				w.applyToNodes(w.control.Kill, node.Name)
				time.Sleep(time.Second)
				w.processes.RestartNodes(node.Name)
				w.waitUntilRepaired()
			}
		})
	})
}
