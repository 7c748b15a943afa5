package contents_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

// countRequestsPerWriter has writerCount clients overwrite one range once each, at the same time.
func (f *fixture) countRequestsPerWriter(writerCount int) uint64 {
	var group sync.WaitGroup
	var requestCount atomic.Uint64
	started := make(chan struct{})
	for range writerCount {
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(m.host, server.Name, 10*time.Millisecond, 10*time.Millisecond)
		}
		group.Go(func() {
			<-started
			requestCount.Add(m.countRequests(func() { assert.NoError(f.t, jobChanges["write"](f.ctx, file)) }))
		})
	}
	close(started)
	group.Wait()
	return requestCount.Load() / uint64(writerCount)
}

func TestKnownBugRequestsGrowWithTheSquareOfWriters(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const smallCount, largeCount = 8, 32
		var violation error
		if small, large := f.countRequestsPerWriter(smallCount), f.countRequestsPerWriter(largeCount); large > 2*small {
			violation = fmt.Errorf("each of %d writers sends %d requests, and each of %d sends %d", smallCount, small, largeCount, large)
		}
		knownbug.ExpectFailure(t, "many-writers-take-quadratic-time", violation)
	})
}
