package client_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/snapshots"
)

func (f *fixture) createSnapshot(name string) error {
	config := client.Config{Managers: f.ManagerAddresses, Network: f.Network.Host("admin"), Clock: clock.Virtual{}, Credentials: &client.Credentials{}}
	return getError(snapshots.Create(f.ctx, config, fileSystemName, name))
}

func (f *fixture) openSnapshot(u user, name string) user {
	opened, err := u.client.OpenFileSystem(f.ctx, fileSystemName+"@"+name)
	require.NoError(f.t, err)
	return user{FileSystem: opened, client: u.client}
}

func TestSnapshotsKeepTheirStateThroughChangesDeletionsAndRestarts(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
				u, random := f.open(client.Config{}), rand.New(rand.NewPCG(seed, 0))
				expected := map[string]map[string]string{}
				f.createRandomTree(u, "tree", 60)
				for round := range 9 {
					f.changeRandomly(u, random, 60)
					require.NoError(t, u.SetXattr(f.ctx, "tree", "user.note", make([]byte, 300*round), 0))
					if round == 4 {
						f.removeTree(u, "tree")
						require.NoError(t, u.PurgeTrash(f.ctx))
						f.createRandomTree(u, "tree", 20)
					}
					name := fmt.Sprint("take", round)
					expected[name] = f.describeTree(u, ".")
					require.NoError(t, f.createSnapshot(name))
					// The newest, one in the middle and the oldest are deleted while changes continue.
					if deleted := map[int]string{2: "take2", 5: "take3", 7: "take0"}[round]; deleted != "" {
						f.changeRandomly(u, random, 30)
						require.NoError(t, u.DeleteSnapshot(f.ctx, deleted))
						delete(expected, deleted)
					}
				}
				f.changeRandomly(u, random, 60)
				for range 2 {
					for name, description := range expected {
						require.Equal(t, description, f.describeTree(f.openSnapshot(u, name), "."), name)
					}
					for _, node := range f.Servers() {
						node.LosePower()
					}
					for _, node := range f.Servers() {
						node.Start()
					}
				}
				f.RequireConsistent()
			})
		})
	}
}

func TestSnapshotIsOneInstantOfConcurrentRenames(t *testing.T) {
	const directoryCount, fileCount = 4, 12
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 6}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		for index := range directoryCount {
			f.createRemoteDirectory(u, fmt.Sprint(index))
		}
		f.Network.SetDelay(time.Millisecond, 10*time.Millisecond)
		var movers sync.WaitGroup
		var isDone atomic.Bool
		for file := range fileCount {
			getPath := func(step int) string { return fmt.Sprint(step%directoryCount, "/", file) }
			f.check(u.Create(f.ctx, getPath(file), 0o644))
			movers.Go(func() {
				for step := file; !isDone.Load(); step++ {
					assert.NoError(t, u.Rename(f.ctx, getPath(step), getPath(step+1)))
				}
			})
		}
		for take := range 8 {
			assert.NoError(t, f.createSnapshot(fmt.Sprint(take)))
		}
		isDone.Store(true)
		movers.Wait()
		for take := range 8 {
			counts := map[string]int{}
			for name := range f.describeTree(f.openSnapshot(u, fmt.Sprint(take)), ".") {
				if path.Dir(name) != "." {
					counts[path.Base(name)]++
				}
			}
			require.Len(t, counts, fileCount)
			for name, count := range counts {
				require.Equal(t, 1, count, "names of file %s in snapshot %d", name, take)
			}
		}
	})
}

func TestSnapshotsDuringARestoreHaveNoDanglingName(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createRandomTree(u, "shot", 200)
		f.removeTree(u, "shot")
		f.Network.SetDelay(5*time.Millisecond, 20*time.Millisecond)
		var restore sync.WaitGroup
		restore.Go(func() { assert.NoError(t, u.RestoreTrash(f.ctx, "shot", client.RestoreOptions{})) })
		for take := range 6 {
			assert.NoError(t, f.createSnapshot(fmt.Sprint(take)))
		}
		restore.Wait()
		f.Network.SetDelay(0, 0)
		for take := range 6 {
			f.describeTree(f.openSnapshot(u, fmt.Sprint(take)), ".") // It requires the inode of each name.
		}
	})
}

func TestSnapshotKeepsAnACL(t *testing.T) {
	const name = "system.posix_acl_access"
	// user::rwx user:7:r-x group::--- mask::r-x other::---
	const acl = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x02\x00\x05\x00\x07\x00\x00\x00" +
		"\x04\x00\x00\x00\xff\xff\xff\xff" + "\x10\x00\x05\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{TrashRetention: -1}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Mkdir(f.ctx, "shot", 0o700))
		require.NoError(t, u.SetXattr(f.ctx, "shot", name, []byte(acl), 0))
		require.NoError(t, f.createSnapshot("first"))
		require.NoError(t, u.Rmdir(f.ctx, "shot"))
		first := f.openSnapshot(u, "first")
		require.NoError(t, getError(first.WithCredentials(client.Credentials{UID: 7, GID: 7}).ReadDir(f.ctx, "shot")))
		require.ErrorIs(t, getError(first.WithCredentials(client.Credentials{UID: 8, GID: 8}).ReadDir(f.ctx, "shot")), syscall.EACCES)
	})
}

// The creation's last request arrives after the first request of a deletion.
func TestSnapshotIsNotPublishedOnceItsDeletionHasBegun(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		require.NoError(t, f.createSnapshot("first"))
		control := &pb.SnapshotControl{Id: f.openSnapshot(u, "first").SnapshotID(), State: pb.SnapshotState_SNAPSHOT_STATE_CONFIRMED}
		require.NoError(t, u.ControlSnapshot(f.ctx, client.RootInode, control))
		control.State = pb.SnapshotState_SNAPSHOT_STATE_PUBLISHED
		require.ErrorIs(t, u.ControlSnapshot(f.ctx, client.RootInode, control), syscall.ENOENT)
		listed, err := u.ListSnapshots(f.ctx)
		require.NoError(t, err)
		require.False(t, listed[0].IsComplete)
		require.NoError(t, u.DeleteSnapshot(f.ctx, "first"))
	})
}

func TestSnapshotRefusals(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Mkdir(f.ctx, "private", 0o700))
		require.NoError(t, f.createSnapshot("first"))
		later := f.check(u.Create(f.ctx, "later", 0o644))
		require.NoError(t, u.Chmod(f.ctx, "private", 0o777))
		require.ErrorIs(t, f.createSnapshot("first"), syscall.EEXIST)
		require.ErrorIs(t, f.createSnapshot("a:b"), syscall.EINVAL)
		require.ErrorIs(t, getError(u.client.OpenFileSystem(f.ctx, fileSystemName+"@absent")), syscall.ENOENT)

		first := f.openSnapshot(u, "first")
		require.ErrorIs(t, getError(first.Create(f.ctx, "new", 0o644)), syscall.EROFS)
		require.ErrorIs(t, getError(first.GetUsage(f.ctx, "/")), syscall.EROFS)
		require.ErrorIs(t, getError(first.Stat(f.ctx, "later")), syscall.ENOENT)
		require.ErrorIs(t, getError(first.StatAt(f.ctx, later.Inode, "")), syscall.ESTALE)
		require.ErrorIs(t, getError(first.WithCredentials(client.Credentials{UID: 1}).ReadDir(f.ctx, "private")), syscall.EACCES)

		require.ErrorIs(t, u.WithCredentials(client.Credentials{UID: 1}).DeleteSnapshot(f.ctx, "first"), syscall.EPERM)
		require.NoError(t, u.DeleteLostSnapshots(f.ctx))
		f.check(first.Stat(f.ctx, "private"))
		require.NoError(t, u.DeleteSnapshot(f.ctx, "first"))
		require.NoError(t, f.createSnapshot("first"))
		require.ErrorIs(t, getError(first.Stat(f.ctx, "private")), syscall.EIO, "a handle never reads a later snapshot of its name")
	})
}
