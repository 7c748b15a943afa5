package server

import (
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// A client may ask a follower for its term in parallel with a read. The leader then counts that follower as confirming, and names
// the term that the client must find. See journal/read-confirmation.md.

func (s *server) handleTermProbe(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	if s.refuseForeignField(conn, requestID, payload) {
		return
	}
	e := s.acceptOnReplica(conn, requestID, payload, true)
	if e == nil {
		return
	}
	var response pb.Response
	if group := e.replica.group; group.ReplicaID() == e.request.ProbedReplicaId {
		response.LeaderTerm = group.GetSupportedTerm()
	}
	conn.Reply(requestID, &response)
	e.release()
}

// startReadBarrier passes the barrier of a read on a leader to done.
func (e *exchange) startReadBarrier(done func(error)) {
	r := e.replica
	if term := r.GetServingTerm(); e.request.ProbedReplicaId != 0 && term != 0 && e.server.node.GetClusterVersion() >= schema.Version3 {
		e.unconfirmedTerm = term
		r.group.ReadBarrierFor(e.request.ProbedReplicaId, term, done)
		return
	}
	r.group.ReadBarrier(done)
}
