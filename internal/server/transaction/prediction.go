package transaction

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A rename into another partition reads the new parent and the new name, and its prepare checks both again. So it can skip the
// read, and assume that the parent is as it last was and that the name is absent. A wrong prediction costs one commit.
// See journal/transaction-batching.md.

const (
	maxPredictedParents = 64
	// Each failed prediction multiplies the run of absent names that the next needs by distrustFactor, up to maxRequiredRun.
	distrustFactor = 8
	maxRequiredRun = 4096
)

// predictor holds the directories of other partitions that renames have recently read. Its mutex is a leaf.
type predictor struct {
	mutex   sync.Mutex
	parents map[uint64]*pb.Fetched
	// absentRun counts the consecutive reads that have found their new name absent.
	absentRun, requiredRun int
}

// observeReads takes what a rename has fetched.
func (p *predictor) observeReads(mutation *pb.Mutation, reads prefetchedReads) {
	if mutation.Kind != pb.MutationKind_MUTATION_KIND_RENAME || len(reads.keys) != 2 || reads.keys[0].Parent != mutation.NewParent {
		return
	}
	parent, dentry := reads.results[0], reads.results[1]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if parent.IsUnavailable || dentry.IsUnavailable || dentry.Inode != 0 {
		p.absentRun = 0
		return
	}
	if p.parents == nil || len(p.parents) == maxPredictedParents && p.parents[mutation.NewParent] == nil {
		p.parents = map[uint64]*pb.Fetched{}
	}
	p.parents[mutation.NewParent], p.absentRun = parent, p.absentRun+1
}

// observeFailure takes a conflict of a transaction with predicted reads.
func (p *predictor) observeFailure() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.parents != nil {
		p.parents, p.absentRun, p.requiredRun = nil, 0, min(max(p.requiredRun, 1)*distrustFactor, maxRequiredRun)
	}
}

// predictReads returns the zero value unless it has a prediction for mutation.
func (p *predictor) predictReads(mutation *pb.Mutation) prefetchedReads {
	if mutation.Kind != pb.MutationKind_MUTATION_KIND_RENAME || mutation.Flags == unix.RENAME_EXCHANGE {
		return prefetchedReads{}
	}
	p.mutex.Lock()
	parent, isTrusted := p.parents[mutation.NewParent], p.absentRun > p.requiredRun
	p.mutex.Unlock()
	// No prepare checks a generation, and that of a number which has not been issued still changes.
	if parent == nil || !isTrusted || mutation.OperandGeneration != 0 && mutation.OperandGeneration != parent.Generation {
		return prefetchedReads{}
	}
	keys := &[...]pb.LeaseKey{{Parent: mutation.NewParent}, {Parent: mutation.NewParent, Name: mutation.NewName}}
	return prefetchedReads{[]*pb.LeaseKey{&keys[0], &keys[1]}, []*pb.Fetched{parent, absentDentry}}
}

var absentDentry = new(pb.Fetched)

// buildFirstPlan is buildPlan for a caller that must not wait. It uses predicted reads if they give a plan for a batch.
func (x *Executor) buildFirstPlan(p *plan) error {
	if p.submissionCount == 0 {
		if p.prefetched = x.predictor.predictReads(p.Command.Mutation); p.prefetched.keys != nil {
			err := x.buildPlan(getCanceledContext(), p)
			p.prefetched = prefetchedReads{}
			if p.isPredicted = err == nil && len(p.shares) == 1 && p.planner.Result.Errno == 0; p.isPredicted {
				return nil
			}
		}
	}
	return x.buildPlan(getCanceledContext(), p)
}
