package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// CheckDeletedInodes compares the queue of deleted inodes with a finished history, during which nothing drained
// it. After a purge of the trash, the queue must hold each deleted inode that had a layout, with its last layout, and no inode that exists.
// An error that matches client.ErrUnavailable is no violation.
func CheckDeletedInodes(ctx context.Context, fileSystem *client.FileSystem, history *History) error {
	isDeleted := func(number uint64) (bool, error) {
		_, err := fileSystem.StatAt(ctx, number, "")
		if errors.Is(err, syscall.ESTALE) {
			return true, nil
		}
		return false, err
	}
	// An unknown outcome may still delete an inode, so the deletions are observed before the queue is read.
	missing := map[uint64][]string{}
	for number, layouts := range listLastLayouts(history) {
		if deleted, err := isDeleted(number); err != nil {
			return err
		} else if deleted {
			missing[number] = layouts
		}
	}
	if err := fileSystem.PurgeTrash(ctx); errors.Is(err, client.ErrUnknownOutcome) {
		return fmt.Errorf("%w: %s", client.ErrUnavailable, err.Error())
	} else if err != nil {
		return err
	}
	for queued, err := range fileSystem.ListDeleted(ctx) {
		if err != nil {
			return err
		}
		if layouts, isKnown := missing[queued.Inode]; isKnown {
			if !slices.Contains(layouts, string(queued.Layout)) {
				return fmt.Errorf("deleted inode %d has layout %q, expected one of %q", queued.Inode, queued.Layout, layouts)
			}
		} else if deleted, err := isDeleted(queued.Inode); err != nil {
			return err
		} else if !deleted {
			return fmt.Errorf("inode %d exists, but is in the queue of deleted inodes", queued.Inode)
		}
		delete(missing, queued.Inode)
	}
	if len(missing) > 0 {
		return fmt.Errorf("the queue of deleted inodes lacks these inodes and layouts: %v", missing)
	}
	return nil
}

// listLastLayouts returns, for each inode that is known to have a layout, the layouts that may be its last.
func listLastLayouts(history *History) map[uint64][]string {
	layouts := map[uint64][]string{}
	for _, subtree := range history.Subtrees {
		changes := slices.DeleteFunc(slices.Clone(subtree.Operations), func(o *Operation) bool { return o.Input.Kind != KindSetLayout })
		for _, change := range changes {
			number := change.Output.Inode
			if !change.Output.IsSuccess() || slices.ContainsFunc(changes, func(later *Operation) bool {
				return later.Output.Inode == number && later.CallOrder > change.ReturnOrder
			}) {
				continue
			}
			layouts[number] = append(layouts[number], change.Input.Value)
			for _, other := range changes {
				if other.Output.Outcome == OutcomeUnknown {
					layouts[number] = append(layouts[number], other.Input.Value)
				}
			}
		}
	}
	return layouts
}
