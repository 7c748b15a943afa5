package manager

import (
	"context"
	"errors"
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// requestTimeout leaves time for a MANAGER_CODE_RETRY to reach the caller within its attempt.
const requestTimeout = admin.AttemptTimeout * 3 / 4

func (m *manager) registerHandlers(ctx context.Context) {
	everyone, administrators, managers := rpc.AllRoles(), []rpc.Role{rpc.RoleAdmin}, []rpc.Role{rpc.RoleManager}
	// A manager reads these for its dashboard.
	observers := []rpc.Role{rpc.RoleAdmin, rpc.RoleManager}
	handleOnLeader(m, pb.ManagerMethod(pb.TelemetryMethod_TELEMETRY_METHOD_GET_OVERVIEW), observers, m.getOverview)
	handleOnLeader(m, pb.ManagerMethod(pb.TelemetryMethod_TELEMETRY_METHOD_GET_PARTITION_SLICE), observers, m.getPartitionSlice)
	handleOnLeader(m, pb.ManagerMethod_MANAGER_METHOD_LIST_FILE_SYSTEMS, everyone, m.listFileSystems)
	handleOnLeader(m, pb.ManagerMethod_MANAGER_METHOD_GET_ROUTE, everyone, m.getRoute)
	handleOnLeader(m, pb.ManagerMethod_MANAGER_METHOD_LIST_PARTITIONS, everyone, m.listPartitions)
	handleOnLeader(m, pb.ManagerMethod_MANAGER_METHOD_REPORT_STORAGE, everyone, m.recordStorageReport)
	handleMutation(m, pb.ManagerMethod_MANAGER_METHOD_CREATE_FILE_SYSTEM, (*pb.FileSystemRequest).GetRequestId, m.createFileSystem)
	handleMutation(m, pb.ManagerMethod_MANAGER_METHOD_SET_FILE_SYSTEM, (*pb.FileSystemRequest).GetRequestId, m.setFileSystem)
	handleMutation(m, pb.ManagerMethod_MANAGER_METHOD_DELETE_FILE_SYSTEM, (*pb.FileSystemRequest).GetRequestId, m.deleteFileSystem)
	handleMutation(m, pb.ManagerMethod_MANAGER_METHOD_ACCEPT_FILE_SYSTEM, (*pb.FileSystemRequest).GetRequestId, m.acceptFileSystem)
	handleMutation(m, pb.ManagerMethod_MANAGER_METHOD_CONTROL_LOAD, state.GetLoadRequestID, m.controlLoad)
	handleMutation(m, pb.ManagerMethod_MANAGER_METHOD_CHANGE_CLIENT_RULES, (*pb.ClientRuleChange).GetRequestId, m.changeClientRules)
	handleOnLeader(m, pb.ManagerMethod_MANAGER_METHOD_GET_CLIENT_RULES, observers, m.getClientRules)
	handleOnLeader(m, pb.ManagerMethod_MANAGER_METHOD_LIST_SERVERS, observers, m.listServers)
	handleOnLeader(m, pb.ManagerMethod_MANAGER_METHOD_GET_STATUS, observers, m.getStatus)
	handleMutation(m, pb.ManagerMethod_MANAGER_METHOD_SET_SERVER_STATE, (*pb.ServerStateRequest).GetRequestId, m.setServerState)
	handleMutation(m, pb.ManagerMethod_MANAGER_METHOD_REMOVE_MANAGER, (*pb.ManagerRemovalRequest).GetRequestId, m.removeManager)
	handleMutation(m, pb.ManagerMethod_MANAGER_METHOD_RECOVER_PARTITION, (*pb.PartitionRecoveryRequest).GetRequestId, m.recoverPartition)
	handleOnLeader(m, pb.ManagerMethod_MANAGER_METHOD_LIST_STRAY_REPLICAS, administrators, m.listStrayReplicas)
	handleOnLeader(m, pb.ManagerMethod_MANAGER_METHOD_REPORT_STALL, []rpc.Role{rpc.RoleServer}, m.handleStallReport)

	server := m.node.Server
	rpc.HandleCall(server, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_GET_FILE_SYSTEM), everyone, m.serveGetFileSystem)
	rpc.HandleCall(server, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_MANAGER_HEARTBEAT), managers, m.serveManagerHeartbeat)
	rpc.HandleCall(server, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_PROBE), observers, m.answerProbe)
	rpc.HandleCall(server, rpc.Method(pb.Method_METHOD_GET_ROUTE), everyone, m.getRoute)
	server.Handle(rpc.Method(pb.ManagerMethod_MANAGER_METHOD_SERVER_HEARTBEAT), rpc.DaemonRoles(),
		func(conn *rpc.ServerConn, requestID uint64, payload []byte) {
			m.startHeartbeat(ctx, conn, requestID, payload)
		})
}

// handleOnLeader registers a handler whose result is wrapped in a ManagerReply.
func handleOnLeader[Request any, Pointer interface {
	*Request
	rpc.Decodable
}, Result rpc.Message](m *manager, method pb.ManagerMethod, allowed []rpc.Role, handler func(context.Context, *rpc.Peer, Pointer) (Result, error)) {
	rpc.HandleCall(m.node.Server, rpc.Method(method), allowed, func(ctx context.Context, peer *rpc.Peer, request Pointer) (*pb.ManagerReply, error) {
		if m.isRebuilding.Load() {
			return m.newErrorReply(errNotLeader), nil
		}
		return m.serveOnLeader(ctx, func(ctx context.Context) (rpc.Message, error) { return handler(ctx, peer, request) }), nil
	})
}

// serveOnLeader calls handler after a read barrier. The result is encoded without the mutex, so it
// may share only immutable messages with the state.
func (m *manager) serveOnLeader(ctx context.Context, handler func(context.Context) (rpc.Message, error)) *pb.ManagerReply {
	m.requestCount.Add(1)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	group := m.host.GetGroup(GroupID)
	if group == nil {
		return m.newErrorReply(errNotLeader)
	}
	if !group.Status().IsLeader {
		group.Wake()
		return m.newErrorReply(errNotLeader)
	}
	if err := group.WaitReadBarrier(ctx); err != nil {
		return m.newErrorReply(err)
	}
	m.confirmLeadership()
	return m.newReply(handler(ctx))
}

func (m *manager) newReply(result rpc.Message, err error) *pb.ManagerReply {
	if err != nil {
		return m.newErrorReply(err)
	}
	encoded := make([]byte, result.SizeVT())
	if _, err := result.MarshalToSizedBufferVT(encoded); err != nil {
		return m.newErrorReply(err)
	}
	return &pb.ManagerReply{Result: encoded}
}

func (m *manager) newErrorReply(err error) *pb.ManagerReply {
	reply := &pb.ManagerReply{Message: err.Error()}
	refusal, isRefusal := errors.AsType[*admin.Error](err)
	switch {
	case isRefusal:
		reply.Code = refusal.Code
	case errors.Is(err, state.ErrExists):
		reply.Code = pb.ManagerCode_MANAGER_CODE_EXISTS
	case errors.Is(err, state.ErrNotFound):
		reply.Code = pb.ManagerCode_MANAGER_CODE_NOT_FOUND
	case errors.Is(err, state.ErrInvalid):
		reply.Code = pb.ManagerCode_MANAGER_CODE_INVALID
	case errors.Is(err, errNotLeader), errors.Is(err, multiraft.ErrNotLeader), errors.Is(err, multiraft.ErrLeadershipLost),
		errors.Is(err, multiraft.ErrNoQuorum), errors.Is(err, multiraft.ErrClosed):
		reply.Code = pb.ManagerCode_MANAGER_CODE_NOT_LEADER
	default:
		reply.Code, reply.Message = pb.ManagerCode_MANAGER_CODE_RETRY, fmt.Sprintf("the managers' leader could not finish the request: %v", err)
	}
	if reply.Code == pb.ManagerCode_MANAGER_CODE_NOT_LEADER {
		reply.LeaderAddress = m.getLeaderAddress()
	}
	return reply
}

func (m *manager) getLeaderAddress() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if record := m.state.Managers[m.status.Leader.GetStoreId()]; record != nil {
		return record.Address
	}
	return m.status.Leader.GetAddress()
}

// observeSequence makes this manager a witness of the sender's disk.
func (m *manager) observeSequence(peer *rpc.Peer, storeID, sequence uint64) error {
	if peer.StoreID != storeID {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "the heartbeat of store %d arrived on a connection of store %d", storeID, peer.StoreID)
	}
	if m.node.Store.IsPeerDiskOld(storeID, peer.StartSequence) {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "store %d started from an old copy of its state directory", storeID)
	}
	m.node.Store.ObserveSequence(storeID, sequence)
	return nil
}

func checkAccess(peer *rpc.Peer, fileSystemName string) error {
	if !peer.CanAccessFileSystem(fileSystemName) {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_PERMISSION_DENIED, "the certificate does not cover file system %.255q", fileSystemName)
	}
	return nil
}
