package contents

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

var errForeignLayout = fmt.Errorf("the file was imported without its contents, or belongs to another data layer: %w", syscall.EIO)

func checkLayout(v *view) error {
	if v.info.Contents.Format == client.FormatForeign && v.getSize() > 0 {
		return errForeignLayout
	}
	return nil
}

// write is one call that buffers data.
type write struct {
	kind       batchKind
	offset     int64
	data, base []byte
	// hasNextPart is for inodeState.record, and isIncomplete for batch.isIncomplete.
	hasNextPart, isIncomplete bool
}

// WriteAt buffers a copy of data. Up to 8 MiB are committed atomically. It fails, once, if earlier writes were lost.
func (f *File) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return f.write(ctx, write{kind: kindWrite, data: data, offset: offset})
}

// Append buffers a copy of data, which is committed atomically at the end that the file has then.
func (f *File) Append(ctx context.Context, data []byte) error {
	return f.write(ctx, write{kind: kindAppend, data: data})
}

// AppendPart starts or continues an append that the next Append or EndAppend ends. Until then no call commits or reads it. An
// inode has at most one such append, and one of more than 4 GiB can be split.
func (f *File) AppendPart(ctx context.Context, data []byte) error {
	return f.write(ctx, write{kind: kindAppend, data: data, hasNextPart: true})
}

// EndAppend ends the append to which f has added a part, if any. It does not wait, and leaves a call in progress to itself.
func (f *File) EndAppend() {
	s := f.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.record != nil && !s.record.isIncomplete && slices.Contains(s.record.writers, f.handle) {
		s.enqueueRecord()
	}
}

// WriteChanges buffers those bytes of data that differ from base, which has the same length, or all if base is nil. The commit
// merges them into the version that the file has then, and drops those past its end. So clients can write back copies of one
// page, in which each has changed other bytes. It does not report the loss of earlier writes.
func (f *File) WriteChanges(ctx context.Context, data, base []byte, offset int64) error {
	if base != nil && len(base) != len(data) {
		return wrapError("write", f.name, fmt.Errorf("base has %d bytes, and data %d: %w", len(base), len(data), syscall.EINVAL))
	}
	if bytes.Equal(data, base) {
		return nil
	}
	if base != nil {
		start, end := 0, len(data)
		for data[start] == base[start] {
			start++
		}
		for data[end-1] == base[end-1] {
			end--
		}
		data, base, offset = data[start:end], base[start:end], offset+int64(start)
	}
	return f.write(ctx, write{kind: kindMerge, data: data, base: base, offset: offset})
}

// CommitChanges waits for the commit of earlier calls of WriteChanges, for a caller that may end without a Flush. Concurrent calls
// share commits. It also returns if ctx ends or the commits make no progress for stallTimeout, and at once while the changes of
// such a call are buffered. The next Release of a writable File then abandons them, as a Flush that gives up does.
//
// A wait for other clients' commits is progress, since a turn ends it.
func (f *File) CommitChanges(ctx context.Context, stallTimeout time.Duration) {
	s, startedAt := f.state, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		return
	}
	if last := s.queue[len(s.queue)-1]; !slices.ContainsFunc(s.queue, func(b *batch) bool { return b.isOverdue }) {
		s.awaitBatch(last)
		for deadline := startedAt.Add(stallTimeout); ctx.Err() == nil && time.Now().Before(deadline); deadline = s.progressedAt.Add(stallTimeout) {
			s.mutex.Unlock()
			bounded, cancel := context.WithDeadline(ctx, deadline)
			err := waitForSignal(bounded, last.done)
			cancel()
			if s.mutex.Lock(); err == nil {
				return
			}
		}
	}
	for _, b := range s.queue {
		b.isOverdue = b.kind == kindMerge
	}
}

// TryWriteAt commits up to 8 MiB after the buffered writes, if their range is a hole or past the end. Otherwise it fails with
// EUCLEAN and has no effect. Written zeros are no hole. The caller must refresh the view first, or bytes that another client has
// removed count too.
func (f *File) TryWriteAt(ctx context.Context, data []byte, offset int64) error {
	b := &batch{kind: kindWrite, requiresHole: true, reservedBytes: int64(len(data))}
	err := f.checkWrite(data, offset)
	if len(data) > objectLength {
		err = fmt.Errorf("data has %d bytes, more than %d: %w", len(data), objectLength, syscall.EINVAL)
	}
	if err != nil || len(data) == 0 {
		return wrapError("write", f.name, err)
	}
	if err = f.state.reserveSpace(ctx, b.reservedBytes); err == nil {
		b.addSegment(f.handle, uint64(offset), data, nil)
		if _, err = f.execute(ctx, b); err == nil {
			f.state.fileSystem.counters.writtenBytes.Add(uint64(len(data)))
		}
	}
	return wrapError("write", f.name, err)
}

func (f *File) checkWrite(data []byte, offset int64) error {
	switch {
	case !f.isWritable():
		return syscall.EBADF
	case offset < 0:
		return fmt.Errorf("offset %d is negative: %w", offset, syscall.EINVAL)
	case offset > math.MaxInt64-int64(len(data)):
		return syscall.EFBIG
	}
	return checkLayout(f.state.getView())
}

func (f *File) write(ctx context.Context, w write) error {
	err := f.checkWrite(w.data, w.offset)
	if err == nil {
		err = f.bufferParts(ctx, w)
	}
	if err == nil && f.flag&syscall.O_DSYNC != 0 && w.kind != kindMerge && !w.hasNextPart {
		err = f.sync(ctx)
	}
	return wrapError("write", f.name, err)
}

func (f *File) bufferParts(ctx context.Context, w write) (err error) {
	if w.kind == kindAppend {
		if err := f.state.appendLock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer f.state.appendLock.Release(1)
	}
	for rest := w; err == nil && len(rest.data) > 0; {
		part, length := rest, min(len(rest.data), objectLength)
		if w.base != nil {
			length = min(length, objectLength/2)
			part.base, rest.base = rest.base[:length], rest.base[length:]
		}
		part.data, rest.data, rest.offset = rest.data[:length], rest.data[length:], rest.offset+int64(length)
		part.isIncomplete = w.kind == kindAppend && len(rest.data) > 0
		part.hasNextPart = w.hasNextPart || part.isIncomplete
		err = f.bufferWrite(ctx, part)
	}
	if w.kind == kindAppend && len(w.data) == 0 && !w.hasNextPart {
		f.state.endRecord()
	} else if w.kind == kindAppend && len(w.data) > objectLength && err != nil {
		f.state.mutex.Lock()
		defer f.state.mutex.Unlock()
		f.state.discardRecord()
	}
	return err
}

func (f *File) bufferWrite(ctx context.Context, w write) error {
	s, space := f.state, int64(len(w.data)+len(w.base)+writeOverhead)
	if w.kind != kindMerge { // No signal ends the wait for a write-back.
		if err := s.waitForQueueSpace(ctx); err != nil {
			return err
		}
	}
	if err := s.reserveSpace(ctx, space); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	if w.kind != kindMerge { // Nobody repeats the write-back of a page, so its refusal would be another loss.
		err, f.writeError = f.writeError, nil
	}
	if f.isReleased {
		err = fs.ErrClosed
	}
	if err != nil {
		s.releaseSpace(space)
		return err
	}
	isRecord := w.kind == kindAppend && (w.hasNextPart || s.record != nil)
	if isRecord && s.record == nil {
		s.record = &batch{kind: kindAppend}
	}
	b := s.record
	if !isRecord {
		b = s.getOpenBatch(w.kind)
	}
	if w.kind == kindMerge {
		s.addJobs(b)
	}
	b.addWriter(f.handle, f.metadata)
	b.addSegment(f.handle, uint64(w.offset), w.data, w.base)
	b.reservedBytes, b.isIncomplete = b.reservedBytes+space, w.isIncomplete
	s.fileSystem.counters.writtenBytes.Add(uint64(len(w.data)))
	switch {
	case isRecord && !w.hasNextPart:
		s.enqueueRecord()
	case isRecord && b.isFull():
		s.spillRecord()
	case b.isFull():
		s.sealQueue()
	}
	return nil
}
