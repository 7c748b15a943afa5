package transaction

import (
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A freeze refuses every step of a transaction, but waits for none. So the step is repeated after it, and the transaction keeps
// its intents. It could otherwise finish only if all its commits fitted between two cuts.

// maxFreezeWait leaves the rest of a coordinator's slowCallTimeout for the commits.
const maxFreezeWait = slowCallTimeout / 2

func (x *Executor) getRemainingFreeze() (remaining time.Duration) {
	x.inspect(func(state *partition.Partition) { remaining = state.GetRemainingFreeze(x.now().UnixNano()) })
	return remaining
}

// repeatAfterFreeze proposes a prepare, a decision or a resolve again for as long as its outcome shows a freeze, and ctx lasts.
func (x *Executor) repeatAfterFreeze(ctx context.Context, command *pb.PartitionCommand, outcome partition.Outcome) (_ partition.Outcome, err error) {
	for term := x.replica.GetServingTerm(); err == nil && outcome.IsFrozen && ctx.Err() == nil && x.replica.GetServingTerm() == term; {
		applied := x.replica.GetApplySignal()
		if remaining := x.getRemainingFreeze(); remaining > 0 {
			waitForSignal(ctx, applied, remaining)
		} else {
			outcome, err = x.replica.Commit(command)
		}
	}
	return outcome, err
}

// ResumeAfterFreeze is repeatAfterFreeze for the request of a coordinator, whose own ctx is too short for a freeze.
func (x *Executor) ResumeAfterFreeze(ctx context.Context, command *pb.PartitionCommand, outcome partition.Outcome) (partition.Outcome, error) {
	if !outcome.IsFrozen {
		return outcome, nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxFreezeWait)
	defer cancel()
	return x.repeatAfterFreeze(ctx, command, outcome)
}
