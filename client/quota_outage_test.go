package client_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// collidingRangeSize is a Fibonacci number, which gives all partitions the same bit in the mask of a report.
const collidingRangeSize = 1346269

func (f *fixture) requireSameBit(first, second uint64) {
	require.Equal(f.t, namespace.GetPartitionMask([]uint64{f.getPartition(first).Start}), namespace.GetPartitionMask([]uint64{f.getPartition(second).Start}))
}

// runWithLostPartition has directories in two partitions that keep their majority, and in one that isolateMajority makes unavailable.
func runWithLostPartition(t *testing.T, test func(t *testing.T, f *fixture, u user, healthy [2]uint64, lost uint64, isolateMajority func())) {
	options := client.FileSystemOptions{OpenPartitions: 12, RangeSize: collidingRangeSize}
	runWithCluster(t, testcluster.Config{ServerCount: 8}, options, func(t *testing.T, f *fixture) {
		u, directories := f.open(client.Config{DisablePathCache: true}), map[uint64]uint64{}
		for index := range 64 {
			number := f.check(u.Mkdir(f.ctx, fmt.Sprint("directory-", index), 0o777)).Inode
			directories[f.getPartition(number).Id] = number
		}
		for _, lost := range directories {
			killed := f.getPartition(lost).Replicas[:2]
			keepsMajority := func(number uint64) bool {
				return slices.ContainsFunc(killed, func(replica *pb.ReplicaInfo) bool {
					return !slices.ContainsFunc(f.getPartition(number).Replicas, func(other *pb.ReplicaInfo) bool { return other.ServerName == replica.ServerName })
				})
			}
			var healthy []uint64
			for _, number := range directories {
				if keepsMajority(number) && f.getPartition(number).Start != client.RootInode {
					healthy = append(healthy, number)
				}
			}
			if len(healthy) >= 2 && keepsMajority(client.RootInode) && len(f.getPartition(lost).Replicas) == 3 {
				f.requireSameBit(healthy[1], lost)
				test(t, f, u, [2]uint64(healthy), lost, func() {
					f.Network.Isolate(killed[0].ServerName)
					f.Network.Isolate(killed[1].ServerName)
					time.Sleep(5 * time.Second)
				})
				return
			}
		}
		require.FailNow(t, "no partition can lose its majority alone")
	})
}

func (f *fixture) moveDirectory(u user, number uint64, name string) {
	current, err := u.FindDirectoryPath(f.ctx, number)
	require.NoError(f.t, err)
	require.NoError(f.t, u.Rename(f.ctx, current, name))
}

func TestQuotaHoldsWhileAnUnrelatedPartitionIsLost(t *testing.T) {
	runWithLostPartition(t, func(t *testing.T, f *fixture, u user, healthy [2]uint64, lost uint64, isolateMajority func()) {
		f.moveDirectory(u, healthy[0], "show")
		f.moveDirectory(u, healthy[1], "show/shot")
		f.moveDirectory(u, lost, "lost")
		f.createSized(u, "show/shot/large", 550)
		// The partition of the shot has reports for the lost one.
		moved := f.check(u.Create(f.ctx, "show/shot/moved", 0o644)).Inode
		require.NoError(t, u.Rename(f.ctx, "show/shot/moved", "lost/moved"))
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 1000}))
		time.Sleep(usageDelay)
		isolateMajority()
		for _, size := range []uint64{10, 0} {
			f.check(u.SetAttrAt(f.ctx, moved, "", client.AttributeChange{Fields: client.FieldSize, Size: size}))
		}
		time.Sleep(5 * time.Second)
		for size := int64(546); size <= 550; size++ { // They delay no other report.
			require.NoError(t, u.Truncate(f.ctx, "show/shot/large", size))
			time.Sleep(1500 * time.Millisecond)
			usage, err := u.GetUsage(f.ctx, "show")
			require.NoError(t, err)
			require.EqualValues(t, size, usage.Bytes)
		}
		f.check(u.Create(f.ctx, "show/own", 0o644))
		require.ErrorIs(t, u.Truncate(f.ctx, "show/own", 451), syscall.EDQUOT)
	})
}

func TestQuotaRefusesNothingThatALostPartitionHasMadeSpaceFor(t *testing.T) {
	runWithLostPartition(t, func(t *testing.T, f *fixture, u user, healthy [2]uint64, lost uint64, isolateMajority func()) {
		f.moveDirectory(u, healthy[0], "show")
		f.moveDirectory(u, healthy[1], "show/shot")
		f.moveDirectory(u, lost, "show/shot/lost")
		f.createSized(u, "show/shot/lost/large", 550)
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 1000}))
		time.Sleep(usageDelay)
		require.NoError(t, u.Truncate(f.ctx, "show/shot/lost/large", 551)) // Its round of reports delays the next one.
		time.Sleep(300 * time.Millisecond)
		require.NoError(t, u.Truncate(f.ctx, "show/shot/lost/large", 0))
		isolateMajority()
		require.Less(t, measure(func() { f.createSized(u, "show/own", 449) }), time.Second, "it fits beside the unreported 551 bytes")
		f.requireSuccessAfterOutage(func() error { return u.Truncate(f.ctx, "show/own", 1000) })
	})
}

// The quota's leader cannot learn of a new partition, which has the bit of those that it knows.
func TestAuditNoticesAStaleRoute(t *testing.T) {
	options := client.FileSystemOptions{OpenPartitions: 2, RangeSize: collidingRangeSize, PartitionThreshold: 40}
	runWithCluster(t, testcluster.Config{ServerCount: 5}, options, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		show := f.check(u.Mkdir(f.ctx, "show", 0o777))
		shot := f.createRemoteDirectory(u, "show/shot")
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 1000}))
		f.check(u.Create(f.ctx, "show/own", 0o644))
		time.Sleep(usageDelay)
		knownCount := len(f.listPartitions())
		leader := f.getPartition(show.Inode).LeaderName
		for _, manager := range f.Managers() {
			f.Network.Cut(leader, manager.Name)
		}
		var name string
		for index := 0; name == ""; index++ {
			require.Less(t, index, 1000, "no new partition has opened")
			candidate := fmt.Sprint("show/shot/", index)
			info := f.check(u.Create(f.ctx, candidate, 0o644))
			if time.Sleep(10 * time.Millisecond); info.Inode > uint64(knownCount)*collidingRangeSize {
				f.requireSameBit(shot.Inode, info.Inode)
				name = candidate
			}
		}
		for range 5 {
			require.NoError(t, u.Truncate(f.ctx, name, 550))
			time.Sleep(3500 * time.Millisecond)
			require.NoError(t, u.Truncate(f.ctx, name, 0))
			require.NoError(t, u.Truncate(f.ctx, "show/own", 550))
			require.NoError(t, u.Truncate(f.ctx, "show/own", 0))
		}
	})
}

func TestReachedQuotaRefusesNothingThatALostPartitionHasMadeSpaceFor(t *testing.T) {
	runWithLostPartition(t, func(t *testing.T, f *fixture, u user, healthy [2]uint64, lost uint64, isolateMajority func()) {
		f.moveDirectory(u, healthy[0], "show")
		f.moveDirectory(u, lost, "show/lost")
		f.createSized(u, "show/lost/large", 1001)
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 1000}))
		time.Sleep(usageDelay)
		require.ErrorIs(t, getError(u.Create(f.ctx, "show/new", 0o644)), syscall.EDQUOT)
		require.NoError(t, u.Truncate(f.ctx, "show/lost/large", 1000)) // Its round of reports delays the next one.
		time.Sleep(300 * time.Millisecond)
		require.NoError(t, u.Truncate(f.ctx, "show/lost/large", 0))
		isolateMajority()
		f.requireSuccessAfterOutage(func() error { return getError(u.Create(f.ctx, "show/new", 0o644)) })
	})
}

// requireSuccessAfterOutage takes a call that may wait for a lost partition, which returns after 20 s.
func (f *fixture) requireSuccessAfterOutage(call func() error) {
	defer time.AfterFunc(20*time.Second, f.Network.HealAll).Stop()
	require.NoError(f.t, call())
}

// The calls that wait for the lost partition must delay neither the calls that add nothing nor another quota's audit.
func TestQuotaAdmitsNothingBeyondItsLimitWhileItsPartitionIsLost(t *testing.T) {
	runWithLostPartition(t, func(t *testing.T, f *fixture, u user, healthy [2]uint64, lost uint64, isolateMajority func()) {
		f.moveDirectory(u, healthy[0], "top")
		for _, name := range []string{"top/show", "top/other"} {
			for f.getPartition(f.check(u.Mkdir(f.ctx, name, 0o777)).Inode).Id != f.getPartition(healthy[0]).Id {
				require.NoError(t, u.Rmdir(f.ctx, name))
			}
		}
		f.moveDirectory(u, healthy[1], "top/show/shot")
		f.moveDirectory(u, lost, "top/show/lost")
		f.createRemoteDirectory(u, "top/other/empty")
		f.createSized(u, "top/other/large", 1000)
		f.createSized(u, "top/show/own", 1000)
		f.createSized(u, "top/show/lost/large", 1000)
		time.Sleep(usageDelay)
		isolateMajority()
		for _, name := range []string{"top/show", "top/other"} {
			require.NoError(t, u.SetQuota(f.ctx, name, client.Quota{MaxBytes: 1000}))
		}
		f.createSized(u, "top/show/shot/first", 0) // An idle directory learns of a limit from the reply to its report.
		time.Sleep(usageDelay)
		results := make(chan error)
		for _, name := range []string{"top/show/new", "top/show/shot/new"} {
			go func() { results <- getError(u.Create(f.ctx, name, 0o644)) }()
		}
		time.Sleep(5 * time.Second)
		require.Less(t, measure(func() {
			require.NoError(t, u.Truncate(f.ctx, "top/show/own", 999))
			require.NoError(t, u.Unlink(f.ctx, "top/show/shot/first"))
		}), time.Second)
		require.ErrorIs(t, getError(u.Create(f.ctx, "top/other/new", 0o644)), syscall.EDQUOT)
		for range 2 {
			require.ErrorIs(t, <-results, client.ErrUnavailable)
		}
		f.Network.HealAll()
		require.ErrorIs(t, getError(u.Create(f.ctx, "top/show/shot/new", 0o644)), syscall.EDQUOT)
	})
}

// Each move is a decrease that an audit subtracts, although it makes no room.
func TestMovesStarveNoCallAtTheQuota(t *testing.T) {
	const moverCount = 32
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Mkdir(f.ctx, "show", 0o777))
		for _, name := range []string{"show/a", "show/b", "show/b/c"} {
			f.createRemoteDirectory(u, name)
		}
		for index := range 100 {
			f.createSized(u, fmt.Sprint("show/a/", index), 1000)
		}
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 80_000}))
		time.Sleep(usageDelay)
		for _, server := range f.Servers() {
			server.Disk.SetSyncLatency(5 * time.Millisecond)
		}
		var movers errgroup.Group
		deadline := time.Now().Add(4 * time.Second)
		for index := range moverCount {
			movers.Go(func() (err error) {
				for source, target := fmt.Sprint("show/a/", index), fmt.Sprint("show/b/c/", index); err == nil && time.Now().Before(deadline); source, target = target, source {
					err = u.Rename(f.ctx, source, target)
				}
				return err
			})
		}
		time.Sleep(700 * time.Millisecond)
		duration := measure(func() {
			for index := range 3 { // The total lacks the moves in flight, so it can also admit a call.
				if _, err := u.Create(f.ctx, fmt.Sprint("show/new-", index), 0o644); err != nil {
					require.ErrorIs(t, err, syscall.EDQUOT)
				}
			}
		})
		require.NoError(t, movers.Wait())
		require.Less(t, duration, 3*time.Second, "a create has waited for the end of the moves")
	})
}

// Both runs are the same for the partitions that remain, and the right answers differ. So the call can only wait.
func TestCallThatOnlyALostPartitionCanDecideWaitsForIt(t *testing.T) {
	for unreportedSize, expected := range map[int64]error{0: nil, 550: syscall.EDQUOT} {
		t.Run(fmt.Sprint("unreportedSize=", unreportedSize), func(t *testing.T) {
			runWithLostPartition(t, func(t *testing.T, f *fixture, u user, healthy [2]uint64, lost uint64, isolateMajority func()) {
				f.moveDirectory(u, healthy[0], "show")
				f.moveDirectory(u, lost, "show/lost")
				f.createSized(u, "show/lost/large", 550)
				f.check(u.Create(f.ctx, "show/own", 0o644))
				require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 1000}))
				time.Sleep(usageDelay)
				require.NoError(t, u.Truncate(f.ctx, "show/lost/large", 551)) // Its round of reports delays the next one.
				time.Sleep(300 * time.Millisecond)
				require.NoError(t, u.Truncate(f.ctx, "show/lost/large", unreportedSize))
				isolateMajority()
				usage, err := u.GetUsage(f.ctx, "show")
				require.NoError(t, err)
				require.EqualValues(t, 551, usage.Bytes)
				require.ErrorIs(t, u.Truncate(f.ctx, "show/own", 1000), client.ErrUnavailable)
				f.Network.HealAll()
				require.ErrorIs(t, u.Truncate(f.ctx, "show/own", 1000), expected)
			})
		})
	}
}

// The quota's partition is lost after it has announced a new limit, and before it has answered the first query about it.
func TestNewQuotaAdmitsGrowthWhileItsPartitionIsLost(t *testing.T) {
	runWithLostPartition(t, func(t *testing.T, f *fixture, u user, healthy [2]uint64, lost uint64, isolateMajority func()) {
		f.moveDirectory(u, healthy[1], "other")
		f.moveDirectory(u, lost, "show")
		f.createSized(u, "other/file", 10)
		file := f.check(u.Stat(f.ctx, "other/file")).Inode
		require.NoError(t, u.Rename(f.ctx, "other/file", "show/file"))
		time.Sleep(usageDelay)
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 1000}))
		time.Sleep(100 * time.Millisecond)
		isolateMajority()
		f.check(u.SetAttrAt(f.ctx, file, "", client.AttributeChange{Fields: client.FieldSize, Size: 1000}))
		require.ErrorIs(t, getError(u.SetAttrAt(f.ctx, file, "", client.AttributeChange{Fields: client.FieldSize, Size: 1001})), client.ErrUnavailable)
	})
}

// The partition of the file knows only that the limit was reached. That must not refuse the call, nor may a failed check admit it.
func TestFailedQuotaCheckDecidesNoCall(t *testing.T) {
	for size, expected := range map[uint64]error{0: nil, 1000: syscall.EDQUOT} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runWithLostPartition(t, func(t *testing.T, f *fixture, u user, healthy [2]uint64, lost uint64, isolateMajority func()) {
				f.moveDirectory(u, lost, "show")
				f.moveDirectory(u, healthy[0], "show/shot")
				require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 1000}))
				file := f.check(u.Create(f.ctx, "show/shot/file", 0o644)).Inode
				setSize := func(size uint64) error {
					return getError(u.SetAttrAt(f.ctx, file, "", client.AttributeChange{Fields: client.FieldSize, Size: size}))
				}
				require.NoError(t, setSize(1000))
				time.Sleep(usageDelay)
				isolateMajority()
				require.NoError(t, setSize(size))
				defer time.AfterFunc(20*time.Second, f.Network.HealAll).Stop()
				require.ErrorIs(t, setSize(size+1), expected)
			})
		})
	}
}
