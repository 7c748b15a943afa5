package agent

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/processors"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A server measures how long it makes requests wait, and the managers compare the servers. See journal/slow-servers.md.

const (
	// The intervals between samples are random around delaySampleInterval, so that they follow no period of a throttle.
	delaySampleInterval = 50 * time.Millisecond
	delayWindowDuration = 450 * time.Millisecond
	// delayWindowCount consecutive windows make a delay persistent. A single pause or sync ends in one window.
	delayWindowCount = 4
	maxDelayAge      = 10 * time.Second
	// A process that uses saturatedCPUShare of its cores causes its own scheduling and network delays, and syncs of up to
	// maxSyncInflation times that delay.
	saturatedCPUShare = 0.5
	maxSyncInflation  = 5
	// minUrgentDelay is the persistent delay whose onset is reported before the next periodic heartbeat.
	minUrgentDelay = 20 * time.Millisecond
)

// delayCounters are cumulative.
type delayCounters struct {
	time, cpuTime          time.Duration
	timerLateness          time.Duration
	syncDuration           time.Duration
	sampleCount, syncCount uint64
	// roundTripSum has one term for each of roundTripCount windows.
	roundTripSum   time.Duration
	roundTripCount uint64
}

// delayWindow is the mean delay in the window that ended at endTime.
type delayWindow struct {
	endTime, delay time.Duration
	// isCausedByLoad is true if the process's own load explains delay.
	isCausedByLoad bool
}

// delaySeries holds the last delayWindowCount windows that had samples.
type delaySeries []delayWindow

func (s *delaySeries) addWindow(window delayWindow) {
	*s = append((*s)[max(0, len(*s)+1-delayWindowCount):], window)
}

// summarize returns nil if no window is younger than maxDelayAge.
func (s *delaySeries) summarize(now time.Duration) *pb.DelaySummary {
	if *s = slices.DeleteFunc(*s, func(w delayWindow) bool { return now-w.endTime > maxDelayAge }); len(*s) == 0 {
		return nil
	}
	persistent, sum := (*s)[0].delay, time.Duration(0)
	for _, window := range *s {
		if persistent, sum = min(persistent, window.delay), sum+window.delay; window.isCausedByLoad || len(*s) < delayWindowCount {
			persistent = 0
		}
	}
	return &pb.DelaySummary{PersistentNanoseconds: int64(persistent), MeanNanoseconds: int64(sum) / int64(len(*s))}
}

// delayReport is immutable.
type delayReport struct{ sync, scheduling, network *pb.DelaySummary }

func (r *delayReport) isUrgent() bool {
	return time.Duration(max(r.sync.GetPersistentNanoseconds(), r.scheduling.GetPersistentNanoseconds(), r.network.GetPersistentNanoseconds())) >= minUrgentDelay
}

// delayMeter turns the counters at the ends of windows into reports.
type delayMeter struct {
	previous                  delayCounters
	sync, scheduling, network delaySeries
}

// endWindow requires a sample since the last call.
func (m *delayMeter) endWindow(current delayCounters, coreCount int) *delayReport {
	previous := m.previous
	m.previous = current
	isSaturated := float64(current.cpuTime-previous.cpuTime) >= saturatedCPUShare*float64(coreCount)*float64(current.time-previous.time)
	lateness := (current.timerLateness - previous.timerLateness) / time.Duration(current.sampleCount-previous.sampleCount)
	m.scheduling.addWindow(delayWindow{current.time, lateness, isSaturated})
	if syncCount := current.syncCount - previous.syncCount; syncCount != 0 {
		delay := (current.syncDuration - previous.syncDuration) / time.Duration(syncCount)
		m.sync.addWindow(delayWindow{current.time, delay, isSaturated && delay < maxSyncInflation*lateness})
	}
	if current.roundTripCount != previous.roundTripCount {
		m.network.addWindow(delayWindow{current.time, current.roundTripSum - previous.roundTripSum, isSaturated})
	}
	return &delayReport{m.sync.summarize(current.time), m.scheduling.summarize(current.time), m.network.summarize(current.time)}
}

func (a *Agent) runDelayMeter(ctx context.Context) {
	start, syncLatency := time.Now(), a.Node.Store.GetSyncLatency()
	var counters delayCounters
	readCounters := func() delayCounters {
		counters.time, counters.syncDuration, counters.syncCount = time.Since(start), syncLatency.GetSum(), syncLatency.GetBuckets().CountAll()
		if a.Node.GetCPUTime != nil {
			counters.cpuTime = a.Node.GetCPUTime()
		}
		if roundTrip, isMeasured := a.Host.TakeRoundTripTime(minUrgentDelay); isMeasured {
			counters.roundTripSum, counters.roundTripCount = counters.roundTripSum+roundTrip, counters.roundTripCount+1
		}
		return counters
	}
	meter := delayMeter{previous: readCounters()}
	for {
		interval, sleepTime := delaySampleInterval/2+rand.N(delaySampleInterval), time.Now()
		if clock.Sleep(ctx, interval) != nil {
			return
		}
		counters.timerLateness += time.Since(sleepTime) - interval
		counters.sampleCount++
		if time.Since(start)-meter.previous.time < delayWindowDuration {
			continue
		}
		report := meter.endWindow(readCounters(), processors.GetCount())
		if previous := a.delays.Swap(report); report.isUrgent() && (previous == nil || !previous.isUrgent()) {
			a.setFlag(&a.hasUrgentRequest)
		}
	}
}
