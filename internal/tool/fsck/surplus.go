package fsck

import (
	"context"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// SurplusName is a dentry in Parent of an inode that had more dentries than links in a cut, or of a directory whose
// parent pointer matched no dentry.
type SurplusName struct {
	FileSystem   string
	FileSystemID uint64
	Inode        uint64
	ChangeTime   int64
	Parent       uint64
	// KeptParent is the parent pointer of a directory, and 0 for a file.
	KeptParent uint64
	// HasWrongParent means that KeptParent had no dentry of the directory.
	HasWrongParent bool
	// Count is the number of dentries beyond the links.
	Count int
}

// UncheckedRecovery is a recovered partition that removes no name until the surplus names of its file system are repaired.
type UncheckedRecovery struct {
	FileSystem           string
	PartitionID, Version uint64
}

// RepairSurplusName adds a link to a file, or removes the dentry of a directory or corrects its parent pointer, and
// returns the name of the dentry.
// It fails with EAGAIN if the inode has changed since the cut, or a directory has no other reachable name in KeptParent.
func RepairSurplusName(ctx context.Context, connection *client.Client, surplus SurplusName) (string, error) {
	fileSystem, err := openAsRoot(ctx, connection, surplus.FileSystem, surplus.FileSystemID)
	if err != nil {
		return "", err
	}
	name, err := findName(ctx, fileSystem, surplus.Parent, surplus.Inode, "")
	if err != nil {
		return "", err
	}
	if surplus.HasWrongParent {
		return name, fileSystem.RepairParent(ctx, surplus.Inode, surplus.Parent, name)
	}
	if surplus.KeptParent == 0 {
		return name, fileSystem.CountSurplusName(ctx, surplus.Inode, surplus.ChangeTime, surplus.Parent, name)
	}
	excludedName := ""
	if surplus.KeptParent == surplus.Parent {
		excludedName = name
	}
	keptName, err := findName(ctx, fileSystem, surplus.KeptParent, surplus.Inode, excludedName)
	if err != nil {
		return "", err
	}
	return name, fileSystem.RemoveSurplusName(ctx, surplus.Inode, surplus.Parent, name, keptName)
}

// findName returns a name of the inode number in directory other than excludedName, or EAGAIN.
func findName(ctx context.Context, fileSystem *client.FileSystem, directory, number uint64, excludedName string) (string, error) {
	for entry, err := range fileSystem.ListAt(ctx, directory, ".", client.ListOptions{NamesOnly: true, IncludesUncheckedNames: true}) {
		if err != nil || entry.Inode == number && entry.Name() != excludedName {
			return entry.Name(), err
		}
	}
	return "", syscall.EAGAIN
}
