package client_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestTransactionFinishesOnSlowDisk(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, source, target uint64, _ func()) {
		u := f.open(client.Config{})
		f.check(u.CreateAt(f.ctx, source, "file", 0o644))
		for _, replica := range f.getPartition(target).Replicas {
			f.GetNode(replica.ServerName).Disk.SetSyncLatency(800 * time.Millisecond)
			defer f.GetNode(replica.ServerName).Disk.SetSyncLatency(0)
		}
		require.NoError(t, u.RenameAt(f.ctx, source, "file", target, "file", client.RenameOptions{}))
	})
}

// Each exchange takes an intent on the name that the decision of the other needs.
func TestOpposedExchangesDoNotAbortEachOtherOnSlowDisks(t *testing.T) {
	const syncLatency = 200 * time.Millisecond
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		directories := []uint64{client.RootInode, f.createRemoteDirectory(u, "remote").Inode}
		for _, directory := range directories {
			f.check(u.CreateAt(f.ctx, directory, "file", 0o644))
		}
		f.Network.SetDelay(time.Millisecond, time.Millisecond)
		for _, server := range f.Servers() {
			server.Disk.SetSyncLatency(syncLatency)
			defer server.Disk.SetSyncLatency(0)
		}
		for range 20 {
			var exchanges errgroup.Group
			for index, directory := range directories {
				exchanges.Go(func() error {
					return u.RenameAt(f.ctx, directory, "file", directories[1-index], "file", client.RenameOptions{Exchange: true})
				})
			}
			require.Less(t, measure(func() { require.NoError(t, exchanges.Wait()) }), 30*syncLatency)
			time.Sleep(2 * time.Second)
		}
	})
}

// runExchangesOnDegradedDisks repeats an exchange between two partitions for each element of names, concurrently and in both
// directions. One disk of three takes syncLatency per sync, and another is full or as slow.
func runExchangesOnDegradedDisks(t *testing.T, syncLatency time.Duration, isOtherDiskFull bool, names []string) {
	runWithCluster(t, testcluster.Config{ServerCount: 3}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		directories := []uint64{client.RootInode, f.createRemoteDirectory(u, "remote").Inode}
		for _, name := range slices.Compact(slices.Clone(names)) {
			for _, directory := range directories {
				f.check(u.CreateAt(f.ctx, directory, name, 0o644))
			}
		}
		f.Network.SetDelay(time.Millisecond, time.Millisecond)
		otherDisk, slowDisk := f.Servers()[0].Disk, f.Servers()[1].Disk
		if isOtherDiskFull {
			otherDisk.SetCapacity(1)
			defer otherDisk.SetCapacity(0)
		} else {
			otherDisk.SetSyncLatency(syncLatency)
			defer otherDisk.SetSyncLatency(0)
		}
		slowDisk.SetSyncLatency(syncLatency)
		defer slowDisk.SetSyncLatency(0)
		var exchanges errgroup.Group
		for index, name := range names {
			exchanges.Go(func() (err error) {
				for startTime := time.Now(); err == nil && time.Since(startTime) < time.Minute; time.Sleep(50 * time.Millisecond) {
					err = u.RenameAt(f.ctx, directories[index%2], name, directories[1-index%2], name, client.RenameOptions{Exchange: true})
				}
				return err
			})
		}
		require.NoError(t, exchanges.Wait())
	})
}

func TestContendedTransactionsFinishOnSlowDisks(t *testing.T) {
	runExchangesOnDegradedDisks(t, 300*time.Millisecond, true, slices.Repeat([]string{"file"}, 4))
}

func TestTransactionsFinishOnSlowMajority(t *testing.T) {
	runExchangesOnDegradedDisks(t, 1500*time.Millisecond, false, generateNames("file", 4))
}

func TestQuotaHoldsAfterARemovalOnSlowDisks(t *testing.T) {
	for _, syncLatency := range []time.Duration{600 * time.Millisecond, time.Second, 2 * time.Second} {
		t.Run(syncLatency.String(), func(t *testing.T) {
			runWithDefaults(t, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{})
				f.check(u.Mkdir(f.ctx, "show", 0o777))
				f.createRemoteDirectory(u, "show/sequence")
				f.createRemoteDirectory(u, "show/sequence/shot")
				f.check(u.Create(f.ctx, "show/sequence/shot/file", 0o644))
				require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxInodes: 3}))
				time.Sleep(usageDelay)
				require.ErrorIs(t, getError(u.Create(f.ctx, "show/excess", 0o644)), syscall.EDQUOT)
				for _, server := range f.Servers() {
					server.Disk.SetSyncLatency(syncLatency)
					defer server.Disk.SetSyncLatency(0)
				}
				require.NoError(t, u.Unlink(f.ctx, "show/sequence/shot/file"))
				t.Log("the create took", measure(func() { f.check(u.Create(f.ctx, "show/new", 0o644)) }))
				time.Sleep(3 * time.Second)
				t.Log("the refusal took", measure(func() { require.ErrorIs(t, getError(u.Create(f.ctx, "show/excess", 0o644)), syscall.EDQUOT) }))
			})
		})
	}
}

// The report of the removal times out and is repeated, so an audit fails or subtracts it twice.
func TestQuotaAdmitsNothingBeyondItsLimitBesideVerySlowDisks(t *testing.T) {
	runWithLostPartition(t, func(t *testing.T, f *fixture, u user, healthy [2]uint64, slow uint64, _ func()) {
		f.moveDirectory(u, healthy[0], "show")
		f.moveDirectory(u, slow, "show/sequence")
		f.moveDirectory(u, healthy[1], "show/sequence/shot")
		f.createSized(u, "show/sequence/shot/first", 1000)
		f.createSized(u, "show/sequence/shot/second", 1000)
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 3000}))
		time.Sleep(usageDelay)
		for _, server := range f.Servers() {
			if slices.ContainsFunc(f.getPartition(slow).Replicas[:2], func(replica *pb.ReplicaInfo) bool { return replica.ServerName == server.Name }) {
				server.Disk.SetSyncLatency(5 * time.Second)
				defer server.Disk.SetSyncLatency(0)
			}
		}
		require.NoError(t, u.Unlink(f.ctx, "show/sequence/shot/first"))
		require.NoError(t, u.SetQuota(f.ctx, "show", client.Quota{MaxBytes: 1000}))
		require.Error(t, getError(u.Create(f.ctx, "show/excess", 0o644)))
	})
}

// A refusal commits two attempts of the call, and nothing for its audit or its check. A commit can wait for a running sync.
func TestQuotaRefusalTakesTwoCommits(t *testing.T) {
	const syncLatency = 3 * time.Second
	for _, directory := range []string{"show", "show/a/b/c"} {
		t.Run(directory, func(t *testing.T) {
			runBelowQuota(t, func(t *testing.T, f *fixture, u user, deepest string) {
				f.createSized(u, "show/other", 450)
				f.waitForRefusal(u, deepest, usageDelay)
				time.Sleep(usageDelay)
				for _, server := range f.Servers() {
					server.Disk.SetSyncLatency(syncLatency)
					defer server.Disk.SetSyncLatency(0)
				}
				require.Less(t, measure(func() { require.ErrorIs(t, getError(u.Create(f.ctx, directory+"/new", 0o644)), syscall.EDQUOT) }), 5*syncLatency)
			})
		})
	}
}
