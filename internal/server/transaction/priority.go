package transaction

import (
	"cmp"
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// decisionWaitFactor bounds the wait of a locked decision, in durations of its commit.
const decisionWaitFactor = 3

// maxPriorityDelay bounds the delay of a prepare that lets an older mutation of the same name or inode send its own first.
// It is no wait for that mutation, which may need a lost partition.
const maxPriorityDelay = 200 * time.Millisecond

// listContendedKeys returns the name that mutation changes, and its conflict key if it has one.
func (d *Driver) listContendedKeys(mutation *pb.Mutation) []conflictKey {
	keys := []conflictKey{{mutation.Inode, string(mutation.Name)}}
	if key := d.findConflictKey(mutation); key.inode != 0 {
		keys = append(keys, key)
	}
	return keys
}

// hasOlderContender reports whether an older mutation than that of txn is being retried on the same name or inode.
func (d *Driver) hasOlderContender(mutation *pb.Mutation, txn *transaction) bool {
	return d.retries.hasRecords.Load() && d.retries.hasOlderRecord(d.listContendedKeys(mutation), cmp.Or(txn.firstAttemptTime, txn.time))
}

// getFirstAttemptTime returns the lowest firstAttemptTime of the members that have one, or zero.
func (t *transaction) getFirstAttemptTime() (earliest int64) {
	for _, member := range t.members {
		if member.firstAttemptTime != 0 && (earliest == 0 || member.firstAttemptTime < earliest) {
			earliest = member.firstAttemptTime
		}
	}
	return earliest
}

// commitDecision commits the decision of command. If only intents of later transactions lock it, it waits briefly for
// them and commits again. They may be locked by this transaction's intents, and all would otherwise abort each time.
// sent is a prepare as its participant got it, so that both coordinators compare the same times at any cluster version.
func (d *Driver) commitDecision(ctx context.Context, command *pb.PartitionCommand, sent *pb.Prepare) (partition.Outcome, error) {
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
		if order := cmp.Compare(partition.GetPriorityTime(oldest), partition.GetPriorityTime(sent)); order < 0 || order == 0 && oldest.Id.GetCoordinator() < d.partitionID {
			break
		}
		_ = d.replica.WaitForUnlock(ctx, decision.Steps[0].Inode, appliedIndex)
	}
	return outcome, nil
}
