package scheduling

import "time"

const (
	// maxReadDelay is the wait of a request in its socket from which the server reads before it starts more requests.
	maxReadDelay = 100 * time.Millisecond
	// A batch shrinks at a lag above maxBatchLag, down to minBatchSize, and grows without one. Its requests share syncs, confirmations
	// and writes, so small batches would lower the capacity of a server just when it lacks some.
	maxBatchLag  = 50 * time.Millisecond
	minBatchSize = 128
	// While the sockets are behind, a request starts for every arrivalsPerStart that are read.
	arrivalsPerStart = 2
)

// throttle starts at most one batch of requests per tick while a server has more than it can execute. The backlog then moves from the
// sockets to the scheduler's queues, where it is ordered by age and delays no ping, probe or request of a peer.
type throttle struct {
	// batchSize and remaining, its unused part, are counts of requests.
	batchSize, remaining int
	// arrivalCount is the number of requests since the last batch. isReadingLate describes the last request since the last tick.
	arrivalCount  int
	isReadingLate bool
}

func (t *throttle) recordArrival(readDelay time.Duration) {
	t.arrivalCount, t.isReadingLate = t.arrivalCount+1, readDelay > maxReadDelay
}

// refill begins a tick, and reports whether the throttle is still needed.
func (t *throttle) refill(lag time.Duration) (isNeeded bool) {
	isReadingLate := t.isReadingLate
	isNeeded, t.isReadingLate = isReadingLate || t.remaining <= 0, false
	if isReadingLate || lag > maxBatchLag {
		t.batchSize -= t.batchSize / shrinkDivisor
	} else {
		t.batchSize += t.batchSize / shrinkDivisor
	}
	if t.batchSize = max(t.batchSize, minBatchSize); isReadingLate && t.arrivalCount < arrivalsPerStart*t.batchSize {
		t.remaining = 0
	} else {
		t.remaining, t.arrivalCount = t.batchSize, 0
	}
	return isNeeded
}
