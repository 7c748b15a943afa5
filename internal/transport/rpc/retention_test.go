package rpc

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testRetentionLimit fits the reply and the push of one connection.
const testRetentionLimit = 2*MaxPayloadSize + 1<<20

// requireRetentionIsBounded opens 8 connections that never read. Each sends input, which makes the server retain 4 MiB or more.
func requireRetentionIsBounded(t *testing.T, input []byte) {
	const connectionCount, retainedSize = 8, 4 << 20
	runOnAllTransports(t, func(t *testing.T, f *fixture) {
		f.server.SetRetentionLimit(testRetentionLimit)
		reply := make(Bytes, MaxPayloadSize)
		f.server.Handle(methodTest, AllRoles(), func(conn *ServerConn, requestID uint64, _ []byte) {
			go func() {
				conn.Reply(requestID, reply)
				conn.Push(reply)
			}()
		})
		require.NoError(t, f.callEcho())
		for range connectionCount {
			c, err := f.client.dial(t.Context(), f.address, streamNone, new(dialWatch))
			require.NoError(t, err)
			t.Cleanup(c.socket.close)
			output := input
			if c.session != nil {
				records, err := c.session.encrypt(input)
				require.NoError(t, err)
				output = records.data
			}
			_ = c.socket.write(output, time.Minute) // The server may close the connection first.
		}
		waitUntil(t, func() bool { return f.server.ConnectionCount() <= 2+testRetentionLimit/retainedSize })
		require.NoError(t, f.callEcho())
		require.Greater(t, f.server.ConnectionCount(), 1, "connections within the limit stay open")
	})
}

func TestUnreadRepliesAreBoundedAcrossConnections(t *testing.T) {
	request, err := appendFrame(nil, frameHeader{kind: frameRequest, code: uint8(methodTest), requestID: 1}, nil, 0)
	require.NoError(t, err)
	requireRetentionIsBounded(t, request)
}

func TestIncompleteRequestsAreBoundedAcrossConnections(t *testing.T) {
	incomplete := make([]byte, 4<<20)
	binary.LittleEndian.PutUint32(incomplete, MaxPayloadSize)
	requireRetentionIsBounded(t, incomplete)
}

func TestSmallIncompleteRequestsAreBoundedAcrossConnections(t *testing.T) {
	const requestSize, allowedCount = 4 << 10, 16
	runtime.GC() // Two collections empty the pool, whose large buffers would count by their capacity.
	runtime.GC()
	runInMemory(t, fixtureConfig{}, func(t *testing.T, f *fixture) {
		f.server.SetRetentionLimit(allowedCount * requestSize)
		incomplete := make([]byte, requestSize)
		binary.LittleEndian.PutUint32(incomplete, requestSize)
		for range 8 * allowedCount {
			c, err := f.client.dial(t.Context(), f.address, streamNone, new(dialWatch))
			require.NoError(t, err)
			t.Cleanup(c.socket.close)
			require.NoError(t, c.socket.write(incomplete, time.Minute))
		}
		waitUntil(t, func() bool { return f.server.ConnectionCount() <= allowedCount+allowedCount/checksPerLimit })
		require.NoError(t, f.callEcho())
	})
}
