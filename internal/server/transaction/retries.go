package transaction

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// retryRetention exceeds a client's longest backoff plus the wait of an attempt for a lock.
	retryRetention = 2 * time.Second
	// maxRetryRecords bounds a retryTable. Further mutations gain no priority.
	maxRetryRecords = 4096
)

type mutationID struct{ clientID, sequence uint64 }

func getMutationID(session *pb.Session) mutationID {
	return mutationID{session.GetClientId(), session.GetSequence()}
}

type retryRecord struct {
	keys             []conflictKey
	firstAttemptTime int64
	expiresAt        time.Time
}

// retryTable has the mutations that this coordinator has refused with ErrRetry, so that they keep their priority when their
// clients send them again. Safety does not depend on it.
type retryTable struct {
	// hasRecords lets mutations skip the mutex.
	hasRecords atomic.Bool
	mutex      sync.Mutex
	byID       map[mutationID]*retryRecord
	byKey      map[conflictKey]map[*retryRecord]struct{}
	prunedAt   time.Time
}

// getFirstAttemptTime returns zero unless the mutation of session has a record.
func (t *retryTable) getFirstAttemptTime(session *pb.Session) int64 {
	if !t.hasRecords.Load() {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); now.Sub(t.prunedAt) > retryRetention {
		t.prunedAt = now
		for id, record := range t.byID {
			if now.After(record.expiresAt) {
				t.removeLocked(id)
			}
		}
	}
	if record := t.byID[getMutationID(session)]; record != nil {
		return record.firstAttemptTime
	}
	return 0
}

// putRecord adds the record of a mutation, or replaces it.
func (t *retryTable) putRecord(session *pb.Session, keys []conflictKey, firstAttemptTime int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id := getMutationID(session)
	if t.removeLocked(id); len(t.byID) == maxRetryRecords {
		return
	}
	if t.byID == nil {
		t.byID, t.byKey = map[mutationID]*retryRecord{}, map[conflictKey]map[*retryRecord]struct{}{}
	}
	record := &retryRecord{keys, firstAttemptTime, time.Now().Add(retryRetention)}
	t.byID[id] = record
	for _, key := range keys {
		if t.byKey[key] == nil {
			t.byKey[key] = map[*retryRecord]struct{}{}
		}
		t.byKey[key][record] = struct{}{}
	}
	t.hasRecords.Store(true)
}

func (t *retryTable) removeRecord(session *pb.Session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(getMutationID(session))
}

func (t *retryTable) removeLocked(id mutationID) {
	record := t.byID[id]
	if record == nil {
		return
	}
	for _, key := range record.keys {
		if delete(t.byKey[key], record); len(t.byKey[key]) == 0 {
			delete(t.byKey, key)
		}
	}
	if delete(t.byID, id); len(t.byID) == 0 {
		t.byID, t.byKey = nil, nil
		t.hasRecords.Store(false)
	}
}

// hasOlderRecord reports whether a mutation with one of keys had its first attempt before firstAttemptTime.
func (t *retryTable) hasOlderRecord(keys []conflictKey, firstAttemptTime int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, key := range keys {
		for record := range t.byKey[key] {
			if record.firstAttemptTime < firstAttemptTime && now.Before(record.expiresAt) {
				return true
			}
		}
	}
	return false
}
