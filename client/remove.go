package client

import (
	"context"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Unlink removes a name that is not a directory.
func (f *FileSystem) Unlink(ctx context.Context, path string) error {
	return f.UnlinkAt(ctx, RootInode, path)
}

// UnlinkAt is [FileSystem.Unlink] relative to directory.
func (f *FileSystem) UnlinkAt(ctx context.Context, directory uint64, path string) error {
	return f.UnlinkAndRetain(ctx, directory, path, 0)
}

// UnlinkAndRetain is [FileSystem.UnlinkAt] for a file that the caller has open. If it removes the last link
// of the inode number, that inode stays usable by number until [FileSystem.ReleaseInode], or until about
// a minute after the client is gone.
func (f *FileSystem) UnlinkAndRetain(ctx context.Context, directory uint64, path string, number uint64) error {
	return f.UnlinkExpected(ctx, directory, path, 0, number)
}

// UnlinkExpected is [FileSystem.UnlinkAndRetain] of retainedNumber, but fails with EUCLEAN if the name refers to an inode
// other than expectedNumber. That is ignored if it is zero.
func (f *FileSystem) UnlinkExpected(ctx context.Context, directory uint64, path string, expectedNumber, retainedNumber uint64) error {
	o := f.newOperation(ctx)
	return wrapPathError("unlink", path, o.runWithHints(func() error {
		x := o.client.acquireExchange()
		defer o.client.releaseExchange(x)
		if err := o.prepareUnlink(x, directory, path, expectedNumber); err != nil {
			return err
		}
		return o.finishRemoval(x.mutation.Inode, x.mutation.RemovalId, 0, o.executeRetaining(x, retainedNumber))
	}))
}

// WithProtectedInodes returns a handle whose unlinks and renames fail with EUCLEAN if they would remove a link of a file
// in numbers.
func (f *FileSystem) WithProtectedInodes(numbers []uint64) *FileSystem {
	protected := f.WithCredentials(f.Credentials())
	protected.protectedInodes = numbers
	return protected
}

func (o *operation) prepareUnlink(x *exchange, directory uint64, path string, expectedNumber uint64) error {
	last, err := o.resolveParent(directory, path)
	switch {
	case err != nil:
		return err
	case last.isOrdinary():
		x.setMutation(pb.MutationKind_MUTATION_KIND_UNLINK, last.directory, last.name).ProtectedInodes = o.protectedInodes
		x.mutation.ExpectedRemovedInode = expectedNumber
		o.describeRemoval(&x.mutation, 0)
		return nil
	case last.isSpecial():
		return o.failAfterParentSearch(last, syscall.EISDIR)
	}
	entry, err := o.lookupLast(last)
	switch {
	case err != nil:
		return err
	case entry.IsDir():
		return syscall.EISDIR
	}
	return syscall.ENOTDIR
}

// Rmdir removes an empty directory.
func (f *FileSystem) Rmdir(ctx context.Context, path string) error {
	return f.RmdirAt(ctx, RootInode, path)
}

// RmdirAt is [FileSystem.Rmdir] relative to directory.
func (f *FileSystem) RmdirAt(ctx context.Context, directory uint64, path string) error {
	o := f.newOperation(ctx)
	return wrapPathError("rmdir", path, o.runWithHints(func() error { return o.removeDirectory(directory, path) }))
}

func (o *operation) removeDirectory(directory uint64, path string) error {
	last, err := o.resolveParent(directory, path)
	last.hasTrailingSlash = false
	switch {
	case err != nil:
		return err
	case last.name == "":
		return syscall.EBUSY
	case last.name == ".":
		return o.failAfterSearch(last.directory, syscall.EINVAL)
	case last.name == "..":
		return o.failAfterSearch(last.directory, syscall.ENOTEMPTY)
	case !last.isOrdinary():
		return o.failAfterSearch(last.directory, syscall.ENAMETOOLONG)
	}
	var removed DirEntry
	if o.removals.isUsed.Load() { // The client may have emptied the directory.
		if removed, err = o.lookupLast(last); err != nil {
			return err
		}
	}
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	o.describeRemoval(x.setMutation(pb.MutationKind_MUTATION_KIND_RMDIR, last.directory, last.name), removed.Inode)
	return o.finishRemoval(last.directory, x.mutation.RemovalId, removed.Inode, o.execute(x))
}
