package rpc

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// minShareDuration is the work that one goroutine takes from the backlog. More is worth waking another thread for.
	// Once there is that much for every processor, shares grow up to maxShareDuration, and so do the writes to peers.
	minShareDuration = 400 * time.Microsecond
	maxShareDuration = 1500 * time.Microsecond
	// sharesPerProcessor lets each processor have one share running and one queued.
	sharesPerProcessor = 2
	// maxQueueDelay is the wait in the backlog beyond which the loop counts as overloaded.
	maxQueueDelay = 50 * time.Millisecond
	// maxSlotWait bounds how long streams go unread while every worker is busy.
	maxSlotWait = time.Millisecond
)

// backlog holds the claimed sockets that no worker has yet. The queue is here, and not in the Go scheduler,
// so that streams, which carry heartbeats, never wait behind requests.
type backlog struct {
	// sockets is in order of arrival, after the first streamCount, which are streams.
	sockets     []*polledSocket
	streamCount int

	maxWorkerCount int32
	workerCount    atomic.Int32
	slotReleased   chan struct{}
}

func (b *backlog) initialize() {
	b.maxWorkerCount, b.slotReleased = int32(sharesPerProcessor*runtime.GOMAXPROCS(0)), make(chan struct{}, 1)
}

func (b *backlog) add(polled *polledSocket, now time.Duration) {
	if polled.claimedAt = now; polled.isStream {
		b.sockets = slices.Insert(b.sockets, b.streamCount, polled)
		b.streamCount++
	} else {
		b.sockets = append(b.sockets, polled)
	}
}

func (b *backlog) hasFreeSlot() bool { return b.workerCount.Load() < b.maxWorkerCount }

func (b *backlog) releaseSlot() {
	b.workerCount.Add(-1)
	select {
	case b.slotReleased <- struct{}{}:
	default:
	}
}

func (b *backlog) waitForSlot() {
	select {
	case <-b.slotReleased:
	case <-time.After(maxSlotWait):
	}
}

// take removes the first count sockets.
func (b *backlog) take(count int, now time.Duration) []*polledSocket {
	share := slices.Clone(b.sockets[:count])
	for _, polled := range share {
		polled.isLate = now-polled.claimedAt > maxQueueDelay
	}
	b.sockets, b.streamCount = slices.Delete(b.sockets, 0, count), max(b.streamCount-count, 0)
	return share
}

func (l *eventLoop) startWorker(share []*polledSocket) {
	l.backlog.workerCount.Add(1)
	go (&worker{loop: l, queue: share, hasSlot: true}).run()
}

// takeShare polls, starts workers for equal shares of the backlog while there are slots, and returns the share
// of the dispatcher.
func (l *eventLoop) takeShare() ([]*polledSocket, error) {
	b := &l.backlog
	l.pacer.finishCycle()
	if len(b.sockets) > 0 && !b.hasFreeSlot() {
		l.pacer.saturatedPollCount++
		b.waitForSlot()
	}
	if err := l.poll(); err != nil {
		return nil, err
	}
	now, requestCost := l.pacer.getTime(), time.Duration(l.requestCost.Load())
	remainingCost := requestCost * time.Duration(len(b.sockets)-b.streamCount)
	for _, stream := range b.sockets[:b.streamCount] {
		remainingCost += stream.streamCost
	}
	shareDuration := min(max(remainingCost*sharesPerProcessor/time.Duration(b.maxWorkerCount), minShareDuration), maxShareDuration)
	for shareCount := remainingCost/shareDuration + 1; len(b.sockets) > 0; shareCount = max(shareCount-1, 1) {
		availableCount := len(b.sockets)
		if !b.hasFreeSlot() {
			availableCount = b.streamCount
		}
		count := 0
		for limit := remainingCost - remainingCost/shareCount; count < availableCount && (count == 0 || shareCount == 1 || remainingCost > limit); count++ {
			if polled := b.sockets[count]; polled.isStream {
				remainingCost -= polled.streamCost
			} else {
				remainingCost -= requestCost
			}
		}
		share := b.take(count, now)
		if count == availableCount {
			return share, nil
		}
		l.startWorker(share)
	}
	return nil, nil
}
