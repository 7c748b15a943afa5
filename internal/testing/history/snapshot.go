package history

import (
	"context"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const (
	// snapshotTarget is the Operation.Target of a snapshot, which no client of the workload takes.
	snapshotTarget = -1
	// snapshotBurstCount prolongs a burst during a snapshot, which would otherwise copy an idle file system.
	snapshotBurstCount = 150
)

// Snapshot is the interval in which a copy of the file system was taken.
type Snapshot struct {
	interval Operation
	// subtrees existed before the interval.
	subtrees []*activeSubtree
}

// TakeSnapshot calls take, which copies the file system at one instant. It may be called during Run.
func (w *Workload) TakeSnapshot(take func() error) (*Snapshot, error) {
	snapshot := &Snapshot{subtrees: w.listSubtrees(), interval: Operation{Target: snapshotTarget}}
	snapshot.interval.CallOrder, snapshot.interval.CallTime = w.takeTimestamp()
	w.skippedPauseBudget.Store(snapshotBurstCount)
	err := take()
	w.skippedPauseBudget.Store(0)
	snapshot.interval.ReturnOrder, snapshot.interval.ReturnTime = w.takeTimestamp()
	return snapshot, err
}

// RecordSnapshot reads every subtree from restored, which serves the copy, and records each as one atomic
// operation within the interval of snapshot. It fails when ctx ends.
func (w *Workload) RecordSnapshot(ctx context.Context, snapshot *Snapshot, restored Target) error {
	var group errgroup.Group
	group.SetLimit(finalReadParallelism)
	for _, subtree := range snapshot.subtrees {
		group.Go(func() error {
			operation := snapshot.interval
			operation.Input, operation.Output = Input{Kind: KindSnapshot}, Output{Outcome: OutcomeDone}
			reader := treeReader{ctx: ctx, readsLayouts: true, execute: func(input Input) Output {
				output := restored.Execute(ctx, []Input{input})[0]
				if output.Outcome != OutcomeUnavailable {
					operation.Output.Reads = append(operation.Output.Reads, SnapshotRead{input, output})
				}
				return output
			}}
			if reader.readInode("/"+subtree.Name, syscall.S_IFDIR); reader.err != nil {
				return reader.err
			}
			w.mutex.Lock()
			defer w.mutex.Unlock()
			subtree.addOperation(&operation)
			return nil
		})
	}
	return group.Wait()
}

func (w *Workload) listSubtrees() []*activeSubtree {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.subtrees)
}

// expectReads requires that every read of a snapshot has the result that it would have in a.tree.
func (a *action) expectReads() {
	for _, read := range a.reads {
		position, errno := cursor{call: read, node: rootID}, syscall.Errno(0)
		for errno == 0 && position.isWalking() {
			position, errno = position.advance(a.tree)
		}
		for index := 0; errno == 0 && index < read.actionCount; index++ {
			part := action{model: a.model, call: read, tree: a.tree, index: index, source: position.node}
			errno = part.execute()
			a.expect(!part.hasMismatch)
		}
		if a.expect(read.Output.Outcome == OutcomeDone && read.Output.Errno == errno); a.hasMismatch {
			return
		}
	}
}
