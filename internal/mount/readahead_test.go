package mount

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func TestOnlyExcessOverdueReadAheadFails(t *testing.T) {
	const exitedThreadID = 1 << 30
	for name, test := range map[string]struct {
		threadID, pageCount, expectedCount int
	}{
		"several pages":  {os.Getpid(), 2, maxBackgroundRequests - maxOverdueReadAheads},
		"exited thread":  {exitedThreadID, 1, maxBackgroundRequests - maxOverdueReadAheads},
		"unknown thread": {0, 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var f fileSystem
			in := &fuse.ReadIn{Size: uint32(test.pageCount * os.Getpagesize())}
			in.Pid = uint32(test.threadID)
			var contexts []context.Context
			for range maxBackgroundRequests {
				ctx, cancel := f.limitReadAhead(t.Context(), in)
				defer cancel()
				contexts = append(contexts, ctx)
			}
			countFailures := func() (count int) {
				synctest.Wait()
				for _, ctx := range contexts {
					if ctx.Err() != nil {
						count++
					}
				}
				return count
			}
			time.Sleep(readAheadTimeout - time.Millisecond)
			require.Zero(t, countFailures(), name)
			time.Sleep(3 * readAheadTimeout)
			require.Equal(t, test.expectedCount, countFailures(), name)
		})
	}
}
