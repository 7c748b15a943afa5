package store

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func FuzzRecovery(f *testing.F) {
	encode := func(kind byte, firstIndex uint64) []byte {
		record, _ := encodeEntries(nil, kind, entriesHeader{1, 1, HardState{1, 0, 1}, firstIndex}, []*raftpb.Entry{newEntry(0, 1, "a"), newEntry(0, 1, "")}, nil)
		return record
	}
	checkpoint := &pb.StoredCheckpoint{Index: 1, Term: 1, Group: &pb.GroupDescriptor{GroupId: 1}}
	state := encodeStoreRecord(&pb.StoreRecord{Replica: &pb.StoredReplica{ReplicaId: 1, Commit: 1, Checkpoint: checkpoint}})
	f.Add(state, encode(recordAppend, 2), encode(recordAppend, 3))
	f.Add(encode(recordAppend, 4), encode(recordCopy, 2), state)
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		s := newStore(newTestConfig(nil))
		recovered := newRecovery(s)
		for _, record := range [][]byte{first, second, third} {
			if err := recovered.applyRecord(1<<32, record); err != nil {
				require.True(t, errors.Is(err, ErrDamaged) || errors.Is(err, ErrNewerFormat), err)
				return
			}
		}
		for groupID, replica := range recovered.replicas {
			if r, err := replica.build(s, groupID); err == nil {
				term, err := r.Term(r.Checkpoint().Index)
				require.NoError(t, err)
				require.Equal(t, r.Checkpoint().Term, term)
			}
		}
	})
}

func FuzzCheckpointReader(f *testing.F) {
	const payload = "payload"
	d := memorydisk.New(1)
	file, err := d.Create("/file")
	require.NoError(f, err)
	writer := &checkpointWriter{file: file, fileID: 1}
	require.NoError(f, writer.writeFile(&pb.StoredCheckpoint{Index: 1}, func(w io.Writer) error {
		_, err := io.WriteString(w, payload)
		return err
	}))
	valid, err := disk.ReadFile(d, "/file", nil)
	require.NoError(f, err)
	for size := range len(valid) + 1 {
		f.Add(valid[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		d := memorydisk.New(1)
		require.NoError(t, disk.ReplaceFile(d, "/file", data))
		file, err := d.Open("/file")
		require.NoError(t, err)
		reader := &checkpointReader{file: file, fileID: 1, fail: func(err error) error { return err }}
		var actual []byte
		if err = reader.readHeader(); err == nil {
			actual, err = io.ReadAll(reader)
		}
		if bytes.HasPrefix(data, valid) {
			require.NoError(t, err)
			require.Equal(t, payload, string(actual))
		} else {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}

func FuzzDecodeIdentity(f *testing.F) {
	f.Add(encodeIdentity(identity{FormatVersion: formatVersion, StoreID: 1, Role: "server"}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if id, err := decodeIdentity(data); err == nil {
			decoded, err := decodeIdentity(encodeIdentity(id))
			require.NoError(t, err)
			require.Equal(t, id, decoded)
		}
	})
}
