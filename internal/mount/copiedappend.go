package mount

import (
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/contents"
)

// Only the first request of a system call can fail it, and the kernel may omit the later ones. So that request takes all bytes of
// an append from the caller's memory. See journal/bugs/split-append-reports-uncommitted-bytes.md.

// copyInterruptDelay lets a copy end after a signal. A program that handles it would write the rest as another record.
const copyInterruptDelay = time.Second

// copiedAppend is a system call of known length that has further requests. Their bytes are already buffered, unless they are cached writes.
type copiedAppend struct {
	systemCall systemCall
	threadID   uint32
	handle     uint64
	// offset is that of the next request, copiedEnd the end of the buffered bytes, and end that of the system call.
	offset, copiedEnd, end uint64
	// err has ended the copy. The request at copiedEnd gets it, so that the system call returns a short count.
	err error
}

// advanceCopiedAppend returns nil unless in is a further request of a copiedAppend.
func (file *openFile) advanceCopiedAppend(in *fuse.WriteIn, current systemCall) *copiedAppend {
	copied := file.copiedAppend.Swap(nil)
	if copied == nil || copied.threadID != in.Pid || copied.handle != in.Fh || copied.offset != in.Offset || !current.isUnknown() && copied.systemCall != current {
		return nil
	}
	if copied.offset += uint64(in.Size); copied.offset < copied.end {
		file.copiedAppend.Store(copied)
	}
	return copied
}

// readAppendBuffers returns the buffers of a system call of the write(2) family, and the length that the kernel writes, or zero.
// The caller must hold no lock of a file: it waits for an mmap(2) of that process, which may wait for a READ or a write-back.
func (s *systemCall) readAppendBuffers(in *fuse.WriteIn) (buffers []unix.RemoteIovec, length uint64) {
	if !slices.Contains([]int{unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2}, s.number) {
		return nil, 0
	}
	buffers = s.readBuffers(in.Pid)
	if length = getTransferLength(buffers); length > uint64(in.Size) {
		limit := readFileSizeLimit(in)
		length = min(length, limit-min(limit, in.Offset))
	}
	return buffers, length
}

// readFileSizeLimit returns the offset at which the kernel ends the system call of in, or zero if that is unknown.
func readFileSizeLimit(in *fuse.WriteIn) uint64 {
	text, _ := os.ReadFile(getProcDirectory(in.Pid) + "/limits")
	_, rest, _ := strings.Cut(string(text), "\nMax file size")
	field, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
	limit, _ := strconv.ParseUint(field, 10, 64)
	if field == "unlimited" {
		limit = math.MaxInt64
	}
	if runtime.GOARCH == "amd64" && in.Flags&i386LargeFile == 0 {
		return min(limit, math.MaxInt32)
	}
	return limit
}

// copyAppend buffers the rest of a system call from buffers, and ends the append that its first request has begun. After an unreadable
// page, the request with the first missing byte is short, or begins another append.
func (f *fileSystem) copyAppend(c call, w *writer, copied *copiedAppend, buffers []unix.RemoteIovec) {
	parent, abort := context.WithCancel(context.WithoutCancel(c.ctx))
	defer abort()
	defer context.AfterFunc(c.ctx, func() { time.AfterFunc(copyInterruptDelay, abort) })()
	chunk := make([]byte, min(copied.end-copied.offset, maxTransferSize))
	for isComplete := true; isComplete && copied.copiedEnd < copied.end; {
		var sources []unix.RemoteIovec
		chunk = chunk[:min(copied.end-copied.copiedEnd, maxTransferSize)]
		sources, buffers = splitBuffers(buffers, len(chunk))
		count := copyMemory(parent, copied.threadID, chunk, sources)
		ctx, cancel := f.applyTimeout(parent)
		if copied.err = parent.Err(); copied.err == nil && count > 0 {
			copied.err = f.changeContents(ctx, c, w, func(target *contents.File) error { return target.AppendPart(ctx, chunk[:count]) })
		}
		if cancel(); copied.err != nil {
			count = 0
		}
		copied.copiedEnd, isComplete = copied.copiedEnd+uint64(count), count == len(chunk)
	}
	if copied.copiedEnd < copied.end {
		copied.end = math.MaxUint64 // The call may end early, and no request of its repetition must pass for a first one.
	}
	w.EndAppend()
	w.file.changeCount.Add(1)
}

// splitBuffers divides buffers after length bytes.
func splitBuffers(buffers []unix.RemoteIovec, length int) (head, rest []unix.RemoteIovec) {
	for index, buffer := range buffers {
		if buffer.Len > length {
			return append(head, unix.RemoteIovec{Base: buffer.Base, Len: length}),
				append([]unix.RemoteIovec{{Base: buffer.Base + uintptr(length), Len: buffer.Len - length}}, buffers[index+1:]...)
		}
		head, length = append(head, buffer), length-buffer.Len
	}
	return head, nil
}

// copyMemory fills target from sources in the memory of a thread, up to the first unreadable page, and returns the byte count.
// A page fault can wait without a bound, so it returns zero once ctx has ended, and may then still change target.
func copyMemory(ctx context.Context, threadID uint32, target []byte, sources []unix.RemoteIovec) int {
	result := make(chan int, 1)
	go func() {
		local := unix.Iovec{Base: &target[0]}
		local.SetLen(len(target))
		count, _ := unix.ProcessVMReadv(int(threadID), []unix.Iovec{local}, sources, 0)
		result <- max(count, 0)
	}()
	select {
	case count := <-result:
		return count
	case <-ctx.Done():
		return 0
	}
}
