package rpc

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// openStream returns both ends of a new stream.
func (f *fixture) openStream(t *testing.T, kind StreamKind) (dialer, listener *Stream) {
	accepted := make(chan *Stream)
	f.server.HandleStream(kind, AllRoles(), func(stream *Stream) {
		accepted <- stream
		<-t.Context().Done()
	})
	dialer, err := f.client.DialStream(t.Context(), f.address, kind)
	require.NoError(t, err)
	t.Cleanup(func() { dialer.Close() })
	return dialer, <-accepted
}

func TestStreamBulkTransfer(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		_, err := f.client.DialStream(t.Context(), f.address, StreamSnapshot)
		require.ErrorIs(t, err, ErrNoHandler)

		dialer, listener := f.openStream(t, StreamSnapshot)
		require.EqualValues(t, 7, dialer.Peer().StoreID)
		data := makeRandomBytes(2, maxQueuedSize+12345)
		writeResult := make(chan error, 1)
		go func() {
			_, err := dialer.Write(data)
			writeResult <- errors.Join(err, dialer.Close())
		}()
		var received bytes.Buffer
		received.Grow(len(data) + bytes.MinRead)
		_, err = received.ReadFrom(listener)
		require.NoError(t, err)
		require.NoError(t, <-writeResult)
		require.True(t, bytes.Equal(data, received.Bytes()))
	})
}

func TestStreamFramesArriveInOrderThenEOF(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		dialer, listener := f.openStream(t, StreamRaft)
		for index := range 100 {
			require.NoError(t, dialer.QueueFrame(Bytes(strconv.Itoa(index))))
		}
		require.NoError(t, dialer.Flush())
		require.NoError(t, dialer.Close())

		first, err := listener.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, "0", string(first))
		require.Equal(t, frameHeaderSize+1, listener.Buffered())
		frameCount, drainCount := 1, 0
		err = listener.ReadFrames(func(payload []byte) error {
			require.Equal(t, strconv.Itoa(frameCount), string(payload))
			frameCount++
			return nil
		}, func() { drainCount++ })
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, []int{100, 1}, []int{frameCount, drainCount})
	})
}

// A FIN that arrives before the data is read raises no second edge in the poller.
func TestFINBehindDataIsNoticed(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		dialer, listener := f.openStream(t, StreamSnapshot)
		_, err := dialer.Write([]byte("last"))
		require.NoError(t, err)
		require.NoError(t, dialer.Close())
		time.Sleep(20 * time.Millisecond)
		require.NoError(t, listener.SetReadDeadline(time.Now().Add(10*time.Second)))
		require.ErrorIs(t, listener.ReadFrames(func([]byte) error { return nil }, nil), io.EOF)
	})
}

func TestStreamDeadlineAndClose(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		dialer, listener := f.openStream(t, StreamRaft)
		require.NoError(t, listener.SetReadDeadline(time.Now().Add(time.Millisecond)))
		_, err := listener.ReadFrame()
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, listener.SetReadDeadline(time.Time{}))

		_, err = dialer.Write([]byte("frame"))
		require.NoError(t, err)
		require.ErrorIs(t, listener.ReadFrames(func([]byte) error { return listener.Close() }, nil), ErrClosed)
		_, err = dialer.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
		require.ErrorIs(t, listener.QueueFrame(nil), ErrClosed)
	})
}

func TestStreamQueueIsBoundedAndRecovers(t *testing.T) {
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		dialer, listener := f.openStream(t, StreamSnapshot)
		message, frameCount := makeRandomBytes(3, 1<<20), 0
		err := dialer.QueueFrame(message)
		for ; err == nil; err = dialer.QueueFrame(message) {
			require.NoError(t, dialer.Flush())
			frameCount++
			require.Less(t, frameCount, 200)
		}
		require.ErrorIs(t, err, ErrOverloaded)
		for range frameCount {
			payload, err := listener.ReadFrame()
			require.NoError(t, err)
			require.True(t, bytes.Equal(message, payload))
		}
		waitUntil(t, func() bool { return dialer.QueuedBytes() == 0 })
		require.NoError(t, dialer.QueueFrame(message))
	})
}

func TestBlackHoledRaftStreamFails(t *testing.T) {
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		dialer, _ := f.openStream(t, StreamRaft)
		f.network.Cut("client", "server")
		start := time.Now()
		waitUntil(t, func() bool { return dialer.QueueFrame(nil) != nil || dialer.Flush() != nil })
		require.Equal(t, defaultFailureTimeout, time.Since(start))
	})
}
