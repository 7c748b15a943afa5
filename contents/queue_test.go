package contents_test

import (
	"errors"
	"fmt"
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
