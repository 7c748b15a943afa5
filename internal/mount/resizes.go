package mount

import (
	"context"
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
	// replied is closed when the kernel has the reply, and expired after maxReplyDelay more.
	replied, expired chan struct{}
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
	started := &resize{in.NodeId, in.Pid, make(chan struct{}), make(chan struct{})}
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
	started := &resize{nodeID &^ aliasMask, header.Pid, make(chan struct{}), make(chan struct{})}
	t.put(started.nodeID, started)
	return started
}

func (t *resizeTable) end(started *resize) {
	close(started.replied)
	time.AfterFunc(maxReplyDelay, func() {
		t.removeValue(started.nodeID, started)
		close(started.expired)
	})
}

// waitForKernel returns when the kernel has no resize of the node of c in progress, or has a size that was committed during c.
func (t *resizeTable) waitForKernel(c call) error {
	// The first resize may have been committed before c began, but not the second.
	for range 2 {
		current, found := t.get(c.nodeID)
		if !found || current.threadID == c.threadID && c.threadID != 0 {
			break
		}
		if err := current.waitForThread(c.ctx); err != nil {
			return err
		}
		t.removeValue(c.nodeID, current)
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
	waitUntilScheduled(r.threadID, r.expired)
	return nil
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
