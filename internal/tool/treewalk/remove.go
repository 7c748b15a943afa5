package treewalk

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/mulberry-render-works/rangefs/client"
)

const (
	// maxDirectoryUnlinks bounds the unlinks in flight in one directory, so that it does not fill the queues of its partition.
	maxDirectoryUnlinks = 4 * pageSize
	// maxPendingUnlinks bounds those of all directories, which several partitions share.
	maxPendingUnlinks = 32 * pageSize
)

// RemoveContents removes everything below the start of tree, and adds each removed entry to
// removedCount. It reports whether no removal failed. The ancestors of an entry that cannot be removed
// stay, without an error of their own. A directory that
// is moved away meanwhile keeps its remaining entries; if that is the start, the error is ENOENT.
// A start that is empty but unreadable is removed itself, and isComplete is then false.
func RemoveContents(ctx context.Context, tree Tree, removedCount *atomic.Uint64) (isComplete bool, err error) {
	tree.FileSystem = tree.FileSystem.WithRecursiveRemoval()
	w := &walker{Tree: tree, Options: Options{NamesOnly: true}, forksPages: true}
	recordResult := func(directory *Directory, name string, err error) error {
		if err != nil {
			return w.reportError(ctx, "remove", directory, name, err)
		}
		removedCount.Add(1)
		return nil
	}
	pending := semaphore.NewWeighted(maxPendingUnlinks)
	var pendingByDirectory sync.Map
	w.visitPage = func(directory *Directory, entries []client.DirEntry) error {
		names := make([]string, 0, len(entries))
		for index := range entries {
			if !entries[index].Attributes.IsDirectory() {
				names = append(names, entries[index].Name())
			}
		}
		if len(names) == 0 {
			return nil
		}
		ownPending, _ := pendingByDirectory.LoadOrStore(directory, semaphore.NewWeighted(maxDirectoryUnlinks))
		for _, limit := range []*semaphore.Weighted{ownPending.(*semaphore.Weighted), pending} {
			if err := limit.Acquire(ctx, int64(len(names))); err != nil {
				return err
			}
			defer limit.Release(int64(len(names)))
		}
		if err := tree.checkLocation(ctx, directory); err != nil {
			return recordResult(directory, "", err)
		}
		for index, err := range tree.FileSystem.UnlinkBatch(ctx, directory.Inode, names) {
			if err := recordResult(directory, names[index], err); err != nil {
				return err
			}
		}
		return nil
	}
	w.leaveDirectory = func(directory *Directory) error {
		if pendingByDirectory.Delete(directory); directory.isIncomplete.Load() {
			return nil
		}
		err := tree.checkLocation(ctx, directory)
		if directory.Parent == nil {
			isComplete = err == nil
			return err
		}
		if err == nil {
			err = tree.FileSystem.RmdirAt(ctx, directory.Parent.Inode, directory.Name)
		}
		return recordResult(directory.Parent, directory.Name, err)
	}
	w.removeUnreadable = func(directory *Directory) bool {
		err := tree.checkLocation(ctx, directory)
		if err == nil && directory.Parent == nil {
			err = tree.FileSystem.Rmdir(ctx, tree.StartPath)
		} else if err == nil {
			err = tree.FileSystem.RmdirAt(ctx, directory.Parent.Inode, directory.Name)
		}
		if err == nil {
			removedCount.Add(1)
		}
		return err == nil
	}
	err = w.walkTree(ctx)
	return isComplete, err
}

// checkLocation returns ENOENT unless directory and each of its ancestors still have the names under which the
// traversal found them. Requests address a directory by its inode number, which a rename does not change.
func (t Tree) checkLocation(ctx context.Context, directory *Directory) error {
	for ; directory != nil; directory = directory.Parent {
		parent, name := client.RootInode, t.StartPath
		if directory.Parent != nil {
			parent, name = directory.Parent.Inode, directory.Name
		} else if name == "" {
			break
		}
		entry, err := t.FileSystem.LookupAt(ctx, parent, name)
		if err != nil {
			return err
		}
		if entry.Inode != directory.Inode {
			return syscall.ENOENT
		}
	}
	return nil
}
