package store

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestCatchUpLimitLastsForOneBoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := memorydisk.New(1)
		createReplica(t, openStore(t, newTestConfig(device)), 1)
		restartStore := func(next *memorydisk.Disk, expected ...bool) *Store {
			device = next
			config := newTestConfig(device)
			config.AwaitsWitnesses = true
			s := openStore(t, config)
			require.Equal(t, expected, []bool{s.NeedsGroupCatchUp(1), s.NeedsGroupCatchUp(2), s.NeedsGroupCatchUp(3)})
			return s
		}
		s := restartStore(device.Crash(), true, true, true)
		s.MarkVerified()
		s.LimitCatchUp([]uint64{3, 2})
		s.LimitCatchUp([]uint64{1, 2})
		require.NoError(t, s.Flush())
		restartStore(device.Kill(), false, true, false).MarkVerified()

		s = restartStore(device.Crash(), true, true, true)
		device.SetStalled(true) // The process ends before its first write.
		s.MarkVerified()
		s = restartStore(device.Kill(), true, true, true)
		s.MarkVerified()
		require.NoError(t, s.Flush())
		require.True(t, restartStore(device.Kill(), true, true, true).HasCounter())
	})
}

func TestCatchUpEndsOnlyAfterEarlierWritesAreDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := memorydisk.New(1)
		createReplica(t, openStore(t, newTestConfig(device)), 1)
		device = device.Crash()
		config := newTestConfig(device)
		config.AwaitsWitnesses = true
		s := openStore(t, config)
		s.MarkVerified()
		require.NoError(t, s.Flush())
		device.SetStalled(true)
		s.GetReplica(1).Append(HardState{Term: 9, Vote: 1}, nil, nil)
		s.LimitCatchUp(nil)
		synctest.Wait()
		require.True(t, s.NeedsCatchUp())
		device.SetStalled(false)
		synctest.Wait()
		require.False(t, s.NeedsCatchUp())
	})
}

func TestClaimIsResumedOnlyInItsBoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := memorydisk.New(1)
		s := openStore(t, newTestConfig(device))
		createReplica(t, s, 1)
		restartStore := func(next *memorydisk.Disk) *pb.CleanShutdown {
			device = next
			config := newTestConfig(device)
			config.AwaitsWitnesses = true
			s = openStore(t, config)
			record, _ := s.GetCleanShutdown()
			return record
		}
		startFromCleanShutdown := func(isClaimResumable bool, restart func(*memorydisk.Disk) *memorydisk.Disk) (claimID uint64) {
			s.MarkVerified()
			s.MarkCaughtUp()
			require.NoError(t, errors.Join(s.RecordCleanShutdown(1, isClaimResumable), s.Flush()))
			claimID = restartStore(restart(device)).ClaimId
			s.MarkVerified()
			require.NoError(t, s.Flush())
			return claimID
		}
		claimID := startFromCleanShutdown(true, (*memorydisk.Disk).Kill)
		require.NotZero(t, claimID)
		require.Equal(t, claimID, restartStore(device.Kill()).GetClaimId())
		require.True(t, s.NeedsCatchUp())
		s.MarkVerified()
		s.MarkCaughtUp()
		require.Nil(t, restartStore(device.Kill()), "the store has caught up")
		require.False(t, s.NeedsCatchUp())

		require.NotEqual(t, claimID, startFromCleanShutdown(true, (*memorydisk.Disk).Kill))
		require.Nil(t, restartStore(device.Crash()), "after a reboot")
		device.SetStalled(true) // The process ends before its first write.
		s.MarkVerified()
		require.Nil(t, restartStore(device.Kill()))
		s.MarkVerified()
		require.NoError(t, s.Flush())
		require.Nil(t, restartStore(device.Kill()))
		require.True(t, s.HasCounter())

		require.Zero(t, startFromCleanShutdown(true, (*memorydisk.Disk).Crash), "no counter has vouched for the disk")
		require.Nil(t, restartStore(device.Kill()))
		require.Zero(t, startFromCleanShutdown(false, (*memorydisk.Disk).Kill))
	})
}
