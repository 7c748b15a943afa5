package store

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/wal"
)

const (
	// slackSegments is the length of the history that a lagging follower can always catch up from.
	slackSegments = 3
	// copyChunkBytes bounds one copied record, and what the cleaner adds to one commit.
	copyChunkBytes = 256 << 10
	// tableRowBytes estimates the encoded size of a tombstone or of witnessed sequences.
	tableRowBytes = 32
	// cleanerRetryDelay follows a pass that lacked a file descriptor.
	cleanerRetryDelay = time.Second
	// retainedLogFactor bounds the log that is kept for the recipient of a snapshot, in sizes of the checkpoint. The duration
	// of a transfer, and so the log that follows it, is proportional to that size.
	retainedLogFactor = 4
)

// runCleaner frees disk space: checkpoint files that no record names, and old WAL segments.
func (s *Store) runCleaner() {
	for {
		select {
		case <-s.wakeUpCleaner:
		case <-s.Failed():
			return
		}
		s.removeUnusedFiles()
		if err := s.cleanSegments(); disk.IsExhausted(err) && s.Err() == nil {
			s.config.Logger.Warn("cannot free old WAL segments; retrying", "error", err)
			select {
			case <-time.After(cleanerRetryDelay):
				signal(s.wakeUpCleaner)
			case <-s.Failed():
			}
		} else if err != nil {
			s.log.Fail(err)
		}
	}
}

func (s *Store) removeUnusedFiles() {
	s.mutex.Lock()
	names := s.unusedFiles
	s.unusedFiles = nil
	s.mutex.Unlock()
	for _, name := range names {
		if err := s.config.FileSystem.RemoveAll(s.getPath(storeDirectory, checkpointDirectory, name)); err != nil {
			s.config.Logger.Warn("cannot delete an unused checkpoint file until the next restart", "error", err)
		}
	}
}

// cleanSegments releases the oldest segments while the WAL is longer than 1.5 times its live data, plus
// slack. So at most two bytes are copied for each byte that is freed. A full disk also gives up the slack,
// and the entries that are retained for snapshots.
func (s *Store) cleanSegments() error {
	slackBytes, needsSegment := slackSegments*s.config.SegmentBytes, s.needsSegment.Swap(false)
	cache := s.log.NewReadCache()
	defer cache.Clear()
	for activeSegment := s.log.DurableEnd().Segment(); ; {
		segment, size := s.log.GetExtent()
		if segment >= activeSegment || size <= slackBytes && !needsSegment {
			return nil
		}
		replicas := s.listReplicas()
		liveBytes := s.getTableBytes()
		for _, r := range replicas {
			if needsSegment {
				r.RetainEntries(0)
			}
			liveBytes += r.getUsage().liveBytes
		}
		// Copies would leave the ends of their segments unused too, so counting those could keep the cleaner running for ever.
		if size-s.log.GetUnusedBytes()-slackBytes <= liveBytes*3/2 && (!needsSegment || !s.canEvacuateOnFullDisk(segment, replicas)) {
			return nil
		}
		for _, r := range replicas {
			if err := r.evacuateSegment(segment, cache); err != nil {
				return err
			}
		}
		cache.Clear()
		s.evacuateTables(segment)
		if err := s.log.ReleaseSegments(segment + 1); err != nil {
			return err
		}
	}
}

// canEvacuateOnFullDisk reports whether the copies from segment take at most half of the space that
// wal.Config.OnDiskFull leaves.
func (s *Store) canEvacuateOnFullDisk(segment uint32, replicas []*Replica) bool {
	copyBytes := s.getTableBytes()
	for _, r := range replicas {
		r.mutex.Lock()
		if !r.isDeleted {
			copyBytes += int64(r.stateBytes)
			for _, reference := range r.log.getReferencesAfter(r.getKeptOffsetLocked()) {
				if reference.position.Segment() <= segment {
					copyBytes += int64(reference.size) + entryOverhead
				}
			}
		}
		r.mutex.Unlock()
	}
	return copyBytes <= s.config.SegmentBytes/4
}

func (s *Store) getTableBytes() int64 {
	s.witness.mutex.Lock()
	size := len(s.witness.stores) * tableRowBytes
	s.witness.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, value := range s.metadata {
		size += len(key) + len(value)
	}
	return int64(size + len(s.tombstones)*tableRowBytes)
}

// evacuateTables appends all tombstones, metadata and witnessed sequences if segment may hold any.
func (s *Store) evacuateTables(segment uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tablesSegment > segment {
		return
	}
	record := &pb.StoreRecord{}
	for groupID, replicaID := range s.tombstones {
		record.Tombstones = append(record.Tombstones, &pb.StoredTombstone{GroupId: groupID, ReplicaId: replicaID})
	}
	for key, value := range s.metadata {
		record.Metadata = append(record.Metadata, &pb.StoredMetadata{Key: []byte(key), Value: value})
	}
	s.tablesSegment = s.log.AppendUnannounced(encodeStoreRecord(record)).Segment()
	s.saveWitnessed(true)
}

// getKeptOffsetLocked returns the index after which entries must be kept.
func (r *Replica) getKeptOffsetLocked() uint64 {
	maxRetainedBytes := max(r.store.config.MaxLiveLogBytes/2, retainedLogFactor*int64(r.checkpoint.FileSize))
	if r.retainAfter == 0 || r.retainAfter < r.log.offset || r.retainAfter >= r.checkpoint.Index ||
		sumLogBytes(r.log.getReferencesAfter(r.retainAfter))-r.replayBytes > maxRetainedBytes {
		return r.checkpoint.Index
	}
	return r.retainAfter
}

// evacuateSegment ends the replica's need for the oldest segment. It drops the entries there that a
// checkpoint covers, and copies the others and the state to the end of the WAL.
func (r *Replica) evacuateSegment(segment uint32, cache *wal.ReadCache) error {
	for nextIndex := uint64(0); ; {
		if r.store.log.PendingBytes() > copyChunkBytes {
			if err := r.store.log.Flush(); err != nil {
				return err
			}
		}
		run := r.findRunToCopy(segment, nextIndex)
		if len(run.references) == 0 {
			return nil
		}
		entries := make([]*raftpb.Entry, len(run.references))
		err := r.readEntries(cache, run.firstIndex, run.references, entries)
		if err != nil && !errors.Is(err, errEntriesMoved) {
			return err
		}
		if err == nil && r.appendCopy(run, entries) {
			nextIndex = run.getEndIndex()
		}
	}
}

// findRunToCopy returns the first entries from nextIndex on that are in segment and must be kept. It
// also drops the entries in segment that need not be kept, and moves the state out of it.
func (r *Replica) findRunToCopy(segment uint32, nextIndex uint64) entryRun {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDeleted {
		return entryRun{}
	}
	if r.stateSegment <= segment {
		r.saveStateLocked(false, nil)
	}
	isInSegment := func(reference entryReference) bool { return reference.position.Segment() <= segment }
	keptOffset := r.getKeptOffsetLocked()
	for index := keptOffset; index > r.log.offset && index >= nextIndex; index-- {
		if isInSegment(*r.log.findReference(index)) {
			r.log.compact(index)
		}
	}
	offset := min(max(keptOffset+1, nextIndex)-1, r.log.getLastIndex())
	references := r.log.getReferencesAfter(offset)
	start := slices.IndexFunc(references, isInSegment)
	if start < 0 {
		return entryRun{}
	}
	end := start
	for size := 0; end < len(references) && isInSegment(references[end]) && size < copyChunkBytes; end++ {
		size += int(references[end].size)
	}
	return entryRun{offset + 1 + uint64(start), slices.Clone(references[start:end])}
}

// appendCopy appends a copy of the entries of run, unless the log has changed since they were read.
// Readers switch to the copy when it is durable.
func (r *Replica) appendCopy(run entryRun, entries []*raftpb.Entry) (isCopied bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasReferencesLocked(run.firstIndex, run.references) {
		return false
	}
	record, copies := make([]byte, 0, entryOverhead+sumLogBytes(run.references)), make([]entryReference, 0, len(entries))
	record, copies = encodeEntries(record, recordCopy, r.getHeaderLocked(run.firstIndex), entries, copies)
	addPosition(copies, r.store.log.Append(record, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for i, original := range run.references {
			if current := r.log.findReference(run.firstIndex + uint64(i)); current != nil && *current == original {
				*current = copies[i]
			}
		}
	}))
	return true
}
