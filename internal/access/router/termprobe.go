package router

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// termProbeTimeout is how long a read whose leader has responded waits for its follower, before the leader confirms it itself.
const termProbeTimeout = 50 * time.Millisecond

// termProbe asks a follower for its term, in parallel with the first attempt of a read. It replaces the leader's confirmation.
type termProbe struct {
	call     *rpc.PendingCall
	response pb.Response
}

// EnableTermProbes must precede the first call.
func (c *Caller) EnableTermProbes() { c.probeOffset.Store(rand.Uint32() | 1<<31) }

// startTermProbe names the probed replica in the request, if the Caller probes and the partition has a follower.
func (p *Pass) startTermProbe(leader string) {
	offset, replicas := p.caller.probeOffset.Load(), p.entry.Replicas
	if offset == 0 || p.method != pb.Method_METHOD_READ || len(replicas) < 2 {
		return
	}
	index := int(offset % uint32(len(replicas)-1))
	if replicas[index].Address == leader {
		index = len(replicas) - 1
	}
	p.request.ProbedReplicaId, p.termProbe = replicas[index].ReplicaId, new(termProbe)
	request := &pb.Request{FileSystemId: p.request.FileSystemId, PartitionId: p.entry.PartitionId, ProbedReplicaId: p.request.ProbedReplicaId}
	p.termProbe.call = p.caller.pool.Start(replicas[index].Address, rpc.Method(pb.Method_METHOD_GET_TERM), request, &p.termProbe.response)
}

// finishTermProbe takes the result of the pass, and repeats it without a probe unless its response is confirmed.
func (p *Pass) finishTermProbe(ctx context.Context, err error) error {
	probe := p.termProbe
	defer probe.call.Cancel()
	if err != nil || p.response.UnconfirmedTerm == 0 ||
		probe.call.Wait(ctx, termProbeTimeout) == nil && probe.response.LeaderTerm == p.response.UnconfirmedTerm {
		return err
	}
	p.caller.EnableTermProbes() // Later reads may ask another follower.
	p.cancel(&p.primary)
	p.cancel(&p.probe)
	p.knownLeader = p.caller.GetLeader(p.entry)
	p.primary = p.send(p.knownLeader, p.caller.clock.Now())
	return p.run(ctx)
}
