package contents_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
)

const shortLinkDelay = 10 * time.Millisecond

// measureBurst has writerCount clients overwrite one range once each, at the same time.
func (f *fixture) measureBurst(writerCount int, linkDelay time.Duration) (requestsPerWriter float64, duration time.Duration) {
	var group sync.WaitGroup
	var requestCount atomic.Uint64
	started := make(chan struct{})
	for range writerCount {
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(m.host, server.Name, linkDelay, linkDelay)
		}
		group.Go(func() {
			<-started
			requestCount.Add(m.countRequests(func() { assert.NoError(f.t, jobChanges["write"](f.ctx, file)) }))
		})
	}
	startedAt := time.Now()
	close(started)
	group.Wait()
	return float64(requestCount.Load()) / float64(writerCount), time.Since(startedAt)
}

func (f *fixture) countRequestsPerWriter(writerCount int, linkDelay time.Duration) float64 {
	requestCount, _ := f.measureBurst(writerCount, linkDelay)
	return requestCount
}

func TestRequestsOfEachWriterGrowSlowerThanTheCountOfWriters(t *testing.T) {
	for _, writerCount := range []int{8, 32} {
		t.Run(fmt.Sprint(writerCount), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				small, large := f.countRequestsPerWriter(writerCount, shortLinkDelay), f.countRequestsPerWriter(4*writerCount, shortLinkDelay)
				require.LessOrEqual(t, large, 2*small)
			})
		})
	}
}

// The long delay makes the burst last for many times the longest backoff, as thousands of near writers would.
func TestKnownBugRequestsOfALongBurstGrowWithTheSquareOfWriters(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const smallCount, largeCount, linkDelay = 16, 64, 200 * time.Millisecond
		var violation error
		if small, large := f.countRequestsPerWriter(smallCount, linkDelay), f.countRequestsPerWriter(largeCount, linkDelay); large > 2*small {
			violation = fmt.Errorf("each of %d writers sends %.0f requests, and each of %d sends %.0f", smallCount, small, largeCount, large)
		}
		knownbug.RequireFailure(t, "many-writers-take-quadratic-time", violation)
	})
}

// Unconditional commits, as in 65ef5a25, overlap, so their burst takes about as long as one of them.
func TestKnownBugWritersOfOneRangeCommitOneAtATime(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const writerCount, maxRoundTripCount = 64, 16
		var violation error
		if _, duration := f.measureBurst(writerCount, shortLinkDelay); duration > maxRoundTripCount*2*shortLinkDelay {
			violation = fmt.Errorf("%d writers take %d round trips", writerCount, duration/(2*shortLinkDelay))
		}
		knownbug.RequireFailure(t, "many-writers-take-quadratic-time", violation)
	})
}

// The mount serves an invisible caller's RWF_APPEND like this.
func TestRepeatedWriteAtTheEndSucceedsBesideAppends(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m, other := f.addMachine(contents.Config{}), f.open(f.observer)
		file := f.open(m)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(m.host, server.Name, 10*shortLinkDelay, 10*shortLinkDelay)
		}
		var isStopped atomic.Bool
		var appender sync.WaitGroup
		appendCount := 0
		appender.Go(func() {
			for ; !isStopped.Load(); appendCount++ {
				assert.NoError(t, errors.Join(other.Append(f.ctx, []byte("b")), other.Sync(f.ctx)))
				time.Sleep(20 * time.Millisecond)
			}
		})
		var err error
		for range 5 {
			offset := file.Info().Size()
			if err = errors.Join(file.Refresh(f.ctx), file.TryWriteAt(f.ctx, []byte("A"), offset)); !errors.Is(err, syscall.EUCLEAN) {
				break
			}
		}
		isStopped.Store(true)
		appender.Wait()
		require.NoError(t, err)
		text := f.readCommitted()
		require.Len(t, text, appendCount+1)
		require.Contains(t, text, "A")
	})
}
