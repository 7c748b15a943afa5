package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/replication/wal"
)

const (
	// Entries at most maxReadGap apart share a read of at most maxReadSize.
	maxReadGap  = 8 << 10
	maxReadSize = 256 << 10
	// entryEncodingOverhead approximates the protobuf encoding of an entry without its data.
	entryEncodingOverhead = 12
)

// errEntriesMoved means that the log changed during a read, which must be repeated.
var errEntriesMoved = errors.New("entries moved during the read")

// Entries implements raft.Storage. Entries that are no longer in memory are read from the WAL. If that
// fails, except for lack of a file descriptor, so does the store, and the error is Store.Err.
func (r *Replica) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	for {
		entries, uncached, err := r.getCachedEntries(lo, hi, maxSize)
		if err == nil && len(uncached) > 0 {
			err = r.readEntries(nil, lo, uncached, entries)
		}
		if err == nil {
			return entries, nil
		}
		if !errors.Is(err, errEntriesMoved) {
			return nil, err
		}
	}
}

// GetEntriesFromMemory is Entries without I/O. It returns no entries if the first is only in the WAL.
func (r *Replica) GetEntriesFromMemory(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, uncached, err := r.getCachedEntries(lo, hi, maxSize)
	if len(uncached) > 0 {
		return nil, nil
	}
	return entries, err
}

// LoadUnappliedEntries reads the entries after appliedIndex into memory, and keeps them and later ones there until
// ReleaseEntries reports that they have applied. No Append may run meanwhile.
func (r *Replica) LoadUnappliedEntries(appliedIndex uint64) error {
	r.mutex.Lock()
	r.appliedIndex = appliedIndex
	cacheOffset := r.log.getCacheOffset()
	r.mutex.Unlock()
	if cacheOffset <= appliedIndex {
		return nil
	}
	entries, err := r.Entries(appliedIndex+1, cacheOffset+1, math.MaxUint64)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isDeleted {
		r.log.cacheBytes += sumLogBytes(r.log.getReferencesAfter(appliedIndex)[:len(entries)])
		r.log.cache = append(entries, r.log.cache...)
	}
	return nil
}

// getCachedEntries returns the result of Entries with nil in place of the leading, uncached entries.
func (r *Replica) getCachedEntries(lo, hi, maxSize uint64) (entries []*raftpb.Entry, uncached []entryReference, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case lo <= r.log.offset:
		return nil, nil, raft.ErrCompacted
	case lo > hi || hi > r.log.getLastIndex()+1:
		return nil, nil, raft.ErrUnavailable
	}
	references := r.log.getReferencesAfter(lo - 1)[:hi-lo]
	var size uint64
	for i, reference := range references {
		if size += uint64(reference.size) + entryEncodingOverhead; size > maxSize && i > 0 {
			references = references[:i]
			break
		}
	}
	entries = make([]*raftpb.Entry, len(references))
	cacheOffset := r.log.getCacheOffset()
	if lo > cacheOffset {
		copy(entries, r.log.cache[lo-cacheOffset-1:])
		return entries, nil, nil
	}
	uncached = slices.Clone(references[:min(uint64(len(references)), cacheOffset+1-lo)])
	copy(entries[len(uncached):], r.log.cache)
	return entries, uncached, nil
}

// readEntries reads durable entries from the WAL into the start of entries. cache may be nil.
func (r *Replica) readEntries(cache *wal.ReadCache, firstIndex uint64, references []entryReference, entries []*raftpb.Entry) error {
	err := r.store.readReferences(cache, firstIndex, references, entries)
	if err == nil {
		return nil
	}
	r.mutex.Lock()
	hasMoved := !r.hasReferencesLocked(firstIndex, references)
	r.mutex.Unlock()
	if hasMoved {
		return errEntriesMoved
	}
	if err = fmt.Errorf("read the log of group %d: %w", r.groupID, err); disk.IsExhausted(err) {
		return err
	}
	r.store.log.Fail(err)
	return r.store.Err()
}

func (r *Replica) hasReferencesLocked(firstIndex uint64, references []entryReference) bool {
	for i, reference := range references {
		if current := r.log.findReference(firstIndex + uint64(i)); current == nil || *current != reference {
			return false
		}
	}
	return true
}

// entryWithFields lets one allocation hold many entries and the fields to which they point.
type entryWithFields struct {
	entry       raftpb.Entry
	term, index uint64
	entryType   raftpb.EntryType
}

func (s *Store) readReferences(cache *wal.ReadCache, firstIndex uint64, references []entryReference, entries []*raftpb.Entry) error {
	fields := make([]entryWithFields, len(references))
	data := make([]byte, 0, sumLogBytes(references)-int64(len(references))*entryOverhead)
	var window []byte
	var windowStart wal.Position
	for i, reference := range references {
		if reference.position < windowStart || reference.getEnd() > windowStart+wal.Position(len(window)) {
			size, readAt := int(reference.size), cache.ReadAt
			if cache == nil {
				size, readAt = getReadSize(references[i:]), s.log.ReadAt
			}
			window, windowStart = slices.Grow(window[:0], size)[:size], reference.position
			if err := readAt(window, windowStart); errors.Is(err, io.EOF) {
				return fmt.Errorf("%w: WAL segment %d is truncated", ErrDamaged, windowStart.Segment())
			} else if err != nil {
				return classifyMissing(err)
			}
		}
		stored, f := window[reference.position-windowStart:][:reference.size], &fields[i]
		f.term, f.index, f.entryType = reference.term, firstIndex+uint64(i), raftpb.EntryType(stored[0])
		if wal.Checksum(stored) != reference.checksum {
			return fmt.Errorf("%w: entry %d in WAL segment %d has a wrong checksum", ErrDamaged, f.index, windowStart.Segment())
		}
		f.entry.Term, f.entry.Index, f.entry.Type = &f.term, &f.index, &f.entryType
		if start := len(data); len(stored) > 1 {
			data = append(data, stored[1:]...)
			f.entry.Data = slices.Clip(data[start:])
		}
		entries[i] = &f.entry
	}
	return nil
}

// getReadSize returns the size of a read that covers references[0] and its close successors.
func getReadSize(references []entryReference) int {
	start, end := references[0].position, references[0].getEnd()
	for _, next := range references[1:] {
		if next.position < end || next.position > end+maxReadGap || next.getEnd() > start+maxReadSize {
			break
		}
		end = next.getEnd()
	}
	return int(end - start)
}
