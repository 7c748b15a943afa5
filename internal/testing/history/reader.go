package history

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// treeReader reads one subtree by absolute paths, so that it also covers the dentry of the subtree's root. It
// repeats a read that is unavailable until ctx ends.
type treeReader struct {
	ctx          context.Context
	execute      func(Input) Output
	readsLayouts bool
	visited      []uint64
	err          error
}

func (r *treeReader) readInode(path string, fileType uint32) {
	r.read(KindLstat, path)
	if fileType == syscall.S_IFLNK {
		r.read(KindReadlink, path)
		return
	}
	r.read(KindGetXattr, path)
	if fileType == syscall.S_IFDIR {
		for _, entry := range r.read(KindList, path).Entries {
			// A corrupt tree may have a cycle.
			if !slices.Contains(r.visited, entry.Inode) {
				r.visited = append(r.visited, entry.Inode)
				r.readInode(path+"/"+entry.Name, entry.Type)
			}
		}
	} else if r.readsLayouts {
		r.read(KindGetLayout, path)
	}
}

func (r *treeReader) read(kind Kind, path string) Output {
	for r.err == nil {
		output := r.execute(Input{Kind: kind, Location: Location{Path: path}})
		if output.Outcome != OutcomeUnavailable {
			return output
		}
		if clock.Sleep(r.ctx, retryDelay) != nil {
			r.err = fmt.Errorf("%s of %q: %s: %w", kind, path, output.Error, r.ctx.Err())
		}
	}
	return Output{}
}
