package server

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/server/scheduling"
)

// connection is the state of one client connection. It belongs to the connection's goroutine.
type connection struct {
	// flows has the file systems that the connection has used, the most recent first. They are values, so that a search has
	// no cache miss per element.
	flows []clientFlow
	// unusedStates is the rest of the newest array of states. A collection takes time for each object, and a server has a flow
	// for each pair of a client and a file system.
	unusedStates    []flowState
	announceBacklog func(time.Duration)
	isClosed        func() bool
}

// flowState is what a clientFlow points to.
type flowState struct {
	client      scheduling.Client
	listingCost atomic.Int64
}

// maxFlowArrayLength bounds connection.unusedStates.
const maxFlowArrayLength = 8

// clientFlow refers to the state of one connection in one file system.
type clientFlow struct {
	fileSystem *fileSystem
	client     *scheduling.Client
	// listingCost is a decaying maximum over its listings, since the size of one is known only after it has run.
	listingCost *atomic.Int64
}

func (c *connection) addFlow(target *fileSystem) {
	if len(c.unusedStates) == 0 {
		c.unusedStates = make([]flowState, min(len(c.flows)+1, maxFlowArrayLength))
	}
	state := &c.unusedStates[0]
	state.client = *target.scheduling.NewClient()
	state.client.AnnounceBacklog, state.client.IsClosed = c.announceBacklog, c.isClosed
	state.listingCost.Store(firstListingCost)
	c.unusedStates, c.flows = c.unusedStates[1:], append(c.flows, clientFlow{target, &state.client, &state.listingCost})
}

func (e *exchange) getFlow() clientFlow {
	conn, target := e.conn, e.replica.fileSystem
	c, exists := conn.State.(*connection)
	if !exists {
		c = &connection{announceBacklog: conn.AnnounceBacklog, isClosed: conn.IsClosed}
		if conn.State = c; !e.isForwarded() {
			conn.MarkPeer()
		}
	}
	index := slices.IndexFunc(c.flows, func(flow clientFlow) bool { return flow.fileSystem == target })
	if index < 0 {
		index = len(c.flows)
		c.addFlow(target)
	}
	if index > 0 {
		c.flows[0], c.flows[index] = c.flows[index], c.flows[0]
	}
	return c.flows[0]
}
