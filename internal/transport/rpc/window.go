package rpc

import "time"

const (
	// A refusal for overload takes one call from the window, and repliesPerRefusal other replies return it.
	repliesPerRefusal = 32
	minCallWindow     = 2
	// minBacklogWindow lets a few replies share a write.
	minBacklogWindow = 4
	// callWindowMemory is the time after the last refusal from which a window ends, once no request waits for it.
	callWindowMemory = 2 * time.Second
)

// callWindow is the retry budget of a connection. After the server has refused a request for overload, it bounds the
// unanswered requests, so that at most one in repliesPerRefusal is refused again. The others wait at the client, by age,
// where they cost the server nothing. The zero value admits everything. See journal/overload-shedding.md.
type callWindow struct {
	// credit is the size of the window, times repliesPerRefusal.
	credit    int
	refusedAt time.Time
}

// admits reports whether another request may join sentCount unanswered ones.
func (w *callWindow) admits(sentCount int) bool {
	return w.credit == 0 || sentCount < w.credit/repliesPerRefusal
}

// admitsNew is admits while no request waits.
func (w *callWindow) admitsNew(sentCount int) bool {
	if !w.admits(sentCount) && time.Since(w.refusedAt) > callWindowMemory {
		w.credit = 0
	}
	return w.admits(sentCount)
}

// recordReply is called when a reply has left sentCount requests unanswered.
func (w *callWindow) recordReply(isRefusal bool, sentCount int) {
	switch {
	case isRefusal:
		size := sentCount
		if w.credit != 0 {
			size = min(size, w.credit/repliesPerRefusal-1)
		}
		w.credit, w.refusedAt = max(size, minCallWindow)*repliesPerRefusal, time.Now()
	case w.credit != 0:
		w.credit = min(w.credit+1, maxPendingCallCount*repliesPerRefusal)
	}
}

// recordLongBacklog halves the window, and keeps it from ending or widening for duration.
func (w *callWindow) recordLongBacklog(sentCount int, duration time.Duration) {
	size := sentCount
	if w.credit != 0 {
		size = min(size, w.credit/repliesPerRefusal)
	}
	w.credit, w.refusedAt = max(size/2, minBacklogWindow)*repliesPerRefusal, time.Now().Add(duration-callWindowMemory)
}

// widen adds one call. It is called periodically, so that slow calls cannot keep the window closed. Until callWindowMemory
// after a refusal it does nothing, since each added call would be the next refusal.
func (w *callWindow) widen() {
	if w.credit != 0 && time.Since(w.refusedAt) > callWindowMemory {
		w.credit += repliesPerRefusal
	}
}
