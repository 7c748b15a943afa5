package contents_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
)

// Each change of the kind of write takes a commit.
func TestAlternatingWritesAreCommittedWithinTheDelay(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const count = 100
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		f.commit(file, "000", 0)
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(m.host, server.Name, 50*time.Millisecond, 50*time.Millisecond)
		}
		for index := range count {
			require.NoError(t, errors.Join(file.Append(f.ctx, []byte("r")), file.WriteAt(f.ctx, fmt.Appendf(nil, "%03d", index+1), 0)))
		}
		time.Sleep(contents.DefaultCommitDelay + time.Second)
		require.Equal(t, fmt.Sprint(count, strings.Repeat("r", count)), f.readCommitted())
	})
}

func TestSlowWriterDoesNotWaitInALongOutage(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const count = 90
		m := f.addMachine(contents.Config{})
		file := f.open(m)
		f.dropRequests(m)
		for range count {
			require.NoError(t, file.Append(f.withTimeout(time.Millisecond), []byte("r")))
			time.Sleep(time.Second)
		}
		f.reconnect(m)
		require.NoError(t, file.Sync(f.ctx))
		require.Equal(t, strings.Repeat("r", count), f.readCommitted())
	})
}

func TestWriteBackStaysBufferedWhileItsBaseCannotBeRead(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		file := f.open(f.addMachine(contents.Config{}))
		f.commit(file, "page", 0)
		f.store.SetFault(func(object.Step, string) error { return syscall.EIO })
		require.NoError(t, file.WriteChanges(f.ctx, []byte("cake"), []byte("page"), 0))
		result := f.startSync(file)
		time.Sleep(10 * time.Minute)
		f.store.SetFault(nil)
		require.NoError(t, <-result)
		require.Equal(t, "cake", f.readCommitted())
	})
}

func TestCloseBesideALargeAppendCommitsNoPartOfIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		m := f.addMachine(contents.Config{MaxBufferedBytes: 16 << 20})
		file, resume, result := f.open(m), f.blockStep(object.StepCreate), make(chan error, 1)
		go func() { result <- file.Append(f.ctx, make([]byte, 20<<20)) }()
		time.Sleep(time.Second)
		file.Release()
		resume()
		require.ErrorIs(t, <-result, fs.ErrClosed)
		require.NoError(t, m.Close(f.ctx))
		require.Zero(t, len(f.readCommitted()))
		require.Zero(t, m.Statistics().BufferedBytes)
	})
}

// Each write that lacks space asks the append for its own.
func TestFullBufferDoesNotSplitAnAppend(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const partCount = 1100
		m := f.addMachine(contents.Config{MaxBufferedBytes: 16 << 20})
		log, data := f.open(m), make([]byte, 8<<20)
		frame, err := m.OpenFile(f.ctx, "/frame", os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		f.blockStep(object.StepCreate)
		require.NoError(t, frame.WriteAt(f.ctx, data, 0))
		time.Sleep(time.Second)
		for range partCount {
			require.NoError(t, log.AppendPart(f.ctx, []byte("a")))
			require.ErrorIs(t, frame.WriteAt(f.withTimeout(time.Millisecond), data, 0), context.DeadlineExceeded)
		}
		time.Sleep(time.Second)
		require.Empty(t, f.readCommitted())
		require.NoError(t, log.Close(f.ctx))
		require.Len(t, f.readCommitted(), partCount)
	})
}
