package fsck

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// OrphanDirectory is the directory in which LinkOrphan creates names.
const OrphanDirectory = "/" + inode.OrphanDirectoryName

// Orphan is an inode that had fewer dentries than links in a cut.
type Orphan struct {
	FileSystem       string
	FileSystemID     uint64
	Inode            uint64
	ChangeTime       int64
	MissingLinkCount int
}

// LinkOrphan creates one missing dentry of orphan in OrphanDirectory, and returns its path. It fails with EAGAIN if
// the inode has changed since the cut, or has a claim.
func LinkOrphan(ctx context.Context, connection *client.Client, orphan Orphan) (string, error) {
	fileSystem, err := openAsRoot(ctx, connection, orphan.FileSystem, orphan.FileSystemID)
	if err != nil {
		return "", err
	}
	directory, err := prepareOrphanDirectory(ctx, fileSystem)
	if err != nil {
		return "", err
	}
	if err := checkClaim(ctx, fileSystem, orphan.Inode, ""); err != nil {
		return "", err
	}
	return linkIntoDirectory(ctx, fileSystem, orphan, directory)
}

// prepareOrphanDirectory returns the inode number of OrphanDirectory, which it creates if that is absent.
func prepareOrphanDirectory(ctx context.Context, fileSystem *client.FileSystem) (uint64, error) {
	directory, err := fileSystem.Lstat(ctx, OrphanDirectory)
	if errors.Is(err, syscall.ENOENT) {
		directory, err = fileSystem.Mkdir(ctx, OrphanDirectory, 0o700)
	}
	if err == nil && (!directory.IsDir() || directory.Attributes.UID != 0) {
		err = fmt.Errorf("%s is not a directory of uid 0: %w", OrphanDirectory, syscall.EEXIST)
	}
	return directory.Inode, err
}

func linkIntoDirectory(ctx context.Context, fileSystem *client.FileSystem, orphan Orphan, directory uint64) (string, error) {
	for suffix := orphan.MissingLinkCount; ; suffix++ {
		name := fmt.Sprintf("%d-%d", orphan.Inode, suffix)
		if err := fileSystem.LinkOrphan(ctx, orphan.Inode, orphan.ChangeTime, directory, name); !errors.Is(err, syscall.EEXIST) {
			return OrphanDirectory + "/" + name, err
		}
	}
}

// openAsRoot fails with ESTALE unless the file system name has expectedID.
func openAsRoot(ctx context.Context, connection *client.Client, name string, expectedID uint64) (*client.FileSystem, error) {
	fileSystem, err := connection.OpenFileSystem(ctx, name)
	if err != nil {
		return nil, err
	}
	if fileSystem.ID() != expectedID {
		return nil, fmt.Errorf("file system %q was replaced: %w", name, syscall.ESTALE)
	}
	return fileSystem.WithCredentials(client.Credentials{}), nil
}
