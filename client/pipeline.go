package client

import (
	"errors"
	"maps"
	"slices"
	"sync"
)

// pipelineWindow bounds the requests that one call has in flight.
const pipelineWindow = 512

// pipeline sends the requests of one call without waiting for each, with one write per server for
// every half of the window.
type pipeline struct {
	operation *operation
	// finish receives the result of each request. It may execute reads.
	finish    func(index int, x *exchange, err error)
	pending   []pipelinedRequest
	unflushed []string
	free      []*exchange
}

type pipelinedRequest struct {
	index    int
	exchange *exchange
}

// runPipeline calls prepare and finish once for each index below count. If prepare fails, nothing is
// sent and finish receives its error.
func (o *operation) runPipeline(count int, prepare func(index int, x *exchange) error, finish func(index int, x *exchange, err error)) {
	p := pipeline{operation: o, finish: finish, pending: make([]pipelinedRequest, 0, min(count, pipelineWindow))}
	for index := range count {
		if len(p.pending) == pipelineWindow {
			p.drain(pipelineWindow / 2)
		}
		x := p.acquireExchange()
		err := prepare(index, x)
		if err == nil {
			if err = o.send(x, true); err == nil {
				p.addPending(index, x)
				continue
			}
		}
		if errors.Is(err, errWindowFull) {
			// The oldest unfinished mutation may be one of this pipeline.
			p.drain(len(p.pending))
			err = o.execute(x)
		}
		p.finishRequest(index, x, err)
	}
	p.drain(len(p.pending))
	for _, x := range p.free {
		o.client.releaseExchange(x)
	}
}

func (p *pipeline) acquireExchange() *exchange {
	last := len(p.free) - 1
	if last < 0 {
		return p.operation.client.acquireExchange()
	}
	x := p.free[last]
	p.free = p.free[:last]
	return x
}

func (p *pipeline) addPending(index int, x *exchange) {
	p.pending = append(p.pending, pipelinedRequest{index, x})
	if !slices.Contains(p.unflushed, x.leader) {
		p.unflushed = append(p.unflushed, x.leader)
	}
}

// drain writes every queued request and completes the oldest count.
func (p *pipeline) drain(count int) {
	for _, address := range p.unflushed {
		p.operation.client.pool.Flush(address)
	}
	p.unflushed = p.unflushed[:0]
	var blocked []pipelinedRequest
	handleResult := func(request pipelinedRequest, err error) {
		if errors.Is(err, errWindowFull) {
			// A later request of this pipeline may be what keeps the window full, so all of them go first.
			blocked, count = append(blocked, request), len(p.pending)
		} else {
			p.finishRequest(request.index, request.exchange, err)
		}
	}
	for position := 0; position < count; position++ {
		request := p.pending[position]
		request.exchange.isPipelined = true
		err := p.operation.complete(request.exchange)
		wasRetried := request.exchange.wasRetried
		if handleResult(request, err); wasRetried {
			rest := p.pending[position+1:]
			for offset, err := range p.completeConcurrently(rest) {
				handleResult(rest[offset], err)
			}
			count = len(p.pending)
			break
		}
	}
	p.pending = slices.Delete(p.pending, 0, count)
	for _, request := range blocked {
		request.exchange.isPipelined = false
		p.finishRequest(request.index, request.exchange, p.operation.execute(request.exchange))
	}
}

// completeConcurrently gives each request a goroutine. What made one request fail, such as a change of leader,
// has probably failed those behind it, and retrying them in turn would take one commit each.
func (p *pipeline) completeConcurrently(requests []pipelinedRequest) []error {
	results, operations := make([]error, len(requests)), make([]operation, len(requests))
	var group sync.WaitGroup
	for offset, request := range requests {
		operations[offset] = *p.operation
		operations[offset].failures = maps.Clone(p.operation.failures)
		request.exchange.isPipelined = true
		group.Go(func() { results[offset] = operations[offset].complete(request.exchange) })
	}
	group.Wait()
	for offset := range operations {
		p.operation.hasAbandonedDeferred = p.operation.hasAbandonedDeferred || operations[offset].hasAbandonedDeferred
		for partitionID, cause := range operations[offset].failures {
			p.operation.recordFailure(partitionID, cause)
		}
	}
	return results
}

func (p *pipeline) finishRequest(index int, x *exchange, err error) {
	p.finish(index, x, err)
	x.reset()
	p.free = append(p.free, x)
}
