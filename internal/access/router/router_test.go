package router

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc/memorynetwork"
)

// group imitates the replicas of one partition on the hosts a, b, c and d. The route lists the first three.
type group struct {
	network *memorynetwork.Network
	caller  *Caller
	entry   *pb.RouteEntry

	mutex        sync.Mutex
	leader       string
	term         uint64
	leaderDelay  time.Duration
	isMoved      bool
	isOverloaded bool
	// backlog is announced with each request, unless it is zero.
	backlog       time.Duration
	requestCounts map[string]int
	// servesFollowerReads makes every replica answer.
	servesFollowerReads bool
}

func runWithGroup(t *testing.T, test func(t *testing.T, g *group)) {
	synctest.Test(t, func(t *testing.T) {
		g := &group{network: memorynetwork.New(1), leader: "a:1", term: 1, requestCounts: map[string]int{}}
		g.network.SetDelay(100*time.Microsecond, 100*time.Microsecond)
		g.entry = &pb.RouteEntry{PartitionId: 9, LeaderReplicaId: 1, LeaderTerm: 1}
		for index, host := range []string{"a", "b", "c", "d"} {
			transport := rpc.NewTransport(rpc.TransportConfig{Network: g.network.Host(host), Local: rpc.Peer{Role: rpc.RoleServer}})
			server, err := transport.Listen(host+":1", true)
			require.NoError(t, err)
			defer server.Close()
			server.Handle(rpc.Method(pb.Method_METHOD_READ), rpc.AllRoles(), func(conn *rpc.ServerConn, requestID uint64, _ []byte) {
				g.handleRequest(host+":1", conn, requestID)
			})
			server.Start()
			if host != "d" {
				g.entry.Replicas = append(g.entry.Replicas, &pb.GroupMember{ReplicaId: uint64(index + 1), Address: host + ":1"})
			}
		}
		pool := rpc.NewTransport(rpc.TransportConfig{Network: g.network.Host("client"), Local: rpc.Peer{Role: rpc.RoleClient}}).NewPool(rpc.PoolConfig{})
		defer pool.Close()
		g.caller = NewCaller(pool, clock.Virtual{})
		_, err := g.call(t.Context(), time.Second)
		require.NoError(t, err)
		clear(g.requestCounts)
		defer func() {
			for _, host := range []string{"a", "b", "c"} {
				g.network.Resume(host)
			}
		}()
		test(t, g)
	})
}

func (g *group) handleRequest(address string, conn *rpc.ServerConn, requestID uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.requestCounts[address]++
	switch {
	case g.isMoved:
		conn.Reply(requestID, &pb.Response{Status: pb.Status_STATUS_NO_REPLICA})
	case address != g.leader && !g.servesFollowerReads:
		conn.Reply(requestID, &pb.Response{Status: pb.Status_STATUS_NOT_LEADER, LeaderAddress: g.leader, LeaderTerm: g.term})
	case g.isOverloaded:
		conn.ReplyOverloaded(requestID)
	default:
		if g.backlog > 0 {
			conn.AnnounceBacklog(g.backlog)
		}
		time.AfterFunc(g.leaderDelay, func() { conn.Reply(requestID, &pb.Response{Inode: 42}) })
	}
}

func (g *group) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
}

func (g *group) electAfter(delay time.Duration, leader string) {
	time.AfterFunc(delay, func() { g.update(func() { g.leader, g.term = leader, g.term+1 }) })
}

func (g *group) getRequestCount(addresses ...string) (count int) {
	g.update(func() {
		for _, address := range addresses {
			count += g.requestCounts[address]
		}
	})
	return count
}

func (g *group) call(ctx context.Context, timeout time.Duration) (Outcome, error) {
	var search LeaderSearch
	var response pb.Response
	g.caller.Start(&search, clock.Virtual{}.Now(), rpc.Timing{}, g.caller.GetLeader(g.entry), g.entry, pb.Method_METHOD_READ, &pb.Request{}, &response)
	outcome, err := search.Wait(ctx, timeout)
	if err == nil && (response.Inode != 42 || response.Status != pb.Status_STATUS_OK || response.LeaderAddress != "") {
		err = errors.New("unexpected response: " + response.String())
	}
	return outcome, err
}

func TestAnnouncedBacklogDelaysProbesUntilItsEnd(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.update(func() { g.leaderDelay, g.backlog = 3*time.Second, 4*time.Second })
		outcome, err := g.call(t.Context(), 10*time.Second)
		require.NoError(t, err)
		require.Zero(t, outcome.ExtraAttemptCount)

		time.Sleep(latencyMemory)
		time.AfterFunc(time.Second, func() {
			g.network.Pause("a")
			g.update(func() { g.leader, g.term, g.leaderDelay = "b:1", 2, 0 })
		})
		startedAt := time.Now()
		outcome, err = g.call(t.Context(), 10*time.Second)
		require.NoError(t, err)
		require.Equal(t, "b:1", outcome.Address)
		require.Less(t, time.Since(startedAt), g.backlog+SilenceTimeout)
	})
}

func TestCallFollowsAndRemembersAHintOutsideTheRoute(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.update(func() { g.leader, g.term = "d:1", 2 })
		for _, expectedExtraCount := range []int{1, 0} {
			outcome, err := g.call(t.Context(), time.Second)
			require.NoError(t, err)
			require.Equal(t, "d:1", outcome.Address)
			require.Equal(t, expectedExtraCount, outcome.ExtraAttemptCount)
			require.False(t, outcome.MayHaveExecuted)
		}
	})
}

func TestNewerRouteHintReplacesTheRememberedLeader(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.update(func() { g.leader, g.term = "b:1", 5 })
		_, err := g.call(t.Context(), time.Second)
		require.NoError(t, err)
		g.entry.LeaderReplicaId, g.entry.LeaderTerm = 3, 4
		require.Equal(t, "b:1", g.caller.GetLeader(g.entry))
		g.entry.LeaderTerm = 6
		require.Equal(t, "c:1", g.caller.GetLeader(g.entry))
	})
}

// The durations in these tests are virtual, and so exact.
func TestKilledLeaderDelaysACallByLittleMoreThanTheElection(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.network.Crash("a")
		time.Sleep(time.Millisecond)
		g.electAfter(300*time.Millisecond, "c:1")
		start := time.Now()
		outcome, err := g.call(t.Context(), time.Second)
		require.NoError(t, err)
		require.False(t, outcome.MayHaveExecuted)
		require.Less(t, time.Since(start), 330*time.Millisecond)
	})
}

func TestPausedLeaderIsReplacedThroughProbes(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.network.Pause("a")
		g.electAfter(1100*time.Millisecond, "b:1")
		start := time.Now()
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() {
				outcome, err := g.call(t.Context(), 10*time.Second)
				require.NoError(t, err)
				require.True(t, outcome.MayHaveExecuted)
			})
		}
		calls.Wait()
		require.Less(t, time.Since(start), 1250*time.Millisecond)
		require.Less(t, g.getRequestCount("b:1", "c:1"), 100+25, "the calls share their probes")
	})
}

func TestSilentServerDelaysOnlyTheFirstOfItsPartitions(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		callNextPartition := func() (time.Duration, Outcome) {
			g.entry.PartitionId++
			start := time.Now()
			outcome, err := g.call(t.Context(), 10*time.Second)
			require.NoError(t, err)
			return time.Since(start), outcome
		}
		g.network.Pause("a")
		g.electAfter(0, "b:1")
		duration, _ := callNextPartition()
		require.GreaterOrEqual(t, duration, SilenceTimeout)
		duration, _ = callNextPartition()
		require.Less(t, duration, SilenceTimeout/10)

		g.network.Resume("a")
		g.update(func() { g.leader, g.leaderDelay = "a:1", SilenceTimeout/2 })
		callNextPartition()
		_, outcome := callNextPartition()
		require.Zero(t, outcome.ExtraAttemptCount, "a response ends the suspicion")
	})
}

func TestSlowLeaderReceivesNoDuplicate(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.update(func() { g.leaderDelay = 6 * time.Second })
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() {
				_, err := g.call(t.Context(), 10*time.Second)
				require.NoError(t, err)
			})
		}
		calls.Wait()
		require.Equal(t, 100, g.getRequestCount("a:1"))
		require.Less(t, g.getRequestCount("b:1", "c:1"), 100)
	})
}

func TestServerThatWasSlowIsNotProbedWithinItsLatency(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		callSlowLeader := func(delay time.Duration) (extraAttemptCount int) {
			g.update(func() { g.leaderDelay = delay })
			outcome, err := g.call(t.Context(), 10*time.Second)
			require.NoError(t, err)
			return outcome.ExtraAttemptCount
		}
		require.Positive(t, callSlowLeader(time.Second))
		require.Zero(t, callSlowLeader(time.Second))
		require.Zero(t, callSlowLeader(0))
		require.Zero(t, callSlowLeader(600*time.Millisecond), "a fast response does not erase the peak")
		time.Sleep(10 * time.Second)
		require.Positive(t, callSlowLeader(600*time.Millisecond), "the peak expires")
		callSlowLeader(3 * time.Second)

		g.network.Pause("a")
		g.electAfter(1100*time.Millisecond, "b:1")
		start := time.Now()
		callSlowLeader(0)
		require.Less(t, time.Since(start), 1500*time.Millisecond)
	})
}

func TestQueueAtALiveLeaderCausesNoProbes(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.update(func() { g.leaderDelay = 2 * time.Second })
		callRepeatedly := func(interval time.Duration) {
			var calls sync.WaitGroup
			for range 5 {
				calls.Go(func() {
					_, err := g.call(t.Context(), 10*time.Second)
					require.NoError(t, err)
				})
				time.Sleep(interval)
			}
			calls.Wait()
		}
		callRepeatedly(time.Second)
		probeCount := g.getRequestCount("b:1", "c:1")
		callRepeatedly(100 * time.Millisecond)
		callRepeatedly(3 * time.Second)
		require.Equal(t, probeCount, g.getRequestCount("b:1", "c:1"))

		g.network.Pause("a")
		g.update(func() { g.leaderDelay = 0 })
		g.electAfter(1100*time.Millisecond, "b:1")
		start := time.Now()
		_, err := g.call(t.Context(), 10*time.Second)
		require.NoError(t, err)
		require.Less(t, time.Since(start), 3100*time.Millisecond, "1.5 times the latency")
	})
}

func TestEarlierStallOfAllReplicasDoesNotDelayFailover(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		callLeader := func(delay time.Duration) {
			g.update(func() { g.leaderDelay = delay })
			_, err := g.call(t.Context(), 10*time.Second)
			require.NoError(t, err)
		}
		for _, leader := range []string{"b:1", "c:1", "a:1"} {
			g.electAfter(0, leader)
			time.Sleep(time.Millisecond)
			callLeader(2 * time.Second)
		}
		callLeader(0)

		g.network.Pause("a")
		g.electAfter(1100*time.Millisecond, "b:1")
		start := time.Now()
		callLeader(0)
		require.Less(t, time.Since(start), 1500*time.Millisecond)
	})
}

func TestPassEndsWhenEveryReplicaIsSilent(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.network.Isolate("client")
		start := time.Now()
		outcome, err := g.call(t.Context(), 10*time.Second)
		require.ErrorIs(t, err, ErrNoLeader)
		require.NotErrorIs(t, err, rpc.ErrNotSent)
		require.True(t, outcome.MayHaveExecuted)
		require.Less(t, time.Since(start), 2*time.Second)
	})
}

func TestPassEndsWithoutALeader(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.update(func() { g.leader = "" })
		start := time.Now()
		outcome, err := g.caller.Call(t.Context(), g.entry, pb.Method_METHOD_READ, &pb.Request{}, &pb.Response{})
		require.ErrorIs(t, err, ErrNoLeader)
		require.False(t, outcome.MayHaveExecuted, "the end of a search must not leave a refusal unread")
		require.InDelta(t, time.Second, time.Since(start), float64(50*time.Millisecond))
	})
}

func TestPassEndsAtOnceIfTheRouteIsStaleOrTheLeaderOverloaded(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.update(func() { g.isOverloaded = true })
		_, err := g.call(t.Context(), time.Second)
		require.ErrorIs(t, err, rpc.ErrOverloaded)
		require.Equal(t, 1, g.getRequestCount("a:1"))
		require.Zero(t, g.getRequestCount("b:1", "c:1"))

		g.update(func() { g.isMoved = true })
		outcome, err := g.call(t.Context(), time.Second)
		require.ErrorIs(t, err, errNoReplica)
		require.Equal(t, 2, outcome.ExtraAttemptCount)
		require.False(t, outcome.MayHaveExecuted)
	})
}

func TestCancelledCallReportsItsPendingAttempt(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.network.Pause("a")
		ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
		defer cancel()
		outcome, err := g.call(ctx, time.Second)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.True(t, outcome.MayHaveExecuted)
	})
}

func TestBackoffGrowsAfterTheTimeOfAnElection(t *testing.T) {
	for range 100 {
		require.InDelta(t, 17500*time.Microsecond, GetBackoff(time.Second), float64(7500*time.Microsecond))
		require.InDelta(t, 350*time.Millisecond, GetBackoff(time.Minute), float64(150*time.Millisecond))
	}
}

func TestPassEndsSoonIfTheLeaderIsSilentAndTheOtherReplicasHaveMoved(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.network.Isolate("a")
		g.update(func() { g.isMoved = true })
		start := time.Now()
		_, err := g.call(t.Context(), 10*time.Second)
		require.ErrorIs(t, err, ErrNoLeader)
		require.Less(t, time.Since(start), 2*SilenceTimeout)
	})
}

func TestFirstReadsStayWithOneReplicaForAFewSeconds(t *testing.T) {
	runWithGroup(t, func(t *testing.T, g *group) {
		g.update(func() { g.servesFollowerReads = true })
		readFromAnyReplica := func() string {
			outcome, err := g.caller.Call(t.Context(), g.entry, pb.Method_METHOD_READ, &pb.Request{Read: &pb.Read{Kind: pb.ReadKind_READ_KIND_LOOKUP}}, new(pb.Response))
			require.NoError(t, err)
			return outcome.Address
		}
		chosen := map[string]bool{}
		for range 100 {
			g.caller.SpreadFirstReads(g.entry.PartitionId, []uint64{1, 2})
			address := readFromAnyReplica()
			chosen[address] = true
			time.Sleep(minFirstReadDuration * 9 / 10)
			require.Equal(t, address, readFromAnyReplica())
			time.Sleep(maxFirstReadDuration)
			require.Equal(t, "a:1", readFromAnyReplica())
		}
		require.Equal(t, map[string]bool{"a:1": true, "b:1": true}, chosen)

		g.caller.SpreadFirstReads(g.entry.PartitionId, []uint64{2})
		g.network.Pause("b")
		start := time.Now()
		require.Equal(t, []string{"a:1", "a:1"}, []string{readFromAnyReplica(), readFromAnyReplica()})
		require.Less(t, time.Since(start), 2*SilenceTimeout, "only the first read waits for a silent follower")
	})
}
