package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// maxForwardedRequests bounds the requests that wait for other leaders. Clients get half, since theirs wait for those of peers.
	maxForwardedRequests = 256
	forwardingTimeout    = 10 * time.Second
)

// newForwardingHandler returns the handler with which a follower passes a request to its leader as method.
// See journal/bugs/cut-link-keeps-leaders.md.
func (s *server) newForwardingHandler(method pb.Method) func(*rpc.ServerConn, uint64, []byte) {
	isFromClient, limit := method != pb.Method_METHOD_TRANSACTION, int64(maxForwardedRequests)
	if isFromClient {
		limit /= 2
	}
	return func(conn *rpc.ServerConn, requestID uint64, payload []byte) {
		if isFromClient && s.refuseForeignField(conn, requestID, payload) {
			return
		}
		e := s.acceptOnReplica(conn, requestID, payload, method == pb.Method_METHOD_READ) // It checks the caller's certificate, which the leader does not see.
		if e == nil {
			return
		}
		switch status := e.replica.group.Status(); {
		case status.Leader == nil || status.IsLeader:
			e.fail(multiraft.ErrNotLeader)
		case s.forwardedCount.Load() >= limit || len(payload) > largeRequestSize && !e.admitLargeRequest(len(payload)):
			e.refuseOverloaded()
		case method == pb.Method_METHOD_READ:
			// A leader of an earlier release would grant leases whose revocation does not reach the caller.
			e.request.RenewLease, e.read.RequestGrants = false, false
			e.request.OriginHost = e.getHost() // An earlier release ignores the field in a read.
			e.forwardRequest(status.Leader, method, &e.request)
		case isFromClient && s.node.GetClusterVersion() >= schema.Version3:
			e.forwardRequest(status.Leader, method, rpc.Bytes(appendOriginHost(payload, e.getHost())))
		case isFromClient && e.request.OriginHost != "":
			e.refuse(pb.Status_STATUS_INVALID, "only a server may set origin_host")
		default:
			e.forwardRequest(status.Leader, method, rpc.Bytes(payload))
		}
	}
}

func (e *exchange) forwardRequest(leader *pb.GroupMember, method pb.Method, request rpc.Message) {
	s, response := e.server, new(pb.Response)
	timing := rpc.GetTiming(e.requestID)
	timing.Timeout = min(timing.Timeout, forwardingTimeout)
	call := s.forwardingPool.StartWithTiming(e.replica.getAddress(leader), rpc.Method(method), request, response, timing, false)
	s.forwardedCount.Add(1)
	passReply := func(ctx context.Context) {
		defer s.forwardedCount.Add(-1)
		switch err := call.Wait(ctx, forwardingTimeout); {
		case errors.Is(err, rpc.ErrNotSent) && errors.Is(err, rpc.ErrOverloaded):
			e.conn.ReplyOverloaded(e.requestID)
		case errors.Is(err, rpc.ErrNotSent):
			e.fail(multiraft.ErrNotLeader)
			return
		case err != nil:
			if errors.Is(err, rpc.ErrTimeout) {
				call.Cancel()
			}
			e.conn.ReplyError(e.requestID, fmt.Errorf("forward to the leader: %s", err.Error()))
		default:
			e.conn.Reply(e.requestID, response)
		}
		e.release()
	}
	if !s.tasks.trySpawn(passReply) {
		passReply(s.tasks.ctx) // That context has ended.
	}
}
