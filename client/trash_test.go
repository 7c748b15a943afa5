package client_test

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// spreadOptions put most directories, and many files, in another partition than their parent.
var spreadOptions = client.FileSystemOptions{PartitionThreshold: 8, RangeSize: 64, OpenPartitions: 4}

func (f *fixture) setTrashRetention(retention time.Duration) {
	settings := &pb.FileSystemSettings{TrashRetentionSeconds: new(uint64(retention / time.Second))}
	require.NoError(f.t, getError(f.Admin.SetFileSystem(f.ctx, fileSystemName, settings, false)))
	time.Sleep(2 * time.Second) // The partitions commit their assignments.
}

// describeTree returns all that a restore keeps of each path below root.
func (f *fixture) describeTree(u user, root string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(f.t, fs.WalkDir(u.FS(f.ctx), root, func(name string, _ fs.DirEntry, err error) error {
		require.NoError(f.t, err)
		info := f.check(u.Lstat(f.ctx, name))
		info.Attributes.ChangeTime = 0
		value, _ := u.GetXattr(f.ctx, name, "user.note")
		layout, _ := u.GetLayout(f.ctx, name)
		target, _ := u.Readlink(f.ctx, name)
		descriptions[name] = fmt.Sprintf("%d %+v %q %q %q", info.Inode, info.Attributes, value, layout, target)
		return nil
	}))
	return descriptions
}

func (f *fixture) removeTree(u user, root string) {
	entries, err := u.ReadDir(f.ctx, root)
	require.NoError(f.t, err)
	for _, entry := range entries {
		if entry.IsDir() {
			f.removeTree(u, path.Join(root, entry.Name()))
		} else {
			require.NoError(f.t, u.Unlink(f.ctx, path.Join(root, entry.Name())))
		}
	}
	require.NoError(f.t, u.Rmdir(f.ctx, root))
}

// createRandomTree creates every type of inode, with hard links and moves between directories.
func (f *fixture) createRandomTree(u user, root string, count int) {
	random := rand.New(rand.NewPCG(1, 2))
	f.check(u.Mkdir(f.ctx, root, 0o755))
	directories, files := []string{root}, []string{}
	for index := range count {
		name := path.Join(directories[random.IntN(len(directories))], fmt.Sprint("name", index))
		switch kind := random.IntN(8); {
		case kind == 0:
			f.check(u.Mkdir(f.ctx, name, 0o750))
			require.NoError(f.t, u.SetXattr(f.ctx, name, "user.note", []byte(name), 0))
			directories = append(directories, name)
		case kind == 1:
			f.check(u.Symlink(f.ctx, fmt.Sprint("/absent", index), name))
		case kind == 2 && len(files) > 0:
			f.check(u.Link(f.ctx, files[random.IntN(len(files))], name))
		case kind == 3 && len(files) > 0:
			moved := random.IntN(len(files))
			require.NoError(f.t, u.Rename(f.ctx, files[moved], name))
			files[moved] = name
		default:
			f.createWithLayout(u, name)
			require.NoError(f.t, u.Chown(f.ctx, name, index, index+1))
			files = append(files, name)
		}
	}
}

func (f *fixture) listTrashNames(fileSystem *client.FileSystem, treePath string) (names []string) {
	listing, err := fileSystem.ListTrash(f.ctx, treePath, 0)
	require.NoError(f.t, err)
	for _, entry := range listing.Entries {
		names = append(names, entry.Name)
	}
	return names
}

func TestRestoredTreeEqualsTheRemovedOne(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createRandomTree(u, "shot", 300)
		require.NoError(t, u.Chtimes(f.ctx, "shot", time.Now(), time.Now().Add(time.Hour))) // The removals have earlier times.
		expected := f.describeTree(u, "shot")
		for range 2 {
			f.removeTree(u, "shot")
			for _, node := range f.Servers() {
				node.LosePower()
			}
			for _, node := range f.Servers() {
				node.Start()
			}
			f.RequireConsistent()
			require.NoError(t, u.RestoreTrash(f.ctx, "/shot", client.RestoreOptions{}))
			require.Equal(t, expected, f.describeTree(u, "shot"))
			require.Empty(t, f.listTrashNames(u.FileSystem, "/shot"))
			f.RequireConsistent()
		}
	})
}

func TestConcurrentRestoresGiveEachNameOnce(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.createRandomTree(u, "shot", 100)
		expected := f.describeTree(u, "shot")
		f.removeTree(u, "shot")
		f.Network.SetDelay(time.Millisecond, 5*time.Millisecond)
		var restores sync.WaitGroup
		for range 3 {
			other := f.open(client.Config{})
			restores.Go(func() { _ = other.RestoreTrash(f.ctx, "/shot", client.RestoreOptions{}) }) // Each may lose any race.
		}
		restores.Wait()
		require.NoError(t, u.RestoreTrash(f.ctx, "/shot", client.RestoreOptions{}))
		require.Len(t, f.describeTree(u, "."), len(expected)+1)
		f.RequireConsistent()
	})
}

func TestRestoreBesidePurgeLeavesNoDanglingName(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		for round := range 12 {
			root := fmt.Sprint("shot", round)
			f.Network.SetDelay(0, 0)
			f.createRandomTree(u, root, 60)
			f.removeTree(u, root)
			f.Network.SetDelay(5*time.Millisecond, 30*time.Millisecond)
			var restore sync.WaitGroup
			restore.Go(func() { _ = u.RestoreTrash(f.ctx, root, client.RestoreOptions{}) }) // The purge may take any name first.
			time.Sleep(time.Duration(round) * 50 * time.Millisecond)
			require.NoError(t, u.PurgeTrash(f.ctx))
			restore.Wait()
		}
		f.Network.SetDelay(0, 0)
		f.RequireConsistent()
	})
}

func TestRestoreReplacesNothing(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Mkdir(f.ctx, "shot", 0o755))
		var versions []uint64
		for range 3 {
			versions = append(versions, f.check(u.Create(f.ctx, "shot/new", 0o644)).Inode)
			require.NoError(t, u.Rename(f.ctx, "shot/new", "shot/scene"))
		}
		require.Equal(t, []string{"scene", "scene"}, f.listTrashNames(u.FileSystem, "shot/scene"))

		var outcomes []client.RestoreOutcome
		require.NoError(t, u.RestoreTrash(f.ctx, "shot", client.RestoreOptions{Report: func(outcome client.RestoreOutcome) { outcomes = append(outcomes, outcome) }}))
		require.Equal(t, []client.RestoreOutcome{{Path: "/shot/scene", Err: syscall.EEXIST}}, outcomes)
		require.NoError(t, u.RestoreTrash(f.ctx, "shot/scene", client.RestoreOptions{Inode: versions[0]}))
		require.Equal(t, versions[0], f.check(u.Stat(f.ctx, fmt.Sprint("shot/scene.restored-", versions[0]))).Inode)
		require.Equal(t, versions[2], f.check(u.Stat(f.ctx, "shot/scene")).Inode)

		former := f.check(u.Stat(f.ctx, "shot")).Inode
		f.removeTree(u, "shot")
		f.check(u.Mkdir(f.ctx, "shot", 0o755))
		require.NoError(t, u.RestoreTrash(f.ctx, "shot/scene", client.RestoreOptions{}))
		entries, err := u.ReadDir(f.ctx, fmt.Sprint("shot.restored-", former))
		require.NoError(t, err)
		require.Len(t, entries, 1, "only the named file returns with its directory")
		require.Equal(t, versions[2], entries[0].Inode)
	})
}

func TestRepeatedRestoreContinuesAndTakesNoEarlierVersion(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, spreadOptions, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.MkdirAll(f.ctx, "shot/cache", 0o755))
		require.NoError(t, u.Rmdir(f.ctx, "shot/cache"))
		f.createRandomTree(u, "shot/cache", 50)
		expectedCount, number := len(f.describeTree(u, "shot")), f.check(u.Stat(f.ctx, "shot")).Inode
		f.removeTree(u, "shot")
		f.check(u.Mkdir(f.ctx, "shot", 0o755))

		ctx, cancel := context.WithCancel(f.ctx)
		require.Error(t, u.RestoreTrash(ctx, "shot", client.RestoreOptions{Report: func(client.RestoreOutcome) { cancel() }}))
		for range 2 {
			require.NoError(t, u.RestoreTrash(f.ctx, "shot", client.RestoreOptions{}))
			require.Len(t, f.describeTree(u, fmt.Sprint("shot.restored-", number)), expectedCount)
		}
	})
}

func TestRestoreOptionsSelectNames(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.MkdirAll(f.ctx, "show/shot", 0o755))
		for _, name := range []string{"show/shot/early", "show/shot/late"} {
			time.Sleep(2 * time.Minute)
			f.check(u.Create(f.ctx, name, 0o644))
			require.NoError(t, u.Unlink(f.ctx, name))
		}
		var paths []string
		options := client.RestoreOptions{Since: time.Now().Add(-time.Minute), DryRun: true, Report: func(outcome client.RestoreOutcome) { paths = append(paths, outcome.Path) }}
		require.NoError(t, u.RestoreTrash(f.ctx, "/", options))
		require.Equal(t, []string{"early", "late"}, f.listTrashNames(u.FileSystem, "show/shot"))
		options.DryRun = false
		require.NoError(t, u.RestoreTrash(f.ctx, "/", options))
		require.Equal(t, []string{"/show/shot/late", "/show/shot/late"}, paths)
		require.Equal(t, []string{"early"}, f.listTrashNames(u.FileSystem, "show/shot"))
		require.ErrorIs(t, u.RestoreTrash(f.ctx, "show/shot/early", options), syscall.ENOENT)
		require.ErrorIs(t, u.RestoreTrash(f.ctx, "show/absent/early", options), syscall.ENOENT)
	})
}

func TestTrashShowsNothingToOtherUsers(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		root := f.open(client.Config{})
		owner, remover, other := root.WithCredentials(client.Credentials{UID: 1}), root.WithCredentials(client.Credentials{UID: 2, GID: 5}), root.WithCredentials(client.Credentials{UID: 3})
		directory := f.check(root.Mkdir(f.ctx, "private", 0o770))
		require.NoError(t, root.Chown(f.ctx, "private", 1, 5))
		f.check(owner.Create(f.ctx, "private/secret", 0o644))
		require.NoError(t, remover.Unlink(f.ctx, "private/secret"))
		require.NoError(t, root.Chown(f.ctx, "private", 3, 3))

		listing, err := other.ListTrashAt(f.ctx, directory.Inode)
		require.NoError(t, err)
		require.Equal(t, client.TrashListing{HiddenCount: 1}, listing)
		require.ErrorIs(t, other.RestoreTrash(f.ctx, "private", client.RestoreOptions{}), client.ErrIncompleteRestore)
		listing, err = owner.ListTrashAt(f.ctx, directory.Inode)
		require.NoError(t, err)
		entry := listing.Entries[0]
		require.ErrorIs(t, other.RestoreTrashEntry(f.ctx, entry, "stolen"), syscall.ENOENT)
		require.ErrorIs(t, remover.RestoreTrashEntry(f.ctx, entry, "secret"), syscall.EACCES)
		require.ErrorIs(t, other.PurgeTrash(f.ctx), syscall.EPERM)

		require.NoError(t, root.Chmod(f.ctx, "private", 0o777))
		forged := entry
		forged.Inode = directory.Inode
		require.ErrorIs(t, remover.RestoreTrashEntry(f.ctx, forged, "secret"), syscall.ENOENT)
		require.NoError(t, remover.RestoreTrashEntry(f.ctx, entry, "secret"))
		require.EqualValues(t, 1, f.check(root.Stat(f.ctx, "private/secret")).Attributes.UID)
	})
}

// fastWallClock has a wall time that passes a thousand times too fast.
type fastWallClock struct{ clock.Virtual }

func (c fastWallClock) WallTime() time.Time {
	start := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	return start.Add(1000 * time.Since(start))
}

func TestTrashExpiresByServingTime(t *testing.T) {
	config := testcluster.Config{PrepareNode: func(node *testcluster.Node) { node.Clock = fastWallClock{} }}
	runWithCluster(t, config, client.FileSystemOptions{OpenPartitions: 1, TrashRetention: 10 * time.Minute}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		info := f.createWithLayout(u, "file")
		require.NoError(t, u.Unlink(f.ctx, "file"))
		time.Sleep(10 * time.Minute)
		require.NoError(t, u.ControlContents(f.ctx, client.RootInode, client.ContentsControl{ExpireRemovedInodes: true}))
		require.Equal(t, []string{"file"}, f.listTrashNames(u.FileSystem, "/"))
		queued, _, err := u.ListDeletedPage(f.ctx, client.RootInode)
		require.NoError(t, err)
		require.Empty(t, queued)

		time.Sleep(time.Minute)
		require.Empty(t, f.listTrashNames(u.FileSystem, "/"))
		queued, _, err = u.ListDeletedPage(f.ctx, client.RootInode)
		require.NoError(t, err)
		require.Equal(t, info.Inode, queued[0].Inode)
	})
}

func TestRetentionOfZeroEmptiesTheTrash(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		for range 2 {
			f.check(u.Create(f.ctx, "file", 0o644))
			require.NoError(t, u.Unlink(f.ctx, "file"))
			f.setTrashRetention(0)
			require.Empty(t, f.listTrashNames(u.FileSystem, "/"))
		}
	})
}

func TestRestoreOfAnOpenFileEndsItsRetention(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		info := f.check(u.Create(f.ctx, "file", 0o644))
		require.NoError(t, u.UnlinkAndRetain(f.ctx, client.RootInode, "file", info.Inode))
		require.NoError(t, u.RestoreTrash(f.ctx, "file", client.RestoreOptions{}))
		require.NoError(t, u.ReleaseInode(f.ctx, info.Inode))
		require.EqualValues(t, 1, f.check(u.Stat(f.ctx, "file")).Attributes.LinkCount)
		f.RequireConsistent()
	})
}

func TestTrashIsOutsideTheInodeQuota(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 1, InodeQuota: 2}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Create(f.ctx, "old", 0o644))
		require.NoError(t, u.Unlink(f.ctx, "old"))
		f.check(u.Create(f.ctx, "new", 0o644))
		require.ErrorIs(t, u.RestoreTrash(f.ctx, "old", client.RestoreOptions{}), syscall.EDQUOT)
	})
}

func TestFullServerKeepsTheLatestRemovals(t *testing.T) {
	config := testcluster.Config{Server: server.Config{MemoryLimit: 100 << 30}}
	runWithCluster(t, config, client.FileSystemOptions{OpenPartitions: 1}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Create(f.ctx, "frame", 0o644))
		require.NoError(t, u.Unlink(f.ctx, "frame"))
		for _, percent := range []uint64{92, 97} {
			f.Servers()[0].MemoryUsage.Store(percent << 30)
			time.Sleep(time.Minute)
			require.ErrorIs(t, getError(u.Create(f.ctx, "new", 0o644)), syscall.ENOSPC)
			require.Len(t, f.listTrashNames(u.FileSystem, "/"), 1)
		}
	})
}

func TestLackOfMemoryOnAFollowerPurgesTheOldestTrash(t *testing.T) {
	const fileCount, percentBytes = 10_000, 512 << 10
	config := testcluster.Config{Server: server.Config{MemoryLimit: 100 * percentBytes}}
	runWithCluster(t, config, client.FileSystemOptions{OpenPartitions: 1}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		var latestName string
		for index, node := range f.Servers() {
			names := generateNames(fmt.Sprint("frame", index), fileCount)
			f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(names)))
			u.UnlinkBatch(f.ctx, client.RootInode, names)
			all := f.listTrashNames(u.FileSystem, "/")
			latestName = all[len(all)-1]
			listAtUsage := func(percent uint64) []string {
				node.MemoryUsage.Store(percent * percentBytes)
				time.Sleep(time.Second)
				node.MemoryUsage.Store(0)
				time.Sleep(time.Second)
				return f.listTrashNames(u.FileSystem, "/")
			}
			require.Len(t, listAtUsage(84), len(all), "server %d", index)
			remaining := listAtUsage(86)
			require.Less(t, len(remaining), len(all), "server %d", index)
			require.NotEmpty(t, remaining)
			require.Equal(t, all[len(all)-len(remaining):], remaining)
		}
		f.Servers()[0].MemoryUsage.Store(92 * percentBytes)
		time.Sleep(2 * time.Second)
		require.Contains(t, f.listTrashNames(u.FileSystem, "/"), latestName)
		list, err := f.Admin.ListServers(f.ctx)
		require.NoError(t, err)
		require.LessOrEqual(t, list.Servers[0].Memory.TrashBytes, uint64(percentBytes), "removals must free memory")
		f.Servers()[0].MemoryUsage.Store(100 * percentBytes)
		time.Sleep(time.Second)
		require.Empty(t, f.listTrashNames(u.FileSystem, "/"))
	})
}
