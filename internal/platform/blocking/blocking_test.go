package blocking

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAbandonedCallsLearnOfItAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount, refusedCount atomic.Int64
		resumed := make(chan struct{})
		for range maxAbandonedCount + 10 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := Run(ctx, func(deliver func(int, error) bool) {
				startedCount.Add(1)
				if <-resumed; !deliver(1, nil) {
					refusedCount.Add(1)
				}
			})
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		require.EqualValues(t, maxAbandonedCount, startedCount.Load())
		time.AfterFunc(time.Second, func() { close(resumed) })
		value, err := Call(t.Context(), func() (int, error) { return 7, io.EOF })
		require.Equal(t, []any{7, io.EOF}, []any{value, err})
		synctest.Wait()
		require.EqualValues(t, maxAbandonedCount, refusedCount.Load())
		require.Zero(t, abandonedCount.Load())
	})
}

func TestOnlyTheFirstStalledInlineCallKeepsItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumed, abandoned, results := make(chan struct{}), make(chan error, 2), make(chan error, 2)
		for index := range 2 {
			ctx, cancel := context.WithTimeout(WithAbandonHandler(t.Context(), func(err error) { abandoned <- err }), time.Second)
			defer cancel()
			go func() {
				_, err := CallInline(ctx, func() (int, error) { <-resumed; return 1, nil })
				results <- err
			}()
			time.Sleep(2 * time.Second)
			require.Equal(t, []int{1, index}, []int{len(abandoned), len(results)})
		}
		close(resumed)
		for _, err := range []error{<-abandoned, <-results, <-results} {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		synctest.Wait()
		require.Zero(t, abandonedCount.Load())
	})
}
