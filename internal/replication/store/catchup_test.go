package store

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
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
