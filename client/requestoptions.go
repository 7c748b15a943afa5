package client

import "github.com/mulberry-render-works/rangefs/internal/protocol/pb"

// requestOptions are the fields that a handle adds to its requests.
type requestOptions struct {
	// generation belongs to the inode generationInode.
	generationInode, generation       uint64
	includesContents, includesRemoved bool
}

func (r *requestOptions) applyTo(x *exchange) {
	if x.owner == r.generationInode && x.mutation.Kind != pb.MutationKind_MUTATION_KIND_CANCEL {
		x.read.Generation, x.mutation.Generation = r.generation, r.generation
	}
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
// A generation of zero matches any. It needs cluster version 3.
func (f *FileSystem) WithGeneration(number, generation uint64) *FileSystem {
	other := f.WithCredentials(f.Credentials())
	other.options.generationInode, other.options.generation = number, generation
	return other
}

// WithRemovedInodes returns a handle whose reads of attributes and extended attributes by number also find a file with
// extents for at least two minutes after its deletion. Its link count is zero.
func (f *FileSystem) WithRemovedInodes() *FileSystem {
	other := f.WithCredentials(f.Credentials())
	other.options.includesRemoved = true
	return other
}
