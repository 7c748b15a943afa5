package contents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// retryDelay separates the repetitions of a request on which the client has given up.
const retryDelay = 100 * time.Millisecond

// storageRetryDelay separates the attempts of a commit that cannot read the objects into which it merges.
const storageRetryDelay = time.Second

var (
	// errRepeat means that an attempt had no effect, and that the next one can succeed.
	errRepeat         = errors.New("the commit must be planned again")
	errTooManyExtents = fmt.Errorf("the file would exceed %d extents: %w", inode.MaxFileExtents, syscall.EFBIG)
)

// commit is the state of the committer for the first batch of the queue.
type commit struct {
	*inodeState
	batch *batch
	// uploads are those of batch, or that of its merged segments.
	uploads []*upload
	// mergeBase is the view into which the segments of a kindMerge were merged.
	mergeBase *view
	// origins has those of its ranges, and dropped is nil unless it omits bytes.
	origins extentList
	dropped *supersededError
	// sources has the results of object.ReadSources, by object id.
	sources map[uint64]extentList
	contention
	// fetchCount counts the reads of addTolerance since the last refusal.
	fetchCount int
	// mayBeReferenced is set if a change that names uploads may have applied.
	mayBeReferenced bool
}

// runCommitter commits the sealed batches in order, one at a time.
func (s *inodeState) runCommitter() {
	for {
		s.mutex.Lock()
		if len(s.queue) == 1 && s.queue[0].isAwaited {
			s.sealQueue()
		}
		if len(s.queue) == 0 || !s.queue[0].isSealed {
			close(s.committerDone)
			s.committerDone = nil
			s.fileSystem.addReferences(s, -1)
			s.mutex.Unlock()
			return
		}
		c := commit{inodeState: s, batch: s.queue[0], uploads: slices.Clone(s.queue[0].uploads)}
		s.mutex.Unlock()
		s.waitForExtentSpace()
		c.run()
	}
}

func (c *commit) run() {
	isRepetition := c.batch.requiresHole && time.Since(c.lastRefusal.refusedAt) < maxRepetitionDelay
	if isRepetition {
		c.contention = c.lastRefusal.contention
	}
	c.lastRefusal = refusal{}
	err := errRepeat
	for c.waitForRepetition(err) {
		err = c.attempt()
	}
	if c.batch.requiresHole && errors.Is(err, syscall.EUCLEAN) {
		c.recordRefusal(isRepetition)
	}
	if err == nil {
		return
	}
	if !c.mayBeReferenced {
		c.discardUploads(c.uploads)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.finishBatch(err)
}

// waitForRepetition reports whether the batch stays buffered after err.
func (c *commit) waitForRepetition(err error) bool {
	switch {
	case isTemporary(err):
		return clock.Sleep(c.fileSystem.lifetime, retryDelay) == nil
	case errors.Is(err, errStorageOutage):
		return clock.Sleep(c.fileSystem.lifetime, storageRetryDelay) == nil
	}
	return errors.Is(err, errRepeat)
}

// attempt plans and sends one change. It has finished the batch if it returns nil. After a temporary error nothing is in transit.
func (c *commit) attempt() error {
	b, lifetime := c.batch, c.fileSystem.lifetime
	interrupted, interrupt := context.WithCancel(lifetime)
	defer interrupt()
	c.mutex.Lock()
	b.interrupt = interrupt
	isAbandoned, conditions := b.isAbandoned, c.getConditions()
	c.mutex.Unlock()
	if isAbandoned || lifetime.Err() != nil {
		return syscall.ECANCELED
	}
	var p *plan
	startedAt, err := time.Now(), c.negotiateTurn(interrupted, conditions.view.getVersion())
	if err == nil {
		p, err = c.planChange(interrupted, conditions)
	}
	// The next holder of a lost lock replaces the version. So this check, after the read of that, covers the whole attempt.
	if err == nil && p.isConditional && conditions.isLocked && conditions.verifyLocks != nil {
		err = conditions.verifyLocks(interrupted)
	}
	if interrupted.Err() != nil {
		return errRepeat
	} else if err != nil {
		return err
	}
	if err := c.lockRequests(lifetime); err != nil {
		return err
	}
	defer c.unlockRequests()
	r := c.beginRequest()
	pending := b.metadata.PrepareExtentChange(c.number, p.change)
	if b.kind == kindAttributes {
		pending = b.metadata.PrepareAttributeChange(c.number, p.change.Attributes)
	}
	result, err := sendUntilFinal(lifetime, interrupted, pending)
	switch {
	case err == nil:
		c.applyResult(r, p, result)
		return nil
	case errors.Is(err, client.ErrSessionExpired) && len(p.change.Extents) > 0:
		return c.resolveOutcome(p)
	case errors.Is(err, client.ErrUnknownOutcome):
		c.mayBeReferenced = true
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.requiredTicket = c.lastTicket + 1
		c.finishBatch(err)
		return nil
	case errors.Is(err, syscall.ECANCELED):
		return errRepeat
	case errors.Is(err, syscall.EKEYEXPIRED) || errors.Is(err, syscall.EUCLEAN) && p.isConditional:
		// The change could be refused again, but only after another one has applied.
		if c.attemptDuration, c.fetchCount = time.Since(startedAt), 0; errors.Is(err, syscall.EUCLEAN) {
			c.recordConflict()
			c.recordProgress()
			if c.needsBackoff = p.view.getVersion() == c.passedTurn && !c.lacksTurns; c.needsBackoff {
				return errRepeat
			}
		}
		return cmp.Or(c.fetchPage(lifetime, c.getRefreshStart()), errRepeat)
	case errors.Is(err, syscall.EPERM) && !b.isSynchronous && b.change.Attributes.Fields != 0: // The times of CommitWithTimes were refused.
		b.change.Attributes = client.AttributeChange{}
		return errRepeat
	case errors.Is(err, syscall.ETOOMANYREFS):
		return errTooManyExtents
	case errors.Is(err, syscall.EMEDIUMTYPE):
		return errForeignLayout
	}
	return err
}

// sendUntilFinal repeats one sequence until it has a result, or until lifetime ends. Once interrupted has ended, it cancels
// the sequence instead. A new sequence could apply besides an attempt that is still in transit.
func sendUntilFinal(lifetime, interrupted context.Context, pending *client.PendingChange) (result client.FileInfo, err error) {
	defer pending.Close()
	for {
		if interrupted.Err() == nil {
			result, err = pending.Send(interrupted)
		} else {
			result, err = pending.Cancel(lifetime)
		}
		if !isTemporary(err) || lifetime.Err() != nil {
			return result, err
		}
		_ = clock.Sleep(interrupted, retryDelay) // The next call reports the end of a context.
	}
}

// applyResult requires requestLock.
func (c *commit) applyResult(r request, p *plan, result client.FileInfo) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch.result = result; result.Contents == nil {
		// The size of result may be that of another version.
		result.Contents, result.Attributes.Size = c.view.info.Contents, c.view.getSize()
		c.view = &view{result, c.view.extents}
	} else {
		change := &p.change
		if c.batch.kind == kindAttributes {
			change = nil
		}
		c.isContended = c.conflictCount > 0 || result.Contents.PreviousVersion != p.view.getVersion()
		if c.batch.isAbandoned { // Its caller takes the file for unchanged.
			c.externalChangeCount++
		}
		var source *view
		if c.batch.kind == kindMerge {
			source = p.view
		}
		if isExtension := isExtension(c.view, change); c.advanceDepartures(change, result, source) == 0 && mayNeedCompaction(change, isExtension, result) {
			c.startCompaction(isExtension)
		}
		c.compaction.committedBytes += c.batch.reservedBytes
		c.setView(r, c.view.withChange(change, result), result.Contents.PreviousVersion)
		c.hasCommitted, c.progressedAt = true, time.Now()
	}
	c.fileSystem.counters.commits.Add(1)
	c.finishBatch(p.partialError)
}
