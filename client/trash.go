package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// purgePollInterval is the time between two checks of a partition that is emptying its trash.
const purgePollInterval = 50 * time.Millisecond

// TrashEntry is a name that an unlink, an rmdir or a rename over it has removed.
type TrashEntry struct {
	// Directory is the inode that had the name. It may be in the trash too.
	Directory uint64
	Name      string
	Inode     uint64
	// Type has the type bits of the mode.
	Type fs.FileMode
	// RemovalTime is from the wall clock of a server.
	RemovalTime time.Time
	RemoverUID  uint32
	sequence    uint64
	isRestored  bool
	// directoryModifyTime is that just before the removal, in nanoseconds.
	directoryModifyTime int64
	// These are those of pb.TrashEntry.
	removalID, innerRemovalID, innerRemovalCount, removalDepth uint32
	isTemporary, isRecursiveRemoval                            bool
	// An entry with isHidden belongs to other users, and has nameHash in place of its name and its inode.
	isHidden bool
	nameHash uint64
}

func newTrashEntry(directory uint64, entry *pb.TrashEntry) TrashEntry {
	return TrashEntry{
		Directory: directory, Name: string(entry.Name), Inode: entry.Inode, Type: toFileMode(inode.Type(entry.Type).Mode()).Type(),
		RemovalTime: time.Unix(0, entry.RemovalTime), RemoverUID: entry.RemoverUid, sequence: entry.Sequence, isRestored: entry.IsRestored,
		removalID: entry.RemovalId, innerRemovalID: entry.InnerRemovalId, innerRemovalCount: entry.InnerRemovalCount, isTemporary: entry.IsTemporary,
		removalDepth: entry.RemovalDepth, isRecursiveRemoval: entry.IsRecursiveRemoval, directoryModifyTime: entry.DirectoryModifyTime,
	}
}

func (e *TrashEntry) hasName(name string) bool {
	if e.isHidden {
		return e.nameHash == inode.HashName([]byte(name))
	}
	return e.Name == name
}

// TrashListing is the trash of one directory.
type TrashListing struct {
	// Entries are in the order of their removal, and may repeat a name. They are those that the caller has removed, or whose
	// directory the caller owned then. Root gets all.
	Entries []TrashEntry
	// HiddenCount counts the others.
	HiddenCount int
}

// ListTrashAt returns the trash of a directory, which may be in the trash itself.
func (f *FileSystem) ListTrashAt(ctx context.Context, directory uint64) (TrashListing, error) {
	listing, err := f.listTrashWithRestored(ctx, directory)
	return TrashListing{Entries: getListedEntries(listing.Entries), HiddenCount: listing.HiddenCount}, err
}

func isUnlisted(entry TrashEntry) bool { return entry.isRestored || entry.isHidden }

func getListedEntries(entries []TrashEntry) (listed []TrashEntry) {
	for _, entry := range entries {
		if !isUnlisted(entry) {
			listed = append(listed, entry)
		}
	}
	return listed
}

// listTrashWithRestored includes the hidden entries.
func (f *FileSystem) listTrashWithRestored(ctx context.Context, directory uint64) (listing TrashListing, err error) {
	if f.SnapshotName() != "" {
		return listing, wrapPathError("list trash", formatInode(directory), errNotInSnapshot)
	}
	for sequence := uint64(1); sequence != 0; {
		o := f.newOperation(ctx)
		if sequence, err = o.readTrashPage(directory, sequence, &listing); err != nil {
			return TrashListing{}, wrapPathError("list trash", formatInode(directory), err)
		}
	}
	return listing, nil
}

func (o *operation) readTrashPage(directory, sequence uint64, listing *TrashListing) (nextSequence uint64, err error) {
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setRead(pb.ReadKind_READ_KIND_LIST_TRASH, directory, "").StartOffset = sequence
	if err := o.execute(x); err != nil {
		return 0, explainVersionError(err)
	}
	page := x.response.Trash
	if page == nil || page.NextSequence != 0 && page.NextSequence <= sequence {
		return 0, errMalformedResponse
	}
	firstIndex := len(listing.Entries)
	for _, entry := range page.Entries {
		listing.Entries = append(listing.Entries, newTrashEntry(directory, entry))
	}
	for _, hidden := range page.HiddenEntries {
		if hidden.Entry == nil {
			return 0, errMalformedResponse
		}
		entry := newTrashEntry(directory, hidden.Entry)
		entry.isHidden, entry.nameHash = true, hidden.NameHash
		listing.Entries = append(listing.Entries, entry)
	}
	slices.SortFunc(listing.Entries[firstIndex:], func(a, b TrashEntry) int { return cmp.Compare(a.sequence, b.sequence) })
	listing.HiddenCount += int(page.HiddenCount)
	return page.NextSequence, nil
}

// explainVersionError takes the error of a read that needs no inode. A server that lacks its kind looks for that inode first.
func explainVersionError(err error) error {
	if errors.Is(err, syscall.EOPNOTSUPP) || errors.Is(err, syscall.ESTALE) && !errors.Is(err, errFileSystemDeleted) {
		return fmt.Errorf("this needs cluster version 3; upgrade all managers and servers: %w", syscall.EOPNOTSUPP)
	}
	return err
}

// StatTrashEntry returns the attributes of the inode of entry. The error is ESTALE if that has left the trash.
func (f *FileSystem) StatTrashEntry(ctx context.Context, entry TrashEntry) (Attributes, error) {
	o := f.newOperation(ctx)
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setRead(pb.ReadKind_READ_KIND_GET_TRASH_ATTRIBUTES, entry.Inode, "")
	if err := o.execute(x); err != nil {
		return Attributes{}, wrapPathError("stat", entry.Name, err)
	}
	decoded, err := x.decodeEntry(entry.Inode)
	return decoded.Attributes, wrapPathError("stat", entry.Name, err)
}

// RestoreTrashEntry atomically gives the inode of entry a name in its former directory, and removes entry from the trash. A
// directory returns empty. The caller needs the permissions of a create. The error is EEXIST if name exists, and ENOENT if
// the directory does not, or if the entry or its inode has left the trash.
func (f *FileSystem) RestoreTrashEntry(ctx context.Context, entry TrashEntry, name string) error {
	return f.restoreTrashEntry(ctx, restoredDirectory{}, entry, name)
}

func (f *FileSystem) restoreTrashEntry(ctx context.Context, parent restoredDirectory, entry TrashEntry, name string) error {
	if entry.sequence == 0 {
		return wrapPathError("restore", name, fmt.Errorf("the TrashEntry is not from a listing: %w", syscall.EINVAL))
	}
	o := f.newOperation(ctx)
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setRestore(parent, entry, name)
	return wrapPathError("restore", name, o.execute(x))
}

func (x *exchange) setRestore(parent restoredDirectory, entry TrashEntry, name string) {
	mutation := x.setMutation(pb.MutationKind_MUTATION_KIND_LINK, entry.Directory, name)
	mutation.TargetInode, mutation.TrashSequence = entry.Inode, entry.sequence
	// The order of the requests does not matter, since only one changes the time.
	mutation.RestoresDirectoryTime, mutation.KeepsDirectoryTime = parent.wasRemoved && (parent.firstSequence == 0 || entry.sequence == parent.firstSequence), parent.wasRemoved
}

// PurgeTrash deletes for good what is in the trash of the file system, and returns when every partition has done so. The
// caller must have uid 0.
func (f *FileSystem) PurgeTrash(ctx context.Context) error {
	return f.forEachPartition(ctx, func(ctx context.Context, partition Partition) error {
		// This read waits until the partition has applied its part of every acknowledged removal.
		if _, _, err := f.ListDeletedPage(ctx, partition.Start); err != nil {
			return err
		}
		report, err := f.ListGarbage(ctx, partition.Start, nil, 1)
		if err != nil || report.TrashRowCount == 0 {
			return explainVersionError(err)
		}
		for err = f.ControlContents(ctx, partition.Start, ContentsControl{purgesTrash: true}); err == nil; time.Sleep(purgePollInterval) {
			if report, err = f.ListGarbage(ctx, partition.Start, nil, 1); !report.isPurgingTrash {
				break
			}
		}
		return err
	})
}
