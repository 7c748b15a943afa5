package router

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// suspectSilenceTimeout replaces SilenceTimeout at a server in a silenceTable.
	suspectSilenceTimeout = 2 * time.Millisecond
	silenceMemory         = time.Minute
)

// silenceTable holds the servers that stayed silent until a successor answered, and have not responded since. A server
// leads many partitions, each of which would otherwise cost every client SilenceTimeout.
type silenceTable struct {
	// count lets requests skip the mutex while expiries is empty.
	count atomic.Int32

	mutex    sync.Mutex
	expiries map[string]time.Duration
}

func (t *silenceTable) add(address string, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.expiries == nil {
		t.expiries = map[string]time.Duration{}
	}
	maps.DeleteFunc(t.expiries, func(_ string, expiry time.Duration) bool { return expiry <= now })
	t.expiries[address] = now + silenceMemory
	t.count.Store(int32(len(t.expiries)))
}

func (t *silenceTable) remove(address string) {
	if t.count.Load() == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.expiries, address)
	t.count.Store(int32(len(t.expiries)))
}

func (t *silenceTable) contains(address string, now time.Duration) bool {
	if t.count.Load() == 0 {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return now < t.expiries[address]
}
