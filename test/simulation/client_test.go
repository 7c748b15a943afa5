package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/history"
)

// simulatedClient is a history.Target whose process can be paused.
type simulatedClient struct {
	world      *world
	connection *client.Client
	target     *history.ClientTarget
	fileSystem *client.FileSystem
	host       string
	clock      *machineClock

	mutex sync.Mutex
	// resumed is nil unless new calls are blocked.
	resumed chan struct{}
	// cancelRandom is nil unless calls are cancelled.
	cancelRandom *rand.Rand
}

// Execute implements history.Target. The model has no limits, so a refusal at one counts as any call without effect.
func (c *simulatedClient) Execute(ctx context.Context, inputs []history.Input) []history.Output {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if delay := c.drawCancelDelay(); delay > 0 {
		defer time.AfterFunc(delay, cancel).Stop()
	}
	outputs := c.target.Execute(ctx, inputs)
	for index, output := range outputs {
		if inputs[index].Kind.IsMutation() && c.world.isLimitRefusal(output.Errno) {
			outputs[index].Outcome, outputs[index].Errno = history.OutcomeUnavailable, 0
		}
	}
	return outputs
}

func (w *world) isLimitRefusal(err error) bool {
	return w.limitFaultCount.Load() > 0 && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
}

// drawCancelDelay returns when to cancel the context of a call, or zero.
func (c *simulatedClient) drawCancelDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancelRandom == nil || c.cancelRandom.IntN(4) > 0 {
		return 0
	}
	return drawDuration(c.cancelRandom, c.world.scenario.NetworkDelay/8, time.Second)
}

// cancelCalls ends the contexts of one client's calls at random points of their execution.
func (f *fault) cancelCalls() {
	c := f.acquireClient()
	setRandom := func(random *rand.Rand) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.cancelRandom = random
	}
	f.record()
	setRandom(f.forkRandom())
	time.Sleep(f.duration)
	setRandom(nil)
}

// WaitUntilReady implements history.PausableTarget.
func (c *simulatedClient) WaitUntilReady() {
	c.mutex.Lock()
	resumed := c.resumed
	c.mutex.Unlock()
	if resumed != nil {
		<-resumed
	}
}

// blockCalls makes new calls wait until the returned function is called.
func (c *simulatedClient) blockCalls() (unblock func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resumed = make(chan struct{})
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		close(c.resumed)
		c.resumed = nil
	}
}
