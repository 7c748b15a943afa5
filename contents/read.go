package contents

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// maxParallelReads bounds the objects that one call reads at a time.
const maxParallelReads = 8

// ReadAt fills buffer from offset on, and returns the count of bytes. That is lower only with an error, which is io.EOF at the
// end of the file, and EIO for an object that is absent or damaged.
//
// It refreshes the view if it reaches the end of the file, and tries to if the view is older than a second. Once the servers
// have forgotten a deleted file, it reads the last view.
func (f *File) ReadAt(ctx context.Context, buffer []byte, offset int64) (count int, err error) {
	opened, err := f.OpenRange(ctx, offset, int64(len(buffer)))
	if err != nil {
		return 0, err
	}
	return opened.ReadAt(ctx, buffer, offset)
}

// Range is one version of a range of a file, with the writes that were buffered then. It serves one large read in several parts.
// It is not safe for concurrent use, and needs no release.
type Range struct {
	file       *File
	start, end uint64
	view       *view
	// size and segments include the buffered writes.
	size     uint64
	segments []segment
	// externalChangeCount is at most that of view.
	externalChangeCount uint64
	hasReturnedBytes    bool
}

// OpenRange returns the version from which [File.ReadAt] would read length bytes at offset.
func (f *File) OpenRange(ctx context.Context, offset, length int64) (*Range, error) {
	r := &Range{file: f, start: uint64(offset), end: uint64(offset) + uint64(length)}
	var err error
	switch {
	case f.flag&syscall.O_ACCMODE == os.O_WRONLY:
		err = syscall.EBADF
	case offset < 0 || length < 0:
		err = fmt.Errorf("offset %d or length %d is negative: %w", offset, length, syscall.EINVAL)
	case length > 0:
		err = r.selectVersion(ctx)
	}
	if err != nil {
		return nil, wrapError("read", f.name, err)
	}
	return r, nil
}

// ExpireView makes the next read try to refresh the view, as if that were older than a second.
func (f *File) ExpireView() {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	f.state.checkedAt = time.Time{}
}

// selectVersion sets a view that has all extents of the range.
func (r *Range) selectVersion(ctx context.Context) error {
	s := r.file.state
	s.mutex.Lock()
	isReleased, nextTicket, ticket := r.file.isReleased, s.lastTicket+1, s.requiredTicket
	// The offset of an append is known only after its commit.
	needsCommit := r.end > s.view.getSize() && slices.ContainsFunc(s.queue, func(b *batch) bool { return b.kind == kindAppend })
	if r.externalChangeCount = s.externalChangeCount; !s.hasRead {
		defer s.recordFirstRead()
	}
	s.mutex.Unlock()
	if isReleased {
		return fs.ErrClosed
	}
	if needsCommit {
		if err := waitForSignal(ctx, s.startCommit()); err != nil {
			return err
		}
	}
	for mayRefresh, isFirst := true, true; ; isFirst = false {
		var viewTicket uint64
		if r.view, r.size, r.segments, viewTicket = s.getSnapshot(r.start, r.end); r.end > r.size {
			ticket = max(ticket, nextTicket)
		}
		var err error
		switch unknownOffset, found := r.view.extents.findUnknown(r.start, r.end); {
		case found:
			err = s.fetchExtents(ctx, unknownOffset)
		case mayRefresh && viewTicket < ticket:
			err, mayRefresh = ignoreStale(s.refresh(ctx, ticket)), false
		case isFirst && s.refreshIfOld(ctx):
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// ReadAt is [File.ReadAt] for a part of the range. It fails with ESTALE if an earlier part had another client's former version,
// whose objects have been collected since.
func (r *Range) ReadAt(ctx context.Context, buffer []byte, offset int64) (count int, err error) {
	switch end := uint64(offset) + uint64(len(buffer)); {
	case offset < 0 || uint64(offset) < r.start || end > r.end:
		err = fmt.Errorf("%d bytes at offset %d are outside the range from %d to %d: %w", len(buffer), offset, r.start, r.end, syscall.EINVAL)
	case len(buffer) > 0:
		count, err = r.read(ctx, buffer, uint64(offset))
	}
	if r.file.state.fileSystem.counters.readBytes.Add(uint64(count)); err == nil && count < len(buffer) {
		return count, io.EOF
	}
	return count, wrapError("read", r.file.name, err)
}

func (r *Range) read(ctx context.Context, buffer []byte, offset uint64) (int, error) {
	for s := r.file.state; offset < r.size; {
		data := buffer[:min(uint64(len(buffer)), r.size-offset)]
		isRead, err := s.readAhead(ctx, r.view, data, offset), error(nil)
		if !isRead {
			isRead, err = s.readView(ctx, r.view, data, offset)
		}
		if isRead {
			for _, written := range r.segments {
				written.applyTo(data, offset)
			}
			r.hasReturnedBytes = true
			return len(data), nil
		}
		next := *r
		if err == nil {
			err = next.selectVersion(ctx)
		}
		if err == nil && r.hasReturnedBytes && r.externalChangeCount != r.file.GetExternalChangeCount() {
			err = fmt.Errorf("the objects of version %d were collected during its read: %w", r.view.getVersion(), syscall.ESTALE)
		}
		if err != nil {
			return 0, err
		}
		*r = next
	}
	return 0, nil
}

func ignoreStale(err error) error {
	if errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}

// getSnapshot returns the view with its ticket, and the size and the parts from start up to end of the buffered writes.
func (s *inodeState) getSnapshot(start, end uint64) (v *view, size uint64, segments []segment, ticket uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size = s.view.getSize()
	for _, b := range s.queue {
		if b.kind == kindAppend || b.isSynchronous {
			continue // Its call is concurrent with the read, or its bytes follow the range.
		}
		size = b.getSizeAfter(size)
		first, last := b.findSegments(start, end)
		for _, written := range b.segments[first:last] {
			if written = written.intersect(start, min(end, size)); len(written.data) > 0 {
				segments = append(segments, written)
			}
		}
	}
	return s.view, size, segments, s.viewTicket
}

// readView fills buffer with the bytes of v, which must have their extents. Without isRead or an error, those extents have
// been replaced, and the caller must start again from the current view.
func (s *inodeState) readView(ctx context.Context, v *view, buffer []byte, offset uint64) (isRead bool, err error) {
	if err := checkLayout(v); err != nil {
		return false, err
	}
	end := offset + uint64(len(buffer))
	extents := v.extents.intersect(offset, end)
	if err = s.readExtents(ctx, extents, buffer, offset); err != nil && ctx.Err() == nil {
		// A collector may have deleted the object after an overwrite or a compaction.
		for index := 0; index < len(extents); index += inode.MaxListingEntries / 2 {
			if fetchError := s.fetchExtents(ctx, extents[index].Offset); ignoreStale(fetchError) != nil {
				return false, fetchError
			}
		}
		if !hasSameExtents(extents, s.getView().extents, offset, end) {
			return false, nil
		}
		err = s.readExtents(ctx, extents, buffer, offset)
	}
	if err != nil && ctx.Err() != nil {
		return false, ctx.Err()
	}
	if len(extents) > 0 {
		s.fileSystem.counters.recordStorageResult(err)
	}
	if err != nil {
		s.fileSystem.config.Logger.Error("cannot read an object", "inode", s.number, "error", err)
		return false, convertStorageError(err)
	}
	return true, nil
}

// readExtents fills buffer, which stands for the file from offset on, from extents within it. The rest becomes zeros.
func (s *inodeState) readExtents(ctx context.Context, extents extentList, buffer []byte, offset uint64) error {
	var group errgroup.Group
	group.SetLimit(maxParallelReads - 1)
	var lastError error
	var filledLength uint64
	for index, extent := range extents {
		clear(buffer[filledLength : extent.Offset-offset])
		filledLength = extent.End() - offset
		read := func() error {
			return object.Read(ctx, s.fileSystem.config.Store, s.number, extent, buffer[extent.Offset-offset:][:extent.Length])
		}
		if index < len(extents)-1 {
			group.Go(read)
		} else {
			lastError = read()
		}
	}
	clear(buffer[filledLength:])
	return errors.Join(group.Wait(), lastError)
}

// SeekData returns the first offset from offset on that is not in a hole, as lseek(2) with SEEK_DATA. It commits and refreshes.
func (f *File) SeekData(ctx context.Context, offset int64) (int64, error) {
	found, err := f.state.seek(ctx, uint64(offset), false)
	return int64(found), wrapError("seek", f.name, err)
}

// SeekHole is the same for SEEK_HOLE. The end of the file counts as a hole. Both fail with ENXIO from there on.
func (f *File) SeekHole(ctx context.Context, offset int64) (int64, error) {
	found, err := f.state.seek(ctx, uint64(offset), true)
	return int64(found), wrapError("seek", f.name, err)
}

func (s *inodeState) seek(ctx context.Context, offset uint64, seeksHole bool) (uint64, error) {
	if err := ignoreStale(s.commitAndRefresh(ctx)); err != nil {
		return 0, err
	}
	if offset >= s.getView().getSize() {
		return 0, syscall.ENXIO
	}
	for {
		v := s.getView()
		if err := checkLayout(v); err != nil {
			return 0, err // Zeros in place of the contents would be a wrong copy.
		}
		switch first, _ := v.extents.findRange(offset, math.MaxUint64); {
		case first == len(v.extents) && !seeksHole:
			return 0, syscall.ENXIO
		case seeksHole && (first == len(v.extents) || v.extents[first].Offset > offset):
			return offset, nil
		case isUnknown(v.extents[first]):
			if err := s.fetchExtents(ctx, max(offset, v.extents[first].Offset)); err != nil {
				return 0, err
			}
		case seeksHole:
			offset = v.extents[first].End()
		default:
			return max(offset, v.extents[first].Offset), nil
		}
	}
}
