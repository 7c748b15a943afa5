package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func makeRandomBytes(seed byte, size int) Bytes {
	data := make(Bytes, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestPayloadSizes(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		tooLarge := make(Bytes, MaxPayloadSize+1)
		require.ErrorIs(t, callEcho(f.pool, f.address, tooLarge), ErrFrameTooLarge, "during the dial")
		for _, size := range []int{0, 1, idleReadSize - frameHeaderSize, 16 << 10, readBufferSize - frameHeaderSize, 1 << 20, MaxPayloadSize} {
			require.NoError(t, callEcho(f.pool, f.address, makeRandomBytes(1, size)), "size %d", size)
		}
		err := callEcho(f.pool, f.address, tooLarge)
		require.ErrorIs(t, err, ErrFrameTooLarge)
		require.ErrorIs(t, err, ErrNotSent)

		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) { conn.Reply(requestID, tooLarge) })
		err = f.pool.Call(t.Context(), f.address, methodTest, nil, nil)
		require.ErrorContains(t, err, "exceeds the limit")
		require.NotErrorIs(t, err, ErrNotSent)
		require.NoError(t, f.callEcho())
	})
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		HandleCall(f.server, methodTest, AllRoles(), func(_ context.Context, _ *Peer, request *Bytes) (*Bytes, error) { return request, nil })
		var group errgroup.Group
		for worker := range 16 {
			group.Go(func() error {
				random := rand.New(rand.NewPCG(uint64(worker), 0))
				for range 100 {
					request, response := makeRandomBytes(byte(random.Uint32()), random.IntN(1<<random.IntN(18))), Bytes(nil)
					call := f.pool.Start(f.address, methodEcho+Method(random.IntN(2)), request, &response)
					if random.IntN(4) == 0 {
						call.Cancel()
						continue
					}
					if err := call.Wait(t.Context(), time.Minute); err != nil {
						return err
					}
					if string(request) != string(response) {
						return errors.New("the reply differs from the request")
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	})
}

func TestErrorsSayWhetherTheRequestWasExecuted(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, payload []byte) {
			switch string(payload) {
			case "overloaded":
				conn.ReplyOverloaded(requestID)
			case "close":
				conn.Close()
			default:
				conn.ReplyError(requestID, wrapNotSent(errors.New("nested call failed")))
			}
		})
		err := f.pool.Call(t.Context(), f.address, methodUnregistered, nil, nil)
		require.ErrorIs(t, err, ErrNotSent)
		require.ErrorIs(t, err, ErrNoHandler)

		err = f.pool.Call(t.Context(), f.address, methodTest, Bytes("overloaded"), nil)
		require.ErrorIs(t, err, ErrNotSent)
		require.ErrorIs(t, err, ErrOverloaded)

		err = f.pool.Call(t.Context(), f.address, methodTest, nil, nil)
		remoteErr, ok := errors.AsType[*RemoteError](err)
		require.True(t, ok)
		require.Contains(t, remoteErr.Message, "nested call failed")
		require.NotErrorIs(t, err, ErrNotSent)

		err = f.pool.Call(t.Context(), f.address, methodTest, Bytes("close"), nil)
		require.ErrorIs(t, err, ErrConnectionLost)
		require.NotErrorIs(t, err, ErrNotSent)
		require.NoError(t, f.callEcho(), "the next call dials again")

		f.server.Handle(methodEcho, nil, nil)
		require.ErrorIs(t, f.callEcho(), ErrNoHandler)

		f.pool.Close()
		err = f.callEcho()
		require.ErrorIs(t, err, ErrNotSent)
		require.ErrorIs(t, err, ErrClosed)
		require.False(t, f.pool.Start(f.address, methodEcho, nil, nil).Cancel())
	})
}

func TestPushesStateAndCloseHooks(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		events := make(chan string, 8)
		pool := f.newPool(t, PoolConfig{
			OnPush:       func(address string, payload []byte) { events <- address + " " + string(payload) },
			OnDisconnect: func(address string) { events <- address + " disconnected" },
		})
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
			conn.Push(Bytes("revoke"))
			conn.Reply(requestID, nil)
		})
		require.NoError(t, pool.Call(t.Context(), f.address, methodTest, nil, nil))
		require.Len(t, events, 1, "a push is delivered before a later reply")
		require.Equal(t, f.address+" revoke", <-events)

		peer, err := pool.GetPeer(t.Context(), f.address)
		require.NoError(t, err)
		require.Equal(t, []uint64{uint64(RoleServer), 7, 8}, []uint64{uint64(peer.Role), peer.StoreID, peer.StartSequence})

		f.server.CloseConnections()
		require.Equal(t, f.address+" disconnected", <-events)
	})
}

func TestPipelinedRequestsShareOneWrite(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		network := &countingNetwork{}
		runInMemory(t, fixtureConfig{usesTLS: usesTLS, editServer: network.wrap}, func(t *testing.T, f *fixture) {
			require.NoError(t, f.callEcho())
			synctest.Wait()
			network.writeCount.Store(0)
			calls, responses := make([]*PendingCall, 20), make([]Bytes, 20)
			for index := range calls {
				calls[index] = f.pool.Queue(f.address, methodEcho, Bytes(strconv.Itoa(index)), &responses[index])
			}
			f.pool.Flush(f.address)
			time.Sleep(time.Second)
			require.EqualValues(t, 1, network.writeCount.Load())
			for index, call := range calls {
				require.NoError(t, call.Wait(t.Context(), time.Nanosecond))
				require.Equal(t, strconv.Itoa(index), string(responses[index]))
			}
			require.NoError(t, f.pool.Queue(f.address, methodEcho, nil, nil).Wait(t.Context(), time.Second), "Wait flushes")
		})
	}
}

func TestTimeoutLeavesTheCallPending(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		HandleCall(f.server, methodTest, AllRoles(), func(context.Context, *Peer, *Bytes) (Bytes, error) {
			time.Sleep(time.Minute) // Pongs keep the connection open meanwhile.
			return Bytes("slow"), nil
		})
		var response Bytes
		slow := f.pool.Start(f.address, methodTest, nil, &response)
		require.ErrorIs(t, slow.Wait(t.Context(), time.Second), ErrTimeout)

		hedge := f.pool.Start(f.address, methodEcho, Bytes("hedge"), &response)
		_, err := WaitEither(t.Context(), time.Nanosecond, slow, hedge)
		require.ErrorIs(t, err, ErrTimeout)
		ready, err := WaitEither(t.Context(), time.Second, slow, hedge)
		require.NoError(t, err)
		require.Same(t, hedge, ready)
		require.NoError(t, hedge.Wait(t.Context(), 0))
		require.Equal(t, "hedge", string(response))

		require.NoError(t, slow.Wait(t.Context(), 0))
		require.Equal(t, "slow", string(response))
		require.True(t, slow.Cancel(), "Cancel after the end only reports")
		require.NoError(t, slow.Wait(t.Context(), 0))
	})
}

func TestCallThatEndsDuringTheDialIsNeverSent(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		var requestCount atomic.Int64
		f.server.Handle(methodTest, AllRoles(), func(*ServerConn, uint64, []byte) { requestCount.Add(1) })
		callWithTimeout := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			return f.pool.Call(ctx, f.address, methodTest, nil, nil)
		}
		f.network.Pause("server")
		err := callWithTimeout()
		require.ErrorIs(t, err, ErrNotSent)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.False(t, f.pool.Start(f.address, methodTest, nil, nil).Cancel())
		f.network.Resume("server")
		require.NoError(t, f.callEcho())
		require.Zero(t, requestCount.Load())

		err = callWithTimeout()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, ErrNotSent)
		require.EqualValues(t, 1, requestCount.Load())
	})
}

func TestBlockingHandlersAreBoundedAndCancelled(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		var runningCount atomic.Int64
		HandleCall(f.server, methodTest, AllRoles(), func(ctx context.Context, _ *Peer, _ *Bytes) (Bytes, error) {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		for range maxRunningCallCount {
			f.pool.Start(f.address, methodTest, nil, nil)
		}
		err := f.pool.Call(t.Context(), f.address, methodTest, nil, nil)
		require.ErrorIs(t, err, ErrOverloaded)
		require.ErrorIs(t, err, ErrNotSent)
		require.NoError(t, f.callEcho(), "other methods are not delayed")
		require.EqualValues(t, maxRunningCallCount, runningCount.Load())
		require.NoError(t, f.server.Close())
		require.Zero(t, runningCount.Load())
	})
}
