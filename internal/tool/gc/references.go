package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
)

// errDeletionsStopped means that a hold or a recovery leaves open which objects are needed.
var errDeletionsStopped = errors.New("a hold or a recovery stops all deletions")

// deleteUnreferenced is the only function that deletes committed objects. It deletes those of objects that nothing needs, and
// returns them. They were found in the partition at start, under historyID. After any failed check it deletes none.
//
// The order matters. An unreferenced object stays so, and so no hold or new owner that follows the later checks can need it.
func (p *pass) deleteUnreferenced(ctx context.Context, start, historyID uint64, objects []client.ObjectReference) ([]client.ObjectReference, error) {
	checked, err := p.findUnreferenced(ctx, start, historyID, objects)
	if err != nil {
		return nil, err
	}
	// A partition has only the holds that are older than it.
	if err := p.readHolds(ctx); err != nil || p.isStopped(checked) {
		return nil, cmp.Or(err, errDeletionsStopped)
	}
	if err := p.verifyOwner(ctx); err != nil {
		return nil, err
	}
	if err := visitObjects(checked.Objects, func(reference client.ObjectReference) error {
		return p.store.DeleteObject(ctx, object.FormatKey(reference.Inode, reference.ObjectID))
	}); err != nil {
		return nil, err
	}
	p.updateSummary(func(summary *Summary) { summary.DeletedObjectCount += uint64(len(checked.Objects)) })
	return checked.Objects, nil
}

// readHolds adds those of the root's partition to the holds that the managers had at the start of the pass.
func (p *pass) readHolds(ctx context.Context) error {
	state, err := p.listGarbage(ctx, client.RootInode, nil, 1)
	p.reportHolds(state.Holds)
	return err
}

func (p *pass) reportHolds(holds []string) {
	if len(holds) > 0 {
		p.updateSummary(func(summary *Summary) { summary.Holds = mergeHolds(summary.Holds, holds) })
	}
}

// isStopped reports whether the pass has met a hold or an unchecked recovery. state is that of a partition.
func (p *pass) isStopped(state client.GarbageReport) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.summary.Holds)+len(state.Holds) > 0 || p.summary.HasUncheckedRecovery
}

// findUnreferenced returns the state of the partition at start, with those of objects that no file, no entry of the trash and
// no snapshot references at its LeaderTime. It fails with errDeletionsStopped unless the partition still has historyID.
func (p *pass) findUnreferenced(ctx context.Context, start, historyID uint64, objects []client.ObjectReference) (client.GarbageReport, error) {
	// Objects from before a load can have numbers that were unissued when they were listed, and are in a later partition now.
	objectsByStart := groupByPartition(p.partitions, objects)
	var unreferenced []client.ObjectReference
	for otherStart, others := range objectsByStart {
		if otherStart != start {
			checked, err := p.checkReferences(ctx, otherStart, others)
			if err != nil {
				return client.GarbageReport{}, err
			}
			unreferenced = append(unreferenced, checked.Objects...)
		}
	}
	checked, err := p.checkReferences(ctx, start, objectsByStart[start])
	if err == nil && checked.HistoryID != historyID {
		err = fmt.Errorf("the partition has a new history: %w", errDeletionsStopped)
	}
	checked.Objects = append(checked.Objects, unreferenced...)
	return checked, err
}

// checkReferences takes objects that the route gives to the partition at start.
func (p *pass) checkReferences(ctx context.Context, start uint64, objects []client.ObjectReference) (client.GarbageReport, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	checked, err := p.fileSystem.CheckReferences(ctx, start, objects)
	if errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EUCLEAN) {
		return checked, fmt.Errorf("%w: %w", errDeletionsStopped, err)
	} else if err != nil || start != p.partitions[len(p.partitions)-1].Start {
		return checked, err
	}
	// The tail does not answer for the numbers past its allocation limit.
	unissued, err := p.findUnissued(ctx, subtractObjects(objects, checked.Objects))
	checked.Objects = append(checked.Objects, unissued...)
	return checked, err
}

// findUnissued returns those of objects whose inode number the managers have granted to no partition yet.
func (p *pass) findUnissued(ctx context.Context, objects []client.ObjectReference) ([]client.ObjectReference, error) {
	if len(objects) == 0 {
		return nil, nil
	}
	list, err := p.store.Cluster().Admin().ListPartitions(ctx, p.fileSystem.Name())
	if err != nil {
		return nil, err
	}
	if list.FileSystemId != p.fileSystem.ID() {
		return nil, fmt.Errorf("file system %q was replaced: %w", p.fileSystem.Name(), syscall.ESTALE)
	}
	var limit uint64
	for _, info := range list.Partitions {
		limit = max(limit, info.AllocationLimit)
	}
	return slices.DeleteFunc(objects, func(reference client.ObjectReference) bool { return reference.Inode < limit }), nil
}

// groupByPartition returns objects by the start of their partition.
func groupByPartition(partitions []client.Partition, objects []client.ObjectReference) map[uint64][]client.ObjectReference {
	objects = slices.SortedFunc(slices.Values(objects), func(a, b client.ObjectReference) int { return cmp.Compare(a.Inode, b.Inode) })
	objectsByStart := map[uint64][]client.ObjectReference{}
	for _, partition := range slices.Backward(partitions) {
		if index := sort.Search(len(objects), func(index int) bool { return objects[index].Inode >= partition.Start }); index < len(objects) {
			objects, objectsByStart[partition.Start] = objects[:index], objects[index:]
		}
	}
	return objectsByStart
}

// subtractObjects keeps the order of objects.
func subtractObjects(objects, removed []client.ObjectReference) []client.ObjectReference {
	isRemoved := make(map[client.ObjectReference]bool, len(removed))
	for _, reference := range removed {
		isRemoved[reference] = true
	}
	return slices.DeleteFunc(slices.Clone(objects), func(reference client.ObjectReference) bool { return isRemoved[reference] })
}
