package client

import (
	"context"
	"fmt"
	"io/fs"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc/memorynetwork"
)

// scriptedServer gives the responses of a script in order, and then repeats the last.
type scriptedServer struct {
	transport *rpc.Transport
	server    *rpc.Server
	network   *memorynetwork.Network

	mutex    sync.Mutex
	script   []*pb.Response
	requests []*pb.Request
}

// runWithScript runs test on a file system of one partition, whose managers are down.
func runWithScript(t *testing.T, script []*pb.Response, test func(t *testing.T, f *FileSystem, s *scriptedServer)) {
	synctest.Test(t, func(t *testing.T) {
		s := &scriptedServer{network: memorynetwork.New(1), script: script}
		s.transport = rpc.NewTransport(rpc.TransportConfig{Network: s.network.Host("server"), Local: rpc.Peer{Role: rpc.RoleServer, ClusterID: 1}})
		server, err := s.transport.Listen("server:1", true)
		require.NoError(t, err)
		defer server.Close()
		s.server = server
		rpc.HandleCall(server, rpc.Method(pb.Method_METHOD_MUTATE), rpc.AllRoles(), s.respond)
		rpc.HandleCall(server, rpc.Method(pb.Method_METHOD_READ), rpc.AllRoles(), func(context.Context, *rpc.Peer, *pb.Request) (*pb.Response, error) {
			return &pb.Response{}, nil
		})
		server.Start()

		c, err := Dial(t.Context(), Config{Managers: []string{"manager:1"}, Network: s.network.Host("client"), Clock: clock.Virtual{}})
		require.NoError(t, err)
		defer c.Close()
		state := &fileSystemState{client: c, id: 1}
		require.NoError(t, state.applyRouteDelta(&pb.RouteDelta{FileSystemId: 1, Version: 1, Entries: []*pb.RouteEntry{
			{PartitionId: 1, Start: 1, Version: 1, Replicas: []*pb.GroupMember{{ReplicaId: 1, Address: "server:1"}}},
		}}))
		test(t, newFileSystem(state, Credentials{}), s)
	})
}

func (s *scriptedServer) respond(_ context.Context, _ *rpc.Peer, request *pb.Request) (*pb.Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requests = append(s.requests, request)
	return s.script[min(len(s.requests), len(s.script))-1], nil
}

// getSessions returns the sequence, the lowest unfinished sequence and the observed index of each request.
func (s *scriptedServer) getSessions() (sessions [][3]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, request := range s.requests {
		sessions = append(sessions, [3]uint64{request.Session.Sequence, request.Session.LowestUnfinishedSequence, request.Session.ObservedIndex})
	}
	return sessions
}

func TestRetryKeepsItsSession(t *testing.T) {
	runWithScript(t, []*pb.Response{
		{Status: pb.Status_STATUS_UNKNOWN_OUTCOME, AppliedIndex: 5}, {Status: pb.Status_STATUS_RETRY, AppliedIndex: 6},
		{Status: pb.Status_STATUS_REDIRECT}, {AppliedIndex: 7},
	}, func(t *testing.T, f *FileSystem, s *scriptedServer) {
		start := time.Now()
		require.NoError(t, f.Unlink(t.Context(), "a"))
		require.Less(t, time.Since(start), 100*time.Millisecond, "no retry waits for the managers")
		require.NoError(t, f.Unlink(t.Context(), "b"))
		require.Equal(t, [][3]uint64{{1, 1, 0}, {1, 1, 0}, {1, 1, 0}, {1, 1, 0}, {2, 2, 7}}, s.getSessions())
	})
}

func TestExpiredSessionIsReplacedOnlyIfNoAttemptMayApply(t *testing.T) {
	expired := &pb.Response{Status: pb.Status_STATUS_SESSION_EXPIRED, AppliedIndex: 9}
	runWithScript(t, []*pb.Response{expired, {}, {Status: pb.Status_STATUS_UNKNOWN_OUTCOME}, expired, {}}, func(t *testing.T, f *FileSystem, s *scriptedServer) {
		require.NoError(t, f.Unlink(t.Context(), "a"))
		require.ErrorIs(t, f.Unlink(t.Context(), "b"), ErrUnknownOutcome)
		require.Equal(t, [][3]uint64{{1, 1, 0}, {2, 2, 9}, {3, 3, 9}, {3, 3, 9}}, s.getSessions())
	})
}

// The first request of the batch needs a new sequence while the second holds the low end of a full window.
func TestPipelineDoesNotWaitForItsOwnRequests(t *testing.T) {
	expired := pb.Status_STATUS_SESSION_EXPIRED
	script := []*pb.Response{{Status: expired, AppliedIndex: 9}, {}, {Status: expired, AppliedIndex: 10}, {}}
	runWithScript(t, script, func(t *testing.T, f *FileSystem, _ *scriptedServer) {
		o, start := f.newOperation(t.Context()), time.Now()
		o.runPipeline(3, func(index int, x *exchange) error {
			x.setMutation(pb.MutationKind_MUTATION_KIND_UNLINK, 1, "a")
			o.client.pool.Flush("server:1")
			synctest.Wait()
			for header := new(pb.Session); index == 2 && o.beginSequence(1, header, 0); {
				o.endSequence(1, header.Sequence)
			}
			return nil
		}, func(_ int, _ *exchange, err error) { require.NoError(t, err) })
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestLaterRefusalsDoNotSettleAnUnknownOutcome(t *testing.T) {
	script := []*pb.Response{{Status: pb.Status_STATUS_UNKNOWN_OUTCOME}, {Status: pb.Status_STATUS_RETRY, Message: "no majority"}}
	runWithScript(t, script, func(t *testing.T, f *FileSystem, _ *scriptedServer) {
		require.ErrorIs(t, f.Unlink(t.Context(), "a"), ErrUnknownOutcome)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := f.Unlink(ctx, "b")
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "no majority")
	})
}

func TestOverloadRefusalsBackOff(t *testing.T) {
	runWithScript(t, []*pb.Response{{Status: pb.Status_STATUS_OVERLOADED}}, func(t *testing.T, f *FileSystem, s *scriptedServer) {
		err := f.Unlink(t.Context(), "a")
		require.ErrorIs(t, err, ErrUnavailable)
		count := len(s.getSessions())
		require.Less(t, count, 60)
		require.ErrorContains(t, err, fmt.Sprintf("the server is overloaded (%d attempts in 30s, %[1]d refused for overload; last known leader server:1: connected", count))
	})
}

func TestInvalidRequestIsNotRetried(t *testing.T) {
	runWithScript(t, []*pb.Response{{Status: pb.Status_STATUS_INVALID, Message: "bad field"}}, func(t *testing.T, f *FileSystem, s *scriptedServer) {
		err := f.Unlink(t.Context(), "a")
		require.ErrorIs(t, err, syscall.EINVAL)
		require.ErrorContains(t, err, "bad field")
		require.Len(t, s.getSessions(), 1)
	})
}

func TestAnotherClusterAtTheSameAddressIsRefused(t *testing.T) {
	runWithScript(t, []*pb.Response{{}}, func(t *testing.T, f *FileSystem, s *scriptedServer) {
		require.NoError(t, f.Unlink(t.Context(), "a"))
		s.transport.SetClusterID(2)
		s.network.ResetConnections("client", "server")
		time.Sleep(time.Second)
		require.ErrorContains(t, f.Unlink(t.Context(), "b"), rpc.ErrClusterMismatch.Error())
		require.Len(t, s.getSessions(), 1)
	})
}

func TestReadOfAServerThatIgnoresEdgesIsRefused(t *testing.T) {
	o, x := operation{fileSystemState: new(fileSystemState)}, new(exchange)
	x.setRead(pb.ReadKind_READ_KIND_LOOKUP, 2, "file")
	x.request.Edges = edge.Append(nil, RootInode, "directory", 2)
	require.ErrorIs(t, o.checkEdgeResponse(x), errPathRefused)
	x.response.EdgesChecked = true
	require.NoError(t, o.checkEdgeResponse(x))
}

func TestDeletionDoesNotSettleAnUnknownOutcome(t *testing.T) {
	runWithScript(t, []*pb.Response{{Status: pb.Status_STATUS_UNKNOWN_OUTCOME}}, func(t *testing.T, f *FileSystem, _ *scriptedServer) {
		time.AfterFunc(time.Second, func() { f.state.isDeleted.Store(true) })
		require.ErrorIs(t, f.Unlink(t.Context(), "a"), ErrUnknownOutcome)
		require.ErrorIs(t, f.Unlink(t.Context(), "b"), syscall.ESTALE)
	})
}

func TestManagerCallReportsClose(t *testing.T) {
	runWithScript(t, nil, func(t *testing.T, f *FileSystem, _ *scriptedServer) {
		time.AfterFunc(time.Second, func() { _ = f.state.client.Close() })
		_, err := f.state.client.ListFileSystems(t.Context())
		require.ErrorIs(t, err, ErrClosed)
		require.ErrorAs(t, err, new(*fs.PathError))
	})
}

// Under overload, the two refusals that start the watch of a name can take longer than the timeout of one request.
func TestSlowRefusalsOfAnIntactNameAreNoTimeout(t *testing.T) {
	runWithScript(t, []*pb.Response{{}}, func(t *testing.T, f *FileSystem, _ *scriptedServer) {
		o, attemptCount := f.newOperation(t.Context()), 0
		require.NoError(t, o.resolveAndApply(RootInode, "/", keepSymlink, func(resolvedInode) error {
			if attemptCount++; attemptCount > maxWatchRefusalCount {
				return nil
			}
			time.Sleep(DefaultTimeout * 2 / 3)
			return errIndirect
		}))
	})
}

// The first attempt waits in an announced backlog for longer than slowLeaderTimeout, and is then refused.
func TestRetryAfterABacklogStatesTheAgeOfItsCall(t *testing.T) {
	runWithScript(t, nil, func(t *testing.T, f *FileSystem, s *scriptedServer) {
		const wait = 16 * time.Second
		timings := make(chan rpc.Timing, 8)
		s.server.Handle(rpc.Method(pb.Method_METHOD_MUTATE), rpc.AllRoles(), func(conn *rpc.ServerConn, requestID uint64, _ []byte) {
			if timings <- rpc.GetTiming(requestID); len(timings) > 1 {
				conn.Reply(requestID, &pb.Response{})
				return
			}
			for delay := time.Duration(0); delay < wait; delay += time.Second {
				time.AfterFunc(delay, func() { conn.AnnounceBacklog(2 * time.Second) })
			}
			time.AfterFunc(wait, func() { conn.Reply(requestID, &pb.Response{Status: pb.Status_STATUS_OVERLOADED}) })
		})
		require.NoError(t, f.Unlink(t.Context(), "a"))
		require.Equal(t, rpc.Timing{Timeout: queuedAttemptTimeout}, <-timings)
		require.Equal(t, rpc.Timing{Age: wait, Timeout: DefaultTimeout - wait}, <-timings)
	})
}

// A second attempt would still be in the queue at the deadline, with an unknown outcome.
func TestAttemptStatesTheDeadlineOfItsContext(t *testing.T) {
	runWithScript(t, nil, func(t *testing.T, f *FileSystem, s *scriptedServer) {
		const timeout, wait = 2 * time.Second, 1200 * time.Millisecond
		timings := make(chan rpc.Timing, 8)
		s.server.Handle(rpc.Method(pb.Method_METHOD_MUTATE), rpc.AllRoles(), func(conn *rpc.ServerConn, requestID uint64, _ []byte) {
			timings <- rpc.GetTiming(requestID)
			conn.AnnounceBacklog(timeout)
			time.AfterFunc(wait, func() { conn.Reply(requestID, &pb.Response{Status: pb.Status_STATUS_OVERLOADED}) })
		})
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		err := f.Unlink(ctx, "a")
		require.Equal(t, rpc.Timing{Timeout: timeout}, <-timings)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, ErrUnknownOutcome)
	})
}
