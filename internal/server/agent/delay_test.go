package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayMeter(t *testing.T) {
	const coreCount, ms = 2, time.Millisecond
	// window has one sample, and one sync unless sync is zero. It lasts 500 ms.
	type window struct{ lateness, sync, cpuTime time.Duration }
	idle, paused, slowDisk := window{}, window{400 * ms, 0, 100 * ms}, window{0, 400 * ms, 0}
	saturated, saturatedSlowDisk := window{60 * ms, 150 * ms, 950 * ms}, window{10 * ms, 400 * ms, 950 * ms}
	for name, test := range map[string]struct {
		windows                          []window
		expectedSync, expectedScheduling time.Duration
	}{
		"periodic pauses":            {[]window{idle, paused, paused, paused, paused}, 0, 400 * ms},
		"too few windows":            {[]window{paused, paused, paused}, 0, 0},
		"one long pause":             {[]window{idle, idle, idle, {5 * time.Second, 5 * time.Second, 0}}, 0, 0},
		"rare slow syncs":            {[]window{slowDisk, idle, slowDisk, idle, slowDisk, idle, slowDisk, idle}, 400 * ms, 0},
		"recovered disk":             {[]window{slowDisk, slowDisk, slowDisk, slowDisk, {0, ms, 0}}, ms, 0},
		"expired syncs":              {append([]window{slowDisk, slowDisk, slowDisk, slowDisk}, make([]window, 20)...), 0, 0},
		"own load":                   {[]window{saturated, saturated, saturated, saturated}, 0, 0},
		"own load beside slow syncs": {[]window{saturatedSlowDisk, saturatedSlowDisk, saturatedSlowDisk, saturatedSlowDisk}, 400 * ms, 0},
	} {
		var meter delayMeter
		var counters delayCounters
		var report *delayReport
		for _, w := range test.windows {
			counters.time, counters.cpuTime = counters.time+500*ms, counters.cpuTime+w.cpuTime
			counters.timerLateness, counters.sampleCount = counters.timerLateness+w.lateness, counters.sampleCount+1
			if w.sync != 0 {
				counters.syncDuration, counters.syncCount = counters.syncDuration+w.sync, counters.syncCount+1
			}
			report = meter.endWindow(counters, coreCount)
		}
		require.EqualValues(t, test.expectedSync, report.sync.GetPersistentNanoseconds(), name)
		require.EqualValues(t, test.expectedScheduling, report.scheduling.GetPersistentNanoseconds(), name)
	}
}
