package client_test

import (
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// Each server has more replicas than an ordinary heartbeat result has deletions.
func TestNoCallSucceedsAfterDeletionOfItsFileSystem(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 300}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		var directories []uint64
		for _, name := range generateNames("directory", 100) {
			directories = append(directories, f.check(u.Mkdir(f.ctx, name, 0o755)).Inode)
		}
		for _, server := range f.Servers() {
			server.Disk.SetSyncLatency(20 * time.Millisecond)
			defer server.Disk.SetSyncLatency(0)
		}
		require.NoError(t, f.Admin.DeleteFileSystem(f.ctx, fileSystemName))
		var calls sync.WaitGroup
		for _, directory := range directories {
			calls.Go(func() { assert.ErrorIs(t, getError(u.StatAt(f.ctx, directory, "")), syscall.ESTALE) })
		}
		calls.Wait()
	})
}

func TestDeletionWaitsForIsolatedServers(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, isolated := f.open(client.Config{}), f.Servers()
		for _, manager := range f.Managers() {
			for _, server := range isolated {
				f.Network.Cut(server.Name, manager.Name)
			}
		}
		for range 2 {
			added := f.AddServer()
			for _, server := range isolated {
				f.Network.Cut(server.Name, added.Name)
			}
		}
		time.Sleep(15 * time.Second)
		err := u.client.DeleteFileSystem(f.ctx, fileSystemName)
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		require.ErrorContains(t, err, "--stopped-servers server-0,server-1,server-2")
		for _, manager := range f.Managers() { // The reservation of the name is durable.
			manager.Kill()
			manager.Start()
		}
		require.ErrorIs(t, getError(u.client.CreateFileSystem(f.ctx, fileSystemName, client.FileSystemOptions{})), syscall.EEXIST)

		f.Network.HealAll()
		testcluster.WaitUntil(t, time.Minute, "the deletion has finished in the background", func() bool {
			return getError(u.client.CreateFileSystem(f.ctx, fileSystemName, client.FileSystemOptions{})) == nil
		})
		// The deletion needs only a majority. If the remaining replica is the leader, it proposes the create, whose outcome is then unknown.
		err = getError(u.Create(f.ctx, "file", 0o644))
		require.ErrorContains(t, err, "file system was deleted")
		require.True(t, errors.Is(err, syscall.ESTALE) != errors.Is(err, client.ErrUnknownOutcome), "%v", err)
		require.ErrorIs(t, getError(u.Create(f.ctx, "file", 0o644)), syscall.ESTALE)
	})
}

func TestStatFSOfDeletedFileSystemIsStale(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		require.NoError(t, u.client.DeleteFileSystem(f.ctx, fileSystemName))
		require.ErrorIs(t, getError(u.StatFS(f.ctx)), syscall.ESTALE)
	})
}
