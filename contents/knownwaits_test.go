package contents_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

func TestKnownBugTurnOfALostClientDelaysWriters(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const linkDelay = 300 * time.Millisecond
		m := f.addMachine(contents.Config{})
		distant, near := f.open(m), f.open(f.observer)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(m.host, server.Name, linkDelay, linkDelay)
			f.Network.SetLinkDelay(server.Name, m.host, linkDelay, linkDelay)
		}
		commitNear := func() time.Duration {
			startedAt := time.Now()
			require.NoError(t, errors.Join(jobChanges["truncation"](f.ctx, near), jobChanges["write"](f.ctx, near)))
			return time.Since(startedAt)
		}
		ctx, cancel := context.WithCancel(f.ctx)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		writer.Go(func() { _ = jobChanges["write"](ctx, distant) }) // It fails after the cut.
		// The first commit that waits shows that the turn has begun.
		var wait time.Duration
		for deadline := time.Now().Add(10 * time.Second); wait < linkDelay/2 && time.Now().Before(deadline); time.Sleep(linkDelay / 4) {
			cut := time.AfterFunc(linkDelay/2, func() { f.dropRequests(m) })
			wait = commitNear()
			cut.Stop()
		}
		require.Less(t, wait, 9*time.Second)
		require.Less(t, commitNear(), linkDelay/2, "a second commit has waited")
		var violation error
		if wait > 1500*time.Millisecond {
			violation = fmt.Errorf("a commit has waited %v for a client that is cut off", wait)
		}
		knownbug.RequireFailure(t, "lost-client-keeps-its-turn", violation)
	})
}
