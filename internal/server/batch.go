package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// maxBatchCommandBytes bounds the commands of one batch, each of which repeats the caller's groups. The
// mutations beyond it are deferred.
const maxBatchCommandBytes = 256 << 10

var mutationSchema = schema.New(&pb.Mutation{})

// splitMutations calls visit with each mutation of a batch, which it decodes into mutation.
func splitMutations(encoded []byte, mutation *pb.Mutation, visit func()) error {
	var change pb.AttributeChange
	for count := 0; len(encoded) > 0; count++ {
		element, size := protowire.ConsumeBytes(encoded)
		if size < 0 || count == inode.MaxBatchLength {
			return fmt.Errorf("mutation %d is truncated or exceeds the limit of %d per request", count, inode.MaxBatchLength)
		}
		change = pb.AttributeChange{}
		*mutation = pb.Mutation{Name: mutation.Name[:0], NewName: mutation.NewName[:0], Change: &change}
		if err := errors.Join(mutation.UnmarshalVT(element), mutationSchema.Check(element)); err != nil {
			return fmt.Errorf("mutation %d: %w", count, err)
		}
		if mutation.Kind == pb.MutationKind_MUTATION_KIND_UNSPECIFIED {
			return fmt.Errorf("mutation %d has no kind", count)
		}
		if needsAdministrator(mutation) {
			return fmt.Errorf("mutation %d changes a snapshot or a hold, which needs a request of its own", count)
		}
		if change.Fields == 0 {
			mutation.Change = nil
		}
		visit()
		encoded = encoded[size:]
	}
	return nil
}

// executeBatch proposes each mutation of a request as an ordinary command. One that is not direct, or that ends without a result,
// is deferred to the client, which sends it by itself.
func (e *exchange) executeBatch(path checkedPath) {
	s, set, proposedCount := e.server, e.takeProposalSet(finishBatch), 0
	err := splitMutations(e.request.Mutations, &e.mutation, func() {
		command := &set.mutation.Command
		if isDirect, _ := e.buildCommand(path, command); isDirect && len(set.encoded) < maxBatchCommandBytes && e.session.Sequence != 0 {
			proposedCount++
		} else {
			command = nil
		}
		set.add(command)
		e.session.Sequence++
	})
	if err != nil {
		e.refuse(pb.Status_STATUS_INVALID, "malformed request: "+err.Error())
		return
	}
	if len(set.proposals) > rpc.FairShare && s.admission.proposalCount.Load() > s.admission.fairProposalCount {
		e.Refuse() // The other half of the queues is kept for the connections that send little.
		return
	}
	e.replica.requestCount.Add(uint64(max(proposedCount-1, 0)))
	// A mutation counts toward the growth budget as it would in a request of its own.
	s.admission.admittedBytes.Add(int64(max(len(set.encoded)-len(e.request.Mutations), 0)))
	e.admitProposals(len(set.proposals))
	target := e.replica
	for _, due := range target.throttle.update(e.session.ClientId, target.getStatus().appliedIndex, set, nil) {
		due.propose(target.group)
	}
}

func finishBatch(set *proposalSet) (hasResponse bool) {
	e, target, count := set.exchange, set.exchange.replica, len(set.proposals)
	for _, due := range target.throttle.update(e.session.ClientId, target.getStatus().appliedIndex, nil, set) {
		target.Spawn(func(context.Context) { due.propose(target.group) })
	}
	set.results, set.attributes = slices.Grow(set.results[:0], count)[:count], slices.Grow(set.attributes[:0], count*inode.MaxEncodedSize)
	results, deferred := make([]*pb.Result, count), make([]byte, (count+7)/8)
	doneCount, errnoCount := 0, 0
	for index := range set.proposals {
		p, result := &set.proposals[index], &set.results[index]
		results[index], *result = result, pb.Result{}
		if p.err != nil || p.outcome.Disposition != partition.Done {
			if deferred[index/8] |= 1 << (index % 8); p.err == nil && p.end > p.start {
				target.executor.ObserveOutcome(&p.outcome)
			}
			continue
		}
		applied, start := &p.outcome.Result, len(set.attributes)
		result.Errno, result.Inode, result.IsIndirect, result.Contents = uint32(applied.Errno), applied.Inode, applied.IsIndirect, applied.Contents
		if applied.Inode != 0 {
			set.attributes = applied.Attributes.Append(set.attributes)
			result.Attributes = set.attributes[start:]
		}
		if doneCount++; applied.Errno != 0 {
			errnoCount++
		}
	}
	switch failure := set.getFailure(); {
	case failure == nil:
		e.response.Results, e.response.Deferred = results, deferred
		e.server.recorder.CountBatch(&e.trace, &e.request, doneCount-errnoCount, errnoCount, e.getHost())
		return true
	case doneCount > 0: // Any other status would mean that the attempt had no effect.
		e.refuse(pb.Status_STATUS_UNKNOWN_OUTCOME, failure.Error())
	default:
		e.fail(failure)
	}
	return false
}
