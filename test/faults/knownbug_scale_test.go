package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// A leader loses power on a network where a create takes about 300 ms, like the slowest 1% on 100 machines.
func TestKnownBugStallBoundIsMissedAtScale(t *testing.T) {
	skipWithProcesses(t)
	const delay, silenceLimit = 80 * time.Millisecond, 1500 * time.Millisecond
	runWorld(t, setup{}, func(t *testing.T, w *world) {
		fileSystem := w.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		leader := w.virtual.GetNode(w.listPartitions("show")[0].LeaderName)
		measureCreate := func(path string) time.Duration {
			start := time.Now()
			_, err := fileSystem.Create(t.Context(), path, 0o644)
			require.NoError(t, err)
			return time.Since(start)
		}
		measureCreate("/first")
		w.virtual.Network.SetDelay(delay, delay)
		time.Sleep(time.Second)
		baseline := measureCreate("/before")
		leader.LosePower()
		var violation error
		if stall := measureCreate("/after") - baseline; stall > silenceLimit {
			violation = fmt.Errorf("a create took %v more than its usual %v; the limit is %v", stall, baseline, silenceLimit)
		}
		w.virtual.Network.SetDelay(time.Millisecond, time.Millisecond)
		w.applyToNodes(w.control.Restart, leader.Name)
		knownbug.ExpectFailure(t, "stall-bound-missed-at-scale", violation)
	})
}
