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
	// flows has the file systems that the connection has used, the most recent first.
	flows []*clientFlow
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
		state.flush()
	}
}

func (c *connection) flush() {
	for _, group := range c.unflushed {
		group.Flush()
	}
	clear(c.unflushed)
	c.unflushed = c.unflushed[:0]
}

func (c *connection) getFlow(target *fileSystem) *clientFlow {
	index := slices.IndexFunc(c.flows, func(flow *clientFlow) bool { return flow.fileSystem == target })
	if index < 0 {
		index, c.flows = len(c.flows), append(c.flows, &clientFlow{fileSystem: target, client: target.scheduling.NewClient()})
		c.flows[index].listingCost.Store(firstListingCost)
	}
	c.flows[0], c.flows[index] = c.flows[index], c.flows[0]
	return c.flows[0]
}
