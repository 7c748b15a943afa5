package mount

import (
	"sync/atomic"
	"time"
)

const (
	// spinDuration outlasts the wake-up of a caller and its next request.
	spinDuration    = 50 * time.Microsecond
	maxSpinnerCount = 4
	// A spin that finds a request earns one credit, and any other costs failedSpinCost.
	maxSpinCredit, failedSpinCost = 32, 4
	// spinProbePeriod is the number of refusals after which a worker spins without credit.
	spinProbePeriod = 64
)

// spinner decides whether a worker repeats its read of the device before it sleeps. Within a path the next request follows after
// a few microseconds, unless the caller has to wait for a processor. So spins continue only while most of them succeed.
type spinner struct {
	activeCount, credit, refusalCount atomic.Int32
}

// spin calls read until that returns true, for at most spinDuration, unless limit workers already do.
func (s *spinner) spin(limit int32, read func() bool) {
	if s.activeCount.Load() >= min(limit, maxSpinnerCount) || s.credit.Load() <= 0 && s.refusalCount.Add(1)%spinProbePeriod != 0 {
		return
	}
	s.activeCount.Add(1)
	defer s.activeCount.Add(-1)
	for startedAt := time.Now(); time.Since(startedAt) < spinDuration; {
		if read() {
			s.credit.Store(min(s.credit.Load()+1, maxSpinCredit))
			return
		}
	}
	s.credit.Store(max(s.credit.Load()-failedSpinCost, 0))
}
