package faults

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/bench"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestDrainAndRemoveSeveralServers(t *testing.T) {
	runWorld(t, setup{cluster: testcluster.Config{ServerCount: 8}, allowsExits: true}, func(t *testing.T, w *world) {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		names := w.listServerNames()
		drained, removed := names[:2], names[2:4]
		w.runUnderLoad(load{frames: bench.Settings{Duration: 20 * time.Second, OpenPartitions: 50}}, func() {
			var replicaCount uint64
			for _, server := range w.listServers()[:4] {
				replicaCount += server.ReplicaCount
			}
			startTime := time.Now()
			w.applyToNodes(w.control.Kill, removed[0])
			w.applyToNodes(func(name string) error { return w.access.Admin.DrainServer(ctx, name) }, drained...)
			w.applyToNodes(func(name string) error { return w.access.Admin.RemoveServer(ctx, name) }, removed...)
			w.applyToNodes(w.control.Restart, w.getManagerLeader())
			w.applyToNodes(func(name string) error { return w.access.Admin.WaitDrained(ctx, name, nil) }, names[:4]...)
			t.Logf("%d replicas left four servers in %v", replicaCount, time.Since(startTime))
			// No partition may need the drained servers.
			w.applyToNodes(w.control.Kill, slices.Concat(drained, names[4:5])...)
			time.Sleep(2 * time.Second)
			w.applyToNodes(w.control.Restart, slices.Concat(drained, names[4:5])...)
		})
		require.Equal(t, slices.Concat(drained, names[4:]), w.listServerNames())
	})
}

func TestFsckComparesReplicasThatMove(t *testing.T) {
	runWorld(t, setup{cluster: testcluster.Config{ServerCount: 8}}, func(t *testing.T, w *world) {
		w.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 50})
		checkCount := 0
		for _, name := range w.listServerNames()[:4] {
			w.waitUntilRepaired()
			require.NoError(t, w.access.Admin.DrainServer(t.Context(), name))
			w.waitUntil("the server is drained", func() bool {
				for w.getStatus().MovingPartitionCount > 0 {
					report, err := fsck.Check(t.Context(), w.access, fsck.Options{})
					require.NoError(t, err)
					require.Empty(t, report.Problems)
					require.Empty(t, report.Warnings)
					checkCount++
				}
				return slices.ContainsFunc(w.listServers(), func(server *pb.ServerInfo) bool { return server.Name == name && server.ReplicaCount == 0 })
			})
		}
		require.NotZero(t, checkCount)
	})
}

func TestFsckWaitsForTheRootOfANewFileSystem(t *testing.T) {
	runWorld(t, setup{}, func(t *testing.T, w *world) {
		created := make(chan error, 1)
		go func() {
			_, err := w.access.Admin.CreateFileSystem(t.Context(), "show", &pb.FileSystemSettings{OpenPartitions: 2})
			created <- err
		}()
		for isListed := false; !isListed; time.Sleep(10 * time.Microsecond) {
			report, err := fsck.Check(t.Context(), w.access, fsck.Options{})
			require.NoError(t, err)
			require.Empty(t, report.Problems)
			isListed = report.FileSystemCount > 0
		}
		require.NoError(t, <-created)
	})
}

func TestDeadServersAreRepairedWithoutAnOperator(t *testing.T) {
	s := setup{cluster: testcluster.Config{ServerCount: 7}}
	s.cluster.Manager.RepairDelay = 5 * time.Second
	runWorld(t, s, func(t *testing.T, w *world) {
		faultyNodes := w.listServerNames()[:2]
		w.runUnderLoad(load{frames: bench.Settings{Duration: 30 * time.Second, OpenPartitions: 50}}, func() {
			for index, name := range faultyNodes {
				replicaCount := w.listServers()[index].ReplicaCount
				w.applyToNodes(w.control.Kill, name)
				elapsed := w.waitUntil("the replicas are rebuilt", func() bool { return w.listServers()[index].ReplicaCount == 0 })
				t.Logf("%d replicas were rebuilt %v after the kill, with a repair delay of 5s", replicaCount, elapsed)
			}
			w.applyToNodes(w.control.Restart, faultyNodes...)
		})
	})
}

// Clients and servers know only the addresses of the first managers, of which one remains.
func TestManagersAreReplaced(t *testing.T) {
	runWorld(t, setup{allowsExits: true}, func(t *testing.T, w *world) {
		original := w.listManagerNames()
		w.runUnderLoad(load{frames: bench.Settings{Duration: 20 * time.Second}}, func() {
			for index, name := range original[:2] {
				w.addManager()
				w.waitUntil("the new manager is a member", func() bool { return len(w.listManagerNames()) == 4 })
				w.waitUntilRepaired()
				if index == 0 {
					w.applyToNodes(w.control.Kill, name)
				}
				require.NoError(t, w.access.Admin.RemoveManager(t.Context(), name))
				w.waitUntil("the old manager is removed", func() bool { return !slices.Contains(w.listManagerNames(), name) })
			}
			w.applyToNodes(w.control.Kill, original[2])
			time.Sleep(5 * time.Second)
			w.applyToNodes(w.control.Restart, original[2])
		})
		require.Len(t, w.listManagerNames(), 3)
	})
}
