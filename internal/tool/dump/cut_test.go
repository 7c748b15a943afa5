package dump

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
)

func TestSimultaneousDumpsSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, client.FileSystemOptions{OpenPartitions: 16})
		time.Sleep(5 * time.Second)
		var dumps sync.WaitGroup
		for range 8 {
			access := w.ConnectAdministrator()
			dumps.Go(func() {
				_, err := Write(t.Context(), access, "source", io.Discard, Options{})
				assert.NoError(t, err)
			})
		}
		dumps.Wait()
	})
}

func TestFailedCutNamesItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, client.FileSystemOptions{})
		for _, server := range w.Servers() {
			server.Kill()
		}
		_, err := Write(t.Context(), w.ConnectAdministrator(), "source", io.Discard, Options{})
		assert.ErrorIs(t, err, client.ErrUnavailable)
		assert.NotContains(t, err.Error(), "managers")

		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, err = Write(ctx, w.ConnectAdministrator(), "source", io.Discard, Options{})
		assert.ErrorIs(t, err, context.Canceled)
	})
}

func TestDumpTimeIsThatOfTheCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, client.FileSystemOptions{OpenPartitions: 16})
		time.Sleep(5 * time.Second)
		w.Network.Isolate(w.Servers()[0].Name)
		time.Sleep(8 * time.Second)
		var output bytes.Buffer
		cluster := w.ConnectAdministrator()
		_, err := Write(t.Context(), cluster, "source", &output, Options{})
		require.NoError(t, err)
		decoder, err := newDecoder(&output)
		require.NoError(t, err)
		require.GreaterOrEqual(t, cluster.Clock.WallTime().Sub(time.Unix(0, decoder.header.Time)), time.Second, "the time precedes the wait for the silent replica")
	})
}

// dumpWithSlowDisks dumps and checks while files are created in busyDirectoryCount directories. It returns the error of either cut.
func dumpWithSlowDisks(t *testing.T, syncLatency time.Duration, fastServerCount, busyDirectoryCount int) error {
	w := startWorld(t, client.FileSystemOptions{OpenPartitions: 4})
	time.Sleep(5 * time.Second)
	for number := range busyDirectoryCount {
		_, err := w.source.Mkdir(t.Context(), fmt.Sprint("/", number), 0o755)
		require.NoError(t, err)
	}
	for _, server := range w.Servers()[fastServerCount:] {
		server.Disk.SetSyncLatency(syncLatency)
		defer server.Disk.SetSyncLatency(0)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for number := range 16 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				_, _ = w.source.Create(ctx, fmt.Sprint("/", number%busyDirectoryCount, "/", rand.Text()), 0o644)
			}
		})
		time.Sleep(130 * time.Millisecond)
	}
	_, err := w.source.Create(t.Context(), "/file", 0o644)
	require.NoError(t, err)
	if _, err = Write(t.Context(), w.ConnectAdministrator(), "source", io.Discard, Options{}); err != nil {
		return err
	}
	report, err := fsck.Check(t.Context(), w.ConnectAdministrator(), fsck.Options{})
	if err == nil {
		require.Empty(t, report.Problems)
	}
	return err
}

func TestCutWithSlowCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.NoError(t, dumpWithSlowDisks(t, 950*time.Millisecond, 0, 1)) })
}

func TestCutWithUnevenCommits(t *testing.T) {
	for _, syncLatency := range []time.Duration{400 * time.Millisecond, 950 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) { require.NoError(t, dumpWithSlowDisks(t, syncLatency, 2, 16), syncLatency) })
	}
}
