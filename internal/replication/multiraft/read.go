package multiraft

import (
	"context"
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

const (
	maxQueuedReads   = 65536
	readTimeoutTicks = 20
)

// readState batches the read barriers that need ReadIndex. One ReadIndex request is in flight at a time, and a read never
// joins a request that began before it.
type readState struct {
	waiting, inflight []func(error)
	// confirmed holds the reads that need no request, and await only the entries that were committed at their arrival.
	// awaitedIndex is that of applying. The others wait for their turn, so that a stream of commits starves none.
	confirmed, applying []func(error)
	awaitedIndex        uint64
	// requestID identifies the request of inflight.
	requestID uint64
	// confirmedIndex is the result of that request, or 0.
	confirmedIndex uint64
	// stalledTicks counts the ticks since reads last made progress.
	stalledTicks int
	// lastContext is the highest read counter that the library has sent. It panics on a higher one.
	lastContext uint64
}

// ReadBarrier calls done(nil) when a read of the applied state is linearizable, by messages that were sent
// after this call. It calls done with ErrNotLeader, ErrNoQuorum (also after a timeout) or ErrOverloaded otherwise.
// done may run before ReadBarrier returns, or concurrently with the state machine, and must not block.
func (g *Group) ReadBarrier(done func(error)) { g.startReadBarrier(g.readQuorum.Load(), nil, done) }

func (g *Group) startReadBarrier(quorum *readQuorum, confirmer *member, done func(error)) {
	switch {
	case !g.acceptsRequests.Load():
		g.Wake()
		done(ErrNotLeader)
	case g.queuedReadCount.Load() >= maxQueuedReads:
		done(ErrOverloaded)
	default:
		g.queuedReadCount.Add(1)
		if !g.startConfirmation(quorum, confirmer, done) {
			g.queueReads(&g.inbox.reads, done)
		}
	}
}

// queueReads appends reads that queuedReadCount includes to a queue of the inbox.
func (g *Group) queueReads(queue *[]func(error), callbacks ...func(error)) {
	g.mutex.Lock()
	*queue = append(*queue, callbacks...)
	if g.claimAndUnlock() {
		g.schedule()
	}
}

// WaitReadBarrier is the blocking form of ReadBarrier.
func (g *Group) WaitReadBarrier(ctx context.Context) error {
	result := make(chan error, 1)
	g.ReadBarrier(func(err error) { result <- err })
	return waitForResult(ctx, result)
}

func waitForResult(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *Group) advanceReads() {
	r := &g.leadership.reads
	for g.appliedIndex >= r.awaitedIndex && len(r.applying)+len(r.confirmed) > 0 && g.isServing() {
		g.finishReads(&r.applying, nil)
		r.applying, r.confirmed, r.awaitedIndex = r.confirmed, r.applying, g.commitIndex
	}
	if r.confirmedIndex != 0 && r.confirmedIndex <= g.appliedIndex {
		r.confirmedIndex, r.stalledTicks = 0, 0
		g.finishReads(&r.inflight, nil)
	}
	switch {
	case len(r.waiting) == 0:
	case !g.hasLiveQuorum():
		g.finishReads(&r.waiting, ErrNoQuorum)
	case len(r.inflight) == 0 && g.isServing():
		// Waiting for isServing also covers a sole voter, whom the library would let answer before it
		// has committed an entry of its term.
		r.waiting, r.inflight = r.inflight, r.waiting
		r.requestID++
		r.stalledTicks = 0
		g.raw.ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), g.term), r.requestID))
		g.host.counters.readIndexRounds.Add(1)
	}
}

func (g *Group) confirmReads(state raft.ReadState) {
	if g.leadership == nil {
		return
	}
	r := &g.leadership.reads
	term, requestID := binary.LittleEndian.Uint64(state.RequestCtx), binary.LittleEndian.Uint64(state.RequestCtx[8:])
	if term == g.term && requestID == r.requestID && len(r.inflight) > 0 {
		r.confirmedIndex = state.Index
	}
}

func (g *Group) tickReads() {
	r := &g.leadership.reads
	r.stalledTicks++
	if r.stalledTicks > readTimeoutTicks || len(r.waiting)+len(r.inflight) == 0 {
		r.confirmedIndex, r.stalledTicks = 0, 0
		g.finishReads(&r.inflight, ErrNoQuorum)
		g.finishReads(&r.waiting, ErrNoQuorum)
	}
}

func (g *Group) finishReads(queue *[]func(error), err error) {
	if len(*queue) == 0 {
		return
	}
	g.queuedReadCount.Add(-int64(len(*queue)))
	for _, done := range *queue {
		done(err)
	}
	*queue = clearSlice(*queue)
}
