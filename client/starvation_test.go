package client_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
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

// startLinkers creates "source/texture", and keeps adding and removing links named "texture" in other directories.
func (f *fixture) startLinkers(u user, linkerCount int) (number uint64, stop func()) {
	f.check(u.Mkdir(f.ctx, "source", 0o755))
	number = f.check(u.Create(f.ctx, "source/texture", 0o644)).Inode
	for index := range linkerCount {
		f.check(u.Mkdir(f.ctx, fmt.Sprint(index), 0o755))
	}
	return number, f.startWriters(linkerCount, func(writer user, name string) error {
		directory, _, _ := strings.Cut(name, "-")
		path := directory + "/texture"
		return errors.Join(getError(writer.LinkAt(f.ctx, number, "", client.RootInode, path)), writer.Unlink(f.ctx, path))
	})
}

func TestLinksOfTheSameNameDoNotStarveMutationByPath(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 1}, func(t *testing.T, f *fixture) {
		_, stop := f.startLinkers(f.open(client.Config{}), 2)
		defer stop()
		for _, isCacheDisabled := range []bool{false, true} {
			delayed := f.open(client.Config{DisablePathCache: isCacheDisabled, Timeout: 2 * time.Second})
			require.NoError(t, <-f.startDelayedCall(delayed, func() error { return delayed.SetXattr(f.ctx, "source/texture", "user.a", nil, 0) }))
		}
	})
}

// The rename is placed after each request of the call in turn.
func TestMutationBesideLinksDoesNotChangeRenamedFile(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 1}, func(t *testing.T, f *fixture) {
		u, delayed := f.open(client.Config{}), f.open(client.Config{DisablePathCache: true})
		number, stop := f.startLinkers(u, 2)
		defer stop()
		var err error
		for index := range 32 {
			name, requestCount := fmt.Sprint("user.", index), time.Duration(index/2)
			result := f.startDelayedCall(delayed, func() error { return delayed.SetXattr(f.ctx, "source/texture", name, nil, 0) })
			time.Sleep(requestCount*requestDelay + requestDelay/2)
			require.NoError(t, u.Rename(f.ctx, "source/texture", "texture"))
			_, errorAfterRename := u.GetXattrAt(f.ctx, number, "", name)
			if err = <-result; errorAfterRename != nil {
				require.ErrorIs(t, err, syscall.ENOENT, "rename after request %d", requestCount)
			}
			require.NoError(t, u.Rename(f.ctx, "texture", "source/texture"))
		}
		require.NoError(t, err, "the last call precedes the rename")
	})
}
