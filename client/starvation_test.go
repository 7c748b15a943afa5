package client_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

// startWriters calls write in a loop on writerCount clients, until stop is called.
func (f *fixture) startWriters(writerCount int, write func(u user, name string) error) (stop func()) {
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	failures := make([]error, writerCount)
	f.Network.SetDelay(time.Millisecond, 3*time.Millisecond)
	for index := range writerCount {
		u := f.open(client.Config{})
		writers.Go(func() {
			for count := 0; !isStopped.Load() && failures[index] == nil; count++ {
				failures[index] = write(u, fmt.Sprint(index, "-", count))
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	return func() {
		isStopped.Store(true)
		writers.Wait()
		require.NoError(f.t, errors.Join(failures...))
	}
}

func TestRenamesIntoDirectoryDoNotStarveItsChanges(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 8}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{Timeout: 3 * time.Second})
		output := f.createRemoteDirectory(u, "output").Inode
		var sources []uint64
		for index := range 16 {
			sources = append(sources, f.check(u.Mkdir(f.ctx, fmt.Sprint("source-", index), 0o777)).Inode)
		}
		var callCount atomic.Uint64
		defer f.startWriters(32, func(writer user, name string) error {
			source := sources[callCount.Add(1)%16]
			return errors.Join(getError(writer.CreateAt(f.ctx, source, name, 0o644)), writer.RenameAt(f.ctx, source, name, output, name, client.RenameOptions{}))
		})()
		require.NoError(t, u.Chmod(f.ctx, "output", 0o755))
		require.ErrorIs(t, u.Rmdir(f.ctx, "output"), syscall.ENOTEMPTY)
		require.NoError(t, u.Rename(f.ctx, "output", "renamed"))
	})
}

func TestWritesDoNotStarveLink(t *testing.T) {
	for name, write := range map[string]func(f *fixture, u user) error{
		"truncate": func(f *fixture, u user) error { return u.Truncate(f.ctx, "file", 1) },
		"setxattr": func(f *fixture, u user) error { return u.SetXattr(f.ctx, "file", "user.a", nil, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{Timeout: 3 * time.Second})
				f.createRemoteDirectory(u, "remote")
				f.check(u.Create(f.ctx, "file", 0o644))
				defer f.startWriters(16, func(writer user, _ string) error { return write(f, writer) })()
				f.check(u.Link(f.ctx, "file", "remote/link"))
				time.Sleep(2 * time.Second) // The reservation ends.
				require.ErrorIs(t, getError(u.Link(f.ctx, "file", "remote/link")), syscall.EEXIST)
			})
		})
	}
}
