package mount

import (
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// After a failed asynchronous write, the kernel truncates the file to its own size, with the same request as ftruncate(2).
// That would discard the writes of other mounts. See journal/bug-failed-asynchronous-write-truncates.md.

// failedWrite is a write that failed and may have been asynchronous. The kernel's size was at least minSize.
type failedWrite struct{ handle, minSize uint64 }

// capabilityProbe is a request for the size of security.capability. The kernel sends one before ftruncate(2), unless the
// inode has S_NOSEC, but never before its own truncation.
type capabilityProbe struct {
	threadID   uint32
	receivedAt time.Time
	// count includes the earlier probes of threadID that may still precede a truncation.
	count int
}

// recordCapabilityProbe follows a GETXATTR with a buffer of bufferSize bytes.
func (f *fileSystem) recordCapabilityProbe(header *fuse.InHeader, name string, bufferSize int) {
	file := f.files.find(header.NodeId)
	if name != "security.capability" || file == nil {
		return
	}
	last := file.lastProbe.Load()
	isPending := last != nil && last.threadID == header.Pid && time.Since(last.receivedAt) < maxReplyDelay
	switch {
	case bufferSize == 0 && isPending:
		file.lastProbe.Store(&capabilityProbe{header.Pid, time.Now(), last.count + 1})
	case bufferSize == 0:
		file.lastProbe.Store(&capabilityProbe{header.Pid, time.Now(), 1})
	case isPending && last.count > 0: // getxattr(2) sends a probe of its own before this request.
		file.lastProbe.CompareAndSwap(last, &capabilityProbe{header.Pid, last.receivedAt, last.count - 1})
	}
}

// mayBeKernelTruncation reports whether a SETATTR may be such a request.
func (f *fileSystem) mayBeKernelTruncation(c call, in *fuse.SetAttrIn) bool {
	file := f.files.find(in.NodeId)
	if file == nil {
		return false
	}
	probe := file.lastProbe.Swap(nil) // chown(2) and truncate(2) send a probe too.
	if in.Valid&fuse.FATTR_SIZE == 0 || in.Valid&fuse.FATTR_FH == 0 {
		return false
	}
	failed := file.failedWrite.Swap(nil)
	current, _ := c.readSystemCall()
	switch isKernelSize := file.kernelSizes.mayBeEnd(in.Size, 0); {
	case current.number == unix.SYS_FTRUNCATE:
		return false
	case current.number == unix.SYS_IO_SUBMIT:
		return true
	case probe != nil && probe.count > 0 && probe.threadID == in.Pid && time.Since(probe.receivedAt) < maxReplyDelay:
		return false
	case failed != nil && failed.handle == in.Fh:
		return isKernelSize || in.Size >= failed.minSize &&
			in.Size <= max(file.kernelSizes.getUpperBound(), file.reportedSize.getRaisedSize(), file.getReadableSize())
	default: // A write can fail before its request.
		return isKernelSize
	}
}

// skipTruncation serves such a request. The kernel ignores the error, and a program can repeat its call.
func (f *fileSystem) skipTruncation(c call, number uint64, change client.AttributeChange) (client.Attributes, error) {
	attributes, err := f.fetchAttributes(c.ctx, number)
	if err != nil || attributes.Size == change.Size {
		return attributes, err
	}
	file := f.files.find(number)
	if file == nil || attributes.Size < change.Size {
		return attributes, syscall.ESTALE // No notification lowers the kernel's size, so a repetition could fail forever.
	}
	f.waitForPaddedReads(c, file, false)
	file.kernelSizes.confirmSize(attributes.Size)
	f.raiseKernelSize(c.nodeID, attributes.Size)
	return attributes, syscall.EINTR
}

var errWriteUncommitted = errors.New("a write is stored, but its commit has timed out or was interrupted; it follows later")

// reportStoredWrite converts the error of the commit after a write to a locked file. A program would repeat the write after
// ETIMEDOUT or EINTR.
func (file *openFile) reportStoredWrite(handle uint64, err error) error {
	if !isTemporaryCommitError(err) {
		return err
	}
	if file.splitAppend != nil { // The kernel returns the count of the earlier parts instead of this error.
		file.unreportedHandle.Store(handle)
	}
	return errWriteUncommitted
}
