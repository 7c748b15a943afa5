package rpc

import (
	"context"
	"fmt"
	"time"
)

// call is the reusable part of a PendingCall.
type call struct {
	pool *Pool
	// done holds a signal from completion until the caller consumes it.
	done  chan struct{}
	timer *time.Timer // nil until the first wait with a timeout
	callState
}

// callState is guarded by conn.mutex from submit until the call completes or is withdrawn.
type callState struct {
	conn   *clientConn // nil if the pool was closed
	method Method
	// requestID is the sequence of the request, without its timing.
	requestID uint64
	timing    Timing
	// heldFrame is the encoded request while it waits for the dial or for the window.
	heldFrame  []byte
	mayExecute bool
	payload    *buffer
	err        error

	// These two belong to the caller.
	response   Decodable
	needsFlush bool
}

// complete is the last access to c by anybody but its caller.
func (c *call) complete(err error) {
	c.err = err
	c.done <- struct{}{}
}

func (c *call) withdraw() (wasComplete bool) {
	if c.conn == nil {
		<-c.done
		return true
	}
	return c.conn.withdraw(c)
}

func (c *call) flushIfQueued() {
	if c.needsFlush && c.conn != nil {
		c.needsFlush = false
		c.conn.flush()
	}
}

// startTimer returns a channel that receives after timeout, or nil if timeout is 0.
func (c *call) startTimer(timeout time.Duration) <-chan time.Time {
	switch {
	case timeout == 0:
		return nil
	case c.timer == nil:
		c.timer = time.NewTimer(timeout)
	default:
		c.timer.Reset(timeout)
	}
	return c.timer.C
}

func (c *call) stopTimer(timeout time.Duration) {
	if timeout != 0 {
		c.timer.Stop()
	}
}

// PendingCall is a call that has been started. One goroutine at a time may use it.
type PendingCall struct {
	call *call // nil after the end

	err        error
	mayExecute bool
}

// Wait blocks until the reply arrives and decodes it. If timeout is not 0 and expires first, Wait lets the
// connection read what has arrived, and without the reply returns ErrTimeout. The call then stays pending. Every other return
// ends the call, with the errors of Pool.Call, and is repeated by later waits.
func (p *PendingCall) Wait(ctx context.Context, timeout time.Duration) error {
	c := p.call
	if c == nil {
		return p.err
	}
	c.flushIfQueued()
	if contextDone := ctx.Done(); len(c.done) > 0 || contextDone == nil && timeout == 0 {
		<-c.done
	} else {
		select {
		case <-c.done:
			c.stopTimer(timeout)
		case <-c.startTimer(timeout):
			if !c.waitForReader(ctx) {
				return ErrTimeout
			}
			<-c.done
		case <-contextDone:
			c.stopTimer(timeout)
			if !c.withdraw() {
				c.conn.recordAbandonedCall(ctx.Err())
				return p.abandon(ctx.Err())
			}
		}
	}
	if c.err == nil && c.response != nil {
		if err := c.response.UnmarshalVT(c.payload.data); err != nil {
			return p.finish(fmt.Errorf("decode reply of method %d from %s: %w", c.method, c.conn.address, err))
		}
	}
	return p.finish(c.err)
}

// Cancel ends the call, if it has not ended, and discards any reply. It reports whether the request
// may have been executed or may still be.
func (p *PendingCall) Cancel() (mayExecute bool) {
	if p.call != nil {
		p.call.flushIfQueued()
		p.call.withdraw()
		_ = p.abandon(context.Canceled)
	}
	return p.mayExecute
}

func (p *PendingCall) abandon(cause error) error {
	if !p.call.mayExecute {
		cause = wrapNotSent(cause)
	}
	return p.finish(cause)
}

func (p *PendingCall) finish(err error) error {
	c := p.call
	p.call, p.err, p.mayExecute = nil, err, c.mayExecute
	c.pool.releaseCall(c)
	return err
}

// WaitEither returns the first of two calls whose Wait will not block. Otherwise it returns ErrTimeout
// after timeout, unless that is 0, or the error of ctx. It ends neither call.
func WaitEither(ctx context.Context, timeout time.Duration, first, second *PendingCall) (*PendingCall, error) {
	if first.call == nil || len(first.call.done) > 0 {
		return first, nil
	}
	if second.call == nil || len(second.call.done) > 0 {
		return second, nil
	}
	first.call.flushIfQueued()
	second.call.flushIfQueued()
	defer first.call.stopTimer(timeout)
	var ready *PendingCall
	select {
	case <-first.call.done:
		ready = first
	case <-second.call.done:
		ready = second
	case <-first.call.startTimer(timeout):
		for _, pending := range [...]*PendingCall{first, second} {
			if pending.call.waitForReader(ctx) {
				return pending, nil
			}
		}
		return nil, ErrTimeout
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ready.call.done <- struct{}{} // The signal is for Wait.
	return ready, nil
}
