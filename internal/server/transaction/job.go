package transaction

import (
	"context"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

const (
	// maxJoinedRequests bounds the repeated requests that wait for one job.
	maxJoinedRequests = 64
	// jobIdleTimeout ends a job that has had no request for that long. A client repeats one after 10 s, or after 20 s while the
	// server announces a backlog.
	jobIdleTimeout = 25 * time.Second
)

// job is the executor's work on one mutation. A request that repeats the mutation joins it, and gets the same response.
type job struct {
	joined          []multiraft.Proposal
	lastRequestTime time.Time
}

// jobTable has the running jobs. Its mutex is a leaf, and guards their fields.
type jobTable struct {
	mutex sync.Mutex
	jobs  map[operationID]*job
}

// joinJob reports whether another request of mutation has a job, which then completes its proposal. Otherwise mutation has the job.
func (x *Executor) joinJob(mutation *Mutation) bool {
	if mutation.job != nil {
		return false
	}
	t, id := &x.jobs, getMutationID(mutation.Command.Session)
	t.mutex.Lock()
	running := t.jobs[id]
	isFull := running != nil && len(running.joined) == maxJoinedRequests
	switch {
	case running == nil:
		if t.jobs == nil {
			t.jobs = map[operationID]*job{}
		}
		mutation.job = &job{lastRequestTime: time.Now()}
		t.jobs[id] = mutation.job
	case !isFull:
		running.joined, running.lastRequestTime = append(running.joined, mutation.Proposal), time.Now()
	}
	t.mutex.Unlock()
	if isFull {
		mutation.Proposal.Fail(multiraft.ErrOverloaded)
	}
	return running != nil
}

// endJob appends the proposals of all requests of the job of mutation.
func (t *jobTable) endJob(proposals []multiraft.Proposal, mutation *Mutation) []multiraft.Proposal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.jobs, getMutationID(mutation.Command.Session)); len(t.jobs) == 0 {
		t.jobs = nil
	}
	proposals, mutation.job = append(append(proposals, mutation.Proposal), mutation.job.joined...), nil
	return proposals
}

// completeJobs delivers the final outcome of each plan.
func (x *Executor) completeJobs(plans []*plan, getOutcome func(*plan) partition.Outcome) {
	proposals, outcomes := make([]multiraft.Proposal, 0, len(plans)), make([]partition.Outcome, 0, len(plans))
	for _, p := range plans {
		for proposals = x.jobs.endJob(proposals, p.Mutation); len(outcomes) < len(proposals); {
			outcomes = append(outcomes, getOutcome(p))
		}
	}
	x.replica.CompleteProposals(proposals, outcomes)
}

func (x *Executor) failJobs(err error, plans ...*plan) {
	for _, p := range plans {
		for _, proposal := range x.jobs.endJob(nil, p.Mutation) {
			proposal.Fail(err)
		}
	}
}

// cancelWhenIdle returns a context that also ends jobIdleTimeout after the last request of watched, so that the mutation of a
// client that has gone starts no further step.
func (t *jobTable) cancelWhenIdle(ctx context.Context, watched *job) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	var timer *time.Timer
	t.mutex.Lock()
	defer t.mutex.Unlock()
	timer = time.AfterFunc(jobIdleTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if remaining := jobIdleTimeout - time.Since(watched.lastRequestTime); remaining > 0 && ctx.Err() == nil {
			timer.Reset(remaining)
		} else {
			cancel()
		}
	})
	return ctx, func() {
		cancel()
		timer.Stop()
	}
}
