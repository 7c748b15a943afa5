package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// While the kernel truncates a file, stat(2) reports the kernel's former size in place of that in the reply to
// GETATTR, although another client may have changed it. So that reply waits. See journal/mount-kernel-races.md.

// resize is a SETATTR request that changes the size.
type resize struct {
	nodeID   uint64
	threadID uint32
	// replied is closed when the kernel has the reply, and expired once no request needs to wait for its caller.
	replied, expired chan struct{}
	expireOnce       sync.Once
	// repliedSize is valid once replied is closed. It is nil after a failure.
	repliedSize *uint64
	// isWatched is set while watchInodeLock runs, and isOvertaken once a GETATTR has stopped waiting for it.
	isWatched, isOvertaken atomic.Bool
}

var errChangeUnapplied = fmt.Errorf("the kernel may yet apply the former size in its reply to a touch, truncate or link: %w", syscall.ESTALE)

func newResize(nodeID uint64, threadID uint32) *resize {
	return &resize{nodeID: nodeID, threadID: threadID, replied: make(chan struct{}), expired: make(chan struct{})}
}

// resizeTable holds the latest resize of each node. The kernel makes one at a time.
type resizeTable struct {
	nodeMap[*resize]
}

// begin returns nil unless request is a resize. The caller must call end after it has written the reply.
func (t *resizeTable) begin(request []byte) *resize {
	if (*fuse.InHeader)(unsafe.Pointer(&request[0])).Opcode != opcodeSetAttr {
		return nil
	}
	in := (*fuse.SetAttrIn)(unsafe.Pointer(&request[0]))
	if in.Valid&fuse.FATTR_SIZE == 0 {
		return nil
	}
	started := newResize(in.NodeId, in.Pid)
	t.put(in.NodeId, started)
	return started
}

// beginChange is begin for each SETATTR and LINK. The kernel adopts the size in their replies even after a later one, and
// discards the mapped bytes past it. See journal/bugs/touch-discards-mapped-writes.md.
func (t *resizeTable) beginChange(header *fuse.InHeader) *resize {
	nodeID := header.NodeId
	if header.Opcode == opcodeLink {
		nodeID = (*fuse.LinkIn)(unsafe.Pointer(header)).Oldnodeid
	} else if header.Opcode != opcodeSetAttr {
		return nil
	}
	if nodeID&aliasMask != 0 {
		return nil // An alias has no pages.
	}
	t.recordWrite(nodeID)
	started := newResize(nodeID, header.Pid)
	t.put(started.nodeID, started)
	return started
}

// recordWrite follows the arrival of a request whose caller has taken the inode's lock after the last change. It ends the
// waits for that lock, since the request may itself wait for one of them.
func (t *resizeTable) recordWrite(nodeID uint64) {
	if last, found := t.get(nodeID); found {
		t.expireChange(last)
	}
}

func (t *resizeTable) expireChange(change *resize) {
	change.expireOnce.Do(func() { close(change.expired) })
	removeValue(&t.nodeMap, change.nodeID, change)
}

// endChange is end for beginChange. reply answers a request with opcode.
func (t *resizeTable) endChange(started *resize, opcode uint32, reply []byte) {
	body := unsafe.Pointer(&reply[unsafe.Sizeof(fuse.OutHeader{})])
	attributes := &(*fuse.AttrOut)(body).Attr
	if opcode == opcodeLink {
		attributes = &(*fuse.EntryOut)(body).Attr
	}
	if (*fuse.OutHeader)(unsafe.Pointer(&reply[0])).Status == 0 && attributes.IsRegular() {
		started.repliedSize = new(attributes.Size)
	}
	if close(started.replied); started.threadID == 0 && started.repliedSize != nil {
		return // Only the inode's lock shows that this caller has run. FORGET ends the change too.
	}
	time.AfterFunc(maxReplyDelay, func() {
		// A caller that gets no processor applies its reply later than maxReplyDelay.
		if current, _ := t.get(started.nodeID); current == started {
			waitUntilScheduled(started.threadID, started.expired)
		}
		t.expireChange(started)
	})
}

func (t *resizeTable) end(started *resize) {
	close(started.replied)
	time.AfterFunc(maxReplyDelay, func() { t.expireChange(started) })
}

// waitForKernel returns when the kernel has no resize of the node of c in progress, or has a size that was committed during c.
func (t *resizeTable) waitForKernel(c call) error {
	return t.waitForChanges(c, func(*resize) error { return nil })
}

// waitForAttributeChanges is waitForKernel before the kernel's size of file becomes size. It also covers callers outside the PID namespace.
func (f *fileSystem) waitForAttributeChanges(c call, file *openFile, size uint64, mayHoldLock bool) error {
	return f.loop.attributeChanges.waitForChanges(c, func(change *resize) error {
		if change.repliedSize == nil || *change.repliedSize == size {
			return nil
		}
		return f.waitForInvisibleChange(c, file, change, mayHoldLock)
	})
}

// waitForInvisibleChange returns once the kernel has applied the reply to change. With mayHoldLock, the caller of c may be what
// holds the inode's lock, so the wait has a timeout. After it, file must have no pages until change has expired.
func (f *fileSystem) waitForInvisibleChange(c call, file *openFile, change *resize, mayHoldLock bool) error {
	go f.watchInodeLock(change)
	var timeout <-chan time.Time
	if mayHoldLock {
		if change.isOvertaken.Load() && !file.mayHaveDirtyPages() {
			return nil
		}
		timeout = time.After(maxReplyDelay)
	}
	select {
	case <-change.expired:
	case <-c.ctx.Done():
		return c.ctx.Err()
	case <-timeout:
		if change.isOvertaken.Store(true); file.mayHaveDirtyPages() {
			return errChangeUnapplied
		}
	}
	return nil
}

// waitForOvertakenChange follows recordPageRead. The page is locked, and the caller of the change may wait for it.
func (f *fileSystem) waitForOvertakenChange(file *openFile) error {
	if change, found := f.loop.attributeChanges.get(file.number); found && change.isOvertaken.Load() {
		select {
		case <-change.expired:
		case <-time.After(maxReplyDelay):
			return errChangeUnapplied
		}
	}
	return nil
}

// watchInodeLock ends change once the kernel's lock of its inode has been free. It gives up when the file is closed.
func (f *fileSystem) watchInodeLock(change *resize) {
	if change.isWatched.Swap(true) {
		return
	}
	defer change.isWatched.Store(false)
	for current, _ := f.loop.attributeChanges.get(change.nodeID); current == change; current, _ = f.loop.attributeChanges.get(change.nodeID) {
		file := f.files.find(change.nodeID)
		if file == nil || f.shutdown.aborted.Err() != nil {
			return
		}
		_, err := f.passInodeLock(f.shutdown.aborted, file.number)
		if err != nil {
			time.Sleep(maxReplyDelay)
		}
		isCovered := errors.Is(err, os.ErrPermission) // An unprivileged mount cannot reach a covered mount point.
		if isCovered {
			// The kernel locks the parent of an entry before it finds that this is no directory.
			f.loop.expireEntry(nameKey{parentID: file.number, name: "lock"})
		}
		if err == nil || isCovered {
			if change.isOvertaken.Load() {
				f.raiseSizeBesideRead(file.number, file.sizeLimit.getNewestSize())
			}
			f.loop.attributeChanges.expireChange(change)
		}
	}
}

// waitForChanges calls waitForInvisible after the reply to a change without a thread id.
func (t *resizeTable) waitForChanges(c call, waitForInvisible func(*resize) error) error {
	// The first resize may have been committed before c began, but not the second.
	for range 2 {
		current, found := t.get(c.nodeID)
		if !found || current.threadID == c.threadID && c.threadID != 0 {
			break
		}
		if err := current.waitForThread(c.ctx); err != nil {
			return err
		}
		if current.threadID != 0 {
			removeValue(&t.nodeMap, c.nodeID, current)
		} else if err := waitForInvisible(current); err != nil {
			return err
		}
	}
	return nil
}

// waitForThread waits until the thread that the reply has woken has run: it sleeps again, or has used processor time.
func (r *resize) waitForThread(ctx context.Context) error {
	select {
	case <-r.replied:
	case <-ctx.Done():
		return ctx.Err()
	}
	scheduled := make(chan struct{})
	go func() {
		defer close(scheduled)
		waitUntilScheduled(r.threadID, r.expired)
	}()
	select {
	case <-scheduled:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func waitUntilScheduled(threadID uint32, expired <-chan struct{}) {
	isRunnable, firstTicks := readThreadActivity(threadID)
	for ticks := firstTicks; isRunnable && ticks == firstTicks; isRunnable, ticks = readThreadActivity(threadID) {
		select {
		case <-expired:
			return
		case <-time.After(time.Millisecond):
		}
	}
}
