package server_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/clock"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

// suspendedClock lacks the time for which its virtual machine was suspended.
type suspendedClock struct {
	clock.Virtual
	lostNanoseconds atomic.Int64
}

func (c *suspendedClock) Now() time.Duration {
	return c.Virtual.Now() - time.Duration(c.lostNanoseconds.Load())
}

func TestKnownBugStoppedClockExtendsPathLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, writer := startWithDirectories(t, testcluster.Config{}, client.FileSystemOptions{}, 0)
		require.NoError(t, getError(writer.Mkdir(t.Context(), "/old", 0o755)))
		require.NoError(t, getError(writer.Create(t.Context(), "/old/file", 0o644)))
		readerClock := new(suspendedClock)
		connection, host := cluster.Dial(client.Config{Clock: readerClock})
		reader, err := connection.OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		require.NoError(t, getError(reader.Stat(t.Context(), "/old/file")))

		cluster.Network.Isolate(host)
		start := time.Now()
		require.NoError(t, writer.Rename(t.Context(), "/old", "/new"))
		readerClock.lostNanoseconds.Store(int64(time.Since(start)))
		var violation error
		if reader.IsDirectoryCached(1, "old") {
			violation = errors.New("the reader resolves /old from its cache after the rename was acknowledged")
		}
		knownbug.ExpectFailure(t, "stopped-clock-extends-leases", violation)
	})
}
