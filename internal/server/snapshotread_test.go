package server_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/snapshots"
)

func TestCutOffReplicaDoesNotServeADeletedSnapshot(t *testing.T) {
	for name, isLeaderCut := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := startRootPartition(t)
				config := client.Config{Managers: p.cluster.ManagerAddresses, Network: p.cluster.Network.Host("admin"), Clock: clock.Virtual{}, Credentials: &client.Credentials{}}
				_, err := snapshots.Create(t.Context(), config, "show", "daily")
				require.NoError(t, err)
				snapshot, err := p.cluster.DialFrom("admin", client.Config{Credentials: &client.Credentials{}}).OpenFileSystem(t.Context(), "show@daily")
				require.NoError(t, err)
				time.Sleep(5 * time.Second)
				cut := p.cluster.GetNode(p.info.LeaderAddress)
				for _, replica := range p.info.Replicas {
					if node := p.cluster.GetNode(replica.ServerName); !isLeaderCut && node.Address != p.info.LeaderAddress {
						cut = node
					}
				}
				isAnswered := func(address string) bool {
					request, response := newRootRead(pb.ReadKind_READ_KIND_LIST_NAMES, ""), new(pb.Response)
					request.FileSystemId, request.PartitionId, request.SnapshotId, request.AcceptsFollower = p.fileSystemID, p.info.Id, snapshot.SnapshotID(), true
					err := p.pool.Start(address, rpc.Method(pb.Method_METHOD_READ), request, response).Wait(t.Context(), time.Minute)
					return err == nil && response.Status == pb.Status_STATUS_OK && response.Errno != uint32(syscall.EIO)
				}
				require.True(t, isAnswered(p.info.LeaderAddress))
				for _, other := range p.cluster.Nodes() {
					if other != cut {
						p.cluster.Network.Cut(cut.Name, other.Name)
					}
				}
				p.cluster.Network.Cut(cut.Name, "admin")
				require.NoError(t, snapshot.WithoutSnapshot().DeleteSnapshot(t.Context(), "daily"))
				require.False(t, isAnswered(cut.Address))
			})
		})
	}
}
