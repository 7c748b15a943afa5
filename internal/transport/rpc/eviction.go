package rpc

import (
	"cmp"
	"errors"
	"slices"
)

var errIdleConnection = errors.New("idle connection closed near the connection or descriptor limit")

// idleConnection is a candidate for eviction.
type idleConnection struct {
	connection *connection
	// lastUsedEpoch is the number of connections that its owner had opened at its last use, which
	// orders connections without reading a clock for each request.
	lastUsedEpoch uint64
}

// evictConnections closes the least recently used candidates. It closes about 3% of them, so that
// the cost of collecting and sorting is shared by many new connections. It also closes those with a
// reserved descriptor, or else each eviction would leave one more of the reserve in use.
func evictConnections(candidates []idleConnection) (closedCount int) {
	slices.SortFunc(candidates, func(a, b idleConnection) int { return cmp.Compare(a.lastUsedEpoch, b.lastUsedEpoch) })
	for index, candidate := range candidates {
		if index <= len(candidates)/32 || candidate.connection.socket.hasReservedDescriptor {
			_ = candidate.connection.close(errIdleConnection)
			closedCount++
		}
	}
	return closedCount
}
