package gc

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
)

func TestNoObjectRemainsAfterItsLastReference(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.disableTrash()
		f.startCollector(f.store)
		numbers := f.createFiles(t, 6, "first")
		f.overwrite(t, "other", numbers[0])
		f.overwrite(t, "F", numbers[1])
		require.NoError(t, f.fileSystem.Truncate(t.Context(), "2/file", 0))
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "3/file"))
		require.NoError(t, f.fileSystem.Rename(t.Context(), "4/file", "5/file"))
		time.Sleep(testRetention - time.Second)
		require.Equal(t, 8, f.countKeys(t, object.Prefix))
		f.waitForKeyCount(5*time.Minute, object.Prefix, 4)
		f.waitForKeyCount(time.Second, listPrefix, 0)
		f.requireData(t, "other", numbers[0])
		f.requireData(t, "First", numbers[1])
		f.requireData(t, "first", numbers[4])
	})
}

func TestRetentionOfZeroFreesFullStorageAtOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 4, "first")
		f.overwrite(t, "other", numbers...)
		require.EqualValues(t, 4, f.collect(t, Options{}).WaitingObjectCount)
		f.failOperations("put", "", syscall.ENOSPC)
		for index := range numbers {
			require.NoError(t, f.fileSystem.Unlink(t.Context(), fmt.Sprintf("%d/file", index)))
		}
		require.NoError(t, f.fileSystem.PurgeTrash(t.Context()))
		require.Equal(t, Summary{DeletedObjectCount: 8}, withoutEmptyHolds(f.collect(t, withExpiry(immediately))))
		require.Zero(t, f.countKeys(t, object.Prefix)+f.countKeys(t, listPrefix))
	})
}

func TestGarbageOutlastsAnAbsentDataDirectory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.overwrite(t, "other", f.createFiles(t, 2, "first")...)
		movedPath := f.directory + ".moved"
		require.NoError(t, os.Rename(f.directory, movedPath))
		_, err := Collect(t.Context(), f.store, immediately)
		require.NoError(t, os.Rename(movedPath, f.directory))
		require.Error(t, err)
		time.Sleep(time.Minute) // The store repeats its check of the directory.
		f.collect(t, immediately)
		require.Equal(t, 2, f.countKeys(t, object.Prefix))
	})
}

func withoutEmptyHolds(summary Summary) Summary {
	if len(summary.Holds) == 0 {
		summary.Holds = nil
	}
	return summary
}

func TestQueueLongerThanAListIsCollected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const objectCount = maxListLength + inode.MaxChangedExtents
		number := f.createFile(t, "file", "")
		u, err := f.startUpload(t.Context(), number)
		require.NoError(t, err)
		for index := range uint64(objectCount) {
			u.change.Extents = append(u.change.Extents, client.Extent{Offset: index, Length: 1, ObjectID: index + 1, ObjectLength: 1})
			if len(u.change.Extents) == inode.MaxChangedExtents {
				require.NoError(t, f.commit(t.Context(), u))
				u.change.Extents = nil
			}
		}
		require.NoError(t, f.fileSystem.Truncate(t.Context(), "file", 0))
		require.EqualValues(t, objectCount, f.collect(t, Options{}).WaitingObjectCount)
		require.EqualValues(t, objectCount, f.collect(t, immediately).DeletedObjectCount)
	})
}

func TestCrashAtEachStepLosesNoEntry(t *testing.T) {
	for _, step := range [][2]string{{"put", listPrefix}, {"end put", listPrefix}, {"delete", object.Prefix}, {"delete", listPrefix + "1/"}} {
		t.Run(step[0]+" "+step[1], func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				numbers := append(f.createFiles(t, 6, "first"), f.createFile(t, "file", "first"))
				f.overwrite(t, "other", numbers...)
				f.failOperations(step[0], step[1], io.ErrClosedPipe)
				_, firstError := Collect(t.Context(), f.store, Options{})
				time.Sleep(testRetention)
				_, err := Collect(t.Context(), f.store, Options{})
				require.True(t, firstError != nil || err != nil)

				f.hook.Store(nil)
				f.collect(t, Options{})
				time.Sleep(testRetention)
				f.collect(t, Options{})
				require.Equal(t, len(numbers), f.countKeys(t, object.Prefix))
				require.Equal(t, f.countKeys(t, clockPrefix), f.countKeys(t, listPrefix))
				f.requireData(t, "other", numbers...)
			})
		})
	}
}

// writeList stores a list of the root's partition that is age old.
func (f *fixture) writeList(encoded []byte, age time.Duration) {
	state, err := f.fileSystem.ListGarbage(f.t.Context(), client.RootInode, nil, 1)
	require.NoError(f.t, err)
	state.LeaderTime = state.LeaderTime.Add(-age)
	require.NoError(f.t, f.store.PutObject(f.t.Context(), newListName(client.RootInode, state).formatKey(), encoded))
}

func (f *fixture) getReference(number uint64) client.ObjectReference {
	page, err := f.fileSystem.ReadExtents(f.t.Context(), number, 0, 0)
	require.NoError(f.t, err)
	return client.ObjectReference{Inode: number, ObjectID: page.Extents[0].ObjectID}
}

func TestListedObjectThatIsReferencedIsKept(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := append(f.createFiles(t, 4, "first"), f.createFile(t, "file", "first"))
		var references []client.ObjectReference
		for _, number := range numbers {
			references = append(references, f.getReference(number))
		}
		f.writeList(encodeList(references), 0)
		require.Zero(t, f.collect(t, immediately).DeletedObjectCount)
		require.Zero(t, f.countKeys(t, listPrefix))
		f.requireData(t, "first", numbers...)
	})
}

func TestIncompleteListIsLeftToItsWriter(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		encoded := encodeList(make([]client.ObjectReference, 2))
		f.writeList(encoded[:listEntrySize+4], 0)
		f.writeList(nil, 2*abandonmentAge)
		f.collect(t, immediately)
		require.Equal(t, 1, f.countKeys(t, listPrefix))
	})
}

func TestRetentionNeedsBothClocks(t *testing.T) {
	const year = 365 * 24 * time.Hour
	t.Run("the storage's clock is ahead", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.overwrite(t, "other", f.createFile(t, "file", "first"))
			f.collect(t, Options{})
			f.storageClockOffset.Store(int64(year))
			require.Zero(t, f.collect(t, Options{}).DeletedObjectCount)
			time.Sleep(testRetention)
			require.EqualValues(t, 1, f.collect(t, Options{}).DeletedObjectCount)
		})
	})
	t.Run("the clocks of the leader and of the collector are ahead", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.storageClockOffset.Store(int64(-year))
			f.overwrite(t, "other", f.createFile(t, "file", "first"))
			f.collect(t, Options{})
			time.Sleep(2 * testRetention)
			f.storageClockOffset.Add(int64(-2 * testRetention))
			require.Zero(t, f.collect(t, Options{}).DeletedObjectCount)
			time.Sleep(testRetention)
			require.EqualValues(t, 1, f.collect(t, Options{}).DeletedObjectCount)
		})
	})
}

func (f *fixture) withHold(name string) dump.Options {
	return dump.Options{AddHold: func(ctx context.Context) ([]client.Partition, error) { return f.getHolds().Add(ctx, name) }}
}

func TestHoldStopsDeletionsUntilItsRelease(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 6, "first")
		f.writeDump(f.withHold("nightly"))
		f.writeDump(f.withHold("weekly"))
		f.overwrite(t, "other", numbers...)
		require.Equal(t, Summary{WaitingObjectCount: 6, Holds: []string{"nightly", "weekly"}}, f.collect(t, immediately))
		_, err := Collect(t.Context(), f.store, withSweep(immediately))
		require.ErrorContains(t, err, `hold "nightly"`)
		require.NoError(t, f.getHolds().Release(t.Context(), "nightly"))
		require.ErrorIs(t, f.getHolds().Release(t.Context(), "nightly"), ErrNoHold)
		require.Zero(t, f.collect(t, immediately).DeletedObjectCount)
		require.NoError(t, f.getHolds().Release(t.Context(), "weekly"))
		require.EqualValues(t, 6, f.collect(t, immediately).DeletedObjectCount)
	})
}

func TestHoldCoversAPartitionThatIsAddedBeforeTheCut(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		isFirst := true
		f.writeDump(dump.Options{AddHold: func(ctx context.Context) ([]client.Partition, error) {
			held, err := f.getHolds().Add(ctx, "nightly")
			if isFirst {
				isFirst = false
				f.addPartitions(len(held) + 2)
			}
			return held, err
		}})
		for _, partition := range f.listPartitions() {
			state, err := f.fileSystem.ListGarbage(t.Context(), partition.Start, nil, 1)
			require.NoError(t, err)
			require.Equal(t, []string{"nightly"}, state.Holds)
		}
	})
}

func TestDumpWithoutAHoldRestoresWithinTheRetention(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startCollector(f.store)
		numbers := f.createFiles(t, 4, "first")
		time.Sleep(2 * testRetention)
		dumped := f.writeDump(dump.Options{})
		f.overwrite(t, "other", numbers...)
		f.collect(t, withSweep(Options{}))
		time.Sleep(testRetention - 10*time.Second)
		f.replaceByDump(dumped).requireData(t, "first", numbers...)
	})
}

func TestListsOfTheFormerOwnerAreDiscarded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 4, "first")
		dumped := f.writeDump(dump.Options{})
		f.overwrite(t, "other", numbers...)
		f.collect(t, Options{})
		time.Sleep(testRetention)
		// A dump of the loaded file system would need these objects for another retention.
		loaded := f.replaceByDump(dumped)
		loaded.overwrite(t, "third", numbers...)
		require.Equal(t, Summary{WaitingObjectCount: 4}, withoutEmptyHolds(loaded.collect(t, Options{})))
		require.Equal(t, 12, loaded.countKeys(t, object.Prefix))
	})
}

// adoptFromOtherCluster loads dumped into a new cluster, which takes the store although its owner is running.
func (f *fixture) adoptFromOtherCluster(dumped []byte) volume {
	other := &fixture{t: f.t, Cluster: testcluster.Start(f.t, testcluster.Config{ManagerCount: 1})}
	other.client, _ = other.Dial(client.Config{})
	// The store now counts as a copy, and its lock is lost, as on storage without locks.
	if lockPath := filepath.Join(f.store.Directory(), "mounts.lock"); f.store.IsBucket() {
		require.NoError(f.t, f.store.DeleteObject(f.t.Context(), "mounts.lock"))
	} else {
		require.NoError(f.t, os.Rename(lockPath, lockPath+".former"))
	}
	return other.load(dumped, f.directory)
}

func TestFormerOwnerDeletesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		number := f.createFile(t, "file", "first")
		dumped := f.writeDump(dump.Options{})
		f.overwrite(t, "other", number)
		f.pauseMonitor()
		loaded := f.adoptFromOtherCluster(dumped)
		f.hook.Store(nil)
		require.NoError(t, f.store.Check())
		_, err := Collect(t.Context(), f.store, immediately)
		require.ErrorIs(t, err, storage.ErrRefused)
		loaded.requireData(t, "first", number)
	})
}

// pauseMonitor returns once the monitor of the store has stopped until the end of the test.
func (f *fixture) pauseMonitor() {
	isPaused := make(chan struct{})
	f.runOnce("list", "owners/", func() {
		close(isPaused)
		<-f.t.Context().Done()
	})
	<-isPaused
}

func TestRecoveryStopsDeletions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 4, "first")
		f.overwrite(t, "other", numbers...)
		f.collect(t, Options{})
		f.recoverWithoutMutations(func() { f.overwrite(t, "third", numbers...) })
		f.overwrite(t, "final", numbers...)
		summary := f.collect(t, immediately)
		require.True(t, summary.HasUncheckedRecovery)
		_, err := Collect(t.Context(), f.store, Options{Sweeps: true, DeletesLostContents: true})
		require.ErrorContains(t, err, "unchecked recovery")
		require.Equal(t, 16, f.countKeys(t, object.Prefix))

		f.finishRecoveries()
		require.EqualValues(t, 4, f.collect(t, immediately).DeletedObjectCount)
		_, err = Collect(t.Context(), f.store, withSweep(immediately))
		require.ErrorIs(t, err, ErrLostContents)
		require.Equal(t, 12, f.countKeys(t, object.Prefix))
		f.collect(t, Options{Retention: immediately.Retention, Sweeps: true, DeletesLostContents: true})
		require.Equal(t, 4, f.countKeys(t, object.Prefix))
		f.requireData(t, "final", numbers...)
	})
}

// createContentFile creates a file as a mount of an earlier release did.
func (f *fixture) createContentFile(path string, size uint64, data []byte) uint64 {
	number := f.createFile(f.t, path, "")
	_, err := f.fileSystem.SetAttr(f.t.Context(), path, client.AttributeChange{Fields: client.FieldLayout | client.FieldSize, Size: size, Layout: []byte(inode.StoreLayout)})
	require.NoError(f.t, err)
	require.NoError(f.t, f.store.PutObject(f.t.Context(), object.FormatKey(number, 0), data))
	return number
}

func TestQueueOfDeletedInodesIsCollected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.disableTrash()
		const deletedCount = 150
		kept := f.createContentFile("kept", 5, []byte("first"))
		for range deletedCount {
			f.createContentFile("deleted", 5, []byte("first"))
			require.NoError(t, f.fileSystem.Unlink(t.Context(), "deleted"))
		}
		for _, layout := range []string{"another data layer", string(storage.EncodeUnstoredLayout(time.Now()))} {
			f.createFile(t, "other", "")
			_, err := f.fileSystem.SetAttr(t.Context(), "other", client.AttributeChange{Fields: client.FieldLayout, Layout: []byte(layout)})
			require.NoError(t, err)
			require.NoError(t, f.fileSystem.Unlink(t.Context(), "other"))
		}
		f.collect(t, Options{})
		require.Equal(t, deletedCount+1, f.countKeys(t, storage.ContentFilePrefix))
		time.Sleep(testRetention)
		f.collect(t, Options{})
		require.Equal(t, 1, f.countKeys(t, storage.ContentFilePrefix))
		f.requireData(t, "first", kept)
		var layouts []string
		for deleted, err := range f.fileSystem.ListDeleted(t.Context()) {
			require.NoError(t, err)
			layouts = append(layouts, string(deleted.Layout))
		}
		require.Equal(t, []string{"another data layer"}, layouts)
	})
}

func TestManyCollectorsShareThePartitions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const collectorCount, partitionCount, roundCount = 40, 12, 60
		f.setRetention(0)
		f.addPartitions(partitionCount)
		for range collectorCount {
			f.startCollector(f.store)
		}
		time.Sleep(roundCount * minRoundInterval)
		var visitCount atomic.Int64
		f.setHook(func(operation, key string) error {
			if operation == "list" && strings.HasPrefix(key, listPrefix) {
				visitCount.Add(1)
			}
			return nil
		})
		time.Sleep(roundCount * minRoundInterval)
		require.Less(t, visitCount.Load(), int64(2*partitionCount*roundCount))
		f.overwrite(t, "other", f.createFiles(t, 24, "first")...)
		f.waitForKeyCount(5*minRoundInterval, object.Prefix, 24)
	})
}

func TestStoppedCollectorsAreReplaced(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setRetention(0)
		for lockedCount, partitions := 0, f.listPartitions(); lockedCount < len(partitions); {
			stopped := &runner{store: f.store, slots: newSlotLocks(f.store), partitions: partitions}
			if t.Cleanup(stopped.releaseSlot); stopped.acquireSlot(t.Context()) {
				lockedCount++
			}
		}
		f.overwrite(t, "other", f.createFiles(t, 6, "first")...)
		f.startCollector(f.store)
		f.waitForKeyCount(time.Hour, object.Prefix, 6)
	})
}

func TestSlotInTheServersEndsWithoutRenewal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, position := t.Context(), slot{start: client.RootInode}
		first, second := &serverSlots{fileSystem: f.fileSystem, holderID: 1}, &serverSlots{fileSystem: f.fileSystem, holderID: 2}
		for range 2 * slotLifetime / slotRenewalInterval {
			require.True(t, first.acquire(ctx, position))
			time.Sleep(slotRenewalInterval)
			require.False(t, second.acquire(ctx, position))
		}
		time.Sleep(slotLifetime)
		require.True(t, second.acquire(ctx, position))
		require.False(t, first.acquire(ctx, position))
		second.release()
		require.False(t, first.isTaken(ctx, position))
	})
}

func FuzzDecodeList(f *testing.F) {
	f.Add(encodeList([]client.ObjectReference{{Inode: 1, ObjectID: 2}}), listName{1, 2, -3, "A"}.formatKey())
	f.Fuzz(func(t *testing.T, encoded []byte, key string) {
		if objects, err := decodeList(encoded); err == nil {
			require.Equal(t, encoded, encodeList(objects))
		}
		if name, isValid := parseListKey(key); isValid {
			require.Equal(t, key, name.formatKey())
		}
	})
}
