package server_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/daemon/node"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// Time is virtual here, so the bound shows that no call waited for an election or for a lease to expire.
func TestRollingRestartWaitsForNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directoryCount = 10
		cluster, fileSystem := startWithDirectories(t, testcluster.Config{ServerCount: 5}, client.FileSystemOptions{}, directoryCount)
		running, stop := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		var stalls [directoryCount]time.Duration
		for directory := range directoryCount {
			workers.Go(func() {
				for index := 0; running.Err() == nil; index++ {
					path := fmt.Sprintf("/%d/%d", directory, index)
					for _, call := range []func() error{
						func() error { return getError(fileSystem.Mkdir(t.Context(), path, 0o755)) },
						func() error { return getError(fileSystem.Create(t.Context(), path+"/file", 0o644)) },
						func() error { return fileSystem.Rename(t.Context(), path, path+".done") },
					} {
						start := time.Now()
						if err := call(); err != nil {
							t.Errorf("during a rolling restart: %v", err)
						}
						stalls[directory] = max(stalls[directory], time.Since(start))
						time.Sleep(20 * time.Millisecond)
					}
				}
			})
		}
		for _, restarted := range cluster.Nodes() {
			time.Sleep(2 * time.Second)
			require.NoError(t, restarted.Stop())
			time.Sleep(500 * time.Millisecond)
			restarted.Start()
		}
		stop()
		workers.Wait()
		for _, stall := range stalls {
			require.Less(t, stall, 200*time.Millisecond, "longest call per worker: %v", stalls)
		}
		cluster.RequireConsistent()
	})
}

func TestStopIsBoundedWithoutASuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startWithDirectories(t, testcluster.Config{}, client.FileSystemOptions{}, 3)
		stopAll := func() time.Duration {
			start := time.Now()
			var stops sync.WaitGroup
			for _, stopped := range cluster.Nodes() {
				stops.Go(func() { _ = stopped.Stop() })
			}
			stops.Wait()
			return time.Since(start)
		}
		require.Less(t, stopAll(), 200*time.Millisecond, "nodes that stop together")
		for _, started := range cluster.Nodes() {
			started.Start()
		}
		cluster.RequireConsistent()
		cluster.Servers()[0].LosePower()
		cluster.Servers()[1].LosePower()
		require.LessOrEqual(t, stopAll(), node.HandoverTimeout)
	})
}
