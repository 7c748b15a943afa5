package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// syncPacer starts the syncs of the store at the end of a cycle of the event loop, and Policy.SyncInterval apart.
type syncPacer struct {
	host  *Host
	timer cycleTimer
	task  rpc.Task
	// startedAt is the time.Duration at which the last held sync was released.
	startedAt atomic.Int64
}

func (p *syncPacer) initialize(h *Host) {
	p.host, p.task = h, rpc.Task{Run: p.releaseSync, Phase: rpc.PhaseSync}
	p.timer.initialize(h.config.Transport, func() {
		if !h.config.Transport.Defer(&p.task) {
			p.releaseSync()
		}
	})
}

// holdSync is the argument of Store.SetSyncGate.
func (p *syncPacer) holdSync() bool {
	transport := p.host.config.Transport
	interval := transport.GetBatchingPolicy().SyncInterval
	if interval == 0 {
		return false
	}
	delay := time.Duration(p.startedAt.Load()) + interval - p.host.getTime()
	if delay > 0 || !transport.Defer(&p.task) {
		p.timer.start(min(delay, interval))
	}
	return true
}

func (p *syncPacer) releaseSync() {
	p.startedAt.Store(int64(p.host.getTime()))
	p.host.store.ReleaseSync()
}
