package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

// KindContents is a file whose contents cannot be read, or whose extents contradict each other.
const KindContents Kind = "contents"

// readBufferSize is how much of an object one read verifies.
const readBufferSize = 1 << 20

// One task reads keptBatchLength extents that no name reaches, and keptParallelism tasks run at a time.
const keptBatchLength, keptParallelism = 256, 32

// contentsChecker reads the files of one file system.
type contentsChecker struct {
	fileSystem *client.FileSystem
	// store is nil if the file system has none, or if this process cannot open it.
	store *storage.Store
}

// CheckContents adds to report, which is that of Check, the files of fileSystem that mounts cannot read. It verifies the
// checksum of every referenced block. fileSystem must have the credentials of root. The default of dataDirectory is that of
// the mounts; if this process cannot read it, the file system is added to Report.UncheckedContents.
func CheckContents(ctx context.Context, connection *client.Client, fileSystem *client.FileSystem, dataDirectory string, report *Report) error {
	name := fileSystem.Name()
	findings, checker := &findings{fileSystem: name, report: report}, contentsChecker{fileSystem: fileSystem}
	location, err := storage.FetchLocation(ctx, connection, fileSystem)
	if err != nil {
		return err
	}
	hasObjects := slices.Contains(report.FileSystemsWithObjects, name)
	if location.StoreID == "" && hasObjects {
		findings.addProblem(KindContents, "%v", NewLostStoreError(name))
	} else if location.StoreID != "" {
		err = errors.New("it has not recorded its data directory; pass --data-dir")
		if directory := cmp.Or(dataDirectory, location.DataDirectory); directory != "" {
			checker.store, err = storage.Open(ctx, connection, fileSystem, storage.Config{DataDirectory: directory, IsReadOnly: true})
		}
		switch {
		case err == nil:
			defer checker.store.Close(ctx)
		case errors.Is(err, storage.ErrRefused), errors.Is(err, storage.ErrUnverified):
			findings.addProblem(KindContents, "%v", err)
		case dataDirectory != "":
			return err
		case hasObjects:
			report.UncheckedContents = append(report.UncheckedContents, name)
			report.Warnings = append(report.Warnings, fmt.Sprintf("the contents of file system %q were not checked: %v", name, err))
		}
	}
	if err := checker.checkKeptExtents(ctx, report.keptExtents[name], findings); err != nil || !report.hasLayouts[name] {
		return err
	}
	var failure error
	recordFailure := func(err error) {
		if err != nil && !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.ENOENT) { // Clients delete files meanwhile.
			findings.update(func(*Report) { failure = cmp.Or(failure, err) })
		}
	}
	tree := treewalk.Tree{FileSystem: fileSystem, Inode: client.RootInode, Path: "/", OnError: recordFailure}
	err = treewalk.Walk(ctx, tree, treewalk.Options{}, func(directory *treewalk.Directory, entries []client.DirEntry) error {
		var buffer []byte
		for _, entry := range entries {
			if !entry.Attributes.HasLayout || entry.Attributes.Size == 0 {
				continue
			}
			if buffer == nil {
				buffer = make([]byte, readBufferSize)
			}
			damage, err := checker.findDamage(ctx, entry.Inode, buffer)
			if recordFailure(err); errors.Is(err, client.ErrUnavailable) {
				return err
			} else if damage != "" && err == nil {
				findings.addProblem(KindContents, "%q: %s", "/"+treewalk.JoinPath(directory.GetPath(), entry.Name()), damage)
			}
		}
		return nil
	})
	return cmp.Or(err, failure)
}

// NewLostStoreError describes a file system whose files have objects, and whose root names no store.
func NewLostStoreError(name string) error {
	return fmt.Errorf("file system %q has files with contents but has lost the id of their store, as after a recovery of the root's partition; "+
		"run 'rangefs fsck %[1]s --link-orphans --data-dir DIRECTORY' with the data directory of its mounts", name)
}

// findDamage returns why a file cannot be read, or an empty string.
func (c contentsChecker) findDamage(ctx context.Context, number uint64, buffer []byte) (string, error) {
	for offset, hasMore := uint64(0), true; hasMore; {
		page, err := c.fileSystem.ReadExtents(ctx, number, offset, 0)
		if err != nil {
			return "", err
		}
		if page.Info.Contents.Format == client.FormatForeign {
			return c.describeForeignFile(ctx, number)
		}
		if c.store == nil {
			return "", nil
		}
		for _, extent := range page.Extents {
			damage, damageOffset, err := c.findExtentDamage(ctx, number, extent, buffer)
			if damage != "" { // A writer may have replaced the extent, and a collector deleted its object.
				current, err := c.fileSystem.ReadExtents(ctx, number, damageOffset, damageOffset+1)
				if err != nil || len(current.Extents) > 0 && current.Extents[0].ObjectID == extent.ObjectID {
					return damage, err
				}
			} else if err != nil {
				return "", err
			}
			offset = extent.End()
		}
		hasMore = page.HasMore
	}
	return "", nil
}

func (c contentsChecker) describeForeignFile(ctx context.Context, number uint64) (string, error) {
	layout, err := c.fileSystem.GetLayoutAt(ctx, number, "")
	switch {
	case err != nil:
		return "", err
	case string(layout) == storage.UndecidedLayout:
		return "it had a size and no contents at the upgrade; if it is sparse, run 'rangefs fs upgrade-contents' with --assume-sparse-files", nil
	case !storage.DecodeImportTime(layout).IsZero():
		return "it was imported, and its contents have not been copied", nil
	case c.store != nil:
		return "it has the layout of another data layer", nil
	}
	return "", nil
}

// checkKeptExtents reads the extents of the trash and of snapshots.
func (c contentsChecker) checkKeptExtents(ctx context.Context, extents []keptExtent, findings *findings) error {
	if c.store == nil {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keptParallelism)
	for batch := range slices.Chunk(extents, keptBatchLength) {
		group.Go(func() error {
			buffer := make([]byte, readBufferSize)
			for _, kept := range batch {
				damage, _, err := c.findExtentDamage(ctx, kept.number, kept.Extent, buffer)
				if damage != "" {
					// A collector may have deleted the object since the cut, unless there is a hold or an unchecked recovery.
					var checked client.GarbageReport
					checked, err = c.fileSystem.CheckReferences(ctx, kept.number, []client.ObjectReference{{Inode: kept.number, ObjectID: kept.ObjectID}})
					if errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EUCLEAN) || err == nil && len(checked.Objects) == 0 {
						findings.addProblem(KindContents, "inode %d, in the trash or in a snapshot: %s", kept.number, damage)
						continue
					}
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// findExtentDamage returns why an extent cannot be read from damageOffset on, or an empty string.
func (c contentsChecker) findExtentDamage(ctx context.Context, number uint64, extent client.Extent, buffer []byte) (damage string, damageOffset uint64, _ error) {
	end := extent.End()
	if extent.ObjectID == 0 { // A content file has no checksums.
		end = extent.Offset + 1
	}
	for offset := extent.Offset; offset < end; offset += readBufferSize {
		part := extent.Intersect(offset, min(offset+readBufferSize, end))
		if err := object.Read(ctx, c.store, number, part, buffer[:part.Length]); errors.Is(err, object.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
			return fmt.Sprintf("at offset %d: %v", offset, err), offset, nil
		} else if err != nil {
			return "", 0, fmt.Errorf("inode %d: %s", number, err.Error()) // The storage's errno must not pass for a deleted file.
		}
	}
	return "", 0, nil
}
