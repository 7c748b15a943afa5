package gc

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
)

func (v volume) deleteSnapshot(t *testing.T, name string) {
	assert.NoError(t, v.fileSystem.DeleteSnapshot(t.Context(), name))
	time.Sleep(2 * time.Second) // The servers queue its objects in the background.
}

// requireFullRetention expects that one object has just lost its last reference.
func (f *fixture) requireFullRetention() {
	f.t.Helper()
	require.Zero(f.t, f.collect(f.t, Options{}).DeletedObjectCount)
	time.Sleep(testRetention - 5*time.Second)
	require.Zero(f.t, f.collect(f.t, Options{}).DeletedObjectCount)
	time.Sleep(5 * time.Second)
	require.NotZero(f.t, f.collect(f.t, Options{}).DeletedObjectCount)
	require.Equal(f.t, 1, f.countKeys(f.t, object.Prefix))
}

func TestRetentionStartsAtTheEndOfTheLastSnapshot(t *testing.T) {
	for name, listObject := range map[string]func(*fixture, client.ObjectReference){
		"a collector": func(f *fixture, _ client.ObjectReference) { f.collect(f.t, Options{}) },
		"during a hold": func(f *fixture, _ client.ObjectReference) {
			f.writeDump(f.withHold("nightly"))
			f.collect(f.t, Options{})
			require.NoError(f.t, f.getHolds().Release(f.t.Context(), "nightly"))
		},
		"an earlier release": func(f *fixture, reference client.ObjectReference) {
			f.writeList(encodeList([]client.ObjectReference{reference}), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				number := f.createFile(t, "file", "first")
				reference := f.getReference(number)
				f.takeSnapshot("delivery")
				f.overwrite(t, "other", number)
				listObject(f, reference)
				time.Sleep(testRetention - 5*time.Second)
				f.deleteSnapshot(t, "delivery")
				f.requireFullRetention()
			})
		})
	}
}

func TestRetentionStartsAtAnOverwriteThatFollowsTheLastSnapshot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		number := f.createFile(t, "file", "first")
		f.takeSnapshot("delivery")
		f.overwrite(t, "F", number)
		f.deleteSnapshot(t, "delivery") // This queues the object, of which the file still has four bytes.
		f.collect(t, Options{})
		time.Sleep(testRetention - 5*time.Second)
		f.overwrite(t, "other", number)
		f.requireFullRetention()
	})
}

func TestSnapshotThatEndsBeforeTheAcknowledgementLeavesNoGarbage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		number := f.createFile(t, "file", "first")
		f.takeSnapshot("delivery")
		f.overwrite(t, "other", number, number)
		f.runOnce("put", listPrefix, func() { f.deleteSnapshot(t, "delivery") })
		require.EqualValues(t, 2, f.collect(t, Options{}).WaitingObjectCount)
	})
}

func TestSnapshotKeepsAContentFileInTheQueueOfDeletedInodes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.disableTrash()
		number := f.createContentFile("former", 5, []byte("first"))
		snapshot := f.takeSnapshot("delivery")
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "former"))
		f.collect(t, immediately)
		snapshot.requireData(t, "first", number)
		f.deleteSnapshot(t, "delivery")
		f.collect(t, immediately)
		require.Zero(t, f.countKeys(t, storage.ContentFilePrefix))
	})
}

// createFilesInNewPartitions returns count files, some of which are in partitions that did not exist.
func (f *fixture) createFilesInNewPartitions(count int, data string) []uint64 {
	formerCount := len(f.listPartitions())
	f.addPartitions(formerCount + 5)
	time.Sleep(5 * time.Second)
	numbers := f.createFiles(f.t, count, data)
	isNew := func(number uint64) bool { return number >= f.listPartitions()[formerCount].Start }
	require.True(f.t, slices.ContainsFunc(numbers, isNew))
	return numbers
}

func TestHoldCoversLaterPartitions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDump(f.withHold("migration"))
		numbers := f.createFilesInNewPartitions(40, "first")
		f.overwrite(t, "other", numbers...)
		require.Equal(t, Summary{WaitingObjectCount: 40, Holds: []string{"migration"}}, f.collect(t, immediately))
		require.NoError(t, f.getHolds().Release(t.Context(), "migration"))
		require.EqualValues(t, 40, f.collect(t, immediately).DeletedObjectCount)
	})
}

func TestHoldOutlastsARecoveryOfEveryPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 4, "first")
		var dumped []byte
		f.recoverWithoutMutations(func() { dumped = f.writeDump(f.withHold("nightly")) })
		f.finishRecoveries()
		f.overwrite(t, "other", numbers...)
		require.Equal(t, Summary{WaitingObjectCount: 4, Holds: []string{"nightly"}}, f.collect(t, immediately))
		_, err := Collect(t.Context(), f.store, sweepOfLostContents)
		require.ErrorContains(t, err, `hold "nightly"`)
		require.NoError(t, f.getHolds().Release(t.Context(), "nightly"))
		require.EqualValues(t, 4, f.collect(t, immediately).DeletedObjectCount)
		require.False(t, bytes.Contains(dumped, []byte("nightly")))
	})
}

// The collectors of release 65ef5a25 read only the copy in each partition.
func TestRestoreGivesAHoldBackToEveryPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createFilesInNewPartitions(40, "first")
		require.NoError(t, f.Admin.AddHold(t.Context(), fileSystemName, "nightly"))
		require.NoError(t, f.getHolds().Restore(t.Context()))
		partitions, err := f.fileSystem.ListPartitions(t.Context())
		require.NoError(t, err)
		require.Greater(t, len(partitions), 1)
		for _, partition := range partitions {
			state, err := f.fileSystem.ListGarbage(t.Context(), partition.Start, nil, 1)
			require.NoError(t, err)
			require.Equal(t, []string{"nightly"}, state.Holds)
		}
	})
}

func TestLoadIgnoresTheHoldsInTheSettingsOfADump(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source, err := f.Admin.GetFileSystem(t.Context(), fileSystemName)
		require.NoError(t, err)
		source.Settings.Holds = [][]byte{[]byte("nightly")}
		loading, err := f.Admin.ControlLoad(t.Context(), &pb.LoadRequest{Action: pb.LoadAction_LOAD_ACTION_BEGIN,
			FileSystem: &pb.FileSystemRequest{Name: "loaded", RequestId: 1, Settings: source.Settings}, RangeLimits: []uint64{1000}})
		require.NoError(t, err)
		require.Empty(t, loading.Settings.Holds)
	})
}

// addCopyOfHold adds a hold as an earlier release does, without the managers.
func (f *fixture) addCopyOfHold(start uint64) {
	require.NoError(f.t, f.fileSystem.ControlContents(f.t.Context(), start, client.ContentsControl{AddHold: "nightly"}))
}

func TestHoldOfTheRootsPartitionCoversAll(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.overwrite(t, "other", f.createFilesInNewPartitions(40, "first")...)
		f.addCopyOfHold(client.RootInode)
		p, err := startPass(t.Context(), f.store)
		require.NoError(t, err)
		p.retention = 0
		for _, partition := range p.partitions[1:] {
			require.NoError(t, p.collectPartition(t.Context(), partition.Start, true))
		}
		require.Equal(t, 80, f.countKeys(t, object.Prefix))
	})
}

func TestHoldThatTheRootHasLostIsRestored(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addPartitions(2)
		f.addCopyOfHold(f.listPartitions()[1].Start)
		require.NoError(t, f.getHolds().Restore(t.Context()))
		holds, err := f.getHolds().List(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{"nightly"}, holds)
	})
}

func TestDumpsWithOneHoldNameAreIndependent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, holds, name := t.Context(), f.getHolds(), strings.Repeat("n", inode.MaxNameLength)
		failed, finished, killed := NewPartialName(name), NewPartialName(name), NewPartialName(name)
		for _, partialName := range []string{failed, finished, killed} {
			_, err := holds.Add(ctx, partialName)
			require.NoError(t, err)
		}
		require.NoError(t, holds.Confirm(ctx, finished, name))
		require.NoError(t, holds.ReleasePartial(ctx, failed))
		require.ElementsMatch(t, []string{name, killed}, f.collect(t, Options{}).Holds)
		require.NoError(t, holds.Release(ctx, name))
		require.ErrorIs(t, holds.Confirm(ctx, killed, name), ErrNoHold)
		require.Empty(t, f.collect(t, Options{}).Holds)
	})
}

func TestFsckReadsFilesThatMoveAfterTheCut(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 3, "first")
		f.takeSnapshot("delivery")
		for _, number := range numbers {
			require.NoError(t, f.store.DeleteObject(t.Context(), object.FormatKey(number, f.getReference(number).ObjectID)))
		}
		report := f.RequireConsistent()
		require.NoError(t, f.fileSystem.Rename(t.Context(), "0/file", "moved"))
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "1/file"))
		f.overwrite(t, "other", numbers[2])
		require.NoError(t, fsck.CheckContents(t.Context(), f.client, f.fileSystem, f.directory, report))
		require.Len(t, report.Problems, 3)
		require.Contains(t, fmt.Sprint(report.Problems), `"/moved": at offset 0`)
	})
}

func TestFsckBesideANewHoldReportsOnlyReferencedObjects(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 3, "first")
		require.NoError(t, f.store.DeleteObject(t.Context(), object.FormatKey(numbers[0], f.getReference(numbers[0]).ObjectID)))
		report := f.RequireConsistent()
		f.overwrite(t, "other", numbers[1:]...)
		require.EqualValues(t, 2, f.collect(t, immediately).DeletedObjectCount)
		f.writeDump(f.withHold("nightly"))
		require.NoError(t, fsck.CheckContents(t.Context(), f.client, f.fileSystem, f.directory, report))
		require.Len(t, report.Problems, 1)
		require.Contains(t, fmt.Sprint(report.Problems), `"/0/file": at offset 0`)
	})
}

func TestFsckReadsTheContentFilesOfSnapshots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		number := f.createContentFile("former", 5, []byte("first"))
		require.NoError(t, storage.ControlPartitions(t.Context(), f.fileSystem, client.ContentsControl{Upgrade: true}))
		f.takeSnapshot("first")
		f.takeSnapshot("second")
		f.overwrite(t, "other", number)
		require.NoError(t, f.store.DeleteObject(t.Context(), object.FormatKey(number, 0)))
		report := f.RequireConsistent()
		require.NoError(t, fsck.CheckContents(t.Context(), f.client, f.fileSystem, f.directory, report))
		require.Len(t, report.Problems, 1)
	})
}

func TestNoHoldIsAddedWhileAPartitionIsUnavailable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addPartitions(3)
		for _, server := range f.Servers()[1:] {
			server.Kill()
		}
		_, err := f.getHolds().Add(t.Context(), "nightly")
		require.ErrorIs(t, err, client.ErrUnavailable)
		for _, server := range f.Servers()[1:] {
			server.Start()
		}
		require.Empty(t, f.collect(t, Options{}).Holds)
	})
}

func TestSweepFreesTheObjectsOfPartitionsThatALoadLacks(t *testing.T) {
	for name, growsAgain := range map[string]bool{"the numbers stay unissued": false, "the numbers are issued during the retention": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				kept := f.createFile(t, "kept", "first")
				dumped := f.writeDump(dump.Options{})
				f.createFilesInNewPartitions(40, "later")
				f.volume = f.replaceByDump(dumped)
				require.EqualValues(t, 40, f.collect(t, Options{Sweeps: true, DeletesLostContents: true}).WaitingObjectCount)
				var numbers []uint64
				if growsAgain {
					numbers = f.createFilesInNewPartitions(40, "third")
				}
				time.Sleep(testRetention)
				require.EqualValues(t, 40, f.collect(t, Options{}).DeletedObjectCount)
				f.requireData(t, "first", kept)
				f.requireData(t, "third", numbers...)
			})
		})
	}
}

func TestSweepKeepsTheOnlyCopyOfARunningAppend(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		files := contents.New(f.fileSystem, contents.Config{Store: f.store, MaxBufferedBytes: 16 << 20})
		defer files.Close(t.Context())
		file, err := files.OpenFile(t.Context(), "cache", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		require.NoError(t, err)
		const abandonedID = 2
		var uploadCount atomic.Int64
		f.setHook(func(operation, key string) error {
			if _, id, isObject := object.ParseKey(key); operation == "end put" && isObject && id != abandonedID && uploadCount.Add(1) == 2 {
				// The abandoned object makes the sweep replace the upload epoch.
				assert.NoError(t, f.store.PutObject(t.Context(), object.FormatKey(file.Info().Inode, abandonedID)))
				_, err := Collect(t.Context(), f.store, withSweep(immediately))
				assert.NoError(t, err)
			}
			return nil
		})
		data := bytes.Repeat([]byte("0123456789"), 2<<20)
		require.NoError(t, file.Append(t.Context(), data))
		require.NoError(t, file.Close(t.Context()))
		actual, err := files.ReadFile(t.Context(), "cache")
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, actual))
	})
}

func TestSweepFreesSpilledObjectsOfDeletedFilesAndAfterADay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, number := range f.createFiles(t, 2, "") {
			_, err := object.WriteSpilled(t.Context(), f.store, number, []byte("abandoned"))
			require.NoError(t, err)
		}
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "0/file"))
		require.Equal(t, Summary{DeletedObjectCount: 1, WaitingObjectCount: 1}, withoutEmptyHolds(f.collect(t, withSweep(immediately))))
		f.storageClockOffset.Store(int64(spillLifetime))
		require.EqualValues(t, 1, f.collect(t, withSweep(immediately)).DeletedObjectCount)
	})
}
