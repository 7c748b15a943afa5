package manager_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// newAttempt returns a function that sends one more attempt of the same request.
func (c cluster) newAttempt(method pb.ManagerMethod, request rpc.Message) func() error {
	return func() error {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
		defer cancel()
		return c.Admin.Call(ctx, method, request, nil)
	}
}

func TestLateRemovalSparesAManagerThatWasAddedAgain(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.waitForManagers(3)
		time.Sleep(2 * time.Second)
		removed := c.Managers()[2]
		remove := c.newAttempt(pb.ManagerMethod_MANAGER_METHOD_REMOVE_MANAGER, &pb.ManagerRemovalRequest{Name: removed.Name, RequestId: 1})
		require.NoError(t, remove())
		wipeNode(removed)
		c.waitForManagers(3)
		require.NoError(t, remove())
		time.Sleep(3 * time.Second)
		require.True(t, removed.IsRunning())
		require.Len(t, c.getStatus().Managers, 3)
	})
}

func TestLateAttemptOfARefusedRequestHasNoEffect(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		attempts := []func() error{
			c.newAttempt(pb.ManagerMethod_MANAGER_METHOD_DELETE_FILE_SYSTEM, &pb.FileSystemRequest{Name: "show", RequestId: 1}),
			c.newAttempt(pb.ManagerMethod_MANAGER_METHOD_SET_FILE_SYSTEM,
				&pb.FileSystemRequest{Name: "show", RequestId: 2, Settings: &pb.FileSystemSettings{InodeQuota: new(uint64(1))}}),
			c.newAttempt(pb.ManagerMethod_MANAGER_METHOD_SET_SERVER_STATE,
				&pb.ServerStateRequest{Name: "server-3", RequestId: 3, State: pb.ServerState_SERVER_STATE_DRAINING}),
			c.newAttempt(pb.ManagerMethod_MANAGER_METHOD_REMOVE_MANAGER, &pb.ManagerRemovalRequest{Name: "manager-3", RequestId: 4}),
			c.newAttempt(pb.ManagerMethod_MANAGER_METHOD_CONTROL_LOAD,
				&pb.LoadRequest{Action: pb.LoadAction_LOAD_ACTION_ABORT, FileSystem: &pb.FileSystemRequest{Name: "copy", RequestId: 5}}),
		}
		for _, attempt := range attempts {
			require.ErrorIs(t, attempt(), syscall.ENOENT)
		}
		c.createFileSystem("show", client.FileSystemOptions{})
		require.Equal(t, []string{"server-3", "manager-3"}, []string{c.AddServer().Name, c.AddManager().Name})
		c.waitForManagers(4)
		leader := c.getManagerLeader()
		leader.Kill()
		leader.Start()
		c.waitForManagers(4)
		settings := &pb.FileSystemSettings{ThresholdInodes: 1000, ThresholdBytes: 1 << 20, RangeSize: 1000}
		beginLoad := c.newAttempt(pb.ManagerMethod_MANAGER_METHOD_CONTROL_LOAD, &pb.LoadRequest{Action: pb.LoadAction_LOAD_ACTION_BEGIN,
			FileSystem: &pb.FileSystemRequest{Name: "copy", RequestId: 5, Settings: settings}, RangeLimits: []uint64{1000}})
		for index, attempt := range append(attempts, beginLoad) {
			require.ErrorIs(t, attempt(), syscall.ENOENT, "attempt %d", index)
		}
		info, err := c.Admin.GetFileSystem(t.Context(), "show")
		require.NoError(t, err)
		require.Zero(t, info.Settings.GetInodeQuota())
		status := c.getStatus()
		require.Equal(t, []int{1, 0, 4}, []int{int(status.FileSystemCount), int(status.DrainingServerCount), len(status.Managers)})
	})
}

func TestLateRemovalOfAnAbsentServerSparesItsSuccessor(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 4}, func(t *testing.T, c cluster) {
		removed := c.Servers()[3]
		require.NoError(t, c.Admin.RemoveServer(t.Context(), removed.Name))
		require.NoError(t, c.Admin.WaitDrained(t.Context(), removed.Name, nil))
		removeAgain := c.newAttempt(pb.ManagerMethod_MANAGER_METHOD_SET_SERVER_STATE,
			&pb.ServerStateRequest{Name: removed.Name, RequestId: 1, State: pb.ServerState_SERVER_STATE_REMOVING})
		require.NoError(t, removeAgain())
		wipeNode(removed)
		c.waitUntil(10*time.Second, "the new store registers", func() bool { return c.getStatus().LiveServerCount == 4 })
		require.NoError(t, removeAgain())
		time.Sleep(3 * time.Second)
		require.EqualValues(t, 4, c.getStatus().LiveServerCount)
	})
}

func TestLateRecoveryDoesNotForceARepairedGroup(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 1})
		c.waitUntilSettled(10 * time.Second)
		id, survivor := c.listPartitions("show")[0].Id, c.Servers()[0]
		runWithoutMajority := func(run func()) {
			for _, server := range c.Servers()[1:] {
				server.Kill()
			}
			time.Sleep(5 * time.Second)
			run()
			for _, server := range c.Servers()[1:] {
				server.Start()
			}
			c.waitUntilSettled(30 * time.Second)
		}
		recoverPartition := c.newAttempt(pb.ManagerMethod_MANAGER_METHOD_RECOVER_PARTITION,
			&pb.PartitionRecoveryRequest{FileSystemName: "show", PartitionId: id, AcceptDataLoss: true, StoppedServers: []string{"server-1", "server-2"}, RequestId: 1})
		runWithoutMajority(func() { require.NoError(t, recoverPartition()) })
		time.Sleep(10 * time.Second)

		repaired := c.listPartitions("show")[0]
		lateCall := &pb.ReplicaRecoveryRequest{PartitionId: id, Assignment: &pb.PartitionAssignment{Version: repaired.Report.AssignmentVersion}}
		for _, replica := range repaired.Replicas {
			if replica.ServerName == survivor.Name {
				lateCall.ReplicaId = replica.Member.ReplicaId
			}
		}
		runWithoutMajority(func() {
			require.NoError(t, recoverPartition())
			err := c.NewPool("late-manager", rpc.RoleManager).Call(t.Context(), survivor.Address,
				rpc.Method(pb.ManagerMethod_MANAGER_METHOD_RECOVER_REPLICA), lateCall, new(pb.ReplicaRecovery))
			require.ErrorContains(t, err, "obsolete")
			time.Sleep(3 * time.Second)
			require.Empty(t, c.listPartitions("show")[0].LeaderName)
		})
	})
}
