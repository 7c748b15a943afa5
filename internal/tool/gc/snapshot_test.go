package gc

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
	"github.com/mulberry-render-works/rangefs/snapshots"
)

func (v volume) openSnapshot(t *testing.T, name string) volume {
	snapshot, err := v.fileSystem.OpenSnapshot(t.Context(), name)
	require.NoError(t, err)
	return volume{snapshot, v.store}
}

func (f *fixture) takeSnapshot(name string) volume {
	config := client.Config{Managers: f.ManagerAddresses, Network: f.Network.Host("admin"), Clock: clock.Virtual{}, Credentials: &client.Credentials{}}
	_, err := snapshots.Create(f.t.Context(), config, fileSystemName, name)
	require.NoError(f.t, err)
	return f.openSnapshot(f.t, name)
}

func TestCollectorsKeepTheObjectsOfSnapshots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.disableTrash()
		requireObjectCount := func(expected int, options Options) {
			t.Helper()
			time.Sleep(time.Second)
			f.collect(t, withExpiry(options))
			require.Equal(t, expected, f.countKeys(t, object.Prefix))
		}
		numbers := f.createFiles(t, 3, "first")
		first := f.takeSnapshot("first")
		f.overwrite(t, "other", numbers[0])
		second := f.takeSnapshot("second")
		f.overwrite(t, "third", numbers[0])
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "1/file"))
		requireObjectCount(5, withSweep(immediately))
		first.requireData(t, "first", numbers...)
		second.requireData(t, "other", numbers[0])

		require.NoError(t, f.fileSystem.DeleteSnapshot(t.Context(), "second"))
		requireObjectCount(4, immediately)
		time.Sleep(2 * time.Minute) // The servers build the snapshot again.
		first.requireData(t, "first", numbers...)
		require.NoError(t, f.fileSystem.DeleteSnapshot(t.Context(), "first"))
		requireObjectCount(2, immediately)
	})
}

func TestInterruptedSnapshotExpires(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 2, "first")
		taken, err := cut.TakeForSnapshot(t.Context(), f.ConnectAdministrator(), f.fileSystem.ID())
		require.NoError(t, err)
		taken.Close()
		f.overwrite(t, "other", numbers...)
		f.collect(t, immediately)
		require.Equal(t, 4, f.countKeys(t, object.Prefix))
		time.Sleep(6 * time.Minute)
		f.collect(t, immediately)
		require.Equal(t, 2, f.countKeys(t, object.Prefix))
	})
}

// createHistory returns three files. The snapshot "first" has "first" in each. Then the second is overwritten, and the third
// is overwritten and moved to the trash. An object of the first has two extents.
func (f *fixture) createHistory() (numbers []uint64, snapshot volume) {
	t := f.t
	_, err := f.Admin.SetFileSystem(t.Context(), fileSystemName, &pb.FileSystemSettings{TrashRetentionSeconds: new(uint64(3600))}, false)
	require.NoError(t, err)
	time.Sleep(2 * time.Second)
	numbers = f.createFiles(t, 3, "first")
	u, err := f.startUpload(t.Context(), numbers[0])
	require.NoError(t, errors.Join(err, f.putData(t.Context(), &u, "r")))
	u.change.Extents[0].Offset = 2
	require.NoError(t, f.commit(t.Context(), u))
	snapshot = f.takeSnapshot("first")
	f.overwrite(t, "other", numbers[1:]...)
	require.NoError(t, f.fileSystem.Unlink(t.Context(), "2/file"))
	return numbers, snapshot
}

// destroyHistory removes every reference that createHistory has made, and collects.
func (f *fixture) destroyHistory(numbers []uint64) {
	f.overwrite(f.t, "later", numbers[:2]...)
	require.NoError(f.t, errors.Join(f.fileSystem.DeleteSnapshot(f.t.Context(), "first"), f.fileSystem.PurgeTrash(f.t.Context())))
	time.Sleep(time.Second)
	f.collect(f.t, withExpiry(immediately))
}

var sweepOfLostContents = Options{Retention: immediately.Retention, Sweeps: true, DeletesLostContents: true, ExpiresRemovedFiles: true}

func TestLoadKeepsTheContentsOfTheTrashAndOfSnapshots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers, _ := f.createHistory()
		dumped := f.writeDump(f.withHold("nightly"))
		f.destroyHistory(numbers)
		loaded := f.replaceByDump(dumped)
		require.EqualValues(t, 2, loaded.collect(t, sweepOfLostContents).DeletedObjectCount)
		loaded.openSnapshot(t, "first").requireData(t, "first", numbers...)
		require.NoError(t, loaded.fileSystem.RestoreTrash(t.Context(), "2/file", client.RestoreOptions{}))
		loaded.requireData(t, "other", numbers[1:]...)

		require.NoError(t, loaded.fileSystem.DeleteSnapshot(t.Context(), "first"))
		time.Sleep(time.Second)
		require.EqualValues(t, 2, loaded.collect(t, immediately).DeletedObjectCount)
	})
}

func TestDumpOfASnapshotHasItsContents(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers, snapshot := f.createHistory()
		f.overwrite(t, "other", numbers[0])
		options := f.withHold("archive")
		options.SnapshotID = snapshot.fileSystem.SnapshotID()
		dumped := f.writeDump(options)
		f.destroyHistory(numbers)
		loaded := f.replaceByDump(dumped)
		loaded.collect(t, sweepOfLostContents)
		require.Equal(t, 4, loaded.countKeys(t, object.Prefix))
		loaded.requireData(t, "first", numbers...)
		f.RequireConsistent()
	})
}

func TestFsckReadsTheContentsOfTheTrashAndOfSnapshots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers, snapshot := f.createHistory()
		check := func(afterCut func()) []fsck.Problem {
			report := f.RequireConsistent()
			afterCut()
			require.NoError(t, fsck.CheckContents(t.Context(), f.client, f.fileSystem, f.directory, report))
			return report.Problems
		}
		require.Empty(t, check(func() {}))
		for index, reader := range []*client.FileSystem{snapshot.fileSystem, f.fileSystem.WithRemovedInodes()} {
			number := numbers[1+index]
			page, err := reader.ReadExtents(t.Context(), number, 0, 0)
			require.NoError(t, err)
			require.NoError(t, f.store.DeleteObject(t.Context(), object.FormatKey(number, page.Extents[0].ObjectID)))
			problems := check(func() {})
			require.Len(t, problems, 1+index)
			require.Contains(t, fmt.Sprint(problems), fmt.Sprintf("inode %d, in the trash or in a snapshot", number))
		}
		require.Empty(t, check(func() { f.destroyHistory(numbers) }))
	})
}
