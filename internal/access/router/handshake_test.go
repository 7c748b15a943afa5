package router

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc/memorynetwork"
)

// tlsGroup imitates five replicas under TLS, on the hosts server-1 to server-5. The route names the first as the leader.
type tlsGroup struct {
	network *memorynetwork.Network
	pool    *rpc.Pool
	caller  *Caller
	entry   *pb.RouteEntry
	servers []*rpc.Server
	leader  atomic.Pointer[string]
	// queuedCount is the number of connections that replicas with a queue have accepted.
	queuedCount atomic.Int32
}

// runWithTLSGroup makes the first queueCount replicas keep every handshake in their queue.
func runWithTLSGroup(t *testing.T, queueCount int, test func(t *testing.T, g *tlsGroup)) {
	synctest.Test(t, func(t *testing.T) {
		g := &tlsGroup{network: memorynetwork.New(1), entry: &pb.RouteEntry{PartitionId: 9, LeaderReplicaId: 1, LeaderTerm: 1}}
		g.network.SetDelay(time.Millisecond, time.Millisecond)
		g.leader.Store(new("server-1:1"))
		authority, err := certificate.NewAuthority(time.Hour)
		require.NoError(t, err)
		newTransport := func(host string, identity certificate.Identity) *rpc.Transport {
			bundle, err := authority.Issue(identity, time.Hour)
			require.NoError(t, err)
			config, err := rpc.NewTLSConfig(bundle)
			require.NoError(t, err)
			return rpc.NewTransport(rpc.TransportConfig{Network: g.network.Host(host), TLS: config, Local: rpc.Peer{Role: identity.Role}})
		}
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		isDone := make(chan struct{})
		defer close(isDone)
		for index := range 5 {
			host := fmt.Sprint("server-", index+1)
			address := host + ":1"
			g.entry.Replicas = append(g.entry.Replicas, &pb.GroupMember{ReplicaId: uint64(index + 1), Address: address})
			if index < queueCount {
				listener, err := g.network.Host(host).Listen(address)
				require.NoError(t, err)
				defer listener.Close()
				goroutines.Go(func() {
					for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
						g.queuedCount.Add(1)
						goroutines.Go(func() { sendNotices(conn, isDone) })
					}
				})
				continue
			}
			server, err := newTransport(host, certificate.Identity{Role: rpc.RoleServer}).Listen(address, false)
			require.NoError(t, err)
			defer server.Close()
			g.startReplica(server, address)
		}
		g.pool = newTransport("client", certificate.Identity{Role: rpc.RoleClient, FileSystems: []string{"show"}}).NewPool(rpc.PoolConfig{})
		defer g.pool.Close()
		g.caller = NewCaller(g.pool, clock.Virtual{})
		test(t, g)
	})
}

// sendNotices does what an rpc.Server does for a handshake that waits for a processor.
func sendNotices(conn net.Conn, isDone <-chan struct{}) {
	defer conn.Close()
	for start := time.Now(); ; {
		select {
		case <-isDone:
			return
		case <-time.After(min(max(time.Since(start), 250*time.Millisecond), 4*time.Second)):
			_, _ = conn.Write([]byte{1})
		}
	}
}

// startReplica makes server answer with a Message that names the path of the request.
func (g *tlsGroup) startReplica(server *rpc.Server, address string) {
	server.Handle(rpc.Method(pb.Method_METHOD_READ), rpc.AllRoles(), func(conn *rpc.ServerConn, requestID uint64, payload []byte) {
		var request pb.Request
		switch leader := *g.leader.Load(); {
		case leader == address:
			conn.Reply(requestID, &pb.Response{Message: "leader"})
		case request.UnmarshalVT(payload) == nil && request.AcceptsFollower:
			conn.Reply(requestID, &pb.Response{Message: "follower"})
		default:
			conn.Reply(requestID, &pb.Response{Status: pb.Status_STATUS_NOT_LEADER, LeaderAddress: leader, LeaderTerm: 1})
		}
	})
	server.Handle(rpc.Method(pb.Method_METHOD_FORWARD_MUTATE), rpc.AllRoles(), func(conn *rpc.ServerConn, requestID uint64, _ []byte) {
		conn.Reply(requestID, &pb.Response{Message: "forwarded"})
	})
	server.Start()
	g.servers = append(g.servers, server)
}

func (g *tlsGroup) countConnections() int {
	count := int(g.queuedCount.Load())
	for _, server := range g.servers {
		count += server.ConnectionCount()
	}
	return count
}

// call returns the Message of the response.
func (g *tlsGroup) call(t *testing.T, method pb.Method, timeout time.Duration) (string, error) {
	var search LeaderSearch
	var response pb.Response
	request := &pb.Request{Read: &pb.Read{Kind: pb.ReadKind_READ_KIND_LOOKUP}}
	g.caller.Start(&search, clock.Virtual{}.Now(), rpc.Timing{}, g.caller.GetLeader(g.entry), g.entry, method, request, &response)
	_, err := search.Wait(t.Context(), timeout)
	return response.Message, err
}

func TestQueuedHandshakeIsNotRepeatedAtOtherReplicas(t *testing.T) {
	for _, firstReadReplicaIDs := range [][]uint64{nil, {2}} {
		for _, timeout := range []time.Duration{searchTimeout, 10 * time.Second} {
			runWithTLSGroup(t, 5, func(t *testing.T, g *tlsGroup) {
				g.caller.SpreadFirstReads(g.entry.PartitionId, firstReadReplicaIDs)
				for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
					_, err := g.call(t, pb.Method_METHOD_READ, timeout)
					require.ErrorIs(t, err, ErrNoLeader)
				}
				require.LessOrEqual(t, g.countConnections(), 2, "one follower and the leader")
			})
		}
	}
}

func TestOneFollowerServesCallsWhileTheLeaderQueuesTheHandshake(t *testing.T) {
	runWithTLSGroup(t, 1, func(t *testing.T, g *tlsGroup) {
		path, err := g.call(t, pb.Method_METHOD_MUTATE, forwardingDelay+time.Second)
		require.NoError(t, err)
		require.Equal(t, "forwarded", path)
		start := time.Now()
		for method, expectedPath := range map[pb.Method]string{pb.Method_METHOD_MUTATE: "forwarded", pb.Method_METHOD_READ: "follower"} {
			path, err := g.call(t, method, searchTimeout)
			require.NoError(t, err)
			require.Equal(t, expectedPath, path)
		}
		require.Less(t, time.Since(start), probeInterval)
		require.Equal(t, 2, g.countConnections())
	})
}

func TestProbesOfASilentLeaderShareOneConnection(t *testing.T) {
	runWithTLSGroup(t, 0, func(t *testing.T, g *tlsGroup) {
		g.network.Isolate("server-1")
		_, err := g.call(t, pb.Method_METHOD_READ, forwardingDelay*3/4)
		require.ErrorIs(t, err, ErrNoLeader)
		require.Equal(t, 1, g.countConnections())
	})
}

func TestFirstProbeIgnoresAConnectionIntoTheLeadersZone(t *testing.T) {
	runWithTLSGroup(t, 0, func(t *testing.T, g *tlsGroup) {
		_, err := g.pool.GetPeer(t.Context(), "server-4:1")
		require.NoError(t, err)
		g.network.Isolate("server-1")
		g.network.Isolate("server-4")
		g.leader.Store(new("server-2:1"))
		start := time.Now()
		_, err = g.call(t, pb.Method_METHOD_READ, 10*time.Second)
		require.NoError(t, err)
		require.Less(t, time.Since(start), SilenceTimeout+probeInterval)
	})
}

func TestFirstProbeReusesAConnectionAfterAQueuedHandshake(t *testing.T) {
	runWithTLSGroup(t, 1, func(t *testing.T, g *tlsGroup) {
		g.pool.Connect("server-1:1")
		_, err := g.pool.GetPeer(t.Context(), "server-5:1")
		require.NoError(t, err)
		time.Sleep(time.Second)
		g.network.ResetConnections("client", "server-1")
		time.Sleep(time.Second)
		g.entry.LeaderReplicaId = 3
		g.network.Isolate("server-3")
		g.leader.Store(new("server-5:1"))
		expectedCount := g.countConnections()
		_, err = g.call(t, pb.Method_METHOD_READ, 10*time.Second)
		require.NoError(t, err)
		require.Equal(t, expectedCount, g.countConnections())
	})
}

func TestFailoverFromALeaderWithoutAConnection(t *testing.T) {
	for name, test := range map[string]struct {
		queueCount int
		fail       func(g *tlsGroup)
		maxStall   time.Duration
	}{
		"cut off": {0, func(g *tlsGroup) { g.network.Isolate("server-1") }, SilenceTimeout + probeInterval},
		"paused":  {0, func(g *tlsGroup) { g.network.Pause("server-1") }, time.Second},
		"cut off after its first notice": {1, func(g *tlsGroup) {
			time.AfterFunc(300*time.Millisecond, func() { g.network.Isolate("server-1") })
		}, 300*time.Millisecond + 1300*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTLSGroup(t, test.queueCount, func(t *testing.T, g *tlsGroup) {
				defer g.network.Resume("server-1")
				test.fail(g)
				g.leader.Store(new("server-3:1"))
				start := time.Now()
				path, err := g.call(t, pb.Method_METHOD_READ, 10*time.Second)
				require.NoError(t, err)
				require.Equal(t, "leader", path)
				require.LessOrEqual(t, time.Since(start), test.maxStall)
			})
		})
	}
}

func TestQueuedHandshakeIsNotRepeatedAtOtherManagers(t *testing.T) {
	runWithTLSGroup(t, 3, func(t *testing.T, g *tlsGroup) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := admin.New(g.pool, []string{"server-1:1", "server-2:1", "server-3:1"}).GetStatus(ctx)
		require.ErrorIs(t, err, admin.ErrUnavailable)
		require.Equal(t, 1, g.countConnections())
	})
}
