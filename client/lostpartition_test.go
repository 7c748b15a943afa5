package client_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func runWithTwoPartitions(t *testing.T, test func(t *testing.T, f *fixture, healthy, lost uint64, killMajority func())) {
	runWithCluster(t, testcluster.Config{ServerCount: 8}, client.FileSystemOptions{OpenPartitions: 16}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{DisablePathCache: true})
		servers := map[uint64]map[string]bool{}
		for index := range 64 {
			lost := f.check(u.Mkdir(f.ctx, fmt.Sprint("directory-", index), 0o777)).Inode
			servers[lost] = map[string]bool{}
			for _, replica := range f.getPartition(lost).Replicas {
				servers[lost][replica.ServerName] = true
			}
			for healthy := range servers {
				var exclusive []string
				for name := range servers[lost] {
					if !servers[healthy][name] {
						exclusive = append(exclusive, name)
					}
				}
				if len(exclusive) >= 2 && len(servers[lost]) == 3 {
					test(t, f, healthy, lost, func() {
						f.GetNode(exclusive[0]).Kill()
						f.GetNode(exclusive[1]).Kill()
					})
					return
				}
			}
		}
		require.FailNow(t, "every two partitions share a majority of their servers")
	})
}

func TestStalledMutationKeepsRetainedInodes(t *testing.T) {
	for _, mayApply := range []bool{false, true} {
		t.Run(fmt.Sprint("mayApply=", mayApply), func(t *testing.T) {
			runWithTwoPartitions(t, func(t *testing.T, f *fixture, healthy, lost uint64, killMajority func()) {
				u := f.open(client.Config{Timeout: time.Hour})
				files := f.requireCreated(u.CreateBatch(f.ctx, healthy, getCreateRequests([]string{"retained", "source"})))
				retained := files[0].Info.Inode
				require.NoError(t, u.UnlinkAndRetain(f.ctx, healthy, "retained", retained))
				killMajority()
				ctx, cancel := context.WithTimeout(f.ctx, 140*time.Second)
				var rename sync.WaitGroup
				defer rename.Wait()
				defer cancel()
				rename.Go(func() { _ = u.RenameAt(ctx, healthy, "source", lost, "target", client.RenameOptions{}) })
				time.Sleep(100 * time.Millisecond)
				if mayApply {
					f.Network.ResetConnections(u.host, f.getPartition(healthy).LeaderName)
				}
				var err error
				for index := 0; index < 4200 && err == nil; index++ {
					_, err = u.SetAttrAt(ctx, retained, "", client.AttributeChange{Fields: client.FieldSize, Size: uint64(index)})
				}
				require.NoError(t, err)
				<-ctx.Done()
				f.check(u.StatAt(f.ctx, retained, ""))
			})
		})
	}
}

func TestLostParticipantFailsOnlyItsBatchElement(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("isPaused=", isPaused), func(t *testing.T) { unlinkBatchWithLostParticipant(t, isPaused) })
	}
}

func unlinkBatchWithLostParticipant(t *testing.T, isPaused bool) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, healthy, lost uint64, killMajority func()) {
		u, names := f.open(client.Config{Timeout: 5 * time.Second}), generateNames("frame", 600)
		f.requireCreated(u.CreateBatch(f.ctx, lost, getCreateRequests(names[:1])))
		require.NoError(t, u.RenameAt(f.ctx, lost, names[0], healthy, names[0], client.RenameOptions{}))
		f.requireCreated(u.CreateBatch(f.ctx, healthy, getCreateRequests(names[1:])))
		time.Sleep(time.Second)
		if killMajority(); isPaused {
			f.restartServersPaused()
		}
		results := u.UnlinkBatch(f.ctx, healthy, names)
		require.ErrorContains(t, results[0], fmt.Sprintf("partition %d:", f.getPartition(lost).Id))
		for _, err := range results[1:] {
			require.NoError(t, err)
		}
	})
}

func TestRenamesThatNeedALostPartitionDoNotStarveTheirTargetName(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("isPaused=", isPaused), func(t *testing.T) {
			runWithTwoPartitions(t, func(t *testing.T, f *fixture, healthy, lost uint64, killMajority func()) {
				stalled := f.open(client.Config{Timeout: time.Hour})
				for f.getPartition(f.check(stalled.MkdirAt(f.ctx, healthy, "latest", 0o755)).Inode).Id != f.getPartition(healthy).Id {
					require.NoError(t, stalled.RmdirAt(f.ctx, healthy, "latest"))
				}
				names := generateNames("remote", 100)
				f.requireCreated(stalled.CreateBatch(f.ctx, lost, getCreateRequests(names)))
				for _, name := range names {
					require.NoError(t, stalled.RenameAt(f.ctx, lost, name, healthy, name, client.RenameOptions{}))
				}
				time.Sleep(time.Second)
				if killMajority(); isPaused {
					f.restartServersPaused()
				}
				time.Sleep(2 * leaseDuration)
				u := f.open(client.Config{Timeout: time.Second})
				require.NoError(t, u.RenameAt(f.ctx, healthy, "latest", healthy, "directory", client.RenameOptions{}))
				ctx, cancel := context.WithCancel(f.ctx)
				var renames sync.WaitGroup
				defer renames.Wait()
				defer cancel()
				for _, name := range names {
					renames.Go(func() { _ = stalled.RenameAt(ctx, healthy, name, healthy, "latest", client.RenameOptions{}) })
				}
				time.Sleep(3 * time.Second)
				for range 5 {
					require.NoError(t, u.RenameAt(f.ctx, healthy, "directory", healthy, "latest", client.RenameOptions{}))
					require.NoError(t, u.RenameAt(f.ctx, healthy, "latest", healthy, "directory", client.RenameOptions{}))
				}
			})
		})
	}
}

// A client cannot tell a lost partition from one that serves others, so no hint may stand in for either.
func TestPathThroughUnreachablePartitionIsRefused(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isLost=", isLost), func(t *testing.T) {
			runWithTwoPartitions(t, func(t *testing.T, f *fixture, healthy, lost uint64, killMajority func()) {
				u, other := f.open(client.Config{Timeout: 5 * time.Second}), f.open(client.Config{})
				for entry, err := range u.List(f.ctx, "/", client.ListOptions{}) {
					if require.NoError(t, err); entry.Inode == healthy {
						require.NoError(t, u.RenameAt(f.ctx, client.RootInode, entry.Name(), lost, "healthy", client.RenameOptions{}))
					}
				}
				f.check(u.CreateAt(f.ctx, lost, "healthy/before", 0o644))
				if isLost {
					killMajority()
					time.Sleep(2 * leaseDuration)
					f.check(u.CreateAt(f.ctx, healthy, "by-number", 0o644))
				} else {
					f.Network.Isolate(u.host)
					require.NoError(t, other.RenameAt(f.ctx, lost, "healthy", lost, "renamed", client.RenameOptions{}))
				}
				// The isolated client has sent the create, which is refused whenever it arrives.
				expected := map[bool]error{true: client.ErrUnavailable, false: client.ErrUnknownOutcome}[isLost]
				require.ErrorIs(t, getError(u.CreateAt(f.ctx, lost, "healthy/after", 0o644)), expected)
				f.Network.HealAll()
				time.Sleep(time.Minute)
				require.ErrorIs(t, getError(other.StatAt(f.ctx, healthy, "after")), syscall.ENOENT)
			})
		})
	}
}
