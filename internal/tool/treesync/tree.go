// Package treesync makes one tree equal to another, with contents. Each is local or in rangefs. See journal/sync.md.
package treesync

import (
	"context"
	"iter"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// entry is a name in a directory. Of Stat_t, a tree sets Dev, Ino, Mode, Uid, Gid, Rdev, Size and the times.
type entry struct {
	unix.Stat_t
	parent    directory
	name      string
	linkCount uint64
	// birthTime and isMountPoint are zero if the file system does not state them.
	birthTime    unix.StatxTimestamp
	isMountPoint bool
	// remote is zero in a local tree.
	remote client.Attributes
}

func (e *entry) getType() uint32 { return e.Mode & unix.S_IFMT }

func (e *entry) isDirectory() bool { return e.getType() == unix.S_IFDIR }

func (e *entry) getPath() string { return e.parent.getPath(e.name) }

type inodeKey struct{ device, number uint64 }

func (e *entry) getKey() inodeKey { return inodeKey{e.Dev, e.Ino} }

// directory is an open directory of a tree. Each method with an entry takes one of its own, and follows no symbolic link.
type directory interface {
	getPath(name string) string
	close()
	getVolume(e *entry) (volume, error)
	// listEntries iterates in the order of the names. An entry may need loadStatus, which its zero Mode shows.
	listEntries(ctx context.Context) iter.Seq2[*entry, error]
	loadStatus(ctx context.Context, e *entry) error
	// openDirectory, openFile and readXattrs fail with errChanged if the name of e has come to mean another inode.
	openDirectory(ctx context.Context, e *entry) (directory, error)
	// openFile also loads the status of e.
	openFile(ctx context.Context, e *entry) (readableFile, error)
	// hasContents is false for a file that was imported without them.
	hasContents(ctx context.Context, e *entry) (bool, error)
	readLink(ctx context.Context, e *entry) (string, error)
	// readXattrs includes the ACLs.
	readXattrs(ctx context.Context, e *entry) (map[string][]byte, error)

	// createNode creates e, of any type but a regular file, with its Mode and Rdev. Like createFile, it loads the status of e.
	createNode(ctx context.Context, e *entry, linkTarget string) error
	createFile(ctx context.Context, e *entry) (writableFile, error)
	// createLink takes an entry of the same tree, whose directory may be closed.
	createLink(ctx context.Context, name string, existing *entry) error
	// setAttributes applies the owner, then the mode, then the times.
	setAttributes(ctx context.Context, e *entry, change client.AttributeChange) error
	// setXattr removes the attribute if value is nil.
	setXattr(ctx context.Context, e *entry, name string, value []byte) error
	renameEntry(ctx context.Context, name, newName string) error
	removeEntry(ctx context.Context, e *entry) error
}

type readableFile interface {
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
	// SeekData and SeekHole are lseek(2).
	SeekData(ctx context.Context, offset int64) (int64, error)
	SeekHole(ctx context.Context, offset int64) (int64, error)
	Release()
	hasHoles() bool
	// changesUnnoticed reports whether a writer may change the bytes without changing the attributes.
	changesUnnoticed() bool
	// isUnchanged reports whether the bytes are still those of the open.
	isUnchanged(ctx context.Context) (bool, error)
}

type writableFile interface {
	WriteAt(ctx context.Context, data []byte, offset int64) error
	Release()
	// finish extends the file to size, and makes it durable.
	finish(ctx context.Context, size int64) error
}

// Location is the source or the destination of [Run].
type Location struct {
	// root has a zero Mode if it does not exist.
	root        *entry
	credentials client.Credentials
	// lineage is that of root if it is a directory, and otherwise that of its parent. It is never empty.
	lineage lineage
	// local is nil for a tree in rangefs.
	local *localTree
}

// IsInRangeFS reports whether the location is in a file system of rangefs, directly or through a mount.
func (l *Location) IsInRangeFS() bool { return l.lineage[0].name != "" }

// Close releases the location.
func (l *Location) Close() {
	if l.root.parent.close(); l.local != nil {
		l.local.close()
	}
}
