package mount

import (
	"syscall"
	"time"
)

// If both lookups of a rename return one node, the kernel reports success without a request. So a file that another client has
// just moved gets an alias in each system call that may be a rename. See journal/bugs/invisible-rename-is-skipped.md.

// aliasSuspension is how long a file with several links gets no alias after checkContentsNode has refused one. Otherwise
// the moves of one name could also fail the kernel's only retry of another.
const aliasSuspension = 10 * time.Second

// latestName is the latest lookup of a file by thread id 0, which stands for all threads of other PID namespaces.
type latestName struct {
	walkStep
	// aliasExpiresAt is when every rename that has found a former name has sent its second lookup.
	repliedAt, aliasExpiresAt time.Time
	unaliased                 unaliasedReply
}

// unaliasedReply is the latest lookup of a file that has returned no alias.
type unaliasedReply struct {
	parentID  uint64
	repliedAt time.Time
}

// latestNameTable holds the latestName of each file for at least claimDuration. After its removal, the next lookup returns no alias.
type latestNameTable struct {
	nodeMap[latestName]
	// refusedAt holds the files whose alias was refused within aliasSuspension.
	refusedAt nodeMap[time.Time]
}

// forgetNode removes the entry of a file whose latest node the kernel has evicted. A FORGET that only precedes the
// repetition of a lookup leaves it, so the removal is delayed.
func (t *latestNameTable) forgetNode(nodeID uint64) {
	number := nodeID &^ aliasMask
	if forgotten := t.getOrZero(number); forgotten.nodeID == nodeID {
		time.AfterFunc(claimDuration, func() { removeValue(&t.nodeMap, number, forgotten) })
	}
}

// recordLookup returns the node id for lookup. mayHaveMoved is false if any other name counts as a hard link.
func (t *latestNameTable) recordLookup(lookup *lastLookup, mayHaveMoved bool) uint64 {
	current := latestName{walkStep: lookup.getStep()}
	t.update(lookup.number, func(former latestName, _ bool) (latestName, bool) {
		current.nodeID, current.repliedAt = lookup.number, time.Now()
		_, isSuspended := t.refusedAt.get(lookup.number)
		isSuspended = isSuspended && lookup.attributes.LinkCount > 1
		if former.hasNameOf(current.walkStep) && lookup.requestedAt.Before(former.aliasExpiresAt) {
			current.nodeID, current.aliasExpiresAt = former.nodeID, former.aliasExpiresAt
		} else if former.mayPrecede(lookup) && mayHaveMoved && !isSuspended {
			current.nodeID |= former.nodeID&aliasMask%targetAlias + linkAlias // The three aliases of a file take turns.
			current.aliasExpiresAt = current.repliedAt.Add(claimDuration)
		}
		if current.unaliased = former.unaliased; current.nodeID == lookup.number {
			current.unaliased = unaliasedReply{lookup.parentID, current.repliedAt}
		}
		return current, true
	})
	return current.nodeID
}

// mayPrecede reports whether n can be the source of a rename whose target is lookup.
func (n *latestName) mayPrecede(lookup *lastLookup) bool {
	return !n.hasNameOf(lookup.getStep()) && lookup.requestedAt.Sub(n.repliedAt) < claimDuration
}

// chooseAnonymousNode is chooseFileNode for thread id 0.
func (f *fileSystem) chooseAnonymousNode(c call, lookup *lastLookup) uint64 {
	former := f.latestNames.getOrZero(lookup.number)
	return f.latestNames.recordLookup(lookup, lookup.attributes.LinkCount <= 1 || former.mayPrecede(lookup) && !f.hasBothNames(c, lookup, former.walkStep))
}

// hasBothNames reports whether the file of lookup also has the name of other. The kernel is right to skip such a rename.
func (f *fileSystem) hasBothNames(c call, lookup *lastLookup, other walkStep) bool {
	if lookup.attributes.LinkCount <= 1 {
		return false
	}
	entry, err := f.root.LookupAt(c.ctx, other.parent, other.name) // Another user may have looked that name up.
	return err == nil && entry.Inode == lookup.number
}

// checkContentsNode precedes each use of the contents of a file, a FIFO or a socket. An alias has its own page cache, size
// and peer, so the kernel must resolve the path again. That lookup gets no alias.
func (f *fileSystem) checkContentsNode(c call) error {
	if c.nodeID&aliasMask == 0 {
		return nil
	}
	f.threads.endWalk(c.threadID)
	number, now := c.nodeID&^aliasMask, time.Now()
	f.latestNames.refusedAt.put(number, now)
	time.AfterFunc(aliasSuspension, func() { removeValue(&f.latestNames.refusedAt, number, now) })
	f.endAlias(c, number)
	return syscall.ESTALE
}

// endAlias makes the next lookup of a file return no alias. It first waits for a rename that may have that node as its source.
// Such a rename holds the lock of the source's directory, which a notification of any name takes too.
func (f *fileSystem) endAlias(c call, number uint64) {
	for awaited, hasAlias := f.latestNames.get(number); hasAlias && c.ctx.Err() == nil; {
		waitBriefly(func() { f.loop.expireEntry(nameKey{awaited.unaliased.parentID, "."}) }) // The rename may wait for the caller.
		f.latestNames.update(number, func(latest latestName, found bool) (latestName, bool) {
			isKept := found && latest.unaliased != awaited.unaliased
			awaited, hasAlias = latest, isKept && latest.nodeID != number
			return latest, isKept
		})
	}
}
