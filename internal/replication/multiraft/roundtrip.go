package multiraft

import (
	"slices"
	"time"
)

// recordRoundTrip counts the wait of the oldest request that a response or a timeout has ended.
func (p *peer) recordRoundTrip(wait time.Duration) {
	p.roundTripSum.Add(int64(wait))
	p.roundTripCount.Add(1)
}

// TakeRoundTripTime returns the median, over the peers, of the mean round trip of the confirmations of reads since its last result.
// One fast link shows that this end is fast, but either end can cause a slow one. So a single peer gives a result only below fastRoundTrip.
func (h *Host) TakeRoundTripTime(fastRoundTrip time.Duration) (median time.Duration, isMeasured bool) {
	var means []time.Duration
	peers := h.listPeers()
	for _, p := range peers {
		if count := p.roundTripCount.Load(); count != 0 {
			means = append(means, time.Duration(p.roundTripSum.Load()/count))
		}
	}
	if len(means) == 0 || len(means) == 1 && means[0] >= fastRoundTrip {
		return 0, false
	}
	for _, p := range peers {
		p.roundTripCount.Store(0)
		p.roundTripSum.Store(0)
	}
	slices.Sort(means)
	return means[(len(means)-1)/2], true
}
