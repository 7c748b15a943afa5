package server

import (
	"cmp"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// The bounds on requests in progress have their full size from a memory limit of fullBoundsMemory. Below it
	// they shrink in proportion, down to their size at minBoundsMemory.
	fullBoundsMemory = 8 << 30
	minBoundsMemory  = 128 << 20

	// The queues bound requests by their count. maxLargeRequestBytes bounds the sum of the unanswered ones of
	// clients that exceed largeRequestSize, which take up to eight times as much once decoded.
	largeRequestSize     = 8 << 10
	maxLargeRequestBytes = 32 << 20

	// growthBudgetDivisor: between two checks of its memory, a server admits mutations of this fraction of its
	// limit. A replica also grows by what other leaders admit, and they learn of its state up to three checks
	// late, so the average replica gains up to nine budgets after it has reached exhaustedMemoryPercent.
	growthBudgetDivisor = 256

	// From highMemoryPercent on, the stored results of a server may take this fraction of its limit, at storedResultSize bytes each.
	resultBudgetDivisor = 16
	storedResultSize    = 192
)

// admission keeps what a server takes on before it can react within the memory above exhaustedMemoryPercent.
// See journal/quota-and-memory-limit.md.
type admission struct {
	// Above fairProposalCount or fairWaiterCount, a connection gets no more than rpc.FairShare requests.
	fairProposalCount, fairWaiterCount int64
	maxLargeBytes, maxRetainedBytes    int64
	growthBudget, storedResultBudget   int64

	proposalCount, largeBytes atomic.Int64
	// admittedBytes is the size of the mutations since the last check of the memory.
	admittedBytes atomic.Int64
	// storedResultCount is the sum over all replicas of the server.
	storedResultCount atomic.Int64
	isMemoryHigh      atomic.Bool
}

// newAdmission derives the bounds from a limit in bytes, or from zero for none.
func newAdmission(memoryLimit uint64) *admission {
	memory := int64(min(max(cmp.Or(memoryLimit, 1<<62), minBoundsMemory), 1<<62))
	scale := func(bound int64) int64 { return bound * min(memory, fullBoundsMemory) / fullBoundsMemory }
	return &admission{
		fairProposalCount: scale(multiraft.MaxQueuedProposals / 2), fairWaiterCount: scale(maxWaitingRequests / 2),
		maxLargeBytes: scale(maxLargeRequestBytes), maxRetainedBytes: scale(rpc.MaxRetainedSize),
		growthBudget: memory / growthBudgetDivisor, storedResultBudget: memory / resultBudgetDivisor / storedResultSize,
	}
}

// admitLargeRequest reports whether a request of size bytes fits. release undoes it in both cases.
func (e *exchange) admitLargeRequest(size int) bool {
	a := e.server.admission
	e.largeSize = int64(size)
	return a.largeBytes.Add(e.largeSize) <= a.maxLargeBytes
}

// admitGrowth charges a request of size bytes to the growth budget, and reports whether any was left. The second
// half of the budget is kept for small requests on connections that send little.
func (e *exchange) admitGrowth(size int) bool {
	a := e.server.admission
	admitted := a.admittedBytes.Load()
	if admitted >= a.growthBudget/2 && (admitted >= a.growthBudget || size > largeRequestSize || e.conn.ExceedsFairShare()) {
		return false
	}
	a.admittedBytes.Add(int64(size))
	return true
}

// exceedsFairShare reports whether the server's queues are half full and this connection has more than its
// share of them. The other half is kept for the connections that send little.
func (e *exchange) exceedsFairShare() bool {
	a := e.server.admission
	return e.conn.ExceedsFairShare() && (a.proposalCount.Load() > a.fairProposalCount || e.server.clientWaiters.Load() > a.fairWaiterCount)
}
