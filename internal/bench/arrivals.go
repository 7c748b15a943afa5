package bench

import (
	"context"
	"time"
)

// An open loop has at most max(minOutstandingLimit, outstandingPerClient × clients) tasks in progress.
// Later arrivals wait, and their first call includes that wait.
const (
	outstandingPerClient = 16
	minOutstandingLimit  = 1024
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
	arrivals := make(chan time.Duration)
	defer close(arrivals)
	// An arrival that is still waiting for a goroutine at this deadline is skipped.
	const gracePeriod = time.Second
	dispatchContext, cancel := context.WithDeadline(ctx, g.epoch.Add(g.loadEnd+gracePeriod))
	defer cancel()

	random := g.newTask(ctx).random
	meanInterval := float64(time.Second) / (g.Rate * g.getClientShare())
	remainingGoroutines := max(minOutstandingLimit, outstandingPerClient*g.Clients.Count)
	for exactTime := float64(start); ctx.Err() == nil; {
		if exactTime += random.ExpFloat64() * meanInterval; exactTime >= float64(g.loadEnd) {
			return nil
		}
		scheduled := time.Duration(exactTime)
		if err := timer.SleepUntil(ctx, g.epoch.Add(scheduled)); err != nil {
			return err
		}
		select {
		case arrivals <- scheduled:
			continue
		default:
		}
		if remainingGoroutines > 0 {
			remainingGoroutines--
			t := g.newTask(ctx)
			g.running.Go(func() { t.serveArrivals(scheduled, arrivals) })
			continue
		}
		select {
		case arrivals <- scheduled:
		case <-dispatchContext.Done():
			// Its latency is at least the wait so far. Omitting it would improve the quantiles.
			g.recorder.skippedTaskCount.Add(1)
			g.recorder.recordCall(g.workload.operation, scheduled, g.getTime())
		}
	}
	return ctx.Err()
}

func (t *task) serveArrivals(first time.Duration, arrivals <-chan time.Duration) {
	for scheduled, isOpen := first, true; isOpen; scheduled, isOpen = <-arrivals {
		t.isScheduled, t.scheduledStart = true, scheduled
		t.workload.runTask(t)
	}
}
