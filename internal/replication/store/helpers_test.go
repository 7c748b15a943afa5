package store

import (
	"fmt"
	"io"
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const testDirectory = "/data"

func newTestConfig(fileSystem disk.FileSystem) Config {
	return Config{
		FileSystem: fileSystem,
		Directory:  testDirectory,
		Role:       "server",
		Tuning:     Tuning{SegmentBytes: 8 << 10, CheckpointLogBytes: 16 << 10, MaxLiveLogBytes: 64 << 10},
	}
}

func openStore(t testing.TB, config Config) *Store {
	t.Helper()
	s, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func newDescriptor(groupID, version uint64) *pb.GroupDescriptor {
	return &pb.GroupDescriptor{GroupId: groupID, ConfigurationVersion: version, Members: []*pb.GroupMember{
		{ReplicaId: 1, StoreId: 11, Address: "a:1"},
		{ReplicaId: 2, StoreId: 12, Address: "b:1", IsLearner: true},
	}}
}

func newSpec(groupID, replicaID uint64) ReplicaSpec {
	return ReplicaSpec{ReplicaID: replicaID, Descriptor: newDescriptor(groupID, 1), Index: 1, Term: 1}
}

func createReplica(t testing.TB, s *Store, groupID uint64) *Replica {
	t.Helper()
	replicas, err := s.CreateReplicas([]ReplicaSpec{newSpec(groupID, 1)})
	require.NoError(t, err)
	return replicas[0]
}

func newEntry(index, term uint64, data string) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryNormal.Enum(), Data: []byte(data)}
}

func getEntryData(index uint64) string { return strings.Repeat(fmt.Sprintf("%09d,", index), 20) }

// queueEntries appends count committed entries in term 1, and returns the last index.
func queueEntries(r *Replica, count int, done func()) uint64 {
	lastIndex, _ := r.LastIndex()
	var entries []*raftpb.Entry
	for range count {
		lastIndex++
		entries = append(entries, newEntry(lastIndex, 1, getEntryData(lastIndex)))
	}
	r.Append(HardState{Term: 1, Commit: lastIndex}, entries, done)
	return lastIndex
}

// appendEntries is queueEntries, and then waits for the sync and empties the cache.
func appendEntries(t testing.TB, r *Replica, count int) uint64 {
	t.Helper()
	lastIndex := queueEntries(r, count, nil)
	require.NoError(t, r.store.log.Flush())
	r.ReleaseEntries(lastIndex, 0)
	return lastIndex
}

func requireEntries(t testing.TB, r *Replica, firstIndex, lastIndex uint64) {
	t.Helper()
	entries, err := r.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, int(lastIndex+1-firstIndex))
	for i, entry := range entries {
		require.Equal(t, firstIndex+uint64(i), entry.GetIndex())
		require.Equal(t, getEntryData(entry.GetIndex()), string(entry.GetData()))
	}
}

func writeCheckpoint(r *Replica, index, term uint64, payload string) (*CheckpointFile, error) {
	return r.WriteCheckpoint(Checkpoint{Index: index, Term: term, Descriptor: r.Descriptor()}, func(w io.Writer) error {
		_, err := io.WriteString(w, payload)
		return err
	})
}

func commitCheckpoint(t testing.TB, r *Replica, index uint64, payload string) {
	t.Helper()
	file, err := writeCheckpoint(r, index, 1, payload)
	require.NoError(t, err)
	require.NoError(t, r.CommitCheckpoint(file))
	require.NoError(t, r.store.log.Flush())
}

func readCheckpoint(r *Replica) (string, error) {
	_, reader, err := r.OpenCheckpoint()
	if reader == nil {
		return "", err
	}
	defer reader.Close()
	payload, err := io.ReadAll(reader)
	return string(payload), err
}

func listFiles(t testing.TB, fileSystem disk.FileSystem, directory string) (paths []string) {
	t.Helper()
	directory = filepath.Join(testDirectory, storeDirectory, directory)
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		paths = append(paths, filepath.Join(directory, name))
	}
	return paths
}

func flipByte(t testing.TB, fileSystem disk.FileSystem, path string, offset int64) {
	t.Helper()
	data, err := disk.ReadFile(fileSystem, path, nil)
	require.NoError(t, err)
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{data[offset] ^ 1}, offset)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}
