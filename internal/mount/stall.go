package mount

import (
	"context"
	"os/exec"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
	"github.com/mulberry-render-works/rangefs/internal/platform/blocking"
)

// A system call on a stalled data directory ignores every context. So a request makes one in another goroutine, or calls allowEarlyReply.

// callLockStore is blocking.Run with the timeout of the mount. The lock store in the servers obeys ctx itself, and knows
// what an interrupted request has left, so its caller waits for work.
func callLockStore[Value any](ctx context.Context, f *fileSystem, work func(ctx context.Context, deliver func(Value, error) bool)) (value Value, err error) {
	if f.directory == "" {
		work(ctx, func(delivered Value, failure error) bool { value, err = delivered, failure; return true })
		return value, err
	}
	ctx, cancel := f.applyTimeout(ctx)
	defer cancel()
	return blocking.Run(ctx, func(deliver func(Value, error) bool) { work(ctx, deliver) })
}

// waitForLockStore is callLockStore for work that may take effect after its caller has gone.
func (f *fileSystem) waitForLockStore(ctx context.Context, work func(context.Context) error) error {
	_, err := callLockStore(ctx, f, func(ctx context.Context, deliver func(struct{}, error) bool) { deliver(struct{}{}, work(ctx)) })
	return err
}

// runHelper is command.Run with the timeout of the mount. The execve(2) flushes the descriptors that the child has inherited.
func (f *fileSystem) runHelper(ctx context.Context, command *exec.Cmd) error {
	ctx, cancel := f.applyTimeout(ctx)
	defer cancel()
	_, err := blocking.Call(ctx, func() (struct{}, error) { return struct{}{}, command.Run() })
	return err
}

// waitBriefly waits for work for at most hintTimeout.
func waitBriefly(work func()) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		work()
	}()
	select {
	case <-ended:
	case <-time.After(hintTimeout):
	}
}

// undoGrant gives up what request has added to former, the locks of a locked file before it. A downgrade stays, as an unlock does.
func (f *fileSystem) undoGrant(lock lockfile.Owner, request lockRecord, former []lockRecord) {
	ctx, added := context.Background(), []lockRecord{request}
	for _, held := range former {
		if held.owner != request.owner || !held.overlaps(request) {
			continue
		}
		var rest []lockRecord
		for _, part := range added {
			for part.Start, part.End = range lockfile.SubtractRange(part.Start, part.End, held.Start, held.End) {
				rest = append(rest, part)
			}
		}
		if added = rest; held.Typ == syscall.F_RDLCK {
			held.Start, held.End = max(held.Start, request.Start), min(held.End, request.End)
			_ = f.setLock(ctx, lock, held) // After a failure, the lock ends with the owner's last one.
		}
	}
	for _, part := range added {
		part.Typ = syscall.F_UNLCK
		_ = f.setLock(ctx, lock, part)
	}
}

// allowEarlyReply lets the request with the id unique read objects on its own goroutine. If its context ends during such a read, the
// kernel gets the error at once, and later refuses the second reply. The request must fail after any error of an object's read.
func (f *fileSystem) allowEarlyReply(c call, unique uint64) call {
	c.thread.plan = nil // After an error, serve would discard the plan that the thread has by then.
	c.ctx = blocking.WithAbandonHandler(c.ctx, func(err error) {
		reply := fuse.OutHeader{Length: uint32(unsafe.Sizeof(fuse.OutHeader{})), Status: -int32(f.convertError(err)), Unique: unique}
		f.loop.sendNotification(unsafe.Slice((*byte)(unsafe.Pointer(&reply)), reply.Length))
	})
	return c
}
