package main

import (
	"context"
	"errors"
	"fmt"
	"path"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// The refusals with which mv and ln protect the name that they would replace.
var (
	errSameFile    = fmt.Errorf("source and destination are the same file: %w", syscall.EINVAL)
	errJustCreated = fmt.Errorf("will not overwrite the destination of an earlier source: %w", syscall.EEXIST)
)

// createdPaths is the set of the destinations that one command has created, or may have.
type createdPaths map[string]bool

func (c createdPaths) recordResult(destination remotePath, err error) {
	if err == nil || errors.Is(err, client.ErrUnknownOutcome) {
		c[destination.path] = true
	}
}

// checkReplacement returns errSameFile if sourcePath names destination, directly or through symbolic links. With
// refusesHardLink it also does if sourcePath is another link to the same inode.
func checkReplacement(ctx context.Context, sourcePath string, destination remotePath, refusesHardLink bool) error {
	fileSystem := destination.fileSystem
	replaced, err := fileSystem.Lstat(ctx, destination.path)
	if err != nil {
		return ignoreLookupError(err)
	}
	for linkIndex := range maxSymlinkCount + 1 {
		source, err := fileSystem.Lstat(ctx, sourcePath)
		if err != nil {
			return ignoreLookupError(err)
		}
		if source.Inode == replaced.Inode {
			if refusesHardLink && linkIndex == 0 {
				return errSameFile
			}
			if err := checkDistinctEntries(ctx, sourcePath, destination); err != nil {
				return err
			}
		}
		target, err := fileSystem.Readlink(ctx, sourcePath)
		if errors.Is(err, syscall.EINVAL) { // sourcePath is not a symbolic link.
			return nil
		} else if err != nil {
			return ignoreLookupError(err)
		}
		sourcePath = resolveLinkTarget(sourcePath, target)
	}
	return nil
}

// checkDistinctEntries returns errSameFile if sourcePath and destination are one name in one directory.
func checkDistinctEntries(ctx context.Context, sourcePath string, destination remotePath) error {
	sourceParentPath, sourceName := path.Split(sourcePath)
	parentPath, name := path.Split(destination.path)
	if sourceName != name {
		return nil
	}
	sourceParent, err := destination.fileSystem.Stat(ctx, sourceParentPath)
	if err != nil {
		return err
	}
	parent, err := destination.fileSystem.Stat(ctx, parentPath)
	if err == nil && parent.Inode == sourceParent.Inode {
		return errSameFile
	}
	return err
}

// ignoreLookupError returns nil if err means that a path resolves to no file.
func ignoreLookupError(err error) error {
	for _, errno := range []error{syscall.ENOENT, syscall.ENOTDIR, syscall.ELOOP, syscall.EACCES, syscall.ENAMETOOLONG} {
		if errors.Is(err, errno) {
			return nil
		}
	}
	return err
}
