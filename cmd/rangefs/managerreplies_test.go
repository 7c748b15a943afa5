package main

import (
	"context"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const mockRefusal = "the mock manager has no result for this method"

type managerResults map[pb.ManagerMethod]interface{ MarshalVT() ([]byte, error) }

// startMockManager returns the address of a manager that answers each method in results with its value, and refuses the others.
func startMockManager(t *testing.T, results managerResults) string {
	transport := rpc.NewTransport(rpc.TransportConfig{Logger: slog.New(slog.DiscardHandler), Local: rpc.Peer{Role: rpc.RoleManager}})
	server, err := transport.Listen("127.0.0.1:0", false)
	require.NoError(t, err)
	for method := range pb.ManagerMethod_name {
		if method == 0 {
			continue
		}
		reply := &pb.ManagerReply{Code: pb.ManagerCode_MANAGER_CODE_INVALID, Message: mockRefusal}
		if result := results[pb.ManagerMethod(method)]; result != nil {
			encoded, err := result.MarshalVT()
			require.NoError(t, err)
			reply = &pb.ManagerReply{Result: encoded}
		}
		rpc.HandleCall(server, rpc.Method(method), rpc.AllRoles(), func(context.Context, *rpc.Peer, *pb.Empty) (*pb.ManagerReply, error) {
			return reply, nil
		})
	}
	server.Start()
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server.Address()
}

func TestServerListMarksAStalledServerInJSON(t *testing.T) {
	address := startMockManager(t, managerResults{
		pb.ManagerMethod_MANAGER_METHOD_LIST_SERVERS: &pb.ServerList{Servers: []*pb.ServerInfo{{Name: "a", IsStalled: true}, {Name: "b"}}}})
	console, stdout, stderr := newBufferConsole()
	require.Zero(t, runCommandLine(t.Context(), []string{"server", "list", "--json", "--managers", address}, console), stderr)
	var servers []map[string]any
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &servers))
	require.Equal(t, []any{true, false}, []any{servers[0]["stalled"], servers[1]["stalled"]})
}

// The replica of partition 7 has not reported. mockRefusal shows that the check has begun.
func TestRecoverCommandPostponesItsCheckOnlyForAnotherPartition(t *testing.T) {
	address := startMockManager(t, managerResults{
		pb.ManagerMethod_MANAGER_METHOD_RECOVER_PARTITION: &pb.PartitionRecovery{IsExecuted: true},
		pb.ManagerMethod_MANAGER_METHOD_LIST_PARTITIONS: &pb.PartitionList{
			Partitions: []*pb.PartitionInfo{{Id: 7, Start: 1, Replicas: []*pb.ReplicaInfo{{ServerName: "server-1"}}}}},
	})
	for recoveredID, expected := range map[string]string{"7": mockRefusal, "8": "Partition 7 lacks its majority too"} {
		console, _, stderr := newBufferConsole()
		runCommandLine(t.Context(), []string{"partition", "recover", "show", recoveredID, "--accept-data-loss", "--managers", address}, console)
		require.Contains(t, stderr.String(), expected)
	}
}

func TestDrainStopsWaitingForAPartitionWithoutALeader(t *testing.T) {
	address := startMockManager(t, managerResults{
		pb.ManagerMethod_MANAGER_METHOD_LIST_SERVERS: &pb.ServerList{
			Servers: []*pb.ServerInfo{{Name: "a", State: pb.ServerState_SERVER_STATE_REMOVING, ReplicaCount: 1, HasUnavailablePartition: true}}}})
	pool := rpc.NewTransport(rpc.TransportConfig{Logger: slog.New(slog.DiscardHandler)}).NewPool(rpc.PoolConfig{})
	defer pool.Close()
	console, _, _ := newBufferConsole()
	err := waitUntilDrained(t.Context(), &globalOptions{console: console, timeout: time.Millisecond}, admin.New(pool, []string{address}), []string{"a"})
	require.ErrorContains(t, err, "has had no leader")
	require.Equal(t, exitUnavailable, getExitCode(err))
}
