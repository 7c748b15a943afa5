package batching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const window = 100 * time.Millisecond

func TestPollIntervalFollowsTheLoad(t *testing.T) {
	for name, test := range map[string]struct {
		eventCount, connectionCount int
		expected                    time.Duration
	}{
		"idle":                           {0, 0, 0},
		"too sparse to share a poll":     {100, 100, 0},
		"one client in closed loop":      {1000, 1, 0},
		"sixteen clients in closed loop": {5000, 16, 0},
		"256 clients in closed loop":     {8000, 256, 200 * time.Microsecond},
		"many clients that send little":  {450, 80, DefaultMaxPollInterval},
		"a full batch comes sooner":      {8000, 3000, 300 * time.Microsecond},
	} {
		load := Load{Window: window, EventCount: test.eventCount, ConnectionCount: test.connectionCount}
		policy := new(Policy).ChooseNext(load, DefaultMaxPollInterval)
		assert.Equal(t, test.expected, policy.PollInterval, name)
		assert.Equal(t, test.expected == 0, policy == Policy{}, "%s: only a paced daemon delays anything", name)
		assert.Zero(t, new(Policy).ChooseNext(load, -1), "%s: a negative limit turns pacing off", name)
	}
}

func TestFloodOfFewConnectionsDoesNotPaceSparseClients(t *testing.T) {
	isPaced := func(otherEventCount int) bool {
		policy := new(Policy).ChooseNext(Load{Window: window, EventCount: 500 + otherEventCount, UrgentEventCount: 500, ConnectionCount: 40}, DefaultMaxPollInterval)
		return policy.IsPaced()
	}
	assert.False(t, isPaced(0))
	assert.False(t, isPaced(50))
	assert.True(t, isPaced(450))
}

func TestSaturationIgnoresSingleWindows(t *testing.T) {
	var policy Policy
	var states []bool
	for _, saturatedPollCount := range []int{90, 0, 90, 90, 5, 90, 5, 0} {
		policy = policy.ChooseNext(Load{Window: window, PollCount: 100, SaturatedPollCount: saturatedPollCount}, DefaultMaxPollInterval)
		states = append(states, policy.IsBusy)
	}
	assert.Equal(t, []bool{false, false, false, true, true, true, true, false}, states)
}

func TestUtilizationMakesOnlyAPacedLoopBusy(t *testing.T) {
	isBusy := func(connectionCount int, utilizationPercent time.Duration) bool {
		var policy Policy
		for range 2 {
			load := Load{Window: window, EventCount: 8000, ConnectionCount: connectionCount, PollCount: 100, ServiceTime: window * utilizationPercent / 100}
			policy = policy.ChooseNext(load, DefaultMaxPollInterval)
		}
		return policy.IsBusy
	}
	assert.True(t, isBusy(3000, 40))
	assert.False(t, isBusy(3000, 25))
	assert.False(t, isBusy(16, 90), "few clients are bound by latency")
}

func TestOnlyAPacedLoopWithSpareTimeToleratesALongerBacklog(t *testing.T) {
	assert.Equal(t, maxWorkerBacklog, new(Policy).GetMaxWorkerBacklog())
	assert.Equal(t, maxPacedWorkerBacklog, (&Policy{PollInterval: DefaultMaxPollInterval}).GetMaxWorkerBacklog())
	assert.Equal(t, maxWorkerBacklog, (&Policy{PollInterval: DefaultMaxPollInterval, IsBusy: true}).GetMaxWorkerBacklog())
}

func TestLowLatencyRequiresIdleTimeAndFewPeers(t *testing.T) {
	for name, test := range map[string]struct {
		eventCount, streamCount int
		utilizationPercent      time.Duration
		expected                bool
	}{
		"three servers with idle time":   {3000, 2, 55, true},
		"three saturated servers":        {7000, 2, 85, false},
		"three servers with small polls": {800, 2, 20, false},
		"one server with small polls":    {800, 0, 20, false},
		"the studio's load":              {480, 16, 30, false},
		"four times the studio's load":   {1920, 16, 60, false},
		"hundreds of peers":              {8000, 300, 55, false},
	} {
		load := Load{
			Window: window, EventCount: test.eventCount, ConnectionCount: 3000, StreamCount: test.streamCount,
			ServiceTime: window * test.utilizationPercent / 100,
		}
		var policy Policy
		for range 2 {
			policy = policy.ChooseNext(load, DefaultMaxPollInterval)
		}
		assert.Equal(t, test.expected, policy.IsLowLatency, name)
		assert.Equal(t, test.expected, policy.SyncInterval <= lowLatencySyncInterval, name)
		assert.Equal(t, test.expected, policy.PollInterval <= lowLatencyPollInterval, name)
		assert.Equal(t, policy.IsBusy && !test.expected, policy.LimitsEntriesInFlight(), name)
	}
}

func TestLowLatencyIgnoresSingleWindowsAndEndsWithPacing(t *testing.T) {
	var policy Policy
	var states []bool
	for _, utilizationPercent := range []time.Duration{50, 50, 90, 50, 90, 90, 50, 50} {
		load := Load{Window: window, EventCount: 3000, ConnectionCount: 3000, StreamCount: 2, ServiceTime: window * utilizationPercent / 100}
		policy = policy.ChooseNext(load, DefaultMaxPollInterval)
		states = append(states, policy.IsLowLatency)
	}
	assert.Equal(t, []bool{false, true, true, true, true, false, false, true}, states)
	assert.False(t, policy.ChooseNext(Load{Window: window}, DefaultMaxPollInterval).IsLowLatency)
}
