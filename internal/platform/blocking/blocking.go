// Package blocking bounds the wait for system calls that no context ends, such as those on a hard NFS mount.
package blocking

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	// maxAbandonedCount bounds the calls that have outlived their callers, each of which keeps a thread and its buffers.
	maxAbandonedCount = 1024
	admissionInterval = 100 * time.Millisecond
)

var abandonedCount atomic.Int64

// Run calls work in a goroutine, and returns the first result that this delivers, or the error of ctx if that ends first. work must
// call deliver, which reports whether the caller has got the result. It must use no memory that the caller may reuse.
func Run[Value any](ctx context.Context, work func(deliver func(Value, error) bool)) (zero Value, _ error) {
	for abandonedCount.Load() >= maxAbandonedCount && ctx.Err() == nil {
		_ = clock.Sleep(ctx, admissionInterval)
	}
	if err := ctx.Err(); err != nil {
		return zero, err
	}
	var call struct {
		isDecided, isDelivered atomic.Bool
		value                  Value
		err                    error
	}
	delivered := make(chan struct{})
	go func() {
		work(func(value Value, err error) bool {
			if call.isDecided.Swap(true) {
				return false
			}
			call.value, call.err = value, err
			call.isDelivered.Store(true)
			close(delivered)
			return true
		})
		if !call.isDelivered.Load() {
			abandonedCount.Add(-1)
		}
	}()
	select {
	case <-delivered:
	case <-ctx.Done():
		if !call.isDecided.Swap(true) {
			abandonedCount.Add(1)
			return zero, ctx.Err()
		}
		<-delivered
	}
	return call.value, call.err
}

// Call is [Run] for work that has nothing to undo.
func Call[Value any](ctx context.Context, work func() (Value, error)) (Value, error) {
	return Run(ctx, func(deliver func(Value, error) bool) { deliver(work()) })
}

type abandonKey struct{}

// WithAbandonHandler returns a context for a caller that another goroutine can answer for. See [CallInline].
func WithAbandonHandler(ctx context.Context, onAbandon func(error)) context.Context {
	return context.WithValue(ctx, abandonKey{}, onAbandon)
}

// CallInline is [Call], but with a context of [WithAbandonHandler] it saves the goroutine, whose wake-ups cost more than a cached read.
// If ctx ends during work, another goroutine passes its error to the handler at once, and CallInline returns it after work.
func CallInline[Value any](ctx context.Context, work func() (Value, error)) (zero Value, _ error) {
	onAbandon, found := ctx.Value(abandonKey{}).(func(error))
	if !found || abandonedCount.Load() > 0 || ctx.Err() != nil { // During a stall, the caller must not keep its own resources too.
		return Call(ctx, work)
	}
	stop := context.AfterFunc(ctx, func() {
		abandonedCount.Add(1)
		onAbandon(ctx.Err())
	})
	value, err := work()
	if !stop() {
		abandonedCount.Add(-1)
		return zero, ctx.Err()
	}
	return value, err
}
