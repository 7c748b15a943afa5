package multiraft

import (
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// getTime is the clock of batching and of round trips. Unlike clock.System it needs no system call, and its origin differs.
func (h *Host) getTime() time.Duration {
	if _, isSystem := h.clock.(clock.System); isSystem {
		return time.Since(h.createdAt)
	}
	return h.clock.Now()
}

// cycleTimer calls a function at the start of a cycle of a paced event loop, which wakes no thread. Otherwise it uses a
// timer of the runtime. The function must not block, and may be called early, repeatedly and concurrently.
type cycleTimer struct {
	transport *rpc.Transport
	task      rpc.Task

	mutex sync.Mutex
	timer *time.Timer
}

func (t *cycleTimer) initialize(transport *rpc.Transport, run func()) {
	t.transport, t.task.Run = transport, run
}

// start requests a call after delay. The caller ensures that no earlier one is still required.
func (t *cycleTimer) start(delay time.Duration) {
	if t.transport.GetBatchingPolicy().IsPaced() && t.transport.PostAfter(&t.task, delay) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.timer == nil {
		t.timer = time.AfterFunc(delay, t.task.Run)
	} else {
		t.timer.Reset(delay)
	}
}
