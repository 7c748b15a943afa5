package store

import (
	"io"
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/testing/tmpfs"
)

func newBenchmarkConfig(b *testing.B) Config {
	return Config{FileSystem: disk.System{CounterDirectory: tmpfs.MakeDirectory(b)}, Directory: b.TempDir()}
}

func createReplicas(b *testing.B, s *Store, count uint64) []*Replica {
	var specs []ReplicaSpec
	for groupID := range count {
		specs = append(specs, newSpec(groupID, 1))
	}
	replicas, err := s.CreateReplicas(specs)
	require.NoError(b, err)
	return replicas
}

// BenchmarkAppend measures the bookkeeping for one 200-byte entry, with syncs shared by many.
func BenchmarkAppend(b *testing.B) {
	s := openStore(b, newBenchmarkConfig(b))
	r, entries, done := createReplica(b, s, 1), []*raftpb.Entry{newEntry(1, 1, getEntryData(1))}, func() {}
	b.ReportAllocs()
	for index := entries[0].Index; b.Loop(); {
		*index++
		r.Append(HardState{Term: 1, Commit: *index - 1}, entries, done)
		if *index%1024 == 0 {
			require.NoError(b, s.log.Flush())
			r.ReleaseEntries(*index, 0)
		}
	}
}

// BenchmarkRestart opens a store and reads 1 GiB of checkpoints and the longest default log.
func BenchmarkRestart(b *testing.B) {
	const groupCount = 256
	config := newBenchmarkConfig(b)
	s := openStore(b, config)
	replicas, payload := createReplicas(b, s, groupCount), string(make([]byte, 1<<30/groupCount))
	for _, r := range replicas {
		commitCheckpoint(b, r, queueEntries(r, 1, nil), payload)
	}
	for range s.config.MaxLiveLogBytes / groupCount / int64(len(getEntryData(1))+entryOverhead) {
		for _, r := range replicas {
			r.ReleaseEntries(queueEntries(r, 1, nil), 0)
		}
		require.NoError(b, s.log.Flush())
	}
	require.NoError(b, s.Close())
	for b.Loop() {
		s, err := Open(config)
		require.NoError(b, err)
		var loaders errgroup.Group
		loaders.SetLimit(runtime.GOMAXPROCS(0))
		for _, r := range s.Replicas() {
			loaders.Go(func() error {
				checkpoint, reader, err := r.OpenCheckpoint()
				if err != nil {
					return err
				}
				defer reader.Close()
				if _, err := io.Copy(io.Discard, reader); err != nil {
					return err
				}
				lastIndex, _ := r.LastIndex()
				_, err = r.Entries(checkpoint.Index+1, lastIndex+1, math.MaxUint64)
				return err
			})
		}
		require.NoError(b, loaders.Wait())
		require.NoError(b, s.Close())
	}
}

// BenchmarkOpenIdleReplicas opens a store of 50,000 replicas, and reports their heap size.
func BenchmarkOpenIdleReplicas(b *testing.B) {
	const groupCount = 50000
	getHeapBytes := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	config := newBenchmarkConfig(b)
	s := openStore(b, config)
	createReplicas(b, s, groupCount)
	require.NoError(b, s.Close())
	for b.Loop() {
		s, err := Open(config)
		require.NoError(b, err)
		require.NoError(b, s.Close())
	}
	initialHeapBytes := getHeapBytes()
	openStore(b, config)
	b.ReportMetric((getHeapBytes()-initialHeapBytes)/groupCount, "heap-B/replica")
}
