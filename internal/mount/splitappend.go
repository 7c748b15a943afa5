package mount

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// nextPartTimeout bounds the time for which an append keeps the size lock for the next request of its system call.
const nextPartTimeout = 5 * time.Second

// splitAppend is a system call that keeps the size lock, so that no other mount appends between its requests.
type splitAppend struct {
	systemCall systemCall
	threadID   uint32
	// remainingLength is zero if the length of the system call is unknown.
	remainingLength uint64
	// wasRunning is set once a timeout has found the thread running.
	wasRunning bool
	timer      *time.Timer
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
	return in.Size > maxTransferSize/2 || !isDirectWrite(in) && (in.Offset+uint64(in.Size))%pageSize == 0
}

// updateSplitAppend follows an append to a locked file. It keeps the size lock if the system call has another part.
func (f *fileSystem) updateSplitAppend(file *openFile, in *fuse.WriteIn, next *splitAppend) {
	previous := file.splitAppend
	if next.remainingLength == 0 {
		if !mayHaveNextPart(in) {
			file.endSplitAppend()
		} else if previous == nil { // A new timer for each request could keep the lock forever.
			f.beginSplitAppend(file, next)
		}
		return
	}
	if previous != nil && previous.systemCall == next.systemCall && previous.threadID == in.Pid {
		next.remainingLength = previous.remainingLength
	}
	file.endSplitAppend()
	if next.remainingLength > uint64(in.Size) {
		next.remainingLength -= uint64(in.Size)
		f.beginSplitAppend(file, next)
	}
}

// beginSplitAppend keeps the size lock of a locked file until endSplitAppend or nextPartTimeout.
func (f *fileSystem) beginSplitAppend(file *openFile, split *splitAppend) {
	file.sizeLockCount++
	file.splitAppend = split
	split.timer = time.AfterFunc(nextPartTimeout, func() {
		_ = f.lockFile(context.Background(), file.number, func(file *openFile) error {
			if file.splitAppend != split {
				return nil
			}
			if f.mayContinue(split) {
				split.timer.Reset(nextPartTimeout)
			} else {
				file.endSplitAppend()
			}
			return nil
		})
	})
}

// mayContinue reports whether the thread may still be in the system call of split, as after a pause of this process.
func (f *fileSystem) mayContinue(split *splitAppend) bool {
	current, err := f.systemCalls.read(split.threadID)
	if errors.Is(err, errThreadRunning) && !split.wasRunning {
		split.wasRunning, current = true, split.systemCall
	}
	return split.remainingLength > 0 && current == split.systemCall
}

func (file *openFile) endSplitAppend() {
	if file.splitAppend != nil {
		file.splitAppend.timer.Stop()
		file.splitAppend = nil
		file.releaseSizeLock()
	}
}
