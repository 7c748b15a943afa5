package fsck

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

// KindContents is a file whose contents cannot be read, or whose extents contradict each other.
const KindContents Kind = "contents"

// readBufferSize is how much of an object one read verifies.
const readBufferSize = 1 << 20

var readBuffers = sync.Pool{New: func() any { return new([readBufferSize]byte) }}

// readParallelism bounds the concurrent tasks that read objects or layouts.
const readParallelism = 32

// contentsChecker reads the files of one file system.
type contentsChecker struct {
	fileSystem *client.FileSystem
	// store is nil if the file system has none, or if this process cannot open it.
	store    *storage.Store
	findings *findings
	// damages has, by inode, the problems whose paths have yet to be found. The mutex of the report guards it.
	damages map[uint64]string
}

// CheckContents adds to report, which is that of Check, the files of its cut that mounts cannot read. It verifies the
// checksum of every referenced block. fileSystem must have the credentials of root. The default of dataDirectory is that of
// the mounts; if this process cannot read it, the file system is added to Report.UncheckedContents.
func CheckContents(ctx context.Context, connection *client.Client, fileSystem *client.FileSystem, dataDirectory string, report *Report) error {
	name := fileSystem.Name()
	findings, listed := &findings{fileSystem: name, report: report}, report.references[name]
	checker := contentsChecker{fileSystem: fileSystem, findings: findings, damages: map[uint64]string{}}
	location, err := storage.FetchLocation(ctx, connection, fileSystem)
	if err != nil {
		return err
	}
	hasObjects := listed.hasObjects()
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
	return errors.Join(checker.checkReferences(ctx, listed), checker.reportDamages(ctx))
}

func (c contentsChecker) checkReferences(ctx context.Context, listed *references) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readParallelism)
	reportKept := func(number uint64, damage string) {
		c.findings.addProblem(KindContents, "inode %d, in the trash or in a snapshot: %s", number, damage)
	}
	if c.store != nil {
		for _, batch := range listed.linked.batches {
			group.Go(func() error { return c.checkBatch(ctx, batch, c.addDamage) })
		}
		for _, batch := range listed.kept.batches {
			group.Go(func() error { return c.checkBatch(ctx, batch, reportKept) })
		}
	}
	for _, number := range listed.foreignInodes {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			damage, err := c.describeForeignFile(ctx, number)
			if damage != "" {
				c.addDamage(number, damage)
			} else if errors.Is(err, syscall.ESTALE) { // Clients delete files meanwhile.
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

// addDamage keeps only as many problems for reportDamages as a report lists.
func (c contentsChecker) addDamage(number uint64, damage string) {
	c.findings.update(func(report *Report) {
		if len(c.damages) < maxListedProblems {
			c.damages[number] = damage
		} else {
			report.ProblemCount++
		}
	})
}

// reportDamages names each damaged file by a path, or by its number if a walk finds none.
func (c contentsChecker) reportDamages(ctx context.Context) error {
	if len(c.damages) == 0 {
		return nil
	}
	var paths sync.Map
	tree := treewalk.Tree{FileSystem: c.fileSystem, Inode: client.RootInode, Path: "/", OnError: func(error) {}}
	err := treewalk.Walk(ctx, tree, treewalk.Options{}, func(directory *treewalk.Directory, entries []client.DirEntry) error {
		for _, entry := range entries {
			if damage := c.damages[entry.Inode]; damage != "" {
				path := "/" + treewalk.JoinPath(directory.GetPath(), entry.Name())
				paths.Store(entry.Inode, path)
				c.findings.addProblem(KindContents, "%q: %s", path, damage)
			}
		}
		return nil
	})
	for _, number := range slices.Sorted(maps.Keys(c.damages)) {
		if _, isNamed := paths.Load(number); !isNamed {
			c.findings.addProblem(KindContents, "inode %d, which has moved or was removed during the check: %s", number, c.damages[number])
		}
	}
	return err
}

// NewLostStoreError describes a file system whose files have objects, and whose root names no store.
func NewLostStoreError(name string) error {
	return fmt.Errorf("file system %q has files with contents but has lost the id of their store, as after a recovery of the root's partition; "+
		"run 'rangefs fsck %[1]s --link-orphans --data-dir DIRECTORY' with the data directory of its mounts", name)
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
	case c.store != nil && len(layout) > 0 && !bytes.HasPrefix(layout, []byte(inode.ExtentsLayout)): // A writer may have replaced it.
		return "it has the layout of another data layer", nil
	}
	return "", nil
}

// checkBatch calls reportDamage with the first damage of each inode.
func (c contentsChecker) checkBatch(ctx context.Context, batch []byte, reportDamage func(number uint64, damage string)) error {
	buffer := readBuffers.Get().(*[readBufferSize]byte)
	defer readBuffers.Put(buffer)
	var damagedNumber uint64
	for number, extent := range listExtents(batch) {
		if number == damagedNumber {
			continue
		}
		damage, err := c.findExtentDamage(ctx, number, extent, buffer[:])
		if damage != "" {
			// A collector may have deleted the object since the cut. If the server cannot tell, the damage counts.
			var isReferenced bool
			isReferenced, err = c.fileSystem.IsObjectReferenced(ctx, client.ObjectReference{Inode: number, ObjectID: extent.ObjectID})
			if isReferenced || errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.ENOTSUP) {
				reportDamage(number, damage)
				damagedNumber, err = number, nil
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// findExtentDamage returns why an extent cannot be read, or an empty string.
func (c contentsChecker) findExtentDamage(ctx context.Context, number uint64, extent client.Extent, buffer []byte) (string, error) {
	end := extent.End()
	if extent.ObjectID == 0 { // A content file has no checksums.
		end = extent.Offset + 1
	}
	for offset := extent.Offset; offset < end; offset += readBufferSize {
		part := extent.Intersect(offset, min(offset+readBufferSize, end))
		if err := object.Read(ctx, c.store, number, part, buffer[:part.Length]); errors.Is(err, object.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
			return fmt.Sprintf("at offset %d: %v", offset, err), nil
		} else if err != nil {
			return "", fmt.Errorf("inode %d: %s", number, err.Error()) // The storage's errno must not pass for a deleted file.
		}
	}
	return "", nil
}
