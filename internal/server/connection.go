package server

import (
	"slices"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/internal/server/scheduling"
)

// connection is the state of one client connection. It belongs to the connection's goroutine.
type connection struct {
	// flows has the file systems that the connection has used, the most recent first. They are values, so that a search has
	// no cache miss per element.
	flows []clientFlow
}

// clientFlow refers to the state of one connection in one file system.
type clientFlow struct {
	fileSystem *fileSystem
	client     *scheduling.Client
	// listingCost is a decaying maximum over its listings, since the size of one is known only after it has run.
	listingCost *atomic.Int64
}

func (e *exchange) getFlow() clientFlow {
	conn, target := e.conn, e.replica.fileSystem
	c, exists := conn.State.(*connection)
	if !exists {
		c = new(connection)
		if conn.State = c; !e.isForwarded() {
			conn.MarkPeer()
		}
	}
	index := slices.IndexFunc(c.flows, func(flow clientFlow) bool { return flow.fileSystem == target })
	if index < 0 {
		index, c.flows = len(c.flows), append(c.flows, clientFlow{target, target.scheduling.NewClient(), new(atomic.Int64)})
		c.flows[index].client.AnnounceBacklog = conn.AnnounceBacklog
		c.flows[index].listingCost.Store(firstListingCost)
	}
	if index > 0 {
		c.flows[0], c.flows[index] = c.flows[index], c.flows[0]
	}
	return c.flows[0]
}
