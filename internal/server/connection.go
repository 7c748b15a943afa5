package server

import (
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// connection is the state of one client connection. It belongs to the connection's goroutine.
type connection struct {
	// unflushed are the groups that have proposals from the current read of the socket.
	unflushed []*multiraft.Group
}

func getConnection(conn *rpc.ServerConn) *connection {
	state, exists := conn.State.(*connection)
	if !exists {
		state = &connection{}
		conn.State = state
	}
	return state
}

// deferFlush runs a group when the socket is drained, so that pipelined mutations share a log entry.
func (c *connection) deferFlush(group *multiraft.Group) {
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
