package mount

import (
	"slices"
	"sync"
	"time"
)

// claimDuration is how long the kernel may take to act on a reply.
const claimDuration = time.Second

// linkCountMargin exceeds the removals of one file's names that the kernel can apply after one reply.
const linkCountMargin = 1024

// nameClaim is a thread's use of one name of a file, from its lookup to the thread's next request that is not
// part of a path walk, since link(2) walks its new name first. A removal of that name extends it to the request after that.
type nameClaim struct {
	threadID uint32
	parent   uint64
	name     string
	// removesOneOfSeveral is set for the removal of a name of a file that had other names.
	removesOneOfSeveral bool
	// isLink is set for the source of a link(2), and isOvertaken once another thread may have begun to remove a name of the file.
	isLink, isOvertaken bool
	// repliedAt is zero while the removal or a later lookup is in progress.
	repliedAt time.Time
}

// claimTable finds the replies that could make the kernel count no links of a file that has one.
//
// After a removal the kernel decrements the count of the latest reply, although that may already include the
// removal or miss a link of another client. link(2) then fails with ENOENT and sends no request. See
// journal/mount-kernel-races.md.
type claimTable struct {
	mutex    sync.Mutex
	byNumber map[uint64][]nameClaim
}

func (t *claimTable) add(number uint64, claim nameClaim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byNumber == nil {
		t.byNumber = map[uint64][]nameClaim{}
	}
	t.byNumber[number] = append(t.byNumber[number], claim)
}

func (t *claimTable) remove(number uint64, threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remaining := slices.DeleteFunc(t.byNumber[number], func(claim nameClaim) bool { return claim.threadID == threadID })
	if len(remaining) == 0 {
		delete(t.byNumber, number)
	} else {
		t.byNumber[number] = remaining
	}
}

func (t *claimTable) setRepliedAt(number uint64, threadID uint32, repliedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, claim := range t.byNumber[number] {
		if claim.threadID == threadID {
			t.byNumber[number][index].repliedAt = repliedAt
		}
	}
}

// isContended reports whether another thread may remove a name of the file other than that of lookup, whose
// name is empty for a call on a descriptor. A claim does not expire while isLinking reports its thread.
func (t *claimTable) isContended(number uint64, threadID uint32, lookup *lastLookup, isLinking func(threadID uint32) bool) bool {
	t.mutex.Lock()
	claims := slices.Clone(t.byNumber[number])
	t.mutex.Unlock() // isLinking waits for an execve(2) of its thread, whose FLUSH needs the mutex.
	return slices.ContainsFunc(claims, func(claim nameClaim) bool {
		hasOtherName := lookup.name != "" && (claim.parent != lookup.parent || claim.name != lookup.name)
		return claim.threadID != threadID && (hasOtherName || claim.removesOneOfSeveral) &&
			(claim.repliedAt.IsZero() || time.Since(claim.repliedAt) < claimDuration || isLinking(claim.threadID)) &&
			!hasExited(claim.threadID)
	})
}

// overtakeLinks precedes the reply to a lookup that may begin a removal. It returns the threads that are linking the file. One
// that has passed isOvertakenLink needs to run, and so to take the kernel's lock of the inode, before that removal does.
func (t *claimTable) overtakeLinks(number uint64) (threadIDs []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, claim := range t.byNumber[number] {
		if claim.isLink && !claim.isOvertaken {
			t.byNumber[number][index].isOvertaken, threadIDs = true, append(threadIDs, claim.threadID)
		}
	}
	return threadIDs
}

// isOvertakenLink reports whether a GETATTR is among the last requests of a link(2) whose source the kernel may take for deleted.
// Those are the checks of the source and of the new parent.
func (t *claimTable) isOvertakenLink(c call) bool {
	number, lookup := c.thread.claimedNumber, &c.thread.lookup
	if number == 0 || lookup.number != 0 || c.nodeID != lookup.parentID && c.nodeID != number || c.thread.isRetrying() {
		return false
	}
	t.mutex.Lock()
	isOvertaken := slices.ContainsFunc(t.byNumber[number], func(claim nameClaim) bool { return claim.threadID == c.threadID && claim.isOvertaken })
	t.mutex.Unlock()
	if !isOvertaken {
		return false
	}
	current, _ := c.readSystemCall()
	return current.kind == callLink
}

// isLinking reports whether a thread waits in link(2).
func (r *systemCallReader) isLinking(threadID uint32) bool {
	current, _ := r.read(threadID)
	return current.kind == callLink
}
