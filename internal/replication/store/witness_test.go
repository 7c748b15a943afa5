package store

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/tmpfs"
)

func TestCounterCoversEveryAcknowledgement(t *testing.T) {
	d := memorydisk.New(1)
	r := createReplica(t, openStore(t, newTestConfig(d)), 1)
	backup, restored := d.Clone(), make(chan *memorydisk.Disk)
	queueEntries(r, 1, func() { restored <- d.RollBack(backup) })
	_, err := Open(newTestConfig(<-restored))
	require.ErrorIs(t, err, ErrOldDisk)
}

func TestUnverifiedRunLeavesNoTrace(t *testing.T) {
	d := memorydisk.New(1)
	createReplica(t, openStore(t, newTestConfig(d)), 1)
	config := newTestConfig(d.Crash())
	config.AwaitsWitnesses = true
	for range 2 {
		s := openStore(t, config)
		require.False(t, s.HasCounter())
		require.EqualValues(t, 1, getFrameSequence(s.StartSequence()))
		s.ObserveSequence(5, 1<<20)
		require.NoError(t, s.Close())
	}
}

func TestWitnessSeparatesRuns(t *testing.T) {
	witness := openStore(t, newTestConfig(memorydisk.New(1)))
	sequence := func(frame, run uint64) uint64 { return frame<<runBits | run }
	witness.ObserveSequence(5, sequence(20, 1))
	require.False(t, witness.IsPeerDiskOld(5, sequence(10, 1)), "a second connection of the same run")
	require.False(t, witness.IsPeerDiskOld(5, sequence(20, 2)), "a normal restart")
	require.True(t, witness.IsPeerDiskOld(5, sequence(10, 2)), "a rollback to the previous start")
	for _, frame := range []uint64{15, 30, 40} {
		witness.ObserveSequence(5, sequence(frame, 2))
		require.True(t, witness.IsPeerDiskOld(5, sequence(10, 2)), "the rolled-back store has reached frame %d", frame)
	}
}

func TestIdleWitnessesStopWriting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		first, second := openStore(t, newTestConfig(d)), openStore(t, newTestConfig(memorydisk.New(2)))
		createReplica(t, second, 1)
		initialSyncCount := d.SyncCount()
		for range 600 {
			first.ObserveSequence(second.StoreID(), second.SyncedSequence())
			second.ObserveSequence(first.StoreID(), first.SyncedSequence())
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, 1, d.SyncCount()-initialSyncCount)
		restarted := openStore(t, newTestConfig(d.Crash()))
		require.Equal(t, second.SyncedSequence(), restarted.GetTestimony(second.StoreID()).Highest)
	})
}

func TestWitnessedSequencesKeepTheWALBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(memorydisk.New(1))
		config.SegmentBytes = 4096
		s := openStore(t, config)
		for frame := range uint64(3000) {
			s.ObserveSequence(5, frame<<runBits|1)
			time.Sleep(2 * witnessSaveDelay)
		}
		require.Less(t, s.GetDiskBytes(), 10*config.SegmentBytes)
	})
}

func TestCounterOfAFormerPathDoesNotVouchForItsCopy(t *testing.T) {
	fileSystem, formerPath, newPath := disk.System{CounterDirectory: tmpfs.MakeDirectory(t)}, t.TempDir(), t.TempDir()
	runStore := func(directory string) (isTrusted bool) {
		s := openStore(t, Config{FileSystem: fileSystem, Directory: directory, AwaitsWitnesses: true})
		isTrusted = s.HasCounter() || !s.NeedsCatchUp()
		s.MarkVerified()
		s.MarkCaughtUp()
		require.NoError(t, s.PutMetadata("key", nil))
		require.NoError(t, s.Close())
		return isTrusted
	}
	runStore(formerPath)
	require.NoError(t, os.CopyFS(newPath, os.DirFS(formerPath)))
	require.False(t, runStore(newPath))
	require.True(t, runStore(newPath))
	require.False(t, runStore(formerPath))
}
