package mount

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/contents"
)

// The extents show which ranges may have changed, but also have this mount's own write-backs and any compaction. Those pages may be
// pinned, so each stays if its clean copy equals the file. See journal/bugs/poll-drops-pinned-pages.md.

const (
	// comparisonTimeout and maxComparedBytes bound the reads for one version. Further pages are dropped without a comparison.
	comparisonTimeout = 5 * time.Second
	maxComparedBytes  = 256 << 20
	// maxComparisonCount bounds the reads of a page, which differs from its copy for a moment during a write-back.
	maxComparisonCount = 3
)

// dropChangedPages returns the checkpoint of the pages that remain. It requires pageVersion.mutex.
func (f *fileSystem) dropChangedPages(nodeID uint64, file *openFile, shared *contents.File) contents.Checkpoint {
	ctx, cancel := context.WithTimeout(f.shutdown.aborted, comparisonTimeout)
	defer cancel()
	changes, next := shared.FindChanges(ctx, file.pageVersion.checkpoint)
	var candidates []uint64
	if !next.HasEndedJob { // A page that equals the file can still have the stores of that job.
		candidates = file.cleanPages.listOffsets(changes)
	}
	kept := findCurrentPages(ctx, file, shared, candidates[:min(len(candidates), int(maxComparedBytes/pageSize))])
	var start uint64
	for _, change := range changes {
		for start = max(start, change.Start-change.Start%pageSize); start < change.End; {
			end := change.End
			if len(kept) > 0 && kept[0] < end {
				end = kept[0]
			}
			if start < end {
				f.loop.invalidateRange(nodeID, int64(start), int64(end-start))
			}
			if start = end; end < change.End {
				start, kept = end+pageSize, kept[1:]
			}
		}
	}
	return next
}

// findCurrentPages returns those of the sorted offsets whose clean copy equals the file.
func findCurrentPages(ctx context.Context, file *openFile, shared *contents.File, offsets []uint64) (current []uint64) {
	for attempt := 0; attempt < maxComparisonCount && len(offsets) > 0; attempt++ {
		changeCount := file.changeCount.Load()
		var different []uint64
		for len(offsets) > 0 {
			count := 1
			for count < min(len(offsets), int(maxTransferSize/pageSize)) && offsets[count] == offsets[count-1]+pageSize {
				count++
			}
			data, size := make([]byte, uint64(count)*pageSize), shared.Info().Attributes.Size
			_, err := shared.ReadAt(ctx, limitBuffer(data, offsets[0], size), int64(offsets[0]))
			for index, offset := range offsets[:count] {
				if (err == nil || errors.Is(err, io.EOF)) && file.cleanPages.hasPage(data[uint64(index)*pageSize:][:pageSize], offset) {
					current = append(current, offset)
				} else {
					different = append(different, offset)
				}
			}
			offsets = offsets[count:]
		}
		if changeCount != file.changeCount.Load() {
			offsets = different
		}
	}
	slices.Sort(current)
	return current
}

// listOffsets returns the recorded pages that intersect ranges, in order.
func (p *cleanPages) listOffsets(ranges []contents.ByteRange) (offsets []uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, changed := range ranges {
		start := changed.Start - changed.Start%pageSize
		if (changed.End-start)/pageSize > uint64(len(p.byOffset)) {
			offsets = append(offsets, slices.DeleteFunc(slices.Collect(maps.Keys(p.byOffset)), func(offset uint64) bool { return offset < start || offset >= changed.End })...)
			continue
		}
		for offset := start; offset < changed.End; offset += pageSize {
			if _, found := p.byOffset[offset]; found {
				offsets = append(offsets, offset)
			}
		}
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

// hasPage reports whether the copy at offset equals data.
func (p *cleanPages) hasPage(data []byte, offset uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	page, _ := p.loadPage(offset)
	return bytes.Equal(page, data)
}
