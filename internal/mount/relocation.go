package mount

import (
	"context"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// Only a lookup of its new path moves the dentry of a directory that another client has moved. So the mount makes that lookup
// itself, before the kernel resolves ".." there. See journal/bugs/dotdot-resolves-to-former-parent.md.

const (
	// relocationTimeout bounds the listings of the new ancestors. A request waits only up to maxRelocationWait.
	relocationTimeout, maxRelocationWait = time.Minute, 5 * time.Second
	// relocationBackoff is the ratio of the delay after a failure to the duration of that attempt.
	relocationBackoff = 30
	// maxMoveAttempts bounds the lookups, which fail while a rename holds the kernel's locks.
	maxMoveAttempts = 3
)

// relocation is an attempt to move a dentry below the inode parent.
type relocation struct {
	parent    uint64
	startedAt time.Time
	ended     chan struct{}
}

// relocationTable holds the running and the recently failed attempts by node id.
type relocationTable struct {
	nodeMap[*relocation]
	// threads holds the ids of the threads of this process that make the lookups.
	threads nodeMap[bool]
}

// relocateDirectory precedes the reply to the GETATTR of a directory whose parent is the inode parent.
func (f *fileSystem) relocateDirectory(c call, parent uint64) error {
	lookup := &c.thread.lookup
	if lookup.node.id == c.nodeID && !lookup.isHandled || len(f.nodes.listFormerParents(c.nodeID, parent)) == 0 || f.relocations.threads.getOrZero(uint64(c.threadID)) {
		return nil
	}
	_, isRefresh := f.refreshProcesses.get(uint64(c.threadID))
	holdsLock := c.thread.plan != nil && c.thread.plan.check == checkParent
	if lookup.node.id == c.nodeID || c.thread.getOtherStep(lookup).nodeID == c.nodeID {
		holdsLock = c.mayHoldDirectoryLock() // A rename checks the write permission of the directories that it moves.
	}
	if _, isStable := f.nodes.getParentVersion(c.nodeID); !isStable || isRefresh || holdsLock {
		return nil
	}
	var attempt *relocation
	f.relocations.update(c.nodeID, func(known *relocation, found bool) (*relocation, bool) {
		if attempt = known; !found || known.parent != parent {
			attempt = &relocation{parent, time.Now(), make(chan struct{})}
			go f.runRelocation(c.nodeID, attempt)
		}
		return attempt, true
	})
	c.role.beginWait()
	select { // The lookups may need a lock that the caller holds.
	case <-attempt.ended:
	case <-time.After(time.Until(attempt.startedAt.Add(maxRelocationWait))):
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
	step, _ := f.nodes.getStep(c.nodeID)
	if p := c.thread.plan; p != nil && p.nextID != 0 && p.nextID != c.nodeID && p.nextID != step.parentID {
		p.losePosition() // The cursor expects the former parent.
		return f.suspendGrants(c)
	}
	return nil
}

func (f *fileSystem) runRelocation(nodeID uint64, attempt *relocation) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := uint64(unix.Gettid())
	f.relocations.threads.put(threadID, true)
	defer f.relocations.threads.remove(threadID)
	defer close(attempt.ended)
	if path, found := f.findCurrentPath(f.nodes.getNumber(nodeID)); found {
		for range maxMoveAttempts {
			// The permission check for the dot confirms the move.
			if descriptor, err := f.openBelowRoot(path + "/."); err == nil {
				descriptor.Close()
			}
			if len(f.nodes.listFormerParents(nodeID, attempt.parent)) == 0 {
				removeValue(&f.relocations.nodeMap, nodeID, attempt)
				return
			}
		}
	}
	time.AfterFunc(max(maxReplyDelay, relocationBackoff*time.Since(attempt.startedAt)), func() { removeValue(&f.relocations.nodeMap, nodeID, attempt) })
}

// findCurrentPath returns the path from the root of the mount to a directory, unless that has left the mount.
func (f *fileSystem) findCurrentPath(number uint64) (path string, found bool) {
	ctx, cancel := context.WithTimeout(f.shutdown.aborted, relocationTimeout)
	defer cancel()
	var rootPath string
	path, err := f.root.FindDirectoryPath(ctx, number)
	if err == nil && f.nodes.rootNumber != client.RootInode {
		rootPath, err = f.root.FindDirectoryPath(ctx, f.nodes.rootNumber)
	}
	path, found = strings.CutPrefix(path, rootPath+"/")
	return path, found && err == nil
}
