// Package ratelimit delays the requests of the hosts that have a limit.
//
// A limit is for the whole cluster. Each server has a token bucket per host, whose rate is the limit divided by a number that
// the managers derive every second from the utilization of all buckets (clientrule.GetDivisors). Requests beyond the rate wait
// in order, since after a refusal the callers that were served would take the next tokens too. See journal/client-control.md.
package ratelimit

import (
	"context"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// MaxDelay is the longest wait of a request. It is half the time for which a client waits for a slow leader.
	MaxDelay = 5 * time.Second
	// burstDuration is the capacity of a bucket, as a time at its rate.
	burstDuration = 250 * time.Millisecond
	// minSampleDuration is the shortest time over which a utilization is measured.
	minSampleDuration = 500 * time.Millisecond
	// The waiting requests are examined at intervals between these bounds, so that they follow a changed rate.
	minDrainInterval, maxDrainInterval = time.Millisecond, 100 * time.Millisecond
)

// Job is a request. The Table calls one of its methods once, without a lock. isDelayed is false if it has not waited.
type Job interface {
	Admit(isDelayed bool)
	Reject()
}

// Config connects a Table to its server.
type Config struct {
	Clock clock.Clock
	// MaxWaitingCount bounds the waiting requests of all hosts.
	MaxWaitingCount int
	// Spawn runs task on a goroutine, with a context that ends when the server stops.
	Spawn func(task func(context.Context))
}

// Table holds the buckets of one server. It is safe for concurrent use.
type Table struct {
	config Config

	mutex        sync.Mutex
	buckets      map[string]*bucket
	divisors     map[string]float32
	waitingCount int
}

type waiter struct {
	job      Job
	cost     float64
	queuedAt time.Duration
}

type bucket struct {
	limit uint32
	// A request starts while tokens is not negative, so any cost fits. rate is in tokens per second.
	rate, tokens float64
	refilledAt   time.Duration
	waiters      []waiter
	waitingCost  float64
	// isDraining is set while a goroutine serves waiters.
	isDraining bool
	// busyTime is the time since sampledAt in which the bucket was not full. utilization is that fraction for the last sample.
	busyTime, sampledAt time.Duration
	utilization         float32
}

// New returns a Table without buckets.
func New(config Config) *Table { return &Table{config: config, buckets: map[string]*bucket{}} }

func (b *bucket) getCapacity() float64 { return b.rate * burstDuration.Seconds() }

func (b *bucket) refill(now time.Duration) {
	added := max(min(b.rate*(now-b.refilledAt).Seconds(), b.getCapacity()-b.tokens), 0)
	b.tokens, b.refilledAt = b.tokens+added, now
	b.busyTime += time.Duration(added / b.rate * float64(time.Second))
}

// setRate keeps a debt, and otherwise the fraction to which the bucket is filled, since a refill counts as utilization.
func (b *bucket) setRate(limit uint32, divisor float32) {
	rate := float64(limit) / float64(max(divisor, 1))
	if b.tokens > 0 {
		b.tokens *= rate / b.rate
	}
	b.limit, b.rate = limit, rate
}

// Submit admits or rejects a request that counts as cost requests, now or later. The limit of rule must not be zero. A request
// that lacks mayWait is rejected instead of delayed.
func (t *Table) Submit(job Job, rule *pb.ClientRule, cost int, mayWait bool) {
	t.mutex.Lock()
	now, b := t.config.Clock.Now(), t.buckets[rule.Host]
	if b == nil {
		b = &bucket{refilledAt: now, sampledAt: now}
		b.setRate(rule.RequestsPerSecond, t.divisors[rule.Host])
		b.tokens, t.buckets[rule.Host] = b.getCapacity(), b
	}
	if b.refill(now); b.limit != rule.RequestsPerSecond {
		b.setRate(rule.RequestsPerSecond, t.divisors[rule.Host])
	}
	switch {
	case !b.isDraining && b.tokens >= 0:
		b.tokens -= float64(cost)
		t.mutex.Unlock()
		job.Admit(false)
	case !mayWait || t.waitingCount >= t.config.MaxWaitingCount || b.waitingCost-b.tokens > b.rate*MaxDelay.Seconds():
		t.mutex.Unlock()
		job.Reject()
	default:
		b.waiters, b.waitingCost = append(b.waiters, waiter{job, float64(cost), now}), b.waitingCost+float64(cost)
		t.waitingCount++
		wasDraining := b.isDraining
		b.isDraining = true
		t.mutex.Unlock()
		if !wasDraining {
			t.config.Spawn(func(ctx context.Context) { t.drainBucket(ctx, b) })
		}
	}
}

// GetDebt returns the time that the requests which host has had admitted still take at its rate.
func (t *Table) GetDebt(host string) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if b := t.buckets[host]; b != nil && b.tokens < 0 {
		return time.Duration(-b.tokens / b.rate * float64(time.Second))
	}
	return 0
}

// drainBucket serves the waiters of b until none is left.
func (t *Table) drainBucket(ctx context.Context, b *bucket) {
	for {
		t.mutex.Lock()
		if b.isDraining = len(b.waiters) > 0; !b.isDraining {
			t.mutex.Unlock()
			return
		}
		now, first := t.config.Clock.Now(), b.waiters[0]
		b.refill(now)
		isAdmitted := b.tokens >= 0
		if !isAdmitted && now-first.queuedAt < MaxDelay && ctx.Err() == nil {
			delay := time.Duration(min(-b.tokens/b.rate, maxDrainInterval.Seconds()) * float64(time.Second))
			t.mutex.Unlock()
			_ = clock.Sleep(ctx, max(delay, minDrainInterval)) // The next iteration checks ctx.
			continue
		}
		b.waiters[0], b.waiters, b.waitingCost = waiter{}, b.waiters[1:], b.waitingCost-first.cost
		if t.waitingCount--; isAdmitted {
			b.tokens -= first.cost
		}
		t.mutex.Unlock()
		if isAdmitted {
			first.job.Admit(true)
		} else {
			first.job.Reject()
		}
	}
}

// SampleUtilizations returns ServerHeartbeat.LimitUtilizations, and drops the buckets that have stayed full.
func (t *Table) SampleUtilizations() map[string]float32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, utilizations := t.config.Clock.Now(), map[string]float32{}
	for host, b := range t.buckets {
		if b.refill(now); now-b.sampledAt >= minSampleDuration {
			if b.busyTime == 0 && !b.isDraining && b.tokens >= b.getCapacity() {
				delete(t.buckets, host)
			}
			b.utilization, b.busyTime, b.sampledAt = float32(b.busyTime)/float32(now-b.sampledAt), 0, now
		}
		if b.utilization > 0 {
			utilizations[host] = b.utilization
		}
	}
	return utilizations
}

// SetDivisors changes the rates. The divisor of an absent host is 1.
func (t *Table) SetDivisors(byHost map[string]float32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.divisors = byHost
	for host, b := range t.buckets {
		b.refill(t.config.Clock.Now())
		b.setRate(b.limit, t.divisors[host])
	}
}
