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
// the cost of collecting and sorting is shared by many new connections.
func evictConnections(candidates []idleConnection) (closedCount int) {
	slices.SortFunc(candidates, func(a, b idleConnection) int { return cmp.Compare(a.lastUsedEpoch, b.lastUsedEpoch) })
	closedCount = (len(candidates) + 31) / 32
	for _, candidate := range candidates[:closedCount] {
		_ = candidate.connection.close(errIdleConnection)
	}
	return closedCount
}
