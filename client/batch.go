package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// statBatchRoundCount is 2 because a partition may refuse a name condition once although the name is intact.
const statBatchRoundCount = 2

// CreateBatch is [FileSystem.MknodAt] for each request. A batch is not atomic: its
// elements succeed or fail independently and in no particular order, so none may depend on another.
// The results are parallel to requests.
func (f *FileSystem) CreateBatch(ctx context.Context, directory uint64, requests []CreateRequest) []Result {
	o := f.newOperation(ctx)
	results := make([]Result, len(requests))
	o.runBatchWithHints(o.runMutations, listIndexes(len(requests)), func(index int, x *exchange) error {
		return o.prepareCreate(x, directory, requests[index].Path, &requests[index].Node)
	}, func(index int, x *exchange, err error) {
		var entry DirEntry
		if err == nil {
			entry, err = x.decodeEntry(0)
		}
		results[index] = newResult("create", requests[index].Path, entry, err)
	})
	return results
}

// UnlinkBatch is [FileSystem.UnlinkAt] for each path, as a batch like [FileSystem.CreateBatch].
func (f *FileSystem) UnlinkBatch(ctx context.Context, directory uint64, paths []string) []error {
	o := f.newOperation(ctx)
	results, parents, removalIDs := make([]error, len(paths)), make([]uint64, len(paths)), make([]uint32, len(paths))
	o.runBatchWithHints(o.runMutations, listIndexes(len(paths)), func(index int, x *exchange) error {
		err := o.prepareUnlink(x, directory, paths[index], 0)
		parents[index], removalIDs[index] = x.mutation.Inode, x.mutation.RemovalId
		return err
	}, func(index int, _ *exchange, err error) {
		results[index] = wrapPathError("unlink", paths[index], o.finishRemoval(parents[index], removalIDs[index], 0, err))
	})
	return results
}

// StatBatch is [FileSystem.StatAt] for each path, pipelined as in [FileSystem.CreateBatch].
func (f *FileSystem) StatBatch(ctx context.Context, directory uint64, paths []string) []Result {
	o := f.newOperation(ctx)
	results := make([]Result, len(paths))
	indexes := listIndexes(len(paths))
	for range statBatchRoundCount {
		indexes = o.runStatRound(directory, paths, indexes, results)
	}
	for _, index := range indexes {
		results[index] = o.getStatResult(directory, paths[index])
	}
	return results
}

func (o *operation) getStatResult(directory uint64, path string) Result {
	entry, err := o.stat(directory, path, followSymlink)
	return newResult("stat", path, entry, err)
}

// runStatRound sets the results at indexes, and returns the indexes whose names must be looked up again.
func (o *operation) runStatRound(directory uint64, paths []string, indexes []int, results []Result) (staleIndexes []int) {
	var remote []*DirEntry
	var remoteIndexes []int
	snapshot := o.getIndexSnapshot()
	o.runBatchWithHints(o.runPipeline, indexes, func(index int, x *exchange) error {
		return o.prepareLastLookup(x, directory, paths[index])
	}, func(index int, x *exchange, err error) {
		var entry DirEntry
		if err == nil {
			entry, err = x.decodeEntry(0)
		}
		switch {
		case errors.Is(err, errIndirect) || entry.Attributes.Type() == inode.TypeSymlink:
			results[index] = o.getStatResult(directory, paths[index])
		case err == nil && !entry.HasAttributes:
			remote, remoteIndexes = append(remote, new(entry)), append(remoteIndexes, index)
		default:
			results[index] = newResult("stat", paths[index], entry, err)
		}
	})
	o.fetchAttributes(remote, func(x *exchange, position int) {
		_, name := splitLast(paths[remoteIndexes[position]])
		x.addNameCondition(snapshot, 0, name)
	}, func(*exchange, error) {}, func(position int, err error) {
		if index := remoteIndexes[position]; errors.Is(err, syscall.ESTALE) || errors.Is(err, errIndirect) {
			staleIndexes = append(staleIndexes, index)
		} else {
			results[index] = newResult("stat", paths[index], DirEntry{}, err)
		}
	})
	for position, index := range remoteIndexes {
		if remote[position].HasAttributes {
			results[index] = newResult("stat", paths[index], *remote[position], nil)
		}
	}
	return staleIndexes
}

// prepareLastLookup returns errIndirect for a path that needs more than a lookup of its last component.
func (o *operation) prepareLastLookup(x *exchange, directory uint64, path string) error {
	if path == "" {
		return errIndirect
	}
	last, err := o.resolveParent(directory, path)
	if err != nil {
		return err
	}
	if !last.isOrdinary() {
		return errIndirect
	}
	o.setLookup(x, last.directory, last.name)
	return nil
}

func newResult(operationName, path string, entry DirEntry, err error) Result {
	return Result{Info: newFileInfo(path, entry, err), Err: wrapPathError(operationName, path, err)}
}
