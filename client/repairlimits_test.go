package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
)

func (f *fixture) linkAsOrphan(u user, path string) (string, error) {
	info := f.check(u.Lstat(f.ctx, path))
	return fsck.LinkOrphan(f.ctx, u.client, fsck.Orphan{
		FileSystem: fileSystemName, FileSystemID: u.ID(), Inode: info.Inode, ChangeTime: info.Attributes.ChangeTime, MissingLinkCount: 1,
	})
}

func TestOrphanIsLinkedAtTheQuota(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{InodeQuota: 2}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{Credentials: &client.Credentials{}})
		f.check(u.Create(f.ctx, "frame", 0o644))
		time.Sleep(3 * time.Second)
		_, err := f.linkAsOrphan(u, "frame")
		require.NoError(t, err)
		require.ErrorIs(t, getError(u.Mkdir(f.ctx, "other", 0o700)), syscall.EDQUOT)
		require.ErrorIs(t, getError(u.Mkdir(f.ctx, "lost+found/lost+found", 0o700)), syscall.EDQUOT)
	})
}

func TestOrphanGetsAnUnusedName(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Create(f.ctx, "frame", 0o644))
		for _, expected := range []string{"-1$", "-2$"} {
			path, err := f.linkAsOrphan(u, "frame")
			require.NoError(t, err)
			require.Regexp(t, expected, path)
		}
	})
}

func TestSurplusNameIsRepairedAtTheMemoryLimit(t *testing.T) {
	const memoryLimit = 1 << 30
	runWithCluster(t, testcluster.Config{Server: server.Config{MemoryLimit: memoryLimit}}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{Credentials: &client.Credentials{}})
		f.createRemoteDirectory(u, "remote")
		f.check(u.Create(f.ctx, "local", 0o644))
		f.check(u.Create(f.ctx, "remote/frame", 0o644))
		require.NoError(t, u.Rename(f.ctx, "remote/frame", "moved"))
		for _, node := range f.Servers() {
			node.MemoryUsage.Store(memoryLimit)
		}
		time.Sleep(time.Second)
		for _, name := range []string{"local", "moved"} {
			info := f.check(u.Lstat(f.ctx, name))
			require.NoError(t, u.CountSurplusName(f.ctx, info.Inode, info.Attributes.ChangeTime, client.RootInode, name))
		}
	})
}
