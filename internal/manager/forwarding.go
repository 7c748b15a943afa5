package manager

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// forwardedConnection stands for a server that the leader cannot reach. It learns of changes at its periodic heartbeats.
type forwardedConnection struct{}

func (forwardedConnection) Push(rpc.Message) {}
func (forwardedConnection) IsClosed() bool   { return false }

// serveHeartbeat answers a heartbeat that a server has sent on conn, or that a follower has forwarded.
func (m *manager) serveHeartbeat(ctx context.Context, conn *rpc.ServerConn, heartbeat *pb.ServerHeartbeat) *pb.ManagerReply {
	storeID, isForwarded := heartbeat.Server.GetStoreId(), conn.Peer().Role == rpc.RoleManager
	reply := m.serveOnLeader(ctx, func(context.Context) (rpc.Message, error) {
		if !isForwarded {
			return m.handleServerHeartbeat(ctx, conn, conn.Peer(), heartbeat)
		}
		sender := &rpc.Peer{StoreID: storeID, StartSequence: heartbeat.ForwardedStartSequence}
		result, err := m.handleServerHeartbeat(ctx, forwardedConnection{}, sender, heartbeat)
		if err == nil {
			result.ForwardedTo = m.getAddress()
		}
		return result, err
	})
	if reply.LeaderAddress == "" || !heartbeat.AllowsForwarding || conn.Peer().StoreID != storeID || !m.hasValidAddress(ctx, heartbeat.Server) {
		return reply
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	heartbeat.AllowsForwarding, heartbeat.ForwardedStartSequence = false, conn.Peer().StartSequence
	forwarded := new(pb.ManagerReply)
	if m.node.Pool.Call(ctx, reply.LeaderAddress, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_SERVER_HEARTBEAT), heartbeat, forwarded) != nil {
		return reply
	}
	return forwarded
}

// hasValidAddress reports whether sender is registered with its advertise address, or answers there.
func (m *manager) hasValidAddress(ctx context.Context, sender *pb.ServerRecord) bool {
	if state.ValidateServer(sender) != nil {
		return false
	}
	m.mutex.Lock()
	stored := m.state.Servers[sender.StoreId]
	isRegistered := stored != nil && stored.IsCurrent() && stored.Record.Address == sender.Address
	m.mutex.Unlock()
	return isRegistered || m.checkAdvertiseAddress(ctx, sender) == nil
}
