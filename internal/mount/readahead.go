package mount

import (
	"context"
	"os"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// No signal interrupts the kernel's read-ahead, and each request of it takes one of maxBackgroundRequests. After its failure
// the kernel reads a needed page with a synchronous request, which takes none. See journal/mount-shared-budgets.md.

const (
	// readAheadTimeout is the age at which a read-ahead is overdue.
	readAheadTimeout = time.Second
	// maxOverdueReadAheads is below the congestion threshold of the kernel, which is three quarters of maxBackgroundRequests.
	maxOverdueReadAheads = maxBackgroundRequests / 2
)

// limitReadAhead returns the context for a read into the page cache. It ends if the request is an overdue read-ahead, and
// maxOverdueReadAheads others are too.
func (f *fileSystem) limitReadAhead(parent context.Context, in *fuse.ReadIn) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	threadID, size := in.Pid, in.Size
	timer := time.AfterFunc(readAheadTimeout, func() {
		for !isReadAhead(threadID, size) {
			if clock.Sleep(ctx, readAheadTimeout) != nil {
				return
			}
		}
		defer f.overdueReadAheadCount.Add(-1)
		if f.overdueReadAheadCount.Add(1) > maxOverdueReadAheads {
			cancel()
		}
		<-ctx.Done()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// isReadAhead reports whether it is certain that a read of size bytes into the page cache is not synchronous. The failure of a
// synchronous one would reach the program as SIGBUS. That has one page, and its thread waits for the reply, not for a page.
func isReadAhead(threadID, size uint32) bool {
	if uint64(size) > pageSize || hasExited(threadID) {
		return true
	}
	return strings.HasPrefix(readWaitChannel(threadID), "folio_wait_bit")
}

// readWaitChannel returns the kernel function in which a thread sleeps. It is "0" or empty if that is unknown.
func readWaitChannel(threadID uint32) string {
	text, _ := os.ReadFile(getProcDirectory(threadID) + "/wchan")
	return string(text)
}
