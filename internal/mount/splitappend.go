package mount

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/contents"
)

// nextPartTimeout bounds the time for which an append waits for the next request of its system call.
const nextPartTimeout = 5 * time.Second

// unknownLengthDelay is the time after which a splitAppend is committed, once its system call has returned.
const unknownLengthDelay = time.Second

// splitAppend is a system call that may send further requests, and was not copied. Its commit waits for them, so that no other
// mount appends in between.
type splitAppend struct {
	writer     *writer
	systemCall systemCall
	threadID   uint32
	// owner is the lock owner of the process.
	owner     uint64
	expiresAt time.Time
}

// mayHaveNextPart reports whether the kernel may have split a system call after this request. It splits at its limit
// of pages, and a buffered write also at the end of a page.
func mayHaveNextPart(in *fuse.WriteIn) bool {
	return in.Size > maxTransferSize*3/4 || !isDirectWrite(in) && (in.Offset+uint64(in.Size))%pageSize == 0
}

func (s *splitAppend) isContinuedBy(w *writer, in *fuse.WriteIn, current systemCall) bool {
	return s.writer == w && s.threadID == in.Pid && s.owner == in.LockOwner && s.systemCall == current
}

// appendPart buffers a request of a splitAppend to a locked file through target.
func (f *fileSystem) appendPart(ctx context.Context, w *writer, target *contents.File, in *fuse.WriteIn, data []byte, current systemCall) error {
	file, next := w.file, &splitAppend{w, current, in.Pid, in.LockOwner, time.Now().Add(nextPartTimeout)}
	if previous := file.splitAppend.Load(); previous != nil {
		next.expiresAt = previous.expiresAt // A new timeout for each request could postpone the commit forever.
	}
	if file.splitAppend.Swap(next) == nil {
		time.AfterFunc(unknownLengthDelay, func() {
			if f.endReturnedAppend(f.shutdown.aborted, file) {
				_ = f.commitFile(f.shutdown.aborted, file) // The commit continues after a timeout.
			}
		})
	}
	err := target.AppendPart(ctx, data)
	if err == nil {
		time.AfterFunc(time.Until(next.expiresAt), func() { file.endSplitAppend(next) })
	}
	return err
}

// endReturnedAppend precedes a call that must see or commit every append that has returned. Only the kernel's lock of the inode shows
// the end of a splitAppend, so the caller must not hold that. It reports whether there was one.
func (f *fileSystem) endReturnedAppend(ctx context.Context, file *openFile) bool {
	split := file.splitAppend.Load()
	if split == nil {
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

// endSplitAppend lets the commit of split begin, unless it is nil or a later request has replaced it.
func (file *openFile) endSplitAppend(split *splitAppend) {
	if split != nil && file.splitAppend.Load() == split {
		split.writer.EndAppend() // It precedes the swap, for waitForCommit.
		file.splitAppend.CompareAndSwap(split, nil)
	}
}
