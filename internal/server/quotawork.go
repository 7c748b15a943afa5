package server

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

const (
	// maxRunningQuotaWork bounds the audits, and the checks, of one partition. A waiting call starts a further one later.
	maxRunningQuotaWork = 256
	// findingRetention exceeds the backoff of a client whose call waits for the finding.
	findingRetention = 5 * time.Second
	// failedWorkDelay separates a failed audit or check from the next.
	failedWorkDelay = 50 * time.Millisecond
	// serialCounterBits leaves the higher bits of a serial to the term.
	serialCounterBits = 40
)

// quotaWork is the leader's state of the audits and checks of version 4. The calls that wait start them, and share them.
type quotaWork struct {
	audits, checks findingTable
	serialCount    atomic.Uint64
	// ended signals the end of each audit and of each check.
	ended broadcast
}

// takeSerial orders the arrivals of calls and the starts of audits and checks, also among the leaders of a partition.
func (w *quotaWork) takeSerial(term uint64) uint64 {
	return term<<serialCounterBits + w.serialCount.Add(1)
}

func (w *quotaWork) isRunning() bool { return w.audits.isRunning() || w.checks.isRunning() }

func (w *quotaWork) getFindings(arrivalSerial uint64) namespace.Findings {
	return namespace.Findings{
		GetAudit: func(directory uint64) *namespace.Finding { return w.audits.get(directory, arrivalSerial).finding },
		GetCheck: func(directory uint64) *namespace.Finding { return w.checks.get(directory, arrivalSerial).finding },
	}
}

// findingTable has at most one running audit or check for each directory, and the last result. Its mutex is a leaf.
type findingTable struct {
	mutex   sync.Mutex
	running map[uint64]struct{}
	results map[uint64]workResult
}

type workResult struct {
	finding            *namespace.Finding
	startSerial        uint64
	startTime, endTime time.Duration
}

// get returns the zero value unless the result has started after arrivalSerial.
func (t *findingTable) get(directory, arrivalSerial uint64) workResult {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if result := t.results[directory]; result.startSerial > arrivalSerial {
		return result
	}
	return workResult{}
}

func (t *findingTable) isRunning() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.running) > 0
}

func (t *findingTable) begin(directory uint64) (isStarted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isRunning := t.running[directory]; isRunning || len(t.running) == maxRunningQuotaWork {
		return false
	}
	putInMap(&t.running, directory, struct{}{})
	return true
}

func (t *findingTable) end(directory uint64, result workResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.running, directory)
	maps.DeleteFunc(t.results, func(_ uint64, earlier workResult) bool { return result.endTime-earlier.endTime > findingRetention })
	putInMap(&t.results, directory, result)
}

// DecideQuota implements transaction.Replica. A replica that does not lead leaves the answer to the next proposal.
func (r *replica) DecideQuota(wait *partition.QuotaWait) (decision namespace.Decision) {
	work, term := &r.usage.work, r.GetServingTerm()
	if term == 0 {
		return decision
	}
	if wait.ArrivalSerial == 0 {
		wait.ArrivalSerial = work.takeSerial(term)
	}
	r.Inspect(func(state *partition.Partition) {
		decision = state.GetTables().DecideGrowth(wait.Directory, wait.Growth.Usage, work.getFindings(wait.ArrivalSerial))
	})
	r.startQuotaWork(term, wait.ArrivalSerial, decision)
	return decision
}

// startQuotaWork starts the audits and checks of decision that are not running. It does not block.
func (r *replica) startQuotaWork(term, arrivalSerial uint64, decision namespace.Decision) {
	work := &r.usage.work
	for _, directory := range decision.Audits {
		// The call has had its audit, and the decreases that it met have left the bound too low.
		if last := work.audits.get(directory, arrivalSerial); last.finding != nil {
			r.usage.pauses.begin(directory, r.server.clock.Now(), getMovePause(last.endTime-last.startTime))
		}
		r.runQuotaWork(&work.audits, term, directory, func(ctx context.Context) (*namespace.Finding, error) { return r.runAudit(ctx, directory) })
	}
	for _, directory := range decision.Checks {
		r.runQuotaWork(&work.checks, term, directory, func(ctx context.Context) (*namespace.Finding, error) { return r.runCheck(ctx, term, directory) })
	}
}

// confirmTerm fails unless the replica still leads in term. The flushes of a deposed leader's audit succeed at its successor, and
// its own tables can lack their decreases.
func (r *replica) confirmTerm(ctx context.Context, term uint64) error {
	ctx, cancel := context.WithTimeout(ctx, usageCallTimeout)
	defer cancel()
	if err := r.WaitReadBarrier(ctx); err != nil {
		return err
	}
	if r.GetServingTerm() != term {
		return multiraft.ErrNotLeader
	}
	return nil
}

func (r *replica) runQuotaWork(table *findingTable, term, directory uint64, run func(context.Context) (*namespace.Finding, error)) {
	if !table.begin(directory) {
		return
	}
	r.server.tasks.spawn(func(ctx context.Context) {
		result := workResult{startSerial: r.usage.work.takeSerial(term), startTime: r.server.clock.Now()}
		finding, err := run(ctx)
		if err == nil {
			err = r.confirmTerm(ctx, term)
		}
		if err == nil {
			result.finding = finding
		} else {
			r.server.node.Logger.Warn("cannot confirm the quotas of a directory", "partition", r.group.ID(), "directory", directory, "error", err)
			_ = clock.Sleep(ctx, failedWorkDelay)
		}
		result.endTime = r.server.clock.Now()
		table.end(directory, result)
		r.usage.work.ended.notify()
	})
}
