package server

import (
	"context"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// maxInlineFlushes is the number of connections that the goroutine that applies an entry writes to itself.
// More are written in parallel, so that one busy group is not bound by the kernel's cost per reply.
const maxInlineFlushes = 32

// mutationProposal is a mutation that is proposed without a plan, which is right for almost all.
type mutationProposal struct {
	exchange          *exchange
	command           pb.PartitionCommand
	encoded           []byte
	resubmissionCount int
	// releaseLeases, if set, allows grants of the leasable data that the command changes.
	releaseLeases func()
}

func (p *mutationProposal) Command() []byte { return p.encoded }

func (p *mutationProposal) Fail(err error) { p.finish().fail(err) }

// finish recycles the proposal and returns its exchange.
func (p *mutationProposal) finish() *exchange {
	e := p.exchange
	p.unblockGrants()
	p.exchange, p.command = nil, pb.PartitionCommand{}
	e.server.admission.proposalCount.Add(-1)
	if e.largeSize == 0 {
		e.server.proposals.put(p)
	}
	return e
}

func (p *mutationProposal) unblockGrants() {
	if p.releaseLeases != nil {
		p.releaseLeases()
		p.releaseLeases, p.command.Revoked = nil, nil
	}
}

func (s *server) handleMutation(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	e := s.acceptFromClient(conn, requestID, payload)
	if e == nil {
		return
	}
	// The decoder keeps unknown fields, so they would enter the log.
	if err := requestSchema.Check(payload); err != nil {
		e.refuse(pb.Status_STATUS_INVALID, "the server cannot execute the mutation: "+err.Error())
		return
	}
	if e.session.ClientId == 0 || e.session.Sequence == 0 || (e.mutation.Kind == pb.MutationKind_MUTATION_KIND_UNSPECIFIED) == (len(e.request.Mutations) == 0) {
		e.refuse(pb.Status_STATUS_INVALID, "a mutation needs a kind, a client_id and a sequence")
		return
	}
	if e.replica.isSessionExpired(&e.session) {
		e.refuse(pb.Status_STATUS_SESSION_EXPIRED, "")
		return
	}
	if e.exceedsFairShare() || e.replica.exceedsSessionMemory(&e.session, &e.mutation) || !e.admitGrowth(len(payload)) {
		e.refuseOverloaded()
		return
	}
	if len(e.request.Mutations) > 0 {
		e.proposeBatch()
		return
	}
	if errno := e.validateMutation(); errno != 0 {
		e.response.Errno = uint32(errno)
		e.reply()
		return
	}
	if e.awaitsClusterVersion() {
		e.refuse(pb.Status_STATUS_RETRY, "the mutation needs cluster version 3; finish the upgrade of all managers and servers")
		return
	}
	if e.replica.defersRemoval(&e.mutation) {
		e.refuse(pb.Status_STATUS_RETRY, uncheckedRecoveryMessage)
		return
	}
	if e.request.SkipsSlowParticipant {
		if err := e.replica.driver.CheckParticipant(&e.mutation); err != nil {
			e.fail(err)
			return
		}
	}
	if e.replica.getMutationDelay(&e.mutation) > 0 {
		e.executeWithDriver()
		return
	}
	s.admission.proposalCount.Add(1)
	proposal := s.proposals.get()
	proposal.exchange, proposal.resubmissionCount = e, 0
	e.initializeCommand(&proposal.command)
	if isRefused := e.replica.attachLimits(&proposal.command); !isRefused && e.needsPlan() {
		switch admission, releaseLeases := e.replica.driver.Submit(s.tasks.ctx, &proposal.command, proposal); admission {
		case transaction.Local:
			proposal.releaseLeases = releaseLeases
		case transaction.Queued:
			return
		case transaction.Individual:
			proposal.finish().executeWithDriver()
			return
		}
	}
	size := proposal.command.SizeVT()
	proposal.encoded = slices.Grow(proposal.encoded[:0], size)[:size]
	if _, err := proposal.command.MarshalToSizedBufferVT(proposal.encoded); err != nil {
		proposal.Fail(err)
		return
	}
	getConnection(conn).enqueue(e.replica.group, proposal)
}

func (e *exchange) initializeCommand(command *pb.PartitionCommand) {
	*command = pb.PartitionCommand{Mutation: &e.mutation, Credentials: &e.credentials, Session: &e.session}
	partition.SetVersion(command, e.server.node.GetClusterVersion())
}

// needsPlan predicts whether the mutation involves another partition or a lease. A wrong "no" costs one commit.
func (e *exchange) needsPlan() bool {
	mutation := &e.mutation
	switch mutation.Kind {
	case pb.MutationKind_MUTATION_KIND_CREATE:
		return inode.TypeOf(mutation.Mode) == inode.TypeDirectory || e.replica.getCapacity() == pb.PartitionState_PARTITION_STATE_FULL
	case pb.MutationKind_MUTATION_KIND_RMDIR:
		return true
	case pb.MutationKind_MUTATION_KIND_RENAME:
		return mutation.NewParent != mutation.Inode && !e.replica.owns(mutation.NewParent) || e.replica.isTargetRemote(mutation)
	case pb.MutationKind_MUTATION_KIND_UNLINK:
		return e.replica.isTargetRemote(mutation)
	case pb.MutationKind_MUTATION_KIND_LINK:
		return !e.replica.owns(mutation.TargetInode)
	default:
		return false
	}
}

func (r *replica) owns(number uint64) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.Owns(number)
}

// executeWithDriver gives the mutation a goroutine, and replies when it has an outcome.
func (e *exchange) executeWithDriver() {
	isSpawned := e.server.tasks.spawnWaiter(&e.server.clientWaiters, func(ctx context.Context) {
		if delay := e.replica.getMutationDelay(&e.mutation); delay > 0 {
			_ = clock.Sleep(ctx, delay) // The end of ctx only shortens the delay.
		}
		command := &pb.PartitionCommand{}
		e.initializeCommand(command)
		outcome, err := e.replica.driver.Execute(ctx, command)
		if err != nil {
			e.fail(err)
			return
		}
		e.setOutcome(&outcome)
		e.reply()
	})
	if !isSpawned {
		e.refuseOverloaded()
	}
}

func (e *exchange) setOutcome(outcome *partition.Outcome) {
	e.setResult(&outcome.Result)
	e.setDisposition(outcome.Disposition)
}

func (e *exchange) setResult(result *namespace.Result) {
	response := &e.response
	response.Errno = uint32(result.Errno)
	if result.IsIndirect {
		response.Status = pb.Status_STATUS_INDIRECT
	} else if result.Inode != 0 {
		response.Inode, response.Type = result.Inode, uint32(result.Attributes.Type())
		response.Attributes = result.Attributes.Append(response.Attributes)
		response.Contents = result.Contents
	}
}

// complete returns the exchange with its response, or nil if the mutation goes on in the driver.
func (p *mutationProposal) complete(outcome *partition.Outcome) *exchange {
	if outcome.Disposition == partition.NeedsTransaction && p.resubmit() {
		return nil
	}
	e := p.finish()
	switch outcome.Disposition {
	case partition.Locked, partition.NeedsTransaction, partition.NeedsRevocation:
		e.executeWithDriver()
		return nil
	}
	e.setOutcome(outcome)
	return e
}

// completeProposals answers the proposals of one entry, with one write per connection.
func (s *server) completeProposals(proposals []multiraft.Proposal, outcomes []partition.Outcome) {
	var buffer [maxInlineFlushes]*rpc.ServerConn
	unflushed := buffer[:0]
	for index, proposal := range proposals {
		var e *exchange
		switch outcome := &outcomes[index]; proposal := proposal.(type) {
		case *blockingProposal:
			proposal.outcome = *outcome
			proposal.done.Done()
		case *mutationProposal:
			e = proposal.complete(outcome)
		case *batchElement:
			e = proposal.complete(outcome, nil)
		case *participantProposal:
			e = proposal.complete(outcome, nil)
		}
		if e == nil {
			continue
		}
		if len(unflushed) == 0 || unflushed[len(unflushed)-1] != e.conn {
			if len(unflushed) == maxInlineFlushes {
				conns := slices.Clone(unflushed)
				s.tasks.spawn(func(context.Context) { flushConnections(conns) })
				unflushed = unflushed[:0]
			}
			unflushed = append(unflushed, e.conn)
		}
		e.queueReply()
	}
	flushConnections(unflushed)
}

func flushConnections(conns []*rpc.ServerConn) {
	for _, conn := range conns {
		conn.Flush()
	}
}
