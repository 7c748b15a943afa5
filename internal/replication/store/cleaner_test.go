package store

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
)

// startCheckpointer checkpoints the replicas that the policy chooses, until the store closes.
func startCheckpointer(t *testing.T, s *Store, payload string) {
	go func() {
		for {
			r, err := s.NextCheckpoint(t.Context())
			if err != nil {
				return
			}
			state, _, _ := r.InitialState()
			if file, err := writeCheckpoint(r, state.GetCommit(), 1, payload); err == nil {
				_ = r.CommitCheckpoint(file)
			}
		}
	}()
}

func TestDiskUseLevelsOffWhileIdleStateSurvives(t *testing.T) {
	// One busy group passes its own threshold. Thirty pass the limit on their sum first.
	for _, busyCount := range []uint64{1, 30} {
		synctest.Test(t, func(t *testing.T) {
			d := memorydisk.New(1)
			s := openStore(t, newTestConfig(d))
			startCheckpointer(t, s, "state")
			idleLastIndex := appendEntries(t, createReplica(t, s, 100), 3)
			require.NoError(t, s.PutMetadata("key", []byte("value")))
			require.NoError(t, s.DeleteReplica(101, 9))
			s.ObserveSequence(55, 1<<30)

			for i := range uint64(3000) {
				appendEntries(t, createReplica(t, s, i%busyCount), 4)
				time.Sleep(time.Millisecond)
				require.Less(t, d.UsedBytes(), int64(200<<10))
			}

			s = openStore(t, newTestConfig(d.Crash()))
			requireEntries(t, s.GetReplica(100), 2, idleLastIndex)
			value, _ := s.GetMetadata("key")
			require.Equal(t, "value", string(value))
			require.True(t, s.IsDeleted(101, 9))
			require.EqualValues(t, 1<<30, s.GetTestimony(55).Highest)
		})
	}
}

func TestDeletedReplicaFreesItsSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		s := openStore(t, newTestConfig(d))
		r := createReplica(t, s, 1)
		commitCheckpoint(t, r, appendEntries(t, r, 1), strings.Repeat("s", 1<<20))
		for range 500 {
			appendEntries(t, r, 10)
		}
		require.Greater(t, d.UsedBytes(), int64(2<<20))
		require.NoError(t, s.DeleteReplica(1, 1))
		synctest.Wait()
		require.Less(t, d.UsedBytes(), int64(64<<10))
	})
}

func TestRetainedEntriesOutliveCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, newTestConfig(memorydisk.New(1)))
		r, busy := createReplica(t, s, 1), createReplica(t, s, 2)
		cycleSegments := func() {
			for range 100 {
				commitCheckpoint(t, busy, appendEntries(t, busy, 10), "")
			}
			synctest.Wait()
		}
		lastIndex := appendEntries(t, r, 20)
		r.RetainEntries(10)
		commitCheckpoint(t, r, lastIndex, "")
		cycleSegments()
		requireEntries(t, r, 11, lastIndex)
		_, err := r.Entries(10, 11, 1)
		require.ErrorIs(t, err, raft.ErrCompacted)

		r.RetainEntries(0)
		cycleSegments()
		firstIndex, _ := r.FirstIndex()
		require.Equal(t, lastIndex+1, firstIndex)
	})
}

func TestRetainedEntriesAreBoundedByTheCheckpointSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(memorydisk.New(1))
		s := openStore(t, config)
		r, payload := createReplica(t, s, 1), strings.Repeat("x", int(config.MaxLiveLogBytes))
		growLog := func(size int64) (firstIndex uint64) {
			for appendedBytes := int64(0); appendedBytes < size; {
				lastIndex := appendEntries(t, r, 50)
				appendedBytes += r.getUsage().replayBytes
				commitCheckpoint(t, r, lastIndex, payload)
			}
			synctest.Wait()
			firstIndex, _ = r.FirstIndex()
			return firstIndex
		}
		commitCheckpoint(t, r, appendEntries(t, r, 10), payload)
		r.RetainEntries(10)
		require.LessOrEqual(t, growLog(3*config.MaxLiveLogBytes), uint64(11))
		require.Greater(t, growLog(3*config.MaxLiveLogBytes), uint64(11))
	})
}

func TestFullDiskDropsRetainedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		config := newTestConfig(d)
		s := openStore(t, config)
		r, payload := createReplica(t, s, 1), strings.Repeat("x", 4*int(config.MaxLiveLogBytes))
		commitCheckpoint(t, r, appendEntries(t, r, 10), payload)
		r.RetainEntries(10)
		commitCheckpoint(t, r, appendEntries(t, r, 1000), payload)
		synctest.Wait()
		d.SetCapacity(d.UsedBytes())
		queueEntries(r, 200, nil)
		time.Sleep(time.Second)
		defer d.SetCapacity(0)
		firstIndex, _ := r.FirstIndex()
		require.Greater(t, firstIndex, uint64(11))
	})
}

func TestSnapshotDuringCopyDoesNotReviveEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		s := openStore(t, newTestConfig(d))
		r := createReplica(t, s, 1)
		appendEntries(t, r, 10)
		file, err := writeCheckpoint(r, 5, 2, "snapshot")
		require.NoError(t, err)
		install := sync.OnceFunc(func() { require.NoError(t, r.InstallCheckpoint(file, HardState{Term: 2}, nil)) })
		d.SetFault(func(operation memorydisk.Operation, _ string) error {
			if operation == memorydisk.OperationRead {
				install()
			}
			return nil
		})
		require.NoError(t, r.evacuateSegment(1, s.log.NewReadCache()))
		require.NoError(t, s.log.Flush())

		lastIndex, _ := openStore(t, newTestConfig(d.Crash())).GetReplica(1).LastIndex()
		require.EqualValues(t, 5, lastIndex)
	})
}

func TestCleanerReadsScatteredEntriesInFewCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		config := newTestConfig(d)
		config.Tuning = Tuning{SegmentBytes: 1 << 20}
		s := openStore(t, config)
		var readCount atomic.Int64
		d.SetFault(func(operation memorydisk.Operation, _ string) error {
			if operation == memorydisk.OperationRead {
				readCount.Add(1)
			}
			return nil
		})
		quiet, busy := createReplica(t, s, 1), createReplica(t, s, 2)
		var lastIndex uint64
		for segment := uint32(0); segment < 4; segment, _ = s.log.GetExtent() {
			lastIndex = appendEntries(t, quiet, 1)
			commitCheckpoint(t, busy, appendEntries(t, busy, 100), "")
			synctest.Wait()
		}
		require.Greater(t, lastIndex, uint64(100))
		require.LessOrEqual(t, readCount.Load(), int64(1+2+4), "one for each 256 KiB of three segments")
		requireEntries(t, openStore(t, newTestConfig(d.Crash())).GetReplica(1), 2, lastIndex)
	})
}

func TestCacheIsBounded(t *testing.T) {
	config := newTestConfig(memorydisk.New(1))
	config.Tuning = Tuning{}
	s := openStore(t, config)
	r := createReplica(t, s, 1)
	var lastIndex uint64
	for range 200 {
		lastIndex = queueEntries(r, 100, nil)
		require.NoError(t, s.log.Flush())
		require.LessOrEqual(t, r.log.cacheBytes, int64(maxCacheBytes))
	}
	require.Less(t, len(r.log.cache), len(r.log.references))
	requireEntries(t, r, 2, lastIndex)
	for maxSize, expectedCount := range map[uint64]int{0: 1, 500: 2} {
		entries, err := r.Entries(2, lastIndex, maxSize)
		require.NoError(t, err)
		require.Len(t, entries, expectedCount)
	}
	r.ReleaseEntries(lastIndex, 0)
	require.Nil(t, r.log.cache)
	require.Zero(t, r.log.cacheBytes)
}

func TestSkippedReplicaIsOfferedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, newTestConfig(memorydisk.New(1)))
		r := createReplica(t, s, 1)
		appendEntries(t, r, 100)
		start := time.Now()
		for i := range 3 {
			offered, err := s.NextCheckpoint(t.Context())
			require.NoError(t, err)
			require.Same(t, r, offered)
			require.Equal(t, time.Duration(i)*reofferDelay, time.Since(start))
		}
	})
}

func TestLackOfDescriptorsDoesNotFailTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		s := openStore(t, newTestConfig(d))
		startCheckpointer(t, s, "state")
		idle := createReplica(t, s, 100)
		lastIndex := appendEntries(t, idle, 3)
		d.SetFault(func(operation memorydisk.Operation, path string) error {
			if operation == memorydisk.OperationOpen && strings.HasSuffix(path, "0000000001.wal") {
				return syscall.EMFILE
			}
			return nil
		})
		_, err := idle.Entries(2, lastIndex+1, 1<<20)
		require.ErrorIs(t, err, syscall.EMFILE)
		require.NoError(t, s.Err())
		for range 500 { // The cleaner has to copy the idle replica's entries.
			appendEntries(t, createReplica(t, s, 1), 4)
			time.Sleep(time.Millisecond)
		}
		require.Greater(t, d.UsedBytes(), int64(200<<10))

		d.SetFault(nil)
		time.Sleep(2 * cleanerRetryDelay)
		require.Less(t, d.UsedBytes(), int64(200<<10))
		requireEntries(t, idle, 2, lastIndex)
	})
}

func TestUnappliedEntriesStayInMemory(t *testing.T) {
	config := newTestConfig(memorydisk.New(1))
	config.Tuning = Tuning{}
	s := openStore(t, config)
	r := createReplica(t, s, 1)
	r.ReleaseEntries(appendEntries(t, r, 10), 0)
	require.NoError(t, r.LoadUnappliedEntries(5))
	var lastIndex uint64
	for r.log.cacheBytes <= maxCacheBytes+1<<20 && lastIndex < 50_000 {
		lastIndex = queueEntries(r, 100, nil)
		require.NoError(t, s.log.Flush())
	}
	entries, err := r.GetEntriesFromMemory(6, lastIndex+1, 1<<30)
	require.NoError(t, err)
	require.Len(t, entries, int(lastIndex-5))
	entries, err = r.GetEntriesFromMemory(5, lastIndex+1, 1<<30)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// Each entry leaves almost half of its segment unused, and so does its copy.
func TestCleanerStopsWithEntriesOfHalfASegment(t *testing.T) {
	const segmentBytes, entryCount = 128 << 10, 40
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		d.SetSyncLatency(time.Millisecond)
		config := newTestConfig(d)
		config.Tuning = Tuning{SegmentBytes: segmentBytes}
		s := openStore(t, config)
		r, data := createReplica(t, s, 1), strings.Repeat("e", segmentBytes/2)
		for index := uint64(2); index < 2+entryCount; index++ {
			r.Append(HardState{Term: 1, Commit: index}, []*raftpb.Entry{newEntry(index, 1, data)}, nil)
			require.NoError(t, s.log.Flush())
		}
		for range 2 { // A restart loses the sizes of the unused parts.
			time.Sleep(time.Second)
			end := s.log.DurableEnd()
			time.Sleep(time.Second)
			require.Equal(t, end, s.log.DurableEnd(), "the idle store still writes")
			require.Less(t, s.GetDiskBytes(), int64(2*entryCount*segmentBytes))
			require.NoError(t, s.Close())
			s = openStore(t, config)
			signal(s.wakeUpCleaner)
		}
	})
}
