package client

import (
	"bytes"
	"slices"
	"syscall"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// minBatchLength is the number of mutations from which they share a request.
	minBatchLength = 2
	// A request takes no further mutation once it has maxBatchBytes of them.
	maxBatchBytes = 96 << 10
)

// mutationBatch sends the mutations of one directory in one request. Those of other directories, mkdirs, and those
// that the server defers then go through a pipeline.
type mutationBatch struct {
	*operation
	finish func(index int, x *exchange, err error)
	// scratch is the mutation that is being prepared, or the result that is being finished.
	scratch *exchange

	kind      pb.MutationKind
	directory uint64
	// edges are those of every member.
	edges   []byte
	encoded []byte
	members []encodedMutation
	singles []encodedMutation
}

// encodedMutation is one prepared mutation of a call.
type encodedMutation struct {
	index          int
	encoded, edges []byte
	// sequence is not zero if an attempt of the batch has used it.
	sequence uint64
}

// runMutations is runPipeline for mutations of one kind.
func (o *operation) runMutations(count int, prepare func(index int, x *exchange) error, finish func(index int, x *exchange, err error)) {
	o.isBatch = count > 1
	if count < minBatchLength {
		o.runPipeline(count, prepare, finish)
		return
	}
	b := mutationBatch{operation: o, finish: finish, scratch: o.client.acquireExchange()}
	defer o.client.releaseExchange(b.scratch)
	for index := range count {
		b.scratch.reset()
		if err := prepare(index, b.scratch); err != nil {
			finish(index, b.scratch, err)
		} else {
			b.addMutation(index, count-index, &b.scratch.mutation, b.scratch.request.Edges)
		}
		if len(b.members)+len(b.singles) == inode.MaxBatchLength || len(b.encoded) >= maxBatchBytes || index == count-1 {
			b.flush()
		}
	}
}

func (b *mutationBatch) addMutation(index, remainingCount int, mutation *pb.Mutation, edges []byte) {
	size := mutation.SizeVT()
	if inode.TypeOf(mutation.Mode) == inode.TypeDirectory || len(b.members) > 0 && (mutation.Inode != b.directory || !bytes.Equal(edges, b.edges)) {
		encoded, _ := mutation.MarshalVT() // Encoding has no error.
		b.singles = append(b.singles, encodedMutation{index: index, encoded: encoded, edges: edges})
		return
	}
	if b.members == nil {
		length := min(remainingCount, inode.MaxBatchLength)
		b.members, b.encoded = make([]encodedMutation, 0, length), make([]byte, 0, min(length*(size+16), maxBatchBytes))
	}
	b.encoded = protowire.AppendVarint(b.encoded, uint64(size))
	start := len(b.encoded)
	b.encoded = slices.Grow(b.encoded, size)[:start+size]
	_, _ = mutation.MarshalToSizedBufferVT(b.encoded[start:])
	b.kind, b.directory, b.edges = mutation.Kind, mutation.Inode, edges
	b.members = append(b.members, encodedMutation{index: index, encoded: b.encoded[start:], edges: edges})
}

// flush finishes every mutation that was added.
func (b *mutationBatch) flush() {
	request := b.client.acquireExchange()
	defer b.client.releaseExchange(request)
	remaining := b.members
	if len(b.members) >= minBatchLength {
		remaining = b.executeMembers(request)
	}
	// The deferred mutations go first, since their sequences may be what fills the window.
	remaining = append(remaining, b.singles...)
	b.runPipeline(len(remaining), func(position int, x *exchange) error {
		single := &remaining[position]
		if single.sequence != 0 {
			x.entry, x.mayApply = request.entry, request.mayApply
			x.session.ClientId, x.session.Sequence = request.session.ClientId, single.sequence
			x.session.LowestUnfinishedSequence, x.session.ObservedIndex = request.session.LowestUnfinishedSequence, request.session.ObservedIndex
		}
		err := x.setMutation(0, 0, "").UnmarshalVT(single.encoded)
		x.owner, x.request.Edges = x.mutation.Inode, single.edges
		return err
	}, func(position int, x *exchange, err error) {
		b.endMutation(x) // It may never have been sent.
		b.finish(remaining[position].index, x, err)
	})
	b.encoded, b.members, b.singles = b.encoded[:0], b.members[:0], b.singles[:0]
}

// executeMembers sends the members as x, and returns those that have no result yet.
func (b *mutationBatch) executeMembers(x *exchange) (deferred []encodedMutation) {
	x.method, x.owner, x.furtherSequenceCount = pb.Method_METHOD_MUTATE, b.directory, uint64(len(b.members)-1)
	x.request.Mutations, x.request.Session, x.request.Edges = b.encoded, &x.session, b.edges
	err := b.sendInTurn(x, b.client.timeout)
	if err == nil {
		err = b.waitForResult(x)
	}
	if err == nil {
		b.client.hasServedBatch.Store(true)
	}
	// The server refuses a whole batch for one member that it cannot execute, which must not fail the others.
	isRefused := x.response.Status == pb.Status_STATUS_INVALID && x.session.Sequence != 0
	if err == nil && (len(x.response.Results) != len(b.members) || len(x.response.Deferred) != (len(b.members)+7)/8) {
		isRefused, x.mayApply = true, true
	}
	if err == nil && x.response.FailedEdge != 0 {
		b.dropFailedHint(x)
	}
	var kept []uint64
	deferred = b.members[:0]
	for position, member := range b.members {
		switch {
		case isRefused || err == nil && x.response.Deferred[position/8]&(1<<(position%8)) != 0:
			member.sequence = x.session.Sequence + uint64(position)
			deferred, kept = append(deferred, member), append(kept, member.sequence)
		case err != nil:
			b.finish(member.index, b.scratch, err)
		case len(b.edges) > 0 && x.response.Results[position].Errno == uint32(syscall.ECANCELED):
			b.finish(member.index, b.scratch, errPathRefused)
		default:
			b.finishMember(member.index, x.response.Results[position])
		}
	}
	if x.session.Sequence != 0 {
		b.endSequence(x.entry.PartitionId, x.session.Sequence, kept...)
	}
	return deferred
}

func (b *mutationBatch) finishMember(index int, result *pb.Result) {
	var err error
	if result.Errno != 0 {
		err = newResultError(b.kind, result.Errno)
	}
	response := &b.scratch.response
	response.Inode, response.Attributes = result.Inode, append(response.Attributes[:0], result.Attributes...)
	b.finish(index, b.scratch, err)
}
