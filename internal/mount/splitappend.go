package mount

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/contents"
)

// nextPartTimeout bounds the time for which an append waits for the next request of its system call.
const nextPartTimeout = 5 * time.Second

// unknownLengthDelay is the time after which an append of unknown length is committed, once its system call has returned.
const unknownLengthDelay = time.Second

// splitAppend is a system call that may send further requests. Its commit waits for them, so that no other mount appends in between.
type splitAppend struct {
	writer     *writer
	systemCall systemCall
	threadID   uint32
	// owner is the lock owner of the process.
	owner uint64
	// remainingLength is zero if the length of the system call is unknown.
	remainingLength uint64
	expiresAt       time.Time
}

// readWriteLength returns the byte count of a system call of the write(2) family, or zero. The caller must hold no lock
// of a file: it waits for an mmap(2) of that process, which may wait for a READ or a write-back.
func (s *systemCall) readWriteLength(threadID uint32) (length uint64) {
	switch s.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		for _, buffer := range s.readBuffers(threadID) {
			length += uint64(buffer.Len)
		}
	}
	return length
}

// mayHaveNextPart reports whether the kernel may have split a system call after this request. It splits at its limit
// of pages, and a buffered write also at the end of a page.
func mayHaveNextPart(in *fuse.WriteIn) bool {
	return in.Size > maxTransferSize*3/4 || !isDirectWrite(in) && (in.Offset+uint64(in.Size))%pageSize == 0
}

func (s *splitAppend) isContinuedBy(w *writer, in *fuse.WriteIn, current systemCall) bool {
	return s.writer == w && s.threadID == in.Pid && s.owner == in.LockOwner && s.systemCall == current
}

// findNextPart returns nil if an append is the last request of the system call current. previous may be nil.
func findNextPart(in *fuse.WriteIn, current systemCall, previous *splitAppend) *splitAppend {
	length, expiresAt := current.readWriteLength(in.Pid), time.Now().Add(nextPartTimeout)
	if previous != nil && previous.isContinuedBy(previous.writer, in, current) {
		if length = previous.remainingLength; length == 0 {
			expiresAt = previous.expiresAt // A new timeout for each request could postpone the commit forever.
		}
	}
	if length == 0 && !mayHaveNextPart(in) || length != 0 && length <= uint64(in.Size) {
		return nil
	}
	return &splitAppend{
		systemCall: current, threadID: in.Pid, owner: in.LockOwner, remainingLength: length - min(length, uint64(in.Size)), expiresAt: expiresAt,
	}
}

// appendPart buffers an append to a locked file through target. next is the result of findNextPart.
func (f *fileSystem) appendPart(ctx context.Context, w *writer, target *contents.File, data []byte, next *splitAppend) (err error) {
	file := w.file
	if next != nil {
		next.writer = w
		if previous := file.splitAppend.Swap(next); previous == nil && next.remainingLength == 0 {
			time.AfterFunc(unknownLengthDelay, func() {
				if f.endReturnedAppend(f.shutdown.aborted, file) {
					_ = f.commitFile(f.shutdown.aborted, file) // The commit continues after a timeout.
				}
			})
		}
		if err = target.AppendPart(ctx, data); err == nil {
			f.scheduleAppendTimeout(next, time.Until(next.expiresAt), false)
			return nil
		}
	} else {
		err = target.Append(ctx, data)
	}
	file.endSplitAppend(file.splitAppend.Load())
	return err
}

// scheduleAppendTimeout ends split after delay, unless its thread may still be in the system call, as after a pause of this process.
func (f *fileSystem) scheduleAppendTimeout(split *splitAppend, delay time.Duration, wasRunning bool) {
	time.AfterFunc(delay, func() {
		file := split.writer.file
		if file.splitAppend.Load() != split {
			return
		}
		current, err := f.systemCalls.read(split.threadID)
		if isRunning := errors.Is(err, errThreadRunning); split.remainingLength > 0 && (current == split.systemCall || isRunning && !wasRunning) {
			f.scheduleAppendTimeout(split, nextPartTimeout, wasRunning || isRunning)
		} else {
			file.endSplitAppend(split)
		}
	})
}

// endReturnedAppend precedes a call that must see or commit every append that has returned. Only the kernel's lock of the inode shows
// the end of a system call of unknown length, so the caller must not hold that. It reports whether there was such an append.
func (f *fileSystem) endReturnedAppend(ctx context.Context, file *openFile) bool {
	split := file.splitAppend.Load()
	if split == nil || split.remainingLength > 0 {
		return false
	}
	bounded, cancel := context.WithDeadline(ctx, split.expiresAt)
	defer cancel()
	// RemoveXAttr ends it under that lock, before a further system call can pass for its next part.
	if f.waitForInodeLock(bounded, file.number, bounded.Done()); ctx.Err() == nil {
		file.endSplitAppend(split)
	}
	return true
}

// isContinuing reports whether the thread of split is seen to be in its system call, or to run.
func (f *fileSystem) isContinuing(c call, split *splitAppend) bool {
	if split.remainingLength == 0 || split.threadID == c.threadID {
		return false // The read of /proc would wait for an execve(2) of that thread, which waits for its FLUSH.
	}
	current, err := f.systemCalls.read(split.threadID)
	return current == split.systemCall || errors.Is(err, errThreadRunning)
}

// endSplitAppend lets the commit of split begin, unless it is nil or a later request has replaced it.
func (file *openFile) endSplitAppend(split *splitAppend) {
	if split != nil && file.splitAppend.Load() == split {
		split.writer.EndAppend() // It precedes the swap, for waitForCommit.
		file.splitAppend.CompareAndSwap(split, nil)
	}
}
