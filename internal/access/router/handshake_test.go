package router

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc/memorynetwork"
)

// Every replica sheds each handshake, as the servers do while a farm starts.
func TestKnownBugShedHandshakeIsRepeatedAtOtherReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replicaCount, sheddingDelay = 5, 3 * time.Second
		network, entry := memorynetwork.New(1), &pb.RouteEntry{PartitionId: 9, LeaderReplicaId: 1, LeaderTerm: 1}
		var dialedReplicaCount atomic.Int32
		var listeners sync.WaitGroup
		defer listeners.Wait()
		for replicaID := uint64(1); replicaID <= replicaCount; replicaID++ {
			host := fmt.Sprint("server-", replicaID)
			listener, err := network.Host(host).Listen(host + ":1")
			require.NoError(t, err)
			defer listener.Close()
			entry.Replicas = append(entry.Replicas, &pb.GroupMember{ReplicaId: replicaID, Address: host + ":1"})
			countReplica := sync.OnceFunc(func() { dialedReplicaCount.Add(1) })
			listeners.Go(func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					countReplica()
					listeners.Go(func() {
						defer conn.Close()
						time.Sleep(sheddingDelay)
					})
				}
			})
		}
		authority, err := certificate.NewAuthority(time.Hour)
		require.NoError(t, err)
		bundle, err := authority.Issue(certificate.Identity{Role: rpc.RoleClient, FileSystems: []string{"show"}}, time.Hour)
		require.NoError(t, err)
		tlsConfig, err := rpc.NewTLSConfig(bundle)
		require.NoError(t, err)
		pool := rpc.NewTransport(rpc.TransportConfig{Network: network.Host("client"), TLS: tlsConfig}).NewPool(rpc.PoolConfig{})
		defer pool.Close()

		caller := NewCaller(pool, clock.Virtual{})
		caller.SpreadFirstReads(entry.PartitionId, []uint64{2})
		for deadline := time.Now().Add(5 * sheddingDelay); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			_, err := caller.Call(t.Context(), entry, pb.Method_METHOD_READ, &pb.Request{Read: &pb.Read{Kind: pb.ReadKind_READ_KIND_LOOKUP}}, new(pb.Response))
			require.Error(t, err)
		}
		var violation error
		if count := dialedReplicaCount.Load(); count > 2 {
			violation = fmt.Errorf("one client began handshakes with %d of %d replicas, expected at most its follower and the leader", count, replicaCount)
		}
		knownbug.ExpectFailure(t, "shed-handshakes-repeat-at-every-replica", violation)
	})
}
