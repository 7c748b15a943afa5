package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The flags of renameat2(2).
const (
	renameNoReplace = 1
	renameExchange  = 2
)

// Rename moves oldPath to newPath atomically, replacing what is there, as rename(2) does.
func (f *FileSystem) Rename(ctx context.Context, oldPath, newPath string) error {
	return f.RenameAt(ctx, RootInode, oldPath, RootInode, newPath, RenameOptions{})
}

// RenameAt is [FileSystem.Rename] with each path relative to a directory, and with options.
func (f *FileSystem) RenameAt(ctx context.Context, oldDirectory uint64, oldPath string, newDirectory uint64, newPath string, options RenameOptions) error {
	o := f.newOperation(ctx)
	return wrapLinkError("rename", oldPath, newPath, o.runWithHints(func() error {
		return o.rename(oldDirectory, oldPath, newDirectory, newPath, options)
	}))
}

func (o *operation) rename(oldDirectory uint64, oldPath string, newDirectory uint64, newPath string, options RenameOptions) error {
	if options.NoReplace && options.Exchange {
		return syscall.EINVAL
	}
	source, err := o.resolveParent(oldDirectory, oldPath)
	if err != nil {
		return err
	}
	destination, err := o.resolveParent(newDirectory, newPath)
	if err == nil && destination.directory == 0 {
		err = syscall.ENOENT
	}
	if _, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		// Search permission on the source comes first, but its removal is noticed only after both walks.
		if searchError := o.failAfterParentSearch(source, err); !errors.Is(searchError, syscall.ENOENT) {
			return searchError
		}
		return err
	}
	// The server checks the trailing slashes, atomically with the rename.
	sourceHasSlash, destinationHasSlash := source.hasTrailingSlash, destination.hasTrailingSlash
	source.hasTrailingSlash, destination.hasTrailingSlash = false, false
	if err == nil && (!source.isOrdinary() || !destination.isOrdinary()) {
		err = o.checkUnusualRename(source, destination, options)
	}
	if err != nil {
		return err
	}
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	mutation := x.setMutation(pb.MutationKind_MUTATION_KIND_RENAME, source.directory, source.name)
	mutation.NewParent, mutation.NewName = destination.directory, x.storeName(destination.name)
	mutation.NameHasTrailingSlash, mutation.NewNameHasTrailingSlash = sourceHasSlash, destinationHasSlash
	if options.NoReplace {
		mutation.Flags = renameNoReplace
	} else if options.Exchange {
		mutation.Flags = renameExchange
	}
	o.creations.forgetName(mutation.Inode, mutation.Name)
	o.creations.recordCreator(mutation.NewParent, o.options.processID)
	o.creations.forgetName(mutation.NewParent, mutation.NewName)
	mutation.ExpectedRemovedInode, mutation.ProtectedInodes = options.ExpectedInode, o.protectedInodes
	return o.executeRetaining(x, options.RetainInode)
}

// checkUnusualRename returns the errno of renameat2(2) for a rename with ".", ".." or a name that is too long.
func (o *operation) checkUnusualRename(source, destination lastComponent, options RenameOptions) error {
	for _, last := range [...]lastComponent{source, destination} {
		if err := o.failAfterParentSearch(last, nil); err != nil {
			return err
		}
	}
	switch {
	case source.isSpecial():
		return syscall.EBUSY
	case destination.isSpecial() && options.NoReplace:
		return syscall.EEXIST
	case destination.isSpecial():
		return syscall.EBUSY
	}
	if _, err := o.lookupLast(source); err != nil {
		return err
	}
	_, err := o.lookupLast(destination)
	return err
}
