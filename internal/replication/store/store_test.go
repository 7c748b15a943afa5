package store

import (
	"bytes"
	"io"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/tmpfs"
)

func TestIdentity(t *testing.T) {
	config := newTestConfig(disk.System{CounterDirectory: tmpfs.MakeDirectory(t)})
	config.Directory = filepath.Join(t.TempDir(), "new")
	first := openStore(t, config)
	require.True(t, first.IsNew())
	require.NoError(t, first.SetClusterID(5))
	_, err := Open(config)
	require.ErrorIs(t, err, ErrInUse)
	require.NoError(t, first.Close())

	second := openStore(t, config)
	require.False(t, second.IsNew())
	require.True(t, second.HasCounter())
	require.Equal(t, first.StoreID(), second.StoreID())
	require.NoError(t, second.SetClusterID(5))
	require.ErrorIs(t, second.SetClusterID(6), ErrOtherCluster)
	require.NoError(t, second.Close())

	config.Role = "manager"
	_, err = Open(config)
	require.ErrorIs(t, err, ErrOtherRole)

	require.NoError(t, disk.ReplaceFile(config.FileSystem, second.getPath(storeDirectory, identityFile), []byte(`{"format_version":2}`)))
	_, err = Open(config)
	require.ErrorIs(t, err, ErrNewerFormat)
	require.False(t, NeedsQuarantine(err))
}

func TestCreateReplicasUsesOneSync(t *testing.T) {
	d := memorydisk.New(1)
	config := newTestConfig(d)
	config.Tuning = Tuning{}
	s := openStore(t, config)
	var specs []ReplicaSpec
	for groupID := range uint64(500) {
		specs = append(specs, newSpec(groupID, 1))
	}
	initialSyncCount := d.SyncCount()
	_, err := s.CreateReplicas(specs)
	require.NoError(t, err)
	require.Equal(t, 1, d.SyncCount()-initialSyncCount)
	require.Len(t, openStore(t, newTestConfig(d.Crash())).Replicas(), len(specs))
}

func TestReplicaIDsOnlyIncrease(t *testing.T) {
	d := memorydisk.New(1)
	s := openStore(t, newTestConfig(d))
	create := func(replicaID uint64) *Replica {
		replicas, err := s.CreateReplicas([]ReplicaSpec{newSpec(1, replicaID)})
		require.NoError(t, err)
		return replicas[0]
	}
	older := create(3)
	require.Same(t, older, create(3))
	require.Nil(t, create(2))
	newer := create(4)
	queueEntries(older, 1, func() { t.Error("a write to a deleted replica was acknowledged") })
	require.NoError(t, s.DeleteReplica(1, 3))
	require.Same(t, newer, s.GetReplica(1))
	require.NoError(t, s.DeleteReplica(1, 5))

	s = openStore(t, newTestConfig(d.Crash()))
	require.Empty(t, s.Replicas())
	require.True(t, s.IsDeleted(1, 4))
	require.Nil(t, create(5))
	require.NotNil(t, create(6))
}

func TestDamageIsQuarantined(t *testing.T) {
	original := memorydisk.New(1)
	s := openStore(t, newTestConfig(original))
	r := createReplica(t, s, 7)
	commitCheckpoint(t, r, appendEntries(t, r, 5), "payload")
	appendEntries(t, r, 5)
	require.NoError(t, s.Close())
	checkpointPath, segmentPath := listFiles(t, original, checkpointDirectory)[0], listFiles(t, original, walDirectory)[0]

	for name, damage := range map[string]func(d disk.FileSystem){
		"identity":           func(d disk.FileSystem) { flipByte(t, d, s.getPath(storeDirectory, identityFile), 40) },
		"missing identity":   func(d disk.FileSystem) { require.NoError(t, d.RemoveAll(s.getPath(storeDirectory, identityFile))) },
		"WAL":                func(d disk.FileSystem) { flipByte(t, d, segmentPath, 500) },
		"missing WAL":        func(d disk.FileSystem) { require.NoError(t, d.RemoveAll(filepath.Dir(segmentPath))) },
		"checkpoint":         func(d disk.FileSystem) { flipByte(t, d, checkpointPath, int64(r.checkpoint.FileSize)-20) },
		"missing checkpoint": func(d disk.FileSystem) { require.NoError(t, d.RemoveAll(checkpointPath)) },
	} {
		t.Run(name, func(t *testing.T) {
			config := newTestConfig(original.Clone())
			damage(config.FileSystem)
			damaged, err := Open(config)
			if err == nil {
				_, err = readCheckpoint(damaged.GetReplica(7))
				require.Equal(t, err, damaged.Err())
				require.NoError(t, damaged.Close())
			}
			require.ErrorIs(t, err, ErrDamaged)
			report, err := Quarantine(config, err)
			require.NoError(t, err)
			require.Equal(t, []uint64{7}, report.GroupIDs)

			replacement := openStore(t, config)
			require.NotEqual(t, s.StoreID(), replacement.StoreID())
			require.Empty(t, replacement.Replicas())
			reports, err := replacement.ListQuarantined()
			require.NoError(t, err)
			require.Equal(t, []QuarantinedStore{report}, reports)
			require.NoError(t, replacement.DeleteQuarantined(report.StoreID))
			names, err := config.FileSystem.List(replacement.getPath(quarantineDirectory))
			require.NoError(t, err)
			require.Empty(t, names)
		})
	}
}

func TestDamagedEntryFailsTheRunningStore(t *testing.T) {
	d := memorydisk.New(1)
	s := openStore(t, newTestConfig(d))
	r := createReplica(t, s, 1)
	lastIndex := appendEntries(t, r, 5)
	flipByte(t, d, listFiles(t, d, walDirectory)[0], int64(uint32(r.log.references[2].position))+5)
	_, err := r.Entries(2, lastIndex+1, 1<<20)
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorIs(t, s.Err(), ErrDamaged)
}

func TestFullDiskFailsOnlyTheCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		s := openStore(t, newTestConfig(d))
		r := createReplica(t, s, 1)
		lastIndex := appendEntries(t, r, 5)
		d.SetCapacity(d.UsedBytes() + 100)
		_, err := writeCheckpoint(r, lastIndex, 1, getEntryData(1))
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.Empty(t, listFiles(t, d, checkpointDirectory))

		queueEntries(r, 100, func() { t.Error("a write that does not fit was acknowledged") })
		time.Sleep(time.Minute)
		require.NoError(t, s.Err())
		require.NoError(t, s.Close())
		requireEntries(t, openStore(t, newTestConfig(d.Crash())).GetReplica(1), 2, lastIndex)
	})
}

func TestCheckpointStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := memorydisk.New(1)
		r := createReplica(t, openStore(t, newTestConfig(d)), 1)
		for _, size := range []int{0, 1, checkpointBlockSize, 3*checkpointBlockSize + 1} {
			payload := bytes.Repeat([]byte("payload"), size)[:size]
			commitCheckpoint(t, r, appendEntries(t, r, 1), string(payload))
			_, reader, err := r.OpenCheckpoint()
			require.NoError(t, err)
			obsolete, err := writeCheckpoint(r, r.Checkpoint().Index, 1, "obsolete")
			require.NoError(t, err)
			commitCheckpoint(t, r, appendEntries(t, r, 1), "replacement")
			require.ErrorIs(t, r.CommitCheckpoint(obsolete), ErrCheckpointObsolete)
			synctest.Wait()
			require.Len(t, listFiles(t, d, checkpointDirectory), 1)
			actual, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, payload, actual)
			require.NoError(t, reader.Close())
		}
	})
}
