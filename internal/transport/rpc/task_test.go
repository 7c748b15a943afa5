package rpc

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTasksRunOnceInOrderOfPhaseBeforeTheReply(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The loop gets one worker.
	f := newLongTimeoutTCPFixture(t, nil)
	transport, order := f.server.transport, make(chan string, 8)
	syncTask := &Task{Phase: PhaseSync, Run: func() { order <- "sync" }}
	processTask := &Task{Phase: PhaseProcess, Run: func() { order <- "process" }}
	f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
		for _, task := range []*Task{syncTask, processTask, syncTask, processTask} {
			assert.True(t, transport.Defer(task))
		}
		conn.Reply(requestID, nil)
	})
	require.NoError(t, f.pool.Call(t.Context(), f.address, methodTest, nil, nil))
	require.Equal(t, []string{"process", "sync"}, []string{<-order, <-order})
	require.NoError(t, f.server.Close())
	require.Empty(t, order)
	require.False(t, transport.Defer(syncTask))
	require.False(t, transport.Post(syncTask))
}

func TestPostAndWatchWakeAnIdleLoop(t *testing.T) {
	f := newLongTimeoutTCPFixture(t, nil)
	var runCount atomic.Int64
	task := &Task{Run: func() { runCount.Add(1) }}
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.NoError(t, f.server.transport.Watch(descriptor, task, true))
	for round := range int64(100) {
		switch round % 3 {
		case 0:
			require.True(t, f.server.transport.Post(task))
		case 1:
			require.True(t, f.server.transport.PostAfter(task, time.Hour))
			require.True(t, f.server.transport.PostAfter(task, time.Millisecond))
		default:
			_, err = unix.Write(descriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0})
			require.NoError(t, err)
		}
		waitUntil(t, func() bool { return runCount.Load() == round+1 })
	}
}

func TestBlockedHandlerDoesNotStopTheLoop(t *testing.T) {
	f := newLongTimeoutTCPFixture(t, nil)
	isBlocked, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	f.server.Handle(methodTest, AllRoles(), func(*ServerConn, uint64, []byte) {
		close(isBlocked)
		<-release
	})
	defer f.newPool(t, PoolConfig{}).Start(f.address, methodTest, nil, nil).Cancel()
	<-isBlocked
	require.NoError(t, f.callEcho())
}
