package node

import (
	"context"
	"errors"
	"time"
)

// HandoverTimeout bounds the time between the end of the context of Run and the shutdown.
const HandoverTimeout = 5 * time.Second

// ErrKilled, as the cause of the end of the context of Run, skips the handover. It simulates a crash.
var ErrKilled = errors.New("the node was killed")

// SetHandover registers what runs when the node is asked to stop, while it still serves.
func (n *Node) SetHandover(handOver func(ctx context.Context)) { n.handOver.Store(&handOver) }

// waitForStop returns when the node must stop: its store has failed, ctx has ended, or parent has ended and
// the handover is over.
func (n *Node) waitForStop(ctx, parent context.Context) {
	select {
	case <-n.Store.Failed():
	case <-ctx.Done():
	case <-parent.Done():
		if handOver := n.handOver.Load(); handOver != nil && !errors.Is(context.Cause(parent), ErrKilled) {
			ctx, cancel := context.WithTimeout(ctx, HandoverTimeout)
			defer cancel()
			n.Logger.Info("handing over leaderships before stopping")
			(*handOver)(ctx)
		}
	}
}

// interruptStalledWrites runs from the end of serve's context until served is closed. A wait for the WAL takes no
// context, and would last for as long as the disk is full.
func (n *Node) interruptStalledWrites(served <-chan struct{}) {
	for {
		select {
		case <-served:
			return
		case <-time.After(100 * time.Millisecond):
			n.Store.FailIfStalled()
		}
	}
}
