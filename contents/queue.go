package contents

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// The methods in this file that do not lock inodeState.mutex require it.

func (s *inodeState) getUnsealedBatch() *batch {
	if count := len(s.queue); count > 0 && !s.queue[count-1].isSealed {
		return s.queue[count-1]
	}
	return nil
}

// getOpenBatch returns the batch that takes the next write of this kind.
func (s *inodeState) getOpenBatch(kind batchKind) *batch {
	b := s.getUnsealedBatch()
	if b == nil || b.kind != kind {
		b = &batch{kind: kind}
		s.enqueue(b)
		if _, isUnknown := s.view.extents.findUnknown(0, math.MaxUint64); isUnknown && kind == kindWrite && !s.hasPrefetchedExtents {
			// Another client may have changed the file since the open. See departure.
			s.hasPrefetchedExtents = true
			go s.fetchUnknownExtents(s.fileSystem.lifetime) //nolint:errcheck // Without them, an abandoned write is dropped.
		}
		b.timer = time.AfterFunc(s.fileSystem.config.CommitDelay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.awaitBatch(b)
		})
	}
	return b
}

// awaitBatch commits b as soon as possible. Until the former batches have ended, it can take further writes.
func (s *inodeState) awaitBatch(b *batch) {
	if b.isAwaited = true; s.committerDone == nil && s.getUnsealedBatch() == b {
		s.sealQueue()
	}
}

// waitForQueueSpace precedes a write. It keeps small batches from queueing faster than they are committed.
func (s *inodeState) waitForQueueSpace(ctx context.Context) error {
	for {
		s.mutex.Lock()
		var smallCount int
		var firstDone <-chan struct{}
		if len(s.queue) >= maxSmallBatches {
			firstDone = s.queue[0].done
			for _, b := range s.queue {
				if b.reservedBytes < objectLength/2 {
					smallCount++
				}
			}
		}
		if s.mutex.Unlock(); smallCount < maxSmallBatches {
			return nil
		}
		if err := waitForSignal(ctx, firstDone); err != nil {
			return err
		}
	}
}

func (s *inodeState) enqueue(b *batch) {
	s.sealQueue()
	b.done = make(chan struct{})
	s.queue = append(s.queue, b)
	s.fileSystem.addReferences(s, 1)
}

// sealQueue starts the upload and the commit of the unsealed batch, if there is one.
func (s *inodeState) sealQueue() {
	b := s.getUnsealedBatch()
	if b == nil {
		return
	}
	if b.isSealed = true; b.timer != nil {
		b.timer.Stop()
	}
	if b.kind != kindMerge && len(b.segments) > 0 {
		b.uploads = append(b.uploads, s.startUpload(b.segments, s.view.info.Contents.UploadEpoch, 0))
	}
	if s.committerDone == nil {
		s.committerDone = make(chan struct{})
		s.fileSystem.addReferences(s, 1)
		go s.runCommitter()
	}
}

// startCommit returns a channel that is closed when the queued batches have ended, or nil if there is none.
func (s *inodeState) startCommit() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sealQueue(); len(s.queue) == 0 {
		return nil
	}
	return s.queue[len(s.queue)-1].done
}

func (s *inodeState) getCommitterDone() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committerDone
}

// freeSpace starts whatever returns the buffer space of the inode, and reports whether some is about to return. It spills only a record
// with fewer than maxSpills objects.
func (s *inodeState) freeSpace(maxSpills int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sealQueue(); s.record != nil && len(s.record.uploads) < maxSpills {
		s.spillRecord()
	}
	return len(s.queue) > 0 || s.record != nil && slices.ContainsFunc(s.record.uploads, func(u *upload) bool {
		select {
		case <-u.done:
			return false
		default:
			return true
		}
	})
}

// spillRecord moves the segments of record to an object, so that an append may exceed the buffer space.
func (s *inodeState) spillRecord() {
	b := s.record
	if len(b.uploads) == inode.MaxChangedExtents-1 {
		b.uploads = s.joinSpills(b.uploads)
	}
	if len(b.uploads) == inode.MaxChangedExtents-1 {
		s.enqueueRecord()
	} else if len(b.segments) > 0 {
		b.uploads = append(b.uploads, s.startUpload(b.segments, s.view.info.Contents.UploadEpoch, b.reservedBytes))
		b.segments, b.reservedBytes = nil, 0
	}
}

func (s *inodeState) endRecord() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.record != nil && !s.record.isIncomplete {
		s.enqueueRecord()
	}
}

func (s *inodeState) enqueueRecord() {
	record := s.record
	if s.record = nil; len(record.uploads) > 0 {
		s.enqueue(record)
		s.sealQueue()
		return
	}
	b := s.getOpenBatch(kindAppend)
	for _, part := range record.segments {
		part.offset += b.end
		b.segments = append(b.segments, part)
	}
	for _, writer := range record.writers {
		b.addWriter(writer, record.metadata)
	}
	if b.end, b.reservedBytes = b.end+record.end, b.reservedBytes+record.reservedBytes; b.isFull() {
		s.sealQueue()
	}
}

func (s *inodeState) discardRecord() {
	if s.record != nil {
		s.releaseSpace(s.record.reservedBytes)
		s.discardUploads(s.record.uploads)
		s.record = nil
	}
}

// finishBatch removes the first batch of the queue. If it has lost writes, their writers get err.
func (s *inodeState) finishBatch(err error) {
	b := s.queue[0]
	if err != nil && !b.isSynchronous {
		s.reportLoss(err)
	}
	s.queue = slices.Delete(s.queue, 0, 1)
	s.releaseSpace(b.reservedBytes)
	s.fileSystem.addReferences(s, -1)
	b.err = err
	close(b.done)
}

// abandon cancels a synchronous batch, and returns the error for its caller.
func (s *inodeState) abandon(b *batch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if b.isAbandoned = true; b.interrupt == nil {
		return client.ErrUnavailable
	}
	b.interrupt()
	return client.ErrUnknownOutcome
}
