package client

import (
	"cmp"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// requestOptions are the fields that a handle adds to its requests.
type requestOptions struct {
	// generations are the last two that were given, the newer one first.
	generations                       [2]inodeGeneration
	includesContents, includesRemoved bool
	umask                             uint32
	processID                         uint32
	isRecursiveRemoval                bool
}

type inodeGeneration struct{ number, generation uint64 }

// getGeneration returns the expected generation of the inode number, or zero for any.
func (r *requestOptions) getGeneration(number uint64) uint64 {
	for _, expected := range r.generations {
		if expected.number == number {
			return expected.generation
		}
	}
	return 0
}

func (r *requestOptions) applyTo(x *exchange) {
	if generation := r.getGeneration(x.owner); generation != 0 && x.mutation.Kind != pb.MutationKind_MUTATION_KIND_CANCEL {
		x.read.Generation, x.mutation.Generation = generation, generation
	}
	x.mutation.OperandGeneration = r.getGeneration(cmp.Or(x.mutation.NewParent, x.mutation.TargetInode))
	x.read.IncludesContents, x.read.IncludesRemoved = r.includesContents, r.includesRemoved
}

// WithContents returns a handle whose Stat, Lstat and LookupAt also return the [ContentsView] of an inode. It needs
// cluster version 3.
func (f *FileSystem) WithContents() *FileSystem {
	other := f.WithCredentials(f.Credentials())
	other.options.includesContents = true
	return other
}

// WithGeneration returns a handle whose requests for the inode number, or for a name in it, fail with ESTALE unless the
// inode has this [ContentsView] Generation. A cluster that was restored from a copy can give the number to another file.
// A generation of zero matches any. A handle keeps the last two, for both parents of a rename, or the parent and the
// target of a link. It needs cluster version 3.
func (f *FileSystem) WithGeneration(number, generation uint64) *FileSystem {
	other := f.WithCredentials(f.Credentials())
	other.options.generations = [2]inodeGeneration{{number, generation}, f.options.generations[0]}
	return other
}

// WithRemovedInodes returns a handle whose reads of attributes and extended attributes by number also find a file with
// extents for at least two minutes after its deletion. Its link count is zero.
func (f *FileSystem) WithRemovedInodes() *FileSystem {
	other := f.WithCredentials(f.Credentials())
	other.options.includesRemoved = true
	return other
}
