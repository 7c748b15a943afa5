package server

import (
	"context"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/lease"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// connection is the state of one client connection. It belongs to the connection's goroutine.
type connection struct {
	conn   *rpc.ServerConn
	holder *lease.Holder
	// unflushed are the groups that have proposals from the current read of the socket.
	unflushed []*multiraft.Group
}

func getConnection(conn *rpc.ServerConn) *connection {
	state, exists := conn.State.(*connection)
	if !exists {
		state = &connection{conn: conn}
		conn.State = state
	}
	return state
}

func (c *connection) getHolder() *lease.Holder {
	if c.holder == nil {
		c.holder = lease.NewHolder(c)
	}
	return c.holder
}

// PushRevocation implements lease.Connection.
func (c *connection) PushRevocation(revocation *pb.LeaseRevocation) { c.conn.Push(revocation) }

// enqueue defers a proposal until the socket is drained, so that pipelined mutations share a log entry.
func (c *connection) enqueue(group *multiraft.Group, proposal multiraft.Proposal) {
	group.Enqueue(proposal)
	if !slices.Contains(c.unflushed, group) {
		c.unflushed = append(c.unflushed, group)
	}
}

func (s *server) flushProposals(conn *rpc.ServerConn) {
	if state, exists := conn.State.(*connection); exists {
		for _, group := range state.unflushed {
			group.Flush()
		}
		clear(state.unflushed)
		state.unflushed = state.unflushed[:0]
	}
}

// closeConnection keeps the grants of a lost client until its timer has expired, since it may still use them.
func (s *server) closeConnection(conn *rpc.ServerConn) {
	s.flushProposals(conn)
	if holder := getConnection(conn).holder; holder != nil {
		s.tasks.spawn(func(ctx context.Context) {
			if clock.Sleep(ctx, s.grantor.GetFullWait()+waitTimeout) == nil {
				s.grantor.Release(holder)
			}
		})
	}
}
