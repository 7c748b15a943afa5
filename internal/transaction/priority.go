package transaction

import (
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/partition"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// decisionWaitFactor bounds the wait of a locked decision, in durations of its commit.
const decisionWaitFactor = 3

// commitDecision commits the decision of command. If only intents of later transactions lock it, it waits briefly for
// them and commits again. They may be locked by this transaction's intents, and all would otherwise abort each time.
func (d *Driver) commitDecision(ctx context.Context, command *pb.PartitionCommand) (partition.Outcome, error) {
	decision, startTime := command.Decision, time.Now()
	outcome, err := d.replica.Commit(command)
	if err != nil || outcome.Disposition != partition.Locked {
		return outcome, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), min(decisionWaitFactor*time.Since(startTime), slowPrepareTimeout))
	defer cancel()
	for ctx.Err() == nil && d.replica.GetServingTerm() != 0 {
		var oldest *pb.Prepare
		appliedIndex := d.replica.GetAppliedIndex()
		d.inspect(func(state *partition.Partition) { oldest = state.FindOldestConflict(decision.Steps) })
		if oldest == nil {
			return d.replica.Commit(command)
		}
		if oldest.Time < decision.Time || oldest.Time == decision.Time && oldest.Id.GetCoordinator() < d.partitionID {
			break
		}
		_ = d.replica.WaitForUnlock(ctx, decision.Steps[0].Inode, appliedIndex)
	}
	return outcome, nil
}
