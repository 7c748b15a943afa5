package server_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const statusNotLeader = pb.Status_STATUS_NOT_LEADER

func (p *rootPartition) startFollowerRead(name string, request *pb.Request) (waitForResponse func() *pb.Response) {
	request.AcceptsFollower = true
	return p.startRequest(p.cluster.GetNode(name).Address, request)
}

func newLookup(directory uint64, name string) *pb.Request {
	return &pb.Request{Read: &pb.Read{Kind: pb.ReadKind_READ_KIND_LOOKUP, Inode: directory, Path: []byte(name)}}
}

func TestFollowerReadWaitsForEveryAcknowledgedMutation(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		follower := listFollowers(f.holder.info)[0]
		require.Equal(t, statusNotLeader, f.holder.startRequest(f.cluster.GetNode(follower).Address, newLookup(f.leaf, "file"))().Status)
		f.cluster.GetNode(follower).Disk.SetSyncLatency(30 * time.Millisecond)
		for index := range 5 {
			name := fmt.Sprint("file", index)
			created := f.check(f.admin.CreateAt(f.ctx, f.leaf, name, 0o644))
			require.Equal(t, created.Inode, f.holder.startFollowerRead(follower, newLookup(f.leaf, name))().Inode)
		}
	})
}

func TestFollowerReadUsesNoEarlierBatch(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		follower := listFollowers(f.holder.info)[0]
		require.Equal(t, statusOK, f.holder.startFollowerRead(follower, newLookup(f.leaf, "file"))().Status)
		f.delayLink(f.holder.info.LeaderName, follower)
		var earlier []func() *pb.Response
		for range 8 { // More batches than may run.
			earlier = append(earlier, f.holder.startFollowerRead(follower, newLookup(f.leaf, "file")))
			time.Sleep(time.Millisecond)
		}
		created := f.check(f.admin.CreateAt(f.ctx, f.leaf, "later", 0o644))
		require.Equal(t, created.Inode, f.holder.startFollowerRead(follower, newLookup(f.leaf, "later"))().Inode)
		for _, waitForResponse := range earlier {
			require.Equal(t, statusOK, waitForResponse().Status)
		}
	})
}

func TestFollowerOfADeposedLeaderServesNoRead(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		followers := listFollowers(f.grantor.info)
		require.Len(t, followers, 4)
		require.Equal(t, statusOK, f.grantor.startFollowerRead(followers[0], newLookup(inode.Root, "top"))().Status)
		for _, name := range followers[1:] {
			f.cluster.Network.Cut(name, f.grantor.info.LeaderName)
			f.cluster.Network.Cut(name, followers[0])
		}
		require.Equal(t, statusNotLeader, f.grantor.startFollowerRead(followers[0], newLookup(inode.Root, "top"))().Status)
	})
}

func TestFollowerReadChecksEdgesAndPermissions(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		read := func(uid uint32) *pb.Response {
			request := newLookup(f.leaf, "file")
			request.Edges, request.Credentials = edge.Append(f.getTopEdge(), f.top, "middle", f.middle), &pb.Credentials{Uid: uid, Gid: uid}
			request.RequestsEdgePermissions = true
			f.holder.startRequest(f.holder.info.LeaderAddress, request)() // The leader registers.
			return f.holder.startFollowerRead(listFollowers(f.holder.info)[0], request)()
		}
		require.NoError(t, f.admin.Chmod(f.ctx, "/top", 0o700))
		response := read(0)
		require.True(t, response.EdgesChecked)
		require.Equal(t, []uint32{syscall.S_IFDIR | 0o755, 0, 0, syscall.S_IFDIR | 0o700, 0, 0, syscall.S_IFDIR | 0o755, 0, 0}, response.EdgePermissions)
		require.Equal(t, statusNotLeader, read(7).Status)
		require.NoError(t, f.admin.Rename(f.ctx, "/top", "/moved"))
		require.Equal(t, statusNotLeader, read(0).Status)
	})
}

// The follower applies the rename and the chmod together with the entry that its batch awaits.
func TestFollowerShowsNoLaterStateUnderAFormerName(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		follower := listFollowers(f.grantor.info)[0]
		for range 10 {
			f.cluster.GetNode(follower).Disk.SetStalled(true)
			require.NoError(t, f.admin.Chmod(f.ctx, "/top", 0o755))
			request := &pb.Request{Read: &pb.Read{Kind: pb.ReadKind_READ_KIND_GET_ATTRIBUTES, Inode: f.top}, Edges: f.getTopEdge()}
			waitForResponse := f.grantor.startFollowerRead(follower, request)
			time.Sleep(5 * time.Millisecond)
			require.NoError(t, f.admin.Rename(f.ctx, "/top", "/moved"))
			require.NoError(t, f.admin.Chmod(f.ctx, "/moved", 0o700))
			f.grantor.startFollowerRead(follower, newLookup(inode.Root, "moved")) // The leader sends its commit index.
			time.Sleep(5 * time.Millisecond)
			f.cluster.GetNode(follower).Disk.SetStalled(false)
			if response := waitForResponse(); response.Status != statusNotLeader {
				var attributes inode.Attributes
				require.NoError(t, attributes.Decode(response.Attributes))
				require.EqualValues(t, syscall.S_IFDIR|0o755, attributes.Mode)
			}
			require.NoError(t, f.admin.Rename(f.ctx, "/moved", "/top"))
		}
	})
}

func TestFollowerRefusesAReadThatMeetsAnIntent(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		f.grantor.lockName("top")
		require.Equal(t, statusNotLeader, f.grantor.startFollowerRead(listFollowers(f.grantor.info)[0], newLookup(inode.Root, "top"))().Status)
	})
}

func TestHotPartitionSpreadsItsReads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var config testcluster.Config
		config.Manager.DisableBalancing = true
		root := startRootPartitionWith(t, config)
		// countRequests returns the requests of the leader and of its followers during 400 ms.
		countRequests := func() (counts [3]int) {
			for _, sign := range []int{-1, 1} {
				for index, name := range append([]string{root.info.LeaderName}, listFollowers(root.info)...) {
					var usage pb.ProcessUsage
					require.NoError(t, root.pool.Call(t.Context(), root.cluster.GetNode(name).Address, rpc.Method(pb.Method_METHOD_GET_USAGE), &pb.Empty{}, &usage))
					counts[index] += sign * int(usage.RequestCount)
				}
				time.Sleep(400 * time.Millisecond)
			}
			return counts
		}
		startReaders := func(count int) (stop func()) {
			ctx, cancel := context.WithCancel(t.Context())
			var readers sync.WaitGroup
			for range count {
				connection, _ := root.cluster.Dial(client.Config{})
				reader, err := connection.OpenFileSystem(ctx, "show")
				require.NoError(t, err)
				readers.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
						start := time.Now()
						assert.ErrorIs(t, getError(reader.Stat(t.Context(), "/absent")), syscall.ENOENT)
						assert.Less(t, time.Since(start), 500*time.Millisecond)
					}
				})
			}
			return func() {
				cancel()
				readers.Wait()
			}
		}
		defer startReaders(25)()
		time.Sleep(2 * time.Second)
		counts := countRequests()
		require.Zero(t, counts[1]+counts[2], "1,250 reads/s stay on the leader")

		stop := startReaders(100)
		defer stop()
		time.Sleep(2 * time.Second)
		counts = countRequests()
		require.Greater(t, slices.Min(counts[1:]), 300, counts)

		root.cluster.Network.Pause(listFollowers(root.info)[0])
		time.Sleep(time.Second)
		root.cluster.Network.Resume(listFollowers(root.info)[0])
		stop()
		time.Sleep(1500 * time.Millisecond)
		counts = countRequests()
		require.Zero(t, counts[1]+counts[2])
	})
}
