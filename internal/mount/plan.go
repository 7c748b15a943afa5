package mount

import (
	"cmp"
	"errors"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// The kernel sends a LOOKUP and a GETATTR for each directory of a path. One server request at the start of the path reads all
// their replies, which serve only that system call. See journal/mount-plans.md.

// readMark precedes a server read.
type readMark struct {
	// readAt is the result of replyLog.beginRead, and commitCount that of the fileTable. grantSequence is grantState.sequence.
	readAt, commitCount, grantSequence uint64
}

func (f *fileSystem) beginRead() readMark {
	return readMark{f.replies.beginRead(), f.files.commitCount.Load(), f.nodes.grants.sequence.Load()}
}

// plannedStep is an inode that the system call has read. Its number is zero for an absent name, and its parent for a start.
type plannedStep struct {
	readMark
	parent, number uint64
	name           string
	attributes     nodeAttributes
	// isPartial is set if attributes has only the permissions of a directory, or the type of another inode.
	isPartial  bool
	linkTarget string
}

// plan is the state of one system call on a path. Only the requests of its thread use it.
type plan struct {
	cursor
	steps []plannedStep
	// result is the reply to the last GETATTR, if that had checkResult.
	result plannedStep
}

// findStep returns the latest step that matches, or nil.
func (p *plan) findStep(matches func(step *plannedStep) bool) *plannedStep {
	for index := len(p.steps) - 1; index >= 0; index-- {
		if matches(&p.steps[index]) {
			return &p.steps[index]
		}
	}
	return nil
}

func (p *plan) findName(parent uint64, name string) *plannedStep {
	return p.findStep(func(step *plannedStep) bool { return step.parent == parent && step.name == name })
}

func (p *plan) findInode(number uint64) *plannedStep {
	return p.findStep(func(step *plannedStep) bool { return step.number == number })
}

func (f *fileSystem) setPlan(c call, next *plan) {
	c.thread.plan = next
	f.threads.update(c.threadID, func(state *threadState) { state.plan = next })
}

// followPlan precedes each GETATTR. Afterwards the thread has only steps that its current system call has read.
func (f *fileSystem) followPlan(c call, number uint64, isDirectory bool) error {
	p := c.thread.plan
	if _, isRefresh := f.refreshProcesses.get(uint64(c.threadID)); c.threadID == 0 || f.cacheTimeout > 0 || isRefresh || p == nil && !isDirectory {
		c.thread.plan = nil
		return nil
	}
	if p == nil {
		p = new(plan)
		f.setPlan(c, p)
	}
	if lookup := &c.thread.lookup; p.hasResolvedName(c) && len(p.names) > 1 && lookup.node.id == c.nodeID && lookup.node.isOnlyCrossed && !p.mayBeMisplaced {
		c.assumeSystemCall(p.systemCall) // The walk is sure to continue.
	}
	current, err := c.readSystemCall()
	if p.check, p.isAscent, p.result = checkUnknown, false, (plannedStep{}); err == nil && current == p.systemCall && (!isDirectory || !f.startsOtherCall(c, &p.cursor)) {
		if p.check = f.advanceCursor(c, p); p.mayStartRepetition(c) {
			p.steps = p.steps[:0]
		}
	}
	if p.check == checkUnknown {
		if p.steps = p.steps[:0]; err != nil || !isDirectory || current.isUnknown() {
			f.setPlan(c, nil)
			return nil
		}
		p.check = f.restartCursor(c, &p.cursor, current)
	}
	if p.check == checkUnknown || p.check == checkResult && current.kind == callWalk {
		f.nodes.markReferenced(c.nodeID)
	}
	switch names := p.listNextNames(); {
	case p.check == checkResult:
		p.result.readMark = f.beginRead()
	case p.check == checkStart, p.check == checkSearch && len(names) > 0 && p.findName(number, names[0]) == nil:
		return f.readSteps(c, number, names)
	}
	return nil
}

// readSteps reads directory and names below it. It leaves each errno to the request that it belongs to.
func (f *fileSystem) readSteps(c call, directory uint64, names []string) error {
	p := c.thread.plan
	if c.thread.isRetrying() { // The kernel's only retry gets the newest state, and keeps its inode alive.
		p.steps = p.steps[:0]
		return nil
	}
	c.role.beginWait()
	mark := f.beginRead()
	entries, err := f.bindGeneration(c, c.nodeID, directory).TracePathAt(c.ctx, directory, names)
	if _, isErrno := errors.AsType[syscall.Errno](err); err != nil && !isErrno {
		return err
	}
	isAbsent := errors.Is(err, syscall.ENOENT)
	if err != nil && !isAbsent && len(entries) > 0 {
		entries = entries[:len(entries)-1] // The kernel may end the call in that directory.
	}
	if len(entries) == 0 {
		p.steps = p.steps[:0]
		return nil
	}
	if isAbsent && len(entries) <= len(names) {
		entries = append(entries, client.PathEntry{})
	}
	for index := range entries {
		entry := &entries[index]
		step := plannedStep{
			readMark: mark, number: entry.Inode, attributes: newAttributes(entry.Attributes, entry.Contents), isPartial: !entry.HasAttributes, linkTarget: entry.Target,
		}
		if index > 0 {
			step.parent, step.name = entries[index-1].Inode, names[index-1]
		}
		p.steps = append(p.steps, step)
	}
	return nil
}

// isInodeCurrent reports whether the kernel has nothing newer about the inode of step.
func (f *fileSystem) isInodeCurrent(step *plannedStep) bool {
	return f.replies.isCurrent(step.number, "", getReplyValue(&step.attributes), step.readAt) &&
		(step.attributes.IsDirectory() || !f.files.hasNewerSize(step.number, step.commitCount))
}

// getStepAttributes returns false if the reply needs a read of its own. A file must have at most referenceCount references,
// since the kernel also learns the size of an open file without a reply.
func (f *fileSystem) getStepAttributes(step *plannedStep, referenceCount int) (attributes nodeAttributes, isUsable bool) {
	switch {
	case !step.attributes.IsDirectory():
		return step.attributes, !step.isPartial && f.files.countReferences(step.number) <= referenceCount && f.isInodeCurrent(step)
	case !step.isPartial:
		return step.attributes, f.isInodeCurrent(step)
	}
	attributes, _ = f.lastSeen.get(step.number) // No program receives the other fields.
	attributes.Mode, attributes.UID, attributes.GID, attributes.ACLID = step.attributes.Mode, step.attributes.UID, step.attributes.GID, step.attributes.ACLID
	attributes.Parent = cmp.Or(step.parent, attributes.Parent)
	return attributes, attributes.LinkCount > 0 && f.isInodeCurrent(step)
}

// getPlannedAttributes returns the reply to the GETATTR of c, which followPlan has seen.
func (f *fileSystem) getPlannedAttributes(c call, number uint64) (attributes nodeAttributes, isPlanned bool) {
	p := c.thread.plan
	if p == nil {
		return attributes, false
	}
	step, referenceCount := p.findInode(number), 0
	if step == nil || step.isPartial && (p.check == checkResult || p.isAscent || !f.isPermissionCheck(c)) {
		return attributes, false
	}
	if p.hasCreated {
		referenceCount = 1
	}
	if attributes, isPlanned = f.getStepAttributes(step, referenceCount); isPlanned {
		p.result.readMark = step.readMark
	}
	return attributes, isPlanned && !isOtherGeneration(f.inodes.get(c.nodeID).generation, attributes.view.Generation)
}

// recordResult keeps the reply to a GETATTR for the OPEN or OPENDIR that follows it.
func (c call) recordResult(number uint64, attributes *nodeAttributes) {
	if p := c.thread.plan; p != nil && p.check == checkResult && p.systemCall.kind == callWalk && attributes.LinkCount > 0 {
		p.result.number, p.result.attributes = number, *attributes
	}
}

// resolvePlannedName is resolveName from the plan.
func (f *fileSystem) resolvePlannedName(c call, lookup *lastLookup) (isPlanned bool) {
	p := c.thread.plan
	if p == nil || p.hasEnded || lookup.isRetry {
		return false
	}
	step := p.findName(lookup.parent, lookup.name)
	if step == nil || !f.replies.isCurrent(step.parent, step.name, step.number, step.readAt) {
		return false
	}
	if step.number == 0 {
		return true
	}
	attributes, isUsable := f.getStepAttributes(step, 0)
	if isUsable {
		lookup.number, lookup.attributes, lookup.isPending = step.number, attributes, step.isPartial
		lookup.commitCount, lookup.linkTarget = step.commitCount, step.linkTarget
	}
	return isUsable
}

// addStep follows a request that has made its own read.
func (c call) addStep(step plannedStep) {
	if p := c.thread.plan; p != nil {
		p.steps = append(p.steps, step)
	}
}

// planCreatedFile precedes the reply to a CREATE, after which the kernel checks the permissions of the file.
func (f *fileSystem) planCreatedFile(c call, number uint64, attributes *nodeAttributes) {
	if p := c.thread.plan; p != nil && len(p.steps) > 0 {
		c.addStep(plannedStep{readMark: p.steps[len(p.steps)-1].readMark, number: number, attributes: *attributes})
		p.names, p.directoryID, p.nextID, p.hasCreated = nil, 0, number, true
		f.setPlan(c, p)
	}
}

func (t *fileTable) countReferences(number uint64) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if file := t.byNumber[number]; file != nil {
		return file.referenceCount
	}
	return 0
}
