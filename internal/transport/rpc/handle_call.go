package rpc

import (
	"context"
	"fmt"
	"sync/atomic"
)

// The limits of one method of HandleCall. Past either, callers get ErrOverloaded.
const (
	maxRunningCallCount = 4096
	maxRunningCallSize  = 256 << 20
)

// HandleCall sets a handler for method that may block. Each call has its own goroutine, and its ctx
// ends with the connection. An error reaches the caller as a *RemoteError.
func HandleCall[Request any, RequestPointer interface {
	*Request
	Decodable
}, Response Message](s *Server, method Method, allowed []Role,
	handler func(ctx context.Context, peer *Peer, request RequestPointer) (Response, error),
) {
	var runningCount, runningSize atomic.Int64
	release := func(size int64) {
		runningCount.Add(-1)
		runningSize.Add(-size)
	}
	s.Handle(method, allowed, func(conn *ServerConn, requestID uint64, payload []byte) {
		size := int64(len(payload))
		if count, totalSize := runningCount.Add(1), runningSize.Add(size); count > maxRunningCallCount || totalSize > maxRunningCallSize {
			release(size)
			conn.ReplyOverloaded(requestID)
			return
		}
		request := RequestPointer(new(Request))
		if err := request.UnmarshalVT(payload); err != nil {
			release(size)
			conn.ReplyError(requestID, fmt.Errorf("decode request of method %d: %w", method, err))
			return
		}
		ctx := conn.getContext()
		s.goroutines.Go(func() {
			response, err := handler(ctx, conn.Peer(), request)
			release(size)
			if err != nil {
				conn.ReplyError(requestID, err)
			} else {
				conn.Reply(requestID, response)
			}
		})
	})
}
