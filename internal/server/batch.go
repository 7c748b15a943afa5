package server

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// maxBatchCommandBytes bounds the commands of one batch, each of which repeats the caller's groups. The
// mutations beyond it are deferred.
const maxBatchCommandBytes = 256 << 10

var mutationSchema = schema.New(&pb.Mutation{})

// mutationBatch is a request with many mutations. Each is an ordinary command of the log. One that needs a
// transaction or a wait is deferred to the client, which sends it by itself.
type mutationBatch struct {
	exchange     *exchange
	elements     []batchElement
	commands     []byte
	pendingCount atomic.Int32
	// attributes has room for the result of each element.
	attributes []byte
	results    []*pb.Result
}

// batchElement is the proposal of one mutation of a batch.
type batchElement struct {
	batch *mutationBatch
	// start and end locate the command. They are equal if it is deferred without a proposal.
	start, end int
	isDone     bool
	result     pb.Result
	err        error
}

func (p *batchElement) Command() []byte { return p.batch.commands[p.start:p.end] }

func (p *batchElement) Fail(err error) {
	if e := p.complete(nil, err); e != nil {
		e.reply()
	}
}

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
		if change.Fields == 0 {
			mutation.Change = nil
		}
		visit()
		encoded = encoded[size:]
	}
	return nil
}

func (e *exchange) proposeBatch() {
	s, target := e.server, e.replica
	batch := s.batches.get()
	batch.exchange, batch.elements, batch.commands = e, batch.elements[:0], batch.commands[:0]
	proposedCount := 0
	var command pb.PartitionCommand
	err := splitMutations(e.request.Mutations, &e.mutation, func() {
		start := len(batch.commands)
		e.initializeCommand(&command)
		if isRefused := target.attachLimits(&command); (isRefused || !e.needsPlan()) && start < maxBatchCommandBytes &&
			e.session.Sequence != 0 && e.validateMutation() == 0 && !target.exceedsSessionMemory(&e.session, &e.mutation) &&
			!target.defersRemoval(&e.mutation) && !e.awaitsClusterVersion() {
			size := command.SizeVT()
			batch.commands = slices.Grow(batch.commands, size)[:start+size]
			_, _ = command.MarshalToSizedBufferVT(batch.commands[start:]) // It has no error for a buffer of that size.
			proposedCount++
		}
		batch.elements = append(batch.elements, batchElement{batch: batch, start: start, end: len(batch.commands)})
		e.session.Sequence++
	})
	if err != nil {
		e.refuse(pb.Status_STATUS_INVALID, "malformed request: "+err.Error())
		return
	}
	if len(batch.elements) > rpc.FairShare && s.admission.proposalCount.Load() > s.admission.fairProposalCount {
		e.refuseOverloaded() // The other half of the queues is kept for the connections that send little.
		return
	}
	if proposedCount > 1 {
		target.requestCount.Add(uint64(proposedCount - 1))
	}
	// A mutation counts toward the growth budget as it would in a request of its own.
	s.admission.admittedBytes.Add(int64(max(len(batch.commands)-len(e.request.Mutations), 0)))
	s.admission.proposalCount.Add(int64(len(batch.elements)))
	batch.attributes = slices.Grow(batch.attributes[:0], len(batch.elements)*inode.MaxEncodedSize)
	batch.pendingCount.Store(int32(proposedCount) + 1)
	connection := getConnection(e.conn)
	for index := range batch.elements {
		if element := &batch.elements[index]; element.end > element.start {
			element.result.Attributes = batch.attributes[index*inode.MaxEncodedSize : index*inode.MaxEncodedSize : (index+1)*inode.MaxEncodedSize]
			connection.enqueue(target.group, element)
		}
	}
	if batch.finishElement() != nil {
		e.reply()
	}
}

// complete records the end of the command. It returns the exchange if the caller must send its response.
func (p *batchElement) complete(outcome *partition.Outcome, err error) *exchange {
	if p.err = err; err == nil && outcome.Disposition == partition.Done {
		result := &outcome.Result
		p.isDone, p.result.Errno, p.result.Inode, p.result.IsIndirect = true, uint32(result.Errno), result.Inode, result.IsIndirect
		if result.Inode != 0 {
			p.result.Attributes = result.Attributes.Append(p.result.Attributes)
			p.result.Contents = result.Contents
		}
	} else if err == nil && outcome.Disposition == partition.NeedsTransaction {
		p.batch.exchange.replica.targetLookupBudget.Store(maxTargetLookups)
	}
	return p.batch.finishElement()
}

// finishElement returns the exchange, with its response, after the last element. It replies itself to a failure.
func (b *mutationBatch) finishElement() *exchange {
	if b.pendingCount.Add(-1) > 0 {
		return nil
	}
	e := b.exchange
	e.server.admission.proposalCount.Add(-int64(len(b.elements)))
	b.exchange, b.results, e.batch = nil, b.results[:0], b
	deferred := make([]byte, (len(b.elements)+7)/8)
	var failure error
	doneCount, errnoCount := 0, 0
	for index := range b.elements {
		element := &b.elements[index]
		b.results = append(b.results, &element.result)
		if !element.isDone {
			deferred[index/8] |= 1 << (index % 8)
		} else if doneCount++; element.result.Errno != 0 {
			errnoCount++
		}
		if element.err != nil && !errors.Is(failure, multiraft.ErrLeadershipLost) {
			failure = element.err
		}
	}
	switch {
	case failure == nil:
		e.response.Results, e.response.Deferred = b.results, deferred
		e.server.recorder.CountBatch(&e.trace, &e.request, doneCount-errnoCount, errnoCount, e.conn.Peer().Address)
		return e
	case doneCount > 0: // Any other status would mean that the attempt had no effect.
		e.refuse(pb.Status_STATUS_UNKNOWN_OUTCOME, failure.Error())
	default:
		e.fail(failure)
	}
	return nil
}
