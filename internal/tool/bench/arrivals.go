package bench

import (
	"context"
	"sync"
	"time"
)

// An open loop has at most max(minOutstandingLimit, outstandingPerClient × clients) tasks in progress.
// Later arrivals wait, and their first call includes that wait. The minimum keeps the loop of a shard with
// 1,200 frames/s open until a task takes 2 s.
const (
	outstandingPerClient = 16
	minOutstandingLimit  = 2400
)

// runClosedLoop keeps one task per client in progress until loadEnd, and waits for the last.
func (g *generator) runClosedLoop(ctx context.Context) {
	for range g.Clients.Count {
		t := g.newTask(ctx)
		g.running.Go(func() {
			for t.isLoadRunning() {
				g.workload.runTask(t)
			}
		})
	}
	g.running.Wait()
}

// runOpenLoop starts tasks at Poisson arrival times from start to loadEnd. The schedule does not depend
// on the answers. The caller waits for g.running.
func (g *generator) runOpenLoop(ctx context.Context, start time.Duration) error {
	timer, err := g.cluster.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	workers := taskWorkers{limit: make(chan struct{}, max(minOutstandingLimit, outstandingPerClient*g.Clients.Count))}
	defer workers.close()
	// An arrival that is still waiting for a goroutine at this deadline is skipped.
	const gracePeriod = time.Second
	dispatchContext, cancel := context.WithDeadline(ctx, g.epoch.Add(g.loadEnd+gracePeriod))
	defer cancel()

	random := g.newTask(ctx).random
	meanInterval := float64(time.Second) / (g.Rate * g.getClientShare())
	for exactTime := float64(start); ctx.Err() == nil; {
		if exactTime += random.ExpFloat64() * meanInterval; exactTime >= float64(g.loadEnd) {
			return nil
		}
		scheduled := time.Duration(exactTime)
		if err := timer.SleepUntil(ctx, g.epoch.Add(scheduled)); err != nil {
			return err
		}
		if !workers.acquireSlot(dispatchContext) {
			// Its latency is at least the wait so far. Omitting it would improve the quantiles.
			g.recorder.skippedTaskCount.Add(1)
			g.recorder.recordCall(g.workload.operation, scheduled, g.getTime())
			continue
		}
		arrivals := workers.popIdle()
		if arrivals == nil {
			arrivals = make(chan time.Duration, 1)
			t := g.newTask(ctx)
			g.running.Go(func() { t.serveArrivals(&workers, arrivals) })
		}
		arrivals <- scheduled
	}
	return ctx.Err()
}

func (t *task) serveArrivals(workers *taskWorkers, arrivals chan time.Duration) {
	for scheduled := range arrivals {
		t.isScheduled, t.scheduledStart = true, scheduled
		t.workload.runTask(t)
		workers.pushIdle(arrivals)
	}
}

// taskWorkers holds the idle goroutines of an open loop. It reuses the most recent one, whose stack is grown
// and in the CPU's cache.
type taskWorkers struct {
	// limit has one element for each task in progress.
	limit chan struct{}

	mutex    sync.Mutex
	idle     []chan time.Duration
	isClosed bool
}

// acquireSlot waits until another task may start. It returns false if it has to wait after the end of ctx.
func (w *taskWorkers) acquireSlot(ctx context.Context) bool {
	select {
	case w.limit <- struct{}{}:
		return true
	default:
	}
	select {
	case w.limit <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// popIdle returns the channel of an idle goroutine, or nil.
func (w *taskWorkers) popIdle() (arrivals chan time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if last := len(w.idle) - 1; last >= 0 {
		arrivals, w.idle = w.idle[last], w.idle[:last]
	}
	return arrivals
}

// pushIdle releases the slot of the task that has ended.
func (w *taskWorkers) pushIdle(arrivals chan time.Duration) {
	w.mutex.Lock()
	if w.isClosed {
		close(arrivals)
	} else {
		w.idle = append(w.idle, arrivals)
	}
	w.mutex.Unlock()
	<-w.limit
}

// close ends each goroutine as soon as it is idle.
func (w *taskWorkers) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	for _, arrivals := range w.idle {
		close(arrivals)
	}
}
