package rpc

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// The server refuses the oldest call after younger ones have begun to wait for the window.
func TestKnownBugRefusedCallLosesItsPosition(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		const youngerCount, serviceTime = 20, 10 * time.Millisecond
		var mutex sync.Mutex
		var served []string
		refusalCount := 0
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, payload []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			if string(payload) == "oldest" && refusalCount < 2 {
				refusalCount++
				time.AfterFunc(serviceTime, func() { conn.ReplyOverloaded(requestID) })
				return
			}
			served = append(served, string(payload))
			time.AfterFunc(serviceTime, func() { conn.Reply(requestID, nil) })
		})
		call := func(name string) error { return f.pool.Call(t.Context(), f.address, methodTest, Bytes(name), nil) }
		require.ErrorIs(t, call("oldest"), ErrOverloaded)
		var callers sync.WaitGroup
		for range youngerCount {
			callers.Go(func() {
				time.Sleep(time.Millisecond)
				_ = call("younger") // Only the order matters.
			})
		}
		require.ErrorIs(t, call("oldest"), ErrOverloaded)
		require.NoError(t, call("oldest"))
		callers.Wait()
		var violation error
		if index := slices.Index(served, "oldest"); index > 2*minCallWindow {
			violation = fmt.Errorf("%d of %d younger calls were served before the retry of the oldest", index, youngerCount)
		}
		knownbug.ExpectFailure(t, "refused-call-loses-its-position", violation)
	})
}
