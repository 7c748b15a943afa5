package server

import (
	"context"
	"sync"
	"sync/atomic"
)

// taskGroup runs goroutines that end with the server.
type taskGroup struct {
	ctx    context.Context
	cancel context.CancelFunc

	mutex     sync.RWMutex
	isStopped bool
	running   sync.WaitGroup
}

func (g *taskGroup) start(ctx context.Context) { g.ctx, g.cancel = context.WithCancel(ctx) }

// spawn runs task, unless the server has stopped.
func (g *taskGroup) spawn(task func(context.Context)) { g.trySpawn(task) }

func (g *taskGroup) trySpawn(task func(context.Context)) bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if !g.isStopped {
		g.running.Go(func() { task(g.ctx) })
	}
	return !g.isStopped
}

// spawnWaiter runs a request that may wait for up to waitTimeout, and reports whether waiterCount was below its bound.
func (g *taskGroup) spawnWaiter(waiterCount *atomic.Int64, task func(context.Context)) bool {
	return g.spawnCounted(waiterCount, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, waitTimeout)
		defer cancel()
		task(ctx)
	})
}

// SpawnMutation implements transaction.Replica.
func (r *replica) SpawnMutation(task func(context.Context)) bool {
	return r.server.tasks.spawnCounted(&r.server.clientWaiters, task)
}

// spawnCounted is spawnWaiter without the timeout.
func (g *taskGroup) spawnCounted(waiterCount *atomic.Int64, task func(context.Context)) bool {
	isSpawned := waiterCount.Add(1) <= maxWaitingRequests && g.trySpawn(func(ctx context.Context) {
		defer waiterCount.Add(-1)
		task(ctx)
	})
	if !isSpawned {
		waiterCount.Add(-1)
	}
	return isSpawned
}

func (g *taskGroup) wait() {
	g.mutex.Lock()
	g.isStopped = true
	g.mutex.Unlock()
	g.running.Wait()
}

// pool is a typed sync.Pool.
type pool[Value any] struct{ values sync.Pool }

func (p *pool[Value]) get() *Value {
	if value, isReused := p.values.Get().(*Value); isReused {
		return value
	}
	return new(Value)
}

func (p *pool[Value]) put(value *Value) { p.values.Put(value) }

// broadcast wakes the goroutines that wait for an event. It costs one load while there are none.
type broadcast struct{ signal atomic.Pointer[chan struct{}] }

// getSignal returns a channel that the next notify closes.
func (b *broadcast) getSignal() <-chan struct{} {
	for {
		if current := b.signal.Load(); current != nil {
			return *current
		}
		created := make(chan struct{})
		b.signal.CompareAndSwap(nil, &created)
	}
}

func (b *broadcast) notify() {
	if current := b.signal.Load(); current != nil && b.signal.CompareAndSwap(current, nil) {
		close(*current)
	}
}

func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
