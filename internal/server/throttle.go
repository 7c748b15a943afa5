package server

import (
	"sync"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// sharedEntryCount is the number of log entries for which a partition counts as shared after mutations of two clients.
const sharedEntryCount = 256

// batchThrottle keeps one client's batches from filling the Raft queue of a partition ahead of other clients. While the
// partition is shared, a client has at most inode.MaxBatchLength mutations of batches in that queue. Its further batches wait
// here, where admission.proposalCount bounds them, so the clients take turns. Its mutex is a leaf.
type batchThrottle struct {
	lastClientID, sharedUntilIndex atomic.Uint64

	mutex    sync.Mutex
	byClient map[uint64]*clientBatches
}

type clientBatches struct {
	proposedCount int
	waiting       []*proposalSet
}

// observeClient is called for each request with mutations.
func (t *batchThrottle) observeClient(clientID, appliedIndex uint64) {
	if t.lastClientID.Load() != clientID && t.lastClientID.Swap(clientID) != 0 {
		t.sharedUntilIndex.Store(appliedIndex + sharedEntryCount)
	}
}

// update queues added and ends finished, either of which may be nil, and returns the batches of the client to propose now.
func (t *batchThrottle) update(clientID, appliedIndex uint64, added, finished *proposalSet) (due []*proposalSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	client := t.byClient[clientID]
	if client == nil {
		client = new(clientBatches)
		putInMap(&t.byClient, clientID, client)
	}
	if added != nil {
		client.waiting = append(client.waiting, added)
	}
	if finished != nil {
		client.proposedCount -= len(finished.proposals)
	}
	isShared := appliedIndex < t.sharedUntilIndex.Load()
	for len(client.waiting) > 0 && (!isShared || client.proposedCount+len(client.waiting[0].proposals) <= inode.MaxBatchLength) {
		client.proposedCount += len(client.waiting[0].proposals)
		due, client.waiting = append(due, client.waiting[0]), client.waiting[1:]
	}
	if client.proposedCount == 0 {
		delete(t.byClient, clientID)
	}
	return due
}
