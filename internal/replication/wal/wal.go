// Package wal is a write-ahead log of opaque records with group commit.
//
// The log is a series of numbered, preallocated and recycled segment files. A segment is a series of
// frames, each of which is one durable write:
//
//	| tag 8 | CRC-32C 4 | first live segment 4 | sequence 8 | length 8 | records |
//
// A record is a uvarint length and that many bytes. A frame is written only after its predecessor is
// durable, so only the last frame can be torn, and a valid frame after an invalid one proves damage.
// docs/formats.md has the details.
package wal

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/telemetry"
)

var (
	// ErrDamaged means that data which had been synced is missing or altered.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrClosed is the error of a log after Close.
	ErrClosed = errors.New("store is closed")
)

// Position is the address of a byte of the log. It is never 0, and increases with time.
type Position uint64

func newPosition(segment uint32, offset int) Position {
	return Position(segment)<<32 | Position(offset)
}

// Segment returns the number of the segment that contains p.
func (p Position) Segment() uint32 { return uint32(p >> 32) }

func (p Position) getOffset() int { return int(uint32(p)) }

// Config configures a Log.
type Config struct {
	FileSystem disk.FileSystem
	Directory  string
	// Salt is a random constant of this log.
	Salt uint64
	// SegmentBytes is the size to which successive segments grow, a multiple of disk.BlockSize.
	SegmentBytes int64
	Logger       *slog.Logger
	// OnSync runs when a frame with a record from Append is durable, before the frame's callbacks.
	OnSync func(sequence uint64)
	// OnComplete runs after the callbacks of each frame that has any.
	OnComplete func()
	// OnDiskFull, unless nil, runs after each attempt that finds no space for the next segment. The first attempt leaves
	// up to half a segment for the records that release old ones.
	OnDiskFull func()
}

// Log is an open write-ahead log. It is safe for concurrent use.
type Log struct {
	config   Config
	segments *segmentSet
	workers  sync.WaitGroup
	failed   chan struct{}

	durableEnd   atomic.Uint64 // a Position
	pendingBytes atomic.Int64
	lastFullTime atomic.Pointer[time.Time]
	syncLatency  telemetry.Histogram

	// monitor guards the next fields, and is signaled when a worker has work.
	monitor      *disk.Monitor
	err          error
	end          Position // of the next byte
	sequence     uint64   // of the newest frame
	firstSegment uint32
	// unusedBytes has, for each segment that was ended since the start and is not released, the space behind its last frame.
	unusedBytes  map[uint32]int64
	queued       []*batch // not yet written; only the last accepts records
	writing      *batch
	writeStart   time.Time
	completed    []*batch // durable, with callbacks that have not started
	isCompleting bool
	pauseCount   int
	// While isHeld, the last queued batch awaits ReleaseHeld. shouldHold is the argument of SetGate.
	isHeld     bool
	shouldHold func() bool
	unused     []*batch

	writer segmentWriter // owned by the worker that set writing
}

// Append queues a record, which it copies, and returns the record's position. It does not block. done,
// unless nil, runs when the record is durable. Callbacks run one at a time, in order and never inline,
// and must not wait for the log. After a failure they do not run.
func (l *Log) Append(record []byte, done func()) Position { return l.append(record, done, true) }

// AppendUnannounced is Append for a record that does not cause a call of Config.OnSync.
func (l *Log) AppendUnannounced(record []byte) Position { return l.append(record, nil, false) }

func (l *Log) append(record []byte, done func(), shouldAnnounce bool) Position {
	var prefix [binary.MaxVarintLen64]byte
	prefixSize := binary.PutUvarint(prefix[:], uint64(len(record)))
	size := prefixSize + len(record)

	l.monitor.Lock()
	defer l.monitor.Unlock()
	if l.err != nil {
		return l.end
	}
	b := l.getOpenBatch(size)
	b.reserve(size)
	b.buffer = append(append(b.buffer, prefix[:prefixSize]...), record...)
	b.shouldAnnounce = b.shouldAnnounce || shouldAnnounce
	if done != nil {
		b.callbacks = append(b.callbacks, done)
	}
	l.end += Position(size)
	l.pendingBytes.Add(int64(size))
	return l.end - Position(len(record))
}

// getOpenBatch returns a queued batch with space for size more bytes. A record that is larger than a
// segment gets a segment of its own, and extends the file.
func (l *Log) getOpenBatch(size int) *batch {
	available := l.segments.getSize(l.end.Segment()) - l.end.getOffset()
	if len(l.queued) > 0 && size <= available {
		return l.queued[len(l.queued)-1]
	}
	if frameHeaderSize+size > available && l.end.getOffset() > 0 {
		if l.unusedBytes == nil {
			l.unusedBytes = map[uint32]int64{}
		}
		l.unusedBytes[l.end.Segment()] = int64(max(available, 0))
		l.end = newPosition(l.end.Segment()+1, 0)
	}
	l.sequence++
	b := l.newBatch()
	b.start, b.sequence, b.firstSegment = l.end, l.sequence, l.firstSegment
	b.reserve(b.getFrameOffset() + frameHeaderSize)
	b.buffer = b.buffer[:b.getFrameOffset()+frameHeaderSize]
	l.end += frameHeaderSize
	l.queued, l.isHeld = append(l.queued, b), l.shouldHold != nil && l.shouldHold()
	if l.canWrite() {
		l.monitor.Signal()
	}
	return b
}

func (l *Log) newBatch() *batch {
	if len(l.unused) == 0 {
		return &batch{}
	}
	b := l.unused[len(l.unused)-1]
	l.unused = l.unused[:len(l.unused)-1]
	return b
}

// Pause delays new writes until Resume, so that the records appended in between share a sync.
func (l *Log) Pause() {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	l.pauseCount++
}

// Resume ends a Pause.
func (l *Log) Resume() {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	l.pauseCount--
	l.monitor.Signal()
}

// SetGate makes the first record of each frame call shouldHold, which must not block or use the log. If that returns
// true, the frame is written only after ReleaseHeld, or once it is full. nil removes the gate, and releases that frame.
func (l *Log) SetGate(shouldHold func() bool) {
	l.monitor.Lock()
	l.shouldHold = shouldHold
	l.monitor.Unlock()
	l.ReleaseHeld()
}

// ReleaseHeld starts the write of the frame that the gate has held, if there is one.
func (l *Log) ReleaseHeld() {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	if l.isHeld = false; l.canWrite() {
		l.monitor.Signal()
	}
}

func (l *Log) canWrite() bool {
	return l.writing == nil && l.pauseCount == 0 && (len(l.queued) > 1 || len(l.queued) == 1 && !l.isHeld)
}

// Notify runs done, as Append does, when all earlier records are durable. It causes no write.
func (l *Log) Notify(done func()) {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	var b *batch
	switch {
	case l.err != nil:
		return
	case len(l.queued) > 0:
		b = l.queued[len(l.queued)-1]
	case l.writing != nil:
		b = l.writing
	case len(l.completed) > 0:
		b = l.completed[len(l.completed)-1]
	default:
		b = l.newBatch()
		l.completed = append(l.completed, b)
		if !l.isCompleting {
			l.monitor.Signal()
		}
	}
	b.callbacks = append(b.callbacks, done)
}

// Flush waits until all earlier records are durable and their callbacks have run.
func (l *Log) Flush() error {
	flushed := make(chan struct{})
	l.Notify(func() { close(flushed) })
	select {
	case <-flushed:
		return nil
	case <-l.failed:
		return l.Err()
	}
}

// ReleaseSegments recycles or deletes the segments below firstSegment, after all earlier records are
// durable. firstSegment is at most the segment of DurableEnd.
func (l *Log) ReleaseSegments(firstSegment uint32) error {
	l.monitor.Lock()
	if l.err == nil {
		l.firstSegment = firstSegment
		maps.DeleteFunc(l.unusedBytes, func(segment uint32, _ int64) bool { return segment < firstSegment })
		l.getOpenBatch(0).firstSegment = firstSegment
	}
	l.monitor.Unlock()
	if err := l.Flush(); err != nil {
		return err
	}
	l.segments.release(firstSegment)
	return nil
}

// GetExtent returns the lowest segment that is not released, and the size of the log from there.
func (l *Log) GetExtent() (firstSegment uint32, size int64) {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	for segment := l.firstSegment; segment < l.end.Segment(); segment++ {
		size += int64(l.segments.getSize(segment))
	}
	return l.firstSegment, size + int64(l.end.getOffset())
}

// GetUnusedBytes returns the part of the size from GetExtent that is empty because the next record did not fit. It lacks the
// segments that were ended before the start.
func (l *Log) GetUnusedBytes() (size int64) {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	for _, unused := range l.unusedBytes {
		size += unused
	}
	return size
}

// DurableEnd returns the position below which the log is durable, and so readable.
func (l *Log) DurableEnd() Position { return Position(l.durableEnd.Load()) }

// PendingBytes returns the size of the records that are not yet durable. Callers bound it.
func (l *Log) PendingBytes() int64 { return l.pendingBytes.Load() }

// GetSyncStall returns the age of the running write, or 0.
func (l *Log) GetSyncStall() time.Duration {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	if l.writing == nil {
		return 0
	}
	return time.Since(l.writeStart)
}

// GetSyncLatency returns the durations of the durable writes.
func (l *Log) GetSyncLatency() *telemetry.Histogram { return &l.syncLatency }

// ReadAt fills buffer from a durable position. If the segment is released before ReadAt returns, the
// result is an error or unrelated data.
func (l *Log) ReadAt(buffer []byte, position Position) error {
	file, err := l.segments.openForReading(position.Segment())
	if err != nil {
		return err
	}
	_, err = file.ReadAt(buffer, int64(position.getOffset()))
	return err
}

// Fail stops the log. Only the first error is kept.
func (l *Log) Fail(err error) {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	if l.err == nil {
		l.err = err
		close(l.failed)
		l.monitor.Broadcast()
	}
}

// Failed is closed when the log has failed or is closed.
func (l *Log) Failed() <-chan struct{} { return l.failed }

// Err returns the reason for which Failed was closed, or nil.
func (l *Log) Err() error {
	l.monitor.Lock()
	defer l.monitor.Unlock()
	return l.err
}

// Close waits for the running write and callbacks, and drops the queued records.
func (l *Log) Close() error {
	l.Fail(ErrClosed)
	l.workers.Wait()
	return errors.Join(l.writer.close(), l.segments.close())
}
