package faults

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
)

// One server dies before the other, so the survivor has every acknowledged mutation and none may be missing.
func TestRecoveryOfEveryPartitionFromOneServer(t *testing.T) {
	runWorld(t, setup{cluster: testcluster.Config{ServerCount: 3}}, func(t *testing.T, w *world) {
		w.runUnderLoad(load{frames: bench.Settings{Duration: 25 * time.Second}, allowsErrors: true}, func() {
			faultyNodes := w.listServerNames()[:2]
			for _, name := range faultyNodes {
				w.applyToNodes(w.control.Wipe, name)
				time.Sleep(2 * time.Second)
			}
			w.applyToNodes(w.control.Restart, faultyNodes...)
			time.Sleep(5 * time.Second)
			startTime, recoveredCount := time.Now(), 0
			for _, fileSystem := range queryManagers(w, w.access.Admin.ListFileSystems) {
				for _, partition := range w.listPartitions(fileSystem.Name) {
					if partition.LeaderName == "" {
						_, err := w.access.Admin.RecoverPartition(t.Context(), fileSystem.Name, partition.Id, admin.RecoveryOptions{AcceptDataLoss: true})
						require.NoError(t, err)
						recoveredCount++
					}
				}
			}
			w.waitUntilRepaired()
			t.Logf("%d partitions were recovered and fully replicated in %v", recoveredCount, time.Since(startTime))
			require.GreaterOrEqual(t, recoveredCount, 9)
		})
	})
}

func TestRebuildOfTheManagersCausesNoError(t *testing.T) {
	runWorld(t, setup{cluster: testcluster.Config{ServerCount: 3}, needsProcesses: true}, func(t *testing.T, w *world) {
		w.runUnderLoad(load{frames: bench.Settings{Duration: 10 * time.Second}}, func() {
			managers, clusterID := w.listManagerNames(), w.getStatus().ClusterId
			first, err := w.processes.GetNode(managers[0])
			require.NoError(t, err)
			command := w.processes.NewCommand(append(first.Args[1:], "--rebuild-from", w.listServers()[0].Address)...)
			w.applyToNodes(w.control.Wipe, managers...)
			startTime := time.Now()
			require.NoError(t, command.Start())
			require.Equal(t, clusterID, w.getStatus().ClusterId)
			t.Logf("the rebuilt manager answered after %v", time.Since(startTime))
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait())
			w.processes.RestartNodes(managers...)
			w.waitUntil("three managers are members", func() bool { return len(w.listManagerNames()) == 3 })
			time.Sleep(2 * time.Second)
		})
	})
}
