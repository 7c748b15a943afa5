package gc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
)

const (
	migrationParallelism = 8
	// migrationSize bounds the range of a file that one object replaces.
	migrationSize = 16 << 20
	// holeSize is the unit in which zeros become holes.
	holeSize = 64 << 10
	// maxMigrationConflicts bounds the consecutive replacements of one file that writers or sweeps prevent.
	maxMigrationConflicts = 100
)

// Migrate rewrites the content files of earlier releases as objects, which have checksums. It changes no byte and no time of a
// file. It continues after the failure of a file, and returns the count of rewritten files and the first error.
func Migrate(ctx context.Context, cluster cut.Cluster, store *storage.Store) (fileCount uint64, _ error) {
	if !store.IsUpgraded() {
		return 0, fmt.Errorf("file system %q: %w", store.FileSystem().Name(), storage.ErrNotUpgraded)
	}
	var mutex sync.Mutex
	var numbers []uint64
	err := cut.VisitTables(ctx, cluster, store.FileSystem().ID(), func(_ context.Context, tables *namespace.Tables) error {
		for number := range tables.Inodes() {
			for extent := range tables.Extents(number) {
				if extent.ObjectID == 0 {
					mutex.Lock()
					numbers = append(numbers, number)
					mutex.Unlock()
					break
				}
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	var migratedCount atomic.Uint64
	var group errgroup.Group
	group.SetLimit(migrationParallelism)
	for _, number := range numbers {
		group.Go(func() error {
			if err := migrateFile(ctx, store, number); err == nil {
				migratedCount.Add(1)
			} else if !errors.Is(err, syscall.ESTALE) { // Clients delete files meanwhile.
				return fmt.Errorf("migrate inode %d: %w", number, err)
			}
			return nil
		})
	}
	err = group.Wait()
	return migratedCount.Load(), err
}

func migrateFile(ctx context.Context, store *storage.Store, number uint64) error {
	for offset, conflictCount := uint64(0), 0; ; {
		page, err := store.FileSystem().ReadExtents(ctx, number, offset, 0)
		if err != nil {
			return err
		}
		index := 0
		for ; index < len(page.Extents) && page.Extents[index].ObjectID != 0; index++ {
			offset = page.Extents[index].End()
		}
		if index == len(page.Extents) {
			if !page.HasMore {
				return nil
			}
			continue
		}
		err = replaceExtent(ctx, store, number, page.Extents[index], page.Info.Contents.UploadEpoch)
		if conflictCount++; err == nil {
			conflictCount = 0
		} else if !errors.Is(err, syscall.EUCLEAN) && !errors.Is(err, syscall.EKEYEXPIRED) || conflictCount == maxMigrationConflicts {
			return err
		}
	}
}

// replaceExtent replaces the start of extent, which names a content file, by an object and holes.
func replaceExtent(ctx context.Context, store *storage.Store, number uint64, extent client.Extent, uploadEpoch uint64) error {
	data := make([]byte, min(extent.Length, migrationSize))
	change := client.ExtentChange{
		Kind: client.ExtentReplace, UploadEpoch: uploadEpoch, ExpectedExtents: []client.Extent{extent},
		Start: extent.Offset, End: extent.Offset + uint64(len(data)),
	}
	count, err := store.ReadObject(ctx, object.FormatKey(number, 0), int64(extent.ObjectOffset), data)
	if errors.Is(err, io.EOF) {
		change.End = extent.End() // The rest reads as zeros.
	} else if err != nil {
		return err
	}
	var parts [][]byte
	var objectLength uint64
	for start := 0; start < count; start += holeSize {
		part, offset := data[start:min(start+holeSize, count)], extent.Offset+uint64(start)
		if bytes.Count(part, []byte{0}) == len(part) {
			continue
		}
		if last := len(change.Extents) - 1; last < 0 || change.Extents[last].End() != offset {
			change.Extents = append(change.Extents, client.Extent{Offset: offset, ObjectOffset: objectLength})
		}
		change.Extents[len(change.Extents)-1].Length += uint64(len(part))
		parts, objectLength = append(parts, part), objectLength+uint64(len(part))
	}
	if len(parts) > 0 {
		id, err := object.Write(ctx, store, number, parts...)
		if err != nil {
			return err
		}
		for index := range change.Extents {
			change.Extents[index].ObjectID, change.Extents[index].ObjectLength = id, objectLength
		}
	}
	_, err = store.FileSystem().ChangeExtents(ctx, number, change)
	return err
}
