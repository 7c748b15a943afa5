package store

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/replication/wal"
)

// maxIdleCacheCapacity bounds the slice that an empty cache keeps for reuse.
const maxIdleCacheCapacity = 16

// raftLog is the index of the entries after offset, and the newest of them in memory.
type raftLog struct {
	offset     uint64
	offsetTerm uint64
	references []entryReference
	// cache holds the last len(cache) entries, which include all that are not durable.
	cache      []*raftpb.Entry
	cacheBytes int64
}

func (l *raftLog) getLastIndex() uint64 { return l.offset + uint64(len(l.references)) }

// getCacheOffset returns the index before the first cached entry.
func (l *raftLog) getCacheOffset() uint64 { return l.getLastIndex() - uint64(len(l.cache)) }

// getReferencesAfter requires offset <= index <= getLastIndex().
func (l *raftLog) getReferencesAfter(index uint64) []entryReference {
	return l.references[index-l.offset:]
}

// findReference returns nil if the log does not have index.
func (l *raftLog) findReference(index uint64) *entryReference {
	if index <= l.offset || index > l.getLastIndex() {
		return nil
	}
	return &l.references[index-l.offset-1]
}

// getTerm requires offset <= index <= getLastIndex().
func (l *raftLog) getTerm(index uint64) uint64 {
	if index == l.offset {
		return l.offsetTerm
	}
	return l.findReference(index).term
}

// truncate drops the entries after lastIndex.
func (l *raftLog) truncate(lastIndex uint64) {
	keptOffset := max(lastIndex, l.getCacheOffset())
	l.cacheBytes -= sumLogBytes(l.getReferencesAfter(keptOffset))
	l.cache = slices.Delete(l.cache, int(keptOffset-l.getCacheOffset()), len(l.cache))
	l.references = l.references[:lastIndex-l.offset]
}

// compact drops the entries up to index.
func (l *raftLog) compact(index uint64) {
	l.evict(index, ^wal.Position(0), 0)
	remaining := l.getReferencesAfter(index)
	if len(remaining) <= cap(l.references)/2 {
		remaining = append([]entryReference(nil), remaining...)
	}
	l.offset, l.offsetTerm, l.references = index, l.getTerm(index), remaining
}

// evict drops entries up to index that end before durableEnd from the cache, until it has targetBytes.
func (l *raftLog) evict(index uint64, durableEnd wal.Position, targetBytes int64) {
	cacheOffset, count := l.getCacheOffset(), 0
	for _, reference := range l.getReferencesAfter(cacheOffset) {
		if cacheOffset+uint64(count) >= index || reference.getEnd() > durableEnd || l.cacheBytes <= targetBytes {
			break
		}
		l.cacheBytes -= int64(reference.size) + entryOverhead
		count++
	}
	if l.cache = slices.Delete(l.cache, 0, count); len(l.cache) == 0 && cap(l.cache) > maxIdleCacheCapacity {
		l.cache = nil
	}
}
