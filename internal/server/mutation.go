package server

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

var (
	errUncheckedRecovery = fmt.Errorf("%w: %s", transaction.ErrRetry, uncheckedRecoveryMessage)
	errTooManyResults    = fmt.Errorf("%w: the partition stores too many results for the memory of its servers", multiraft.ErrOverloaded)
)

func newVersionError(required schema.Version) error {
	return fmt.Errorf("%w: the mutation needs cluster version %d; finish the upgrade of all managers and servers", transaction.ErrRetry, required)
}

var knownAttributeFields = func() (fields uint32) {
	for field := range pb.AttributeField_name {
		fields |= uint32(field)
	}
	return fields
}()

func (s *server) handleMutation(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	e := s.acceptFromClient(conn, requestID, payload, false)
	if e == nil {
		return
	}
	// The decoder keeps unknown fields, so they would enter the log.
	switch err := requestSchema.Check(payload); {
	case err != nil:
		e.refuse(pb.Status_STATUS_INVALID, "the server cannot execute the mutation: "+err.Error())
	case e.session.ClientId == 0 || e.session.Sequence == 0 || (e.mutation.Kind == pb.MutationKind_MUTATION_KIND_UNSPECIFIED) == (len(e.request.Mutations) == 0):
		e.refuse(pb.Status_STATUS_INVALID, "a mutation needs a kind, a client_id and a sequence")
	default:
		e.schedule(false, len(payload))
	}
}

func (e *exchange) startMutation() {
	switch {
	case !e.passFence():
		e.reply()
	case e.replica.isSessionExpired(&e.session):
		e.refuse(pb.Status_STATUS_SESSION_EXPIRED, "")
	case e.exceedsFairShare():
		e.Refuse()
	case !e.admitGrowth(e.size):
		e.refuseOverloaded()
	default:
		e.replica.throttle.observeClient(e.session.ClientId, e.replica.getStatus().appliedIndex)
		e.executeMutations(e.server.tasks.ctx, false)
	}
}

// checkedPath is the result of the one check of a request's edges.
type checkedPath struct {
	term      uint64
	isRefused bool
}

// executeMutations checks the path of a request, and starts its mutations.
func (e *exchange) executeMutations(ctx context.Context, mayWait bool) {
	term, verdict := e.checkMutationPath(ctx, mayWait)
	switch path := (checkedPath{term, verdict == pathRefused}); {
	case verdict == pathNotServing:
		e.fail(multiraft.ErrNotLeader)
	case verdict == pathPending:
		if !e.replica.SpawnRequest(func(ctx context.Context) { e.executeMutations(ctx, true) }) {
			e.refuseOverloaded()
		}
	case len(e.request.Mutations) > 0:
		e.executeBatch(path)
	default:
		e.executeMutation(path)
	}
}

// buildCommand checks e.mutation and makes it a command, which unless isDirect needs the executor. The error may be an errno.
func (e *exchange) buildCommand(path checkedPath, command *pb.PartitionCommand) (isDirect bool, err error) {
	target, mutation := e.replica, &e.mutation
	if path.isRefused {
		// An earlier or a duplicated attempt may have applied or may still apply, so only a stored result is final.
		*mutation = pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CANCEL, Inode: mutation.Inode}
		path.term = 0
	}
	version := e.server.node.GetClusterVersion()
	if schema.OmitLaterFields(mutation, version); version < schema.Version3 && mutation.Generation|mutation.OperandGeneration == inode.InitialGeneration {
		mutation.Generation, mutation.OperandGeneration = 0, 0 // Every inode has that generation until then.
	}
	switch {
	case target.exceedsSessionMemory(&e.session, mutation):
		err = errTooManyResults
	// The state machine cannot refuse the next two, since logs of release d5f92b9 may contain them.
	case mutation.Kind == pb.MutationKind_MUTATION_KIND_ACKNOWLEDGE_DELETED && e.credentials.Uid != 0:
		err = syscall.EPERM
	case mutation.Change.GetFields()&^knownAttributeFields != 0:
		err = syscall.EINVAL
	case namespace.GetRequiredVersion(mutation) > version:
		err = newVersionError(namespace.GetRequiredVersion(mutation))
	case target.defersRemoval(mutation):
		err = errUncheckedRecovery
	case target.isMovePaused(mutation):
		err = errMovePaused
	case e.request.SkipsSlowParticipant:
		err = target.executor.CheckParticipant(mutation)
	}
	if err != nil {
		return false, err
	}
	if set := mutation.LockSet; set != nil && set.HolderId == e.session.ClientId {
		set.Host = e.getHost()
	}
	if mutation.ArrivalIndex = 0; target.getStatus().hasQuotas {
		mutation.ArrivalIndex = target.getStatus().appliedIndex
	}
	*command = pb.PartitionCommand{Mutation: mutation, Credentials: &e.credentials, Session: &e.session, CheckedTerm: path.term}
	mayAwaitQuota := mutation.ArrivalIndex != 0 && target.executor.IsRepeated(&e.session)
	return target.completeCommand(command) || !mayAwaitQuota && target.executor.IsDirect(mutation), nil
}

func (e *exchange) executeMutation(path checkedPath) {
	target, set := e.replica, e.takeProposalSet(finishMutation)
	mutation := &set.mutation
	isDirect, err := e.buildCommand(path, &mutation.Command)
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		e.response.Errno = uint32(errno)
		e.reply()
		return
	} else if err != nil {
		e.fail(err)
		return
	}
	e.admitProposals(1)
	if !isDirect {
		set.add(nil)
		set.pendingCount.Store(1)
		if mutation.Proposal = &set.proposals[0]; !target.executor.Submit(mutation) {
			return
		}
		set.reset(e, finishMutation)
	}
	set.add(&mutation.Command)
	mutation.Proposal = &set.proposals[0]
	set.propose(target.group)
}

func finishMutation(set *proposalSet) (hasResponse bool) {
	e, p := set.exchange, &set.proposals[0]
	if p.err != nil {
		e.fail(p.err)
		return false
	}
	set.pendingCount.Store(1)
	if !e.replica.executor.Finish(&set.mutation, &p.outcome) {
		return false
	}
	response, result := &e.response, &p.outcome.Result
	response.Errno = uint32(result.Errno)
	if result.IsIndirect {
		response.Status = pb.Status_STATUS_INDIRECT
	} else if result.Inode != 0 {
		response.Inode, response.Type, response.Contents = result.Inode, uint32(result.Attributes.Type()), result.Contents
		response.Attributes = result.Attributes.Append(response.Attributes)
	}
	e.setDisposition(p.outcome.Disposition)
	return true
}

// takeProposalSet gives the exchange a set, until its release. Batches have their own pool, since their sets are large.
func (e *exchange) takeProposalSet(finish func(*proposalSet) bool) *proposalSet {
	e.proposals = e.getProposalPool().get().reset(e, finish)
	return e.proposals
}

func (e *exchange) getProposalPool() *pool[proposalSet] {
	if len(e.request.Mutations) > 0 {
		return &e.server.batchProposalSets
	}
	return &e.server.proposalSets
}

// admitProposals counts the mutations of the exchange as queued, until its release.
func (e *exchange) admitProposals(count int) {
	e.proposalCount = int64(count)
	e.server.admission.proposalCount.Add(e.proposalCount)
}

func (e *exchange) releaseProposalSet() {
	e.server.admission.proposalCount.Add(-e.proposalCount)
	e.proposals.exchange, e.proposals.mutation = nil, transaction.Mutation{}
	if e.largeSize == 0 {
		e.getProposalPool().put(e.proposals)
	}
	e.proposals, e.proposalCount, e.response.Results = nil, 0, nil
}
