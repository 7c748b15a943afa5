package scheduling

import (
	"sync/atomic"
	"time"
)

const (
	// activityMemory is how long a request makes its client or its file system count as active.
	activityMemory = time.Second
	// activityResolution lets most requests leave an activity unchanged, so that processors share its cache line.
	activityResolution = activityMemory / 8
)

// activity tells whether none, one or several values of Flow have recently sent a request. It is safe for concurrent use.
type activity[Flow any] struct {
	last atomic.Pointer[Flow]
	// lastAt is the time.Duration of the last request, and otherAt that of the last request of another flow.
	lastAt, otherAt atomic.Int64
}

func isRecent(instant *atomic.Int64, now, limit time.Duration) bool {
	value := time.Duration(instant.Load())
	return value != 0 && now-value < limit
}

func (a *activity[Flow]) observe(flow *Flow, now time.Duration) {
	switch {
	case isRecent(&a.otherAt, now, activityResolution):
	case a.last.Load() != flow:
		a.last.Store(flow)
		a.otherAt.Store(a.lastAt.Swap(int64(now)))
	case !isRecent(&a.lastAt, now, activityResolution/8):
		a.lastAt.Store(int64(now))
	}
}

func (a *activity[Flow]) hasSeveral(now time.Duration) bool {
	return isRecent(&a.otherAt, now, activityMemory)
}

// getLast returns the flow of the last request, or nil if that is not recent.
func (a *activity[Flow]) getLast(now time.Duration) *Flow {
	if !isRecent(&a.lastAt, now, activityMemory) {
		return nil
	}
	return a.last.Load()
}
