// Package treewalk traverses a rangefs directory tree in parallel: listing, disk usage and removal.
// Memory depends on the depth of the tree, not on its size or on the size of a directory.
package treewalk

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/forkjoin"
)

const (
	// concurrency bounds the requests in flight. Most directories are small, so it is what fills log entries.
	concurrency = 512
	// pageSize is the count of entries per listing request during a traversal.
	pageSize = 1024
)

// Tree is the directory at which a traversal starts.
type Tree struct {
	FileSystem *client.FileSystem
	Inode      uint64
	// StartPath is the path in FileSystem that resolved to Inode. It is empty if the caller means Inode at any path.
	StartPath string
	// Path is the prefix of the paths in errors.
	Path string
	// OnError receives each failure that concerns one entry or one directory, and the traversal
	// continues. It is required, and is called concurrently.
	OnError func(error)
}

// Directory is a directory of a traversal.
type Directory struct {
	// Parent is nil for the start of the traversal, whose Depth is 0.
	Parent *Directory
	Name   string
	Inode  uint64
	Depth  int

	// isIncomplete is set if an operation on the directory or on a descendant failed.
	isIncomplete        atomic.Bool
	inodeCount, byteSum atomic.Uint64
}

// GetPath returns the path below the start of the traversal, which is empty for the start.
func (d *Directory) GetPath() string {
	names := make([]string, 0, d.Depth)
	for ; d.Parent != nil; d = d.Parent {
		names = append(names, d.Name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// JoinPath appends relative to prefix. Unlike path.Join it keeps "..", whose meaning depends on
// symbolic links.
func JoinPath(prefix, relative string) string {
	if prefix == "" || relative == "" || strings.HasSuffix(prefix, "/") {
		return prefix + relative
	}
	return prefix + "/" + relative
}

// Options select what Walk lists.
type Options struct {
	// NamesOnly omits the attributes, except the type.
	NamesOnly bool
	// MaxDepth, unless it is zero, is the depth of the deepest entries. Those of the start have depth 1.
	MaxDepth int
}

// Walk calls visit with each page of each directory, concurrently. A directory appears in a page of
// its parent before its own pages are visited. visit must not retain a page. Its error ends the traversal.
func Walk(ctx context.Context, tree Tree, options Options, visit func(*Directory, []client.DirEntry) error) error {
	return (&walker{Tree: tree, Options: options, visitPage: visit, checksSearch: options.NamesOnly}).walkTree(ctx)
}

type walker struct {
	Tree
	Options
	visitPage func(*Directory, []client.DirEntry) error
	// forksPages runs visitPage in parallel with the rest of its directory, subdirectories included.
	forksPages bool
	// checksSearch enters a subdirectory only if its parent is searchable, which a listing of names does not show.
	checksSearch bool
	// enterDirectory, if set, returns false to skip a directory and its subtree.
	enterDirectory func(*Directory) bool
	// leaveDirectory, if set, runs after all else in the directory's subtree.
	leaveDirectory func(*Directory) error
	// removeUnreadable, if set, runs after a listing has failed with EACCES. It returns true if the directory is gone.
	removeUnreadable func(*Directory) bool
}

func (w *walker) walkTree(ctx context.Context) error {
	return forkjoin.Run(ctx, concurrency, func(task *forkjoin.Task) error {
		return w.walkDirectory(task, &Directory{Inode: w.Inode})
	})
}

func (w *walker) walkDirectory(task *forkjoin.Task, directory *Directory) error {
	if w.enterDirectory != nil && !w.enterDirectory(directory) {
		return nil
	}
	options := client.ListOptions{Limit: pageSize, NamesOnly: w.NamesOnly}
	isUnsearchable := sync.OnceValue(func() bool {
		_, err := w.FileSystem.StatAt(task.Context(), directory.Inode, ".")
		return errors.Is(err, syscall.EACCES)
	})
	for entries, err := range ReadPages(task.Context(), w.FileSystem, directory.Inode, options) {
		if errors.Is(err, syscall.EACCES) && w.removeUnreadable != nil && w.removeUnreadable(directory) {
			return nil
		}
		if err != nil {
			if err := w.reportError(task.Context(), "list", directory, "", err); err != nil {
				return err
			}
			break
		}
		if w.forksPages {
			copied := slices.Clone(entries)
			task.Fork(func(*forkjoin.Task) error { return w.visitPage(directory, copied) })
		} else if err := w.visitPage(directory, entries); err != nil {
			return err
		}
		if directory.Depth+1 == w.MaxDepth {
			continue
		}
		for index := range entries {
			if entry := &entries[index]; entry.Attributes.IsDirectory() {
				child := &Directory{Parent: directory, Name: entry.Name(), Inode: entry.Inode, Depth: directory.Depth + 1}
				if !w.checksSearch || !isUnsearchable() {
					task.Fork(func(task *forkjoin.Task) error { return w.walkDirectory(task, child) })
				} else if err := w.reportError(task.Context(), "list", child, "", syscall.EACCES); err != nil {
					return err
				}
			}
		}
	}
	if err := task.Join(); err != nil || w.leaveDirectory == nil {
		return err
	}
	return w.leaveDirectory(directory)
}

// reportError passes the failure of an operation on the entry name of directory to OnError. It
// returns an error only if ctx has ended or the file system was deleted.
func (w *walker) reportError(ctx context.Context, operation string, directory *Directory, name string, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if errors.Is(err, syscall.ENOENT) {
		return nil // Another client removed the entry after it was listed.
	}
	if err := CheckFileSystemExists(ctx, w.FileSystem, err); err != nil {
		return err
	}
	for ancestor := directory; ancestor != nil; ancestor = ancestor.Parent {
		ancestor.isIncomplete.Store(true)
	}
	w.OnError(ReplacePath(operation, JoinPath(w.Path, path.Join(directory.GetPath(), name)), err))
	return nil
}

// CheckFileSystemExists returns an error if an operation on a listed entry failed with cause because fileSystem was
// deleted. ESTALE alone does not distinguish that from the removal of one inode.
func CheckFileSystemExists(ctx context.Context, fileSystem *client.FileSystem, cause error) error {
	if errors.Is(cause, syscall.ESTALE) {
		if _, err := fileSystem.Stat(ctx, "/"); errors.Is(err, syscall.ESTALE) {
			return err
		}
	}
	return nil
}

// ReplacePath returns an error with the cause of err and another operation and path, or nil if err is nil.
func ReplacePath(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: UnwrapPath(err)}
}

// UnwrapPath returns the cause of a *fs.PathError or an *os.LinkError, and any other error unchanged.
func UnwrapPath(err error) error {
	if pathError, found := errors.AsType[*fs.PathError](err); found {
		return pathError.Err
	}
	if linkError, found := errors.AsType[*os.LinkError](err); found {
		return linkError.Err
	}
	return err
}

// ReadPages iterates over the pages of a directory in name order. It requests each page while the
// caller processes the previous one. A page is overwritten after its iteration, but its names stay valid.
func ReadPages(ctx context.Context, fileSystem *client.FileSystem, directory uint64, options client.ListOptions) iter.Seq2[[]client.DirEntry, error] {
	return func(yield func([]client.DirEntry, error) bool) {
		page, err := readPage(ctx, fileSystem, directory, options)
		for err == nil && page.HasMore {
			entries := page.Entries
			options.After = page.Next
			var prefetch sync.WaitGroup
			prefetch.Go(func() { page, err = readPage(ctx, fileSystem, directory, options) })
			continues := yield(entries, nil)
			prefetch.Wait()
			options.Buffer = entries
			if !continues {
				return
			}
		}
		yield(page.Entries, err)
	}
}

func readPage(ctx context.Context, fileSystem *client.FileSystem, directory uint64, options client.ListOptions) (client.Page, error) {
	page, err := fileSystem.ReadDirPageAt(ctx, directory, "", options)
	// A listing omits the attributes if the caller may read the directory but not search it.
	if err == nil && !options.NamesOnly && len(page.Entries) != 0 && !page.Entries[0].HasAttributes {
		return client.Page{}, syscall.EACCES
	}
	return page, err
}
