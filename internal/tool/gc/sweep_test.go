package gc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
)

// createRemoteFile returns an empty file in the root directory whose inode is in another partition.
func (f *fixture) createRemoteFile() uint64 {
	for index, number := range f.createFiles(f.t, 6, "") {
		if number >= f.listPartitions()[0].End {
			require.NoError(f.t, f.fileSystem.Rename(f.t.Context(), fmt.Sprintf("%d/file", index), "remote"))
			return number
		}
	}
	require.FailNow(f.t, "every file is in the root's partition")
	return 0
}

// Each step of a writer runs before a sweep (0), after its listing (1), between its two checks (2), before its
// deletions (3), or after it (4).
func TestSweepBesideAWriterPausedAtEachStep(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const pointCount = 5
		number, refusalCount := f.createRemoteFile(), 0
		f.pauseMonitor()
		for combination := range pointCount * pointCount * pointCount {
			points := []int{combination / pointCount / pointCount, combination / pointCount % pointCount, combination % pointCount}
			if points[0] > points[1] || points[1] > points[2] {
				continue
			}
			data := fmt.Sprint(points)
			var u upload
			var commitError error
			steps := []func() error{
				func() (err error) { u, err = f.startUpload(t.Context(), number); return err },
				func() error { return f.putData(t.Context(), &u, data) },
				func() error { commitError = f.commit(t.Context(), u); return nil },
			}
			lock := make(chan struct{}, 1) // A wait for a sync.Mutex would stop the virtual clock.
			advanceWriter := func(point int) {
				lock <- struct{}{}
				defer func() { <-lock }()
				for ; len(steps) > 0 && points[len(points)-len(steps)] <= point; steps = steps[1:] {
					assert.NoError(t, steps[0]())
				}
			}
			// This object gives the sweep a reason to replace the epoch, and something to delete.
			require.NoError(t, f.putData(t.Context(), &upload{number: number}, "abandoned"))
			advanceWriter(0)
			f.setHook(func(operation, key string) error {
				if point := map[string]int{"end list objects": 1, "list owners": 2, "delete objects": 3}[operation+" "+strings.Split(key, "/")[0]]; point > 0 {
					advanceWriter(point)
				}
				return nil
			})
			f.collect(t, withSweep(immediately))
			f.hook.Store(nil)
			advanceWriter(4)
			if errors.Is(commitError, syscall.EKEYEXPIRED) {
				refusalCount++
				commitError = f.write(t.Context(), number, data)
			}
			require.NoError(t, commitError)
			f.requireData(t, data, number)
			f.collect(t, withSweep(immediately))
			require.Equal(t, 1, f.countKeys(t, object.Prefix), data)
		}
		require.NotZero(t, refusalCount)
	})
}

func TestSweepKeepsEachKindOfReference(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.disableTrash()
		linked, retained := f.createFile(t, "linked", "first"), f.createFile(t, "retained", "first")
		require.NoError(t, f.fileSystem.UnlinkAndRetain(t.Context(), client.RootInode, "retained", retained))
		f.collect(t, withExpiry(immediately))
		removed, former := f.createFile(t, "removed", "first"), f.createContentFile("former", 5, []byte("first"))
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "removed"))
		require.NoError(t, storage.ControlPartitions(t.Context(), f.fileSystem, client.ContentsControl{Upgrade: true}))
		require.NoError(t, f.store.PutObject(t.Context(), object.Prefix+"README"))
		summary := f.collect(t, Options{Retention: immediately.Retention, Sweeps: true, DeletesLostContents: true})
		require.Zero(t, summary.DeletedObjectCount)
		f.requireData(t, "first", linked, retained, removed, former)
	})
}

func TestSweepAfterALoadNeedsConsent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 4, "first")
		dumped := f.writeDump(dump.Options{})
		f.createFile(t, "later", "later")
		f.createContentFile("later content file", 5, []byte("later"))
		loaded := f.replaceByDump(dumped)
		_, err := Collect(t.Context(), loaded.store, withSweep(immediately))
		require.ErrorIs(t, err, ErrLostContents)
		require.Equal(t, 5, loaded.countKeys(t, object.Prefix))
		require.EqualValues(t, 2, loaded.collect(t, Options{Retention: immediately.Retention, Sweeps: true, DeletesLostContents: true}).DeletedObjectCount)
		loaded.collect(t, withSweep(immediately))
		loaded.requireData(t, "first", numbers...)
	})
}

func TestSweepNeedsConsentOnlyAfterAColdStart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.AddManager()
		f.AddManager()
		time.Sleep(time.Minute)
		for _, manager := range f.Managers() {
			manager.Kill()
			manager.Start()
			time.Sleep(10 * time.Second)
		}
		f.collect(t, withSweep(immediately))

		require.NoError(t, f.putData(t.Context(), &upload{number: f.createFile(t, "file", "")}, "lost"))
		f.runOnce("list", object.Prefix, func() {
			for _, manager := range f.Managers() {
				manager.Kill()
			}
			for _, manager := range f.Managers() {
				manager.Start()
			}
		})
		_, err := Collect(t.Context(), f.store, withSweep(immediately))
		require.ErrorContains(t, err, "during the sweep")
		_, err = Collect(t.Context(), f.store, withSweep(immediately))
		require.ErrorIs(t, err, ErrLostContents)
		require.EqualValues(t, 1, f.collect(t, Options{Retention: immediately.Retention, Sweeps: true, DeletesLostContents: true}).DeletedObjectCount)
		f.collect(t, withSweep(immediately))
	})
}

func TestSweepEndsAtANewHistory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putData(t.Context(), &upload{number: f.createFile(t, "file", "")}, "lost"))
		f.runOnce("list", object.Prefix, func() {
			require.NoError(t, storage.ControlPartitions(t.Context(), f.fileSystem, client.ContentsControl{StartHistory: true}))
		})
		_, err := Collect(t.Context(), f.store, withSweep(immediately))
		require.ErrorContains(t, err, "during the sweep")
		require.Equal(t, 1, f.countKeys(t, object.Prefix))
	})
}

func TestSweepKeepsTheObjectsOfANewOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		number := f.createFile(t, "file", "first")
		dumped := f.writeDump(dump.Options{})
		f.pauseMonitor()
		var loaded volume
		f.runOnce("list", object.Prefix, func() {
			loaded = f.adoptFromOtherCluster(dumped)
			loaded.overwrite(t, "other", number)
		})
		_, err := Collect(t.Context(), f.store, withSweep(Options{}))
		require.ErrorIs(t, err, storage.ErrRefused)
		require.Zero(t, loaded.countKeys(t, listPrefix))
		loaded.requireData(t, "other", number)
	})
}

func TestSweepDeletesTheLockFilesOfDeletedInodes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.disableTrash()
		for _, number := range f.createFiles(t, 3, "first") {
			require.NoError(t, f.store.PutObject(t.Context(), fmt.Sprintf("%s%02x/%x-1", lockPrefix, number&0xff, number)))
		}
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "0/file"))
		f.collect(t, withExpiry(immediately))
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "1/file"))
		f.collect(t, withSweep(immediately))
		require.Equal(t, 2, f.countKeys(t, lockPrefix))
	})
}

func TestMigrationKeepsBytesAndTimes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const size = 3 * migrationSize
		data := make([]byte, migrationSize+holeSize+100)
		copy(data, "start")
		copy(data[migrationSize-3:], "across two objects")
		sparse, written := f.createContentFile("sparse", size, data), f.createContentFile("written", 10, []byte("0123456789, and uncommitted"))
		require.NoError(t, storage.ControlPartitions(t.Context(), f.fileSystem, client.ContentsControl{Upgrade: true}))
		before, err := f.fileSystem.Stat(t.Context(), "sparse")
		require.NoError(t, err)
		f.runOnce("put", object.Prefix, func() { assert.NoError(t, f.write(t.Context(), written, "abc")) })
		fileCount, err := Migrate(t.Context(), f.ConnectAdministrator(), f.store)
		require.NoError(t, err)
		require.EqualValues(t, 2, fileCount)
		f.collect(t, immediately)
		require.Zero(t, f.countKeys(t, storage.ContentFilePrefix))
		f.requireData(t, "abc3456789", written)
		actual, err := f.read(t.Context(), sparse)
		require.NoError(t, err)
		require.True(t, bytes.Equal(append(data, make([]byte, size-len(data))...), []byte(actual)))
		after, err := f.fileSystem.WithContents().Stat(t.Context(), "sparse")
		require.NoError(t, err)
		require.Equal(t, before.Attributes, after.Attributes)
		require.EqualValues(t, 3*holeSize, after.Contents.AllocatedBytes)
	})
}

// copySlowly copies a data directory file by file, while time passes.
func copySlowly(t *testing.T, source, target string) {
	require.NoError(t, filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		copyPath := filepath.Join(target, strings.TrimPrefix(path, source))
		if err == nil && entry.IsDir() {
			return os.MkdirAll(copyPath, 0o700)
		}
		time.Sleep(20 * time.Millisecond)
		data, err := os.ReadFile(path)
		if err == nil {
			return os.WriteFile(copyPath, data, 0o600)
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
}

func TestWritersAndABackupBesideCollectorsAndFaults(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setRetention(0)
		numbers := f.createFiles(t, 6, "00000000")
		ctx, stop := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer stop()
		var mutex sync.Mutex
		versions := make([]string, len(numbers))
		for index, number := range numbers {
			writer := f.dialVolume()
			f.startCollector(writer.store)
			group.Go(func() {
				random := rand.New(rand.NewPCG(1, number))
				for version := 1; clock.Sleep(ctx, 200*time.Millisecond) == nil; version++ {
					data := fmt.Sprintf("%08d", version)
					u, err := writer.startUpload(t.Context(), number)
					err = errors.Join(err, writer.putData(t.Context(), &u, data))
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
					if err = errors.Join(err, writer.commit(t.Context(), u)); errors.Is(err, syscall.EKEYEXPIRED) {
						continue
					}
					actual, readError := writer.read(t.Context(), number)
					assert.NoError(t, errors.Join(err, readError))
					assert.Equal(t, data, actual)
					mutex.Lock()
					versions[index] = data
					mutex.Unlock()
				}
			})
		}
		group.Go(func() {
			for clock.Sleep(ctx, time.Second) == nil {
				_, _ = Collect(ctx, f.store, withSweep(immediately)) // The hold refuses it.
			}
		})
		for _, server := range f.Servers() {
			time.Sleep(3 * time.Second)
			server.LosePower()
			time.Sleep(3 * time.Second)
			server.Start()
		}
		time.Sleep(5 * time.Second)
		mutex.Lock()
		earliest := append([]string{}, versions...)
		mutex.Unlock()
		dumped, backup := f.writeDump(f.withHold("backup")), createDirectory(t)
		time.Sleep(5 * time.Second)
		copySlowly(t, f.directory, backup)
		require.NoError(t, f.getHolds().Release(t.Context(), "backup"))
		stop()
		group.Wait()

		f.collect(t, withSweep(immediately))
		require.Equal(t, len(numbers), f.countKeys(t, object.Prefix))
		loaded := f.load(dumped, backup)
		for index, number := range numbers {
			f.requireData(t, versions[index], number)
			restored, err := loaded.read(t.Context(), number)
			require.NoError(t, err)
			require.True(t, earliest[index] <= restored && restored < versions[index], "version %s is not from %s up to %s", restored, earliest[index], versions[index])
		}
	})
}

func TestSweepNeedsConsentAfterAPartitionRestartsEmpty(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createFile(t, "lost", "first")
		f.addPartitions(3)
		time.Sleep(5 * time.Second)
		partitions := f.listPartitions()
		var names []string
		for _, server := range f.Servers() {
			server.Kill()
			f.AddServer()
			names = append(names, server.Name)
		}
		time.Sleep(15 * time.Second)
		for _, partition := range partitions {
			_, err := f.Admin.RecoverPartition(t.Context(), fileSystemName, partition.ID, admin.RecoveryOptions{AcceptDataLoss: true, ErasedServers: names})
			require.NoError(t, err)
		}
		time.Sleep(10 * time.Second)
		_, err := Collect(t.Context(), f.store, withSweep(immediately))
		require.ErrorIs(t, err, ErrLostContents)
		require.EqualValues(t, 1, f.collect(t, sweepOfLostContents).DeletedObjectCount)
	})
}
