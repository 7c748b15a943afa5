package contents_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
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

func TestRequestsOfEachWriterGrowSlowerThanTheCountOfWriters(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const smallCount, largeCount = 32, 128
		small, large := f.countRequestsPerWriter(smallCount), f.countRequestsPerWriter(largeCount)
		require.LessOrEqual(t, large, 2*small)
	})
}
