package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/transport/batching"
)

// lowLatencyPolicy polls so rarely that only an urgent descriptor starts a cycle.
var lowLatencyPolicy = batching.Policy{PollInterval: time.Hour, IsLowLatency: true}

// fixPolicy applies policy until the next call.
func (l *eventLoop) fixPolicy(policy batching.Policy) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pacer.windowStart, l.pacer.nextPoll = never, l.pacer.getTime()+policy.PollInterval
	l.pacer.policy.Store(&policy)
	l.applyPolicyLocked(nil)
	l.wakePollerLocked()
}

// listStreamUrgency returns isUrgent of each stream.
func (l *eventLoop) listStreamUrgency() (urgency []bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, stream := range l.streams {
		urgency = append(urgency, stream.isUrgent)
	}
	return urgency
}

// openPolledStream returns the dialer of a stream whose frames the server's loop passes to onFrame.
func (f *fixture) openPolledStream(t *testing.T, onFrame func(payload string)) *Stream {
	expectedCount := len(f.server.loop.listStreamUrgency()) + 1
	f.server.HandleStream(StreamRaft, AllRoles(), func(stream *Stream) {
		_ = stream.ReadFrames(func(payload []byte) error {
			onFrame(string(payload))
			return nil
		}, nil)
	})
	dialer, err := f.client.DialStream(t.Context(), f.address, StreamRaft)
	require.NoError(t, err)
	t.Cleanup(func() { dialer.Close() })
	waitUntil(t, func() bool { return len(f.server.loop.listStreamUrgency()) == expectedCount })
	return dialer
}

func TestStreamsStartACycleOnlyUnderLowLatency(t *testing.T) {
	f := newLongTimeoutTCPFixture(t, nil)
	loop, frames := f.server.loop, make(chan string, 1)
	onFrame := func(payload string) { frames <- payload }
	earlier := f.openPolledStream(t, onFrame)
	loop.fixPolicy(lowLatencyPolicy)
	later := f.openPolledStream(t, onFrame)
	for _, dialer := range slices.Repeat([]*Stream{earlier, later}, 20) {
		require.NoError(t, dialer.WriteFrame(Bytes("frame")))
		waitUntil(t, func() bool { return len(frames) == 1 })
		<-frames
	}
	require.NoError(t, earlier.Close())
	waitUntil(t, func() bool { return slices.Equal(loop.listStreamUrgency(), []bool{true}) })
	loop.fixPolicy(batching.Policy{PollInterval: time.Hour})
	require.Equal(t, []bool{false}, loop.listStreamUrgency())
}

// The loop has no worker, and the test supplies the age of the cycle.
func TestStreamJoinsOnlyTheStartOfARunningCycle(t *testing.T) {
	for name, test := range map[string]struct {
		age                 time.Duration
		isPolling, expected bool
	}{
		"just polled":             {age: streamPollInterval / 2},
		"due":                     {age: streamPollInterval, expected: true},
		"another worker polls":    {age: streamPollInterval, isPolling: true},
		"later phases would wait": {age: maxRequestDuration},
	} {
		poller, err := newPoller()
		require.NoError(t, err)
		t.Cleanup(poller.close)
		descriptor, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
		require.NoError(t, err)
		t.Cleanup(func() { _ = unix.Close(descriptor) })
		stream := &polledSocket{descriptor: descriptor, isStream: true}
		loop := &eventLoop{poller: poller, streams: []*polledSocket{stream}, isPolling: test.isPolling}
		require.NoError(t, loop.addSourceLocked(descriptor, source{socket: stream}))
		loop.fixPolicy(lowLatencyPolicy)
		loop.queues[PhaseProcess].push(&Task{})

		loop.pollStreamsLocked(test.age)
		assert.Equal(t, test.expected, stream.task.isQueued, name)
	}
}
