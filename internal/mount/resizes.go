package mount

import (
	"context"
	"sync"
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
}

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
// discards the mapped bytes past it. See journal/bug-touch-discards-mapped-writes.md.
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
	t.removeValue(change.nodeID, change)
}

// endChange is end for beginChange. reply answers a request with opcode.
func (t *resizeTable) endChange(started *resize, opcode uint32, reply []byte) {
	switch body := unsafe.Pointer(&reply[unsafe.Sizeof(fuse.OutHeader{})]); {
	case (*fuse.OutHeader)(unsafe.Pointer(&reply[0])).Status != 0:
	case opcode == opcodeLink:
		started.repliedSize = new((*fuse.EntryOut)(body).Size)
	default:
		started.repliedSize = new((*fuse.AttrOut)(body).Size)
	}
	close(started.replied)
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
	return t.waitForChanges(c, func(*resize) {})
}

// waitForAttributeChanges is waitForKernel before the kernel's size of file becomes size. It also covers callers outside the PID namespace.
func (f *fileSystem) waitForAttributeChanges(c call, file *openFile, size uint64) error {
	return f.loop.attributeChanges.waitForChanges(c, func(change *resize) {
		if change.repliedSize != nil && *change.repliedSize != size {
			f.waitForInodeLock(c.ctx, file.number, change.expired)
			f.loop.attributeChanges.expireChange(change)
		}
	})
}

// waitForChanges calls waitForInvisible after the reply to a change without a thread id.
func (t *resizeTable) waitForChanges(c call, waitForInvisible func(*resize)) error {
	// The first resize may have been committed before c began, but not the second.
	for range 2 {
		current, found := t.get(c.nodeID)
		if !found || current.threadID == c.threadID && c.threadID != 0 {
			break
		}
		if err := current.waitForThread(c.ctx); err != nil {
			return err
		}
		if current.threadID == 0 {
			waitForInvisible(current)
		} else {
			t.removeValue(c.nodeID, current)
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
