package store

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
)

func TestFullDiskReusesSegmentsThatACheckpointCovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := memorydisk.New(1)
		s := openStore(t, newTestConfig(device))
		r := createReplica(t, s, 1)
		var checkpointIndex, lastIndex uint64
		for s.log.DurableEnd().Segment() < slackSegments {
			checkpointIndex = appendEntries(t, r, 1)
		}
		commitCheckpoint(t, r, checkpointIndex, "state")
		synctest.Wait()
		device.SetCapacity(device.UsedBytes())
		for s.log.DurableEnd().Segment() < slackSegments+2 {
			lastIndex = queueEntries(r, 1, nil)
			time.Sleep(time.Second)
			require.Zero(t, s.GetSyncStall(), "the WAL is stalled in segment %d", s.log.DurableEnd().Segment())
		}
		require.NoError(t, s.Close())
		requireEntries(t, openStore(t, newTestConfig(device)).GetReplica(1), checkpointIndex+1, lastIndex)
	})
}

func TestFullDiskDeletesAReplicaAfterFreeingItsCheckpoint(t *testing.T) {
	freeCheckpointOnFullDisk(t, func(*Store) {})
}

func TestFullDiskFreesACheckpointWhoseTombstoneWaits(t *testing.T) {
	freeCheckpointOnFullDisk(t, func(s *Store) {
		go func() { assert.NoError(t, s.DeleteReplica(1, 1)) }()
	})
}

func freeCheckpointOnFullDisk(t *testing.T, afterStall func(*Store)) {
	synctest.Test(t, func(t *testing.T) {
		device := memorydisk.New(1)
		s := openStore(t, newTestConfig(device))
		r := createReplica(t, s, 1)
		commitCheckpoint(t, r, appendEntries(t, r, 1), strings.Repeat("x", 1<<20))
		device.SetCapacity(device.UsedBytes())
		for s.GetSyncStall() == 0 {
			queueEntries(r, 1, nil)
			time.Sleep(time.Millisecond)
		}
		afterStall(s)
		time.Sleep(time.Minute)
		require.True(t, s.IsWaitingForSpace())
		require.NoError(t, s.FreeCheckpoint(1, 1))
		time.Sleep(time.Minute)
		require.Zero(t, s.GetSyncStall())
		require.NoError(t, s.DeleteReplica(1, 1))
	})
}
