package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

// KindContents is a file whose contents cannot be read, or whose extents contradict each other.
const KindContents Kind = "contents"

// readBufferSize is how much of an object one read verifies.
const readBufferSize = 1 << 20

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
	if location.StoreID != "" {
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
		default:
			report.UncheckedContents = append(report.UncheckedContents, name)
			report.Warnings = append(report.Warnings, fmt.Sprintf("the contents of file system %q were not checked: %v", name, err))
		}
	}
	if !report.hasLayouts[name] {
		return nil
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
			if recordFailure(err); damage != "" {
				findings.addProblem(KindContents, "%q: %s", "/"+treewalk.JoinPath(directory.GetPath(), entry.Name()), damage)
			} else if errors.Is(err, client.ErrUnavailable) {
				return err
			}
		}
		return nil
	})
	return cmp.Or(err, failure)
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
			if damage, err := c.findExtentDamage(ctx, number, extent, buffer); damage != "" || err != nil {
				return damage, err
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

func (c contentsChecker) findExtentDamage(ctx context.Context, number uint64, extent client.Extent, buffer []byte) (string, error) {
	end := extent.End()
	if extent.ObjectID == 0 { // A content file has no checksums.
		end = extent.Offset + 1
	}
	for offset := extent.Offset; offset < end; offset += readBufferSize {
		part := extent.Intersect(offset, min(offset+readBufferSize, end))
		readError := object.Read(ctx, c.store, number, part, buffer[:part.Length])
		if readError == nil {
			continue
		}
		if !errors.Is(readError, object.ErrDamaged) && !errors.Is(readError, fs.ErrNotExist) {
			return "", fmt.Errorf("inode %d: %s", number, readError.Error()) // The storage's errno must not pass for a deleted file.
		}
		// A writer may have replaced the extent, and a collector deleted its object.
		current, err := c.fileSystem.ReadExtents(ctx, number, offset, offset+1)
		if err != nil || len(current.Extents) == 0 || current.Extents[0].ObjectID != extent.ObjectID {
			return "", err
		}
		return fmt.Sprintf("at offset %d: %v", offset, readError), nil
	}
	return "", nil
}
