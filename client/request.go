package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// slowLeaderTimeout bounds the wait for one attempt while the other replicas still name its server
	// as the leader. The next attempt joins a transaction that is still running.
	slowLeaderTimeout = 10 * time.Second
	// queuedAttemptTimeout replaces it while that server announces a backlog, to which every repetition would add.
	queuedAttemptTimeout = 20 * time.Second
	// After a refusal for overload, another attempt needs as much time as the last has waited, up to minQueuedAttemptTimeout.
	minQueuedAttemptTimeout = 6 * time.Second
	// After an overload refusal, the delay is the age of the request within these bounds, before jitter.
	minOverloadBackoff = 50 * time.Millisecond
	maxOverloadBackoff = time.Second
	// routeSuspicionDelay is the age at which a request that a server keeps deferring checks the route.
	routeSuspicionDelay = time.Second
	// sessionRenewalInterval leaves queuedAttemptTimeout and a slow commit of the 60 s after which an idle session can expire.
	sessionRenewalInterval = 20 * time.Second
)

var (
	errWindowFull = fmt.Errorf("%d mutations of this client are unfinished in one partition", sessionWindow)
	// errIndirect means that the client must resolve the name, and repeat the request by inode number.
	errIndirect     = fmt.Errorf("the name must be resolved by the client: %w", syscall.EIO)
	errNameUnstable = errors.New("the name was renamed or replaced after each lookup")

	errSnapshotLacksMemory = fmt.Errorf("a server lacks the memory to keep the former version for a snapshot; see rangefs status: %w", syscall.ENOSPC)
	errChangeLacksMemory   = fmt.Errorf("a server lacks the memory for the change, or to keep the former version for a snapshot; see rangefs status: %w", syscall.ENOSPC)
)

// execute sends the request of x and retries it until it has a final result.
func (o *operation) execute(x *exchange) error {
	if err := o.sendInTurn(x, o.client.timeout); err != nil {
		return err
	}
	return o.complete(x)
}

// sendInTurn is send, but waits for room in the session window for up to timeout.
func (o *operation) sendInTurn(x *exchange, timeout time.Duration) error {
	err := o.send(x, false)
	if !errors.Is(err, errWindowFull) {
		return err
	}
	c := o.client
	for deadline := c.clock.Now() + timeout; errors.Is(err, errWindowFull); {
		if !o.waitForSequence(o.ctx, x.entry.PartitionId, &x.session, x.furtherSequenceCount, deadline-c.clock.Now()) {
			if timeout > 0 && c.getInterruption(o.ctx) == nil && c.isServedUnderLimit() {
				deadline = c.clock.Now() + c.timeout
				continue
			}
			return c.addLimitError(newAbandonedError(false, errWindowFull, c.getInterruption(o.ctx)))
		}
		if !o.hasRecentIndex(x.entry.PartitionId) {
			o.endMutation(x) // send fetches an index first.
		}
		if err = o.send(x, false); err != nil {
			o.endMutation(x)
		}
	}
	return err
}

// send routes x and starts a search. Unless it fails, complete must follow. With isQueued, the write waits
// for a flush of x.leader.
func (o *operation) send(x *exchange, isQueued bool) error {
	c := o.client
	if x.request.SnapshotId = o.snapshot.id; o.snapshot.id != 0 && x.isMutation() {
		return errReadOnlySnapshot
	}
	o.attachEdges(x)
	if interruption := c.getInterruption(o.ctx); interruption != nil {
		return newAbandonedError(x.mayApply, nil, interruption)
	}
	if o.isDeleted.Load() {
		if x.mayApply {
			return newAbandonedError(true, errFileSystemDeleted, nil)
		}
		return errFileSystemDeleted
	}
	entry, routeVersion := o.findPartition(o.ctx, x.owner)
	if entry == nil {
		return syscall.ENOENT // inode number 0
	}
	if x.entry != nil && x.entry.PartitionId != entry.PartitionId {
		if x.mutation.Kind == pb.MutationKind_MUTATION_KIND_CANCEL {
			return errOwnerChanged
		}
		// Numbers never move, so the other partition never owned this one and applies no attempt.
		o.endMutation(x)
		x.mayApply = false
	}
	if cause := o.failures[entry.PartitionId]; cause != nil && x.entry == nil {
		if len(x.request.Edges) > 0 {
			return errPathRefused
		}
		return c.addLimitError(newAbandonedError(false, cause, nil))
	}
	if x.isMutation() && x.session.Sequence == 0 && !o.hasRecentIndex(entry.PartitionId) {
		if err := o.fetchIndex(x.owner, x.request.Edges); err != nil {
			return err
		}
		entry, routeVersion = o.findPartition(o.ctx, x.owner)
	}
	x.entry, x.leader = entry, c.caller.GetLeader(entry)
	x.request.FileSystemId, x.request.RouteVersion, x.request.Credentials = o.id, routeVersion, o.credentials
	o.options.applyTo(x)
	schema.OmitLaterFields(&x.mutation, c.getClusterVersion())
	x.request.SkipsSlowParticipant = o.hasAbandonedDeferred
	observed := x.conditionIndexes[entry.PartitionId]
	x.condition.ObservedIndex, x.request.ObservedRecoveryCount = observed.index, observed.recoveryCount
	x.read.AcceptsFormerAttributes = observed.isFromListing
	now := c.clock.Now()
	if x.firstSentAt == 0 {
		x.firstSentAt = now
	}
	if x.session.Sequence == 0 && x.mutation.Kind == pb.MutationKind_MUTATION_KIND_RENEW_RETAINED {
		o.beginRenewalSequence(entry.PartitionId, &x.session)
	} else if x.isMutation() && x.session.Sequence == 0 && !o.beginSequence(entry.PartitionId, &x.session, x.furtherSequenceCount) {
		return errWindowFull
	}
	c.counters.requests.Add(1)
	x.attemptCount++
	timing := rpc.Timing{Age: now - x.firstSentAt, Timeout: min(c.timeout, queuedAttemptTimeout)}
	if x.deadline != 0 {
		timing.Timeout = min(max(x.deadline-now, router.SilenceTimeout), queuedAttemptTimeout)
	}
	timing.Timeout = o.limitToContextDeadline(timing.Timeout)
	if isQueued {
		c.caller.Queue(&x.search, now, timing, x.leader, entry, x.method, &x.request, &x.response)
	} else {
		c.caller.Start(&x.search, now, timing, x.leader, entry, x.method, &x.request, &x.response)
	}
	return nil
}

// limitToContextDeadline returns the part of timeout that precedes the deadline of o.ctx. It is never zero, which would state no timeout.
func (o *operation) limitToContextDeadline(timeout time.Duration) time.Duration {
	if deadline, hasDeadline := o.ctx.Deadline(); hasDeadline {
		return min(timeout, max(time.Until(deadline), time.Nanosecond))
	}
	return timeout
}

func (o *operation) endMutation(x *exchange) {
	if x.session.Sequence != 0 {
		o.endSequence(x.entry.PartitionId, x.session.Sequence)
		x.session.Sequence = 0
	}
}

// complete waits for the final result of a request that was sent. An errno is returned as the error.
// A pipelined request that needs a new sequence may instead fail with errWindowFull, without any effect.
func (o *operation) complete(x *exchange) error {
	defer o.endMutation(x)
	return o.waitForResult(x)
}

// waitForResult is complete without the end of the sequence.
func (o *operation) waitForResult(x *exchange) error {
	c := o.client
	defer func() { x.firstSentAt, x.deadline, x.attemptCount, x.overloadCount = 0, 0, 0, 0 }() // The caller may reuse x for another inode number.
	startedAt, timeout := x.search.StartedAt(), c.timeout
	if o.failures[x.entry.PartitionId] != nil {
		timeout = 0
	}
	for renewedAge := time.Duration(0); ; {
		outcome, cause := o.waitForSearch(x, startedAt+timeout)
		if cause == nil {
			if err := o.checkEdgeResponse(x); err != nil {
				x.mayApply = false
				return err
			}
			o.handleCancellation(x)
			if isFinal, err := o.getResult(x); isFinal {
				o.updateHints(x)
				return err
			}
			if x.response.Status == pb.Status_STATUS_REDIRECT && o.isUnissued(x) || o.hasUnissuedOperand(x) {
				return errUnissued
			}
			if x.response.Status == pb.Status_STATUS_OVERLOADED && x.response.ClientRule != nil && c.isServedUnderLimit() {
				timeout = c.clock.Now() - startedAt + c.timeout
			}
			cause = fmt.Errorf("partition %d at %s: %s", x.entry.PartitionId, outcome.Address, describeRefusal(&x.response))
		} else if outcome.Address == "" && !x.mayApply && rpc.IsConfigurationError(cause) && !o.findNewerRoute(x.request.RouteVersion) {
			return cause
		} else {
			x.response.Status = pb.Status_STATUS_NOT_LEADER // stands for every failed search
			if len(x.request.Edges) > 0 && errors.Is(cause, router.ErrNoLeader) && !errors.Is(cause, rpc.ErrOverloaded) {
				if o.dropHintsToPartition(x) && !x.mayApply && c.clock.Now()-startedAt < timeout {
					return errPathRefused
				}
			}
		}
		if x.isDeferred && o.hasAbandonedDeferred {
			timeout = 0
		}
		if age := c.clock.Now() - startedAt; age < timeout && c.getInterruption(o.ctx) == nil {
			delay := o.prepareRetry(x, outcome.Address, cause, age)
			if isOverloadRefusal(x, cause) && o.limitToContextDeadline(timeout-age) < min(c.clock.Now()-x.search.StartedAt(), minQueuedAttemptTimeout) {
				delay = timeout - age // The next attempt would still be in the queue at the timeout, with an unknown outcome.
			}
			// The oldest mutation of a session renews it for all.
			if isOldest := x.session.Sequence != 0 && x.session.Sequence == x.session.LowestUnfinishedSequence; isOldest && min(age-renewedAge, timeout-age) >= sessionRenewalInterval {
				renewedAge = age
				o.renewSession(x)
			}
			_ = router.WaitToRetry(o.ctx, min(delay, timeout-age)) // the end of the context is checked next
		}
		remaining := timeout - (c.clock.Now() - startedAt)
		if interruption := c.getInterruption(o.ctx); interruption != nil || remaining <= 0 {
			return o.abandon(x, cause, interruption)
		}
		c.counters.retries.Add(1)
		x.wasRetried, x.deadline = true, startedAt+timeout
		var err error
		if x.isPipelined {
			err = o.send(x, false)
		} else {
			err = o.sendInTurn(x, remaining)
		}
		if err != nil {
			return err
		}
	}
}

// waitForSearch waits for a leader's response, and records what it shows.
func (o *operation) waitForSearch(x *exchange, deadline time.Duration) (router.Outcome, error) {
	c := o.client
	x.search.SetSilenceTimeout(o.getSilenceTimeout())
	timeout := min(deadline-x.search.StartedAt(), slowLeaderTimeout)
	if x.isDeferred || o.isBatch && x.isMutation() && !x.wasRetried && o.failures[x.entry.PartitionId] == nil {
		// The leader may wait for a slow participant for seconds, and an unread refusal would count as an unknown outcome.
		// In a batch, it would also fail the other elements of that leader.
		timeout = slowLeaderTimeout
	}
	outcome, err := x.search.Wait(o.ctx, timeout)
	x.isDeferred = err == nil && x.response.Status == pb.Status_STATUS_RETRY
	o.hasMetSilentServer = o.hasMetSilentServer || outcome.HasReplacedSilentLeader
	if count := uint64(outcome.ExtraAttemptCount); count > 0 {
		c.counters.requests.Add(count)
		c.counters.retries.Add(count)
		x.wasRetried, x.attemptCount = true, x.attemptCount+outcome.ExtraAttemptCount
	}
	if err == nil && x.response.Status == pb.Status_STATUS_OVERLOADED || err != nil && errors.Is(err, rpc.ErrOverloaded) {
		x.overloadCount++
	}
	if x.isMutation() && (outcome.MayHaveExecuted || err == nil && x.response.Status == pb.Status_STATUS_UNKNOWN_OUTCOME) {
		x.mayApply = true
	}
	if err == nil {
		if x.response.ClientRule != nil {
			c.observeRule(&x.response)
		}
		c.pinCluster(o.ctx, outcome.Address)
		c.observeClusterVersion(x.response.ClusterVersion)
		o.hasMetEarlierVersion = o.hasMetEarlierVersion || x.isMutation() && x.response.Status == pb.Status_STATUS_OK && x.response.ClusterVersion == 0
		c.observeManagersHash(o.id, outcome.Address, x.response.ManagersHash)
		o.observeResponse(x.entry.PartitionId, outcome.Address, &x.response, x.search.StartedAt())
	}
	return outcome, err
}

// getResult reports whether the response ends the request, and if so with which error.
func (o *operation) getResult(x *exchange) (isFinal bool, err error) {
	switch response := &x.response; response.Status {
	case pb.Status_STATUS_OK:
		if response.Errno != 0 {
			return true, newResultError(x.mutation.Kind, response.Errno)
		}
		return true, nil
	case pb.Status_STATUS_INDIRECT:
		return true, errIndirect
	case pb.Status_STATUS_INVALID, pb.Status_STATUS_SESSION_EXPIRED:
		if response.ClientRule.GetIsBlocked() {
			return true, newBlockedError(response.ClientRule, x.mayApply)
		}
		if x.mayApply {
			return true, newAbandonedError(true, errors.New(describeRefusal(response)), nil)
		}
		if response.Status == pb.Status_STATUS_INVALID {
			return true, fmt.Errorf("%s: %w", describeRefusal(response), syscall.EINVAL)
		}
	}
	return false, nil
}

// newResultError adds the cause to ENOSPC for the kinds of mutation that only a lack of memory refuses with it.
func newResultError(kind pb.MutationKind, errno uint32) error {
	if syscall.Errno(errno) == syscall.ENOSPC {
		switch kind {
		case pb.MutationKind_MUTATION_KIND_UNLINK, pb.MutationKind_MUTATION_KIND_RMDIR, pb.MutationKind_MUTATION_KIND_REMOVE_XATTR:
			return errSnapshotLacksMemory
		case pb.MutationKind_MUTATION_KIND_RENAME, pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS:
			return errChangeLacksMemory
		}
	}
	return syscall.Errno(errno)
}

func isOverloadRefusal(x *exchange, cause error) bool {
	return x.response.Status == pb.Status_STATUS_OVERLOADED || errors.Is(cause, rpc.ErrOverloaded)
}

// prepareRetry repairs what made an attempt fail, and returns the delay before the next.
func (o *operation) prepareRetry(x *exchange, responder string, cause error, age time.Duration) time.Duration {
	status, staleVersion := x.response.Status, x.request.RouteVersion
	if x.session.Sequence != 0 {
		laterCount := o.updateHeader(x.entry.PartitionId, &x.session)
		switch {
		case status != pb.Status_STATUS_RETRY || laterCount < sessionWindow/2:
		case !x.mayApply:
			o.endMutation(x) // No attempt can apply, so the next takes a new sequence and the window advances.
		case x.furtherSequenceCount == 0:
			o.cancelSequence(x)
		}
	}
	switch {
	case isOverloadRefusal(x, cause):
		limit := min(max(age, minOverloadBackoff), maxOverloadBackoff)
		return limit - rand.N(limit/2) - (o.client.clock.Now() - x.search.StartedAt()) // The wait in a queue counts as backoff.
	case status == pb.Status_STATUS_SESSION_EXPIRED:
		o.endMutation(x)
		if x.response.AppliedIndex > x.session.ObservedIndex {
			return 0
		}
	case status == pb.Status_STATUS_REDIRECT:
		if o.refreshRoute(o.ctx, staleVersion, reasonRedirected, responder) {
			return 0
		}
	case status == pb.Status_STATUS_NOT_LEADER || age >= routeSuspicionDelay:
		if o.refreshRoute(o.ctx, staleVersion, reasonFailed, responder) {
			return 0
		}
	}
	if status == pb.Status_STATUS_RETRY {
		// The server's wait for a lock counts as backoff, so an attempt is there when that wait ends.
		return router.GetBackoff(age) - (o.client.clock.Now() - x.search.StartedAt())
	}
	return router.GetBackoff(age)
}

func (o *operation) abandon(x *exchange, cause, interruption error) error {
	if x.isDeferred {
		o.hasAbandonedDeferred = true
		// The leader is up, so it can settle an unanswered probe.
		x.mayApply = x.mayApply && (interruption != nil || x.furtherSequenceCount > 0 || x.session.Sequence == 0 || !o.cancelSequence(x))
	} else {
		o.recordFailure(x.entry.PartitionId, cause)
	}
	if !errors.Is(cause, interruption) {
		cause = fmt.Errorf("%w (%s)", cause, o.describeAttempts(x))
	}
	return o.client.addLimitError(newAbandonedError(x.mayApply, cause, interruption))
}

// describeAttempts returns what explains a timeout, besides the cause of the last attempt.
func (o *operation) describeAttempts(x *exchange) string {
	c := o.client
	leader := c.caller.GetLeader(x.entry)
	return fmt.Sprintf("%d attempts in %s, %d refused for overload; last known leader %s: %s",
		x.attemptCount, (c.clock.Now() - x.firstSentAt).Round(time.Millisecond), x.overloadCount, leader, c.pool.DescribeConnection(leader))
}

func (o *operation) recordFailure(partitionID uint64, cause error) {
	if o.failures == nil {
		o.failures = map[uint64]error{}
	}
	if o.failures[partitionID] == nil {
		o.failures[partitionID] = cause
	}
}

func describeRefusal(response *pb.Response) string {
	if response.Message != "" {
		return response.Message
	}
	switch response.Status {
	case pb.Status_STATUS_REDIRECT:
		return "the partition does not own the inode number"
	case pb.Status_STATUS_OVERLOADED:
		return "the server is overloaded"
	case pb.Status_STATUS_UNKNOWN_OUTCOME:
		return "leadership was lost before the mutation committed"
	case pb.Status_STATUS_SESSION_EXPIRED:
		return "the session has expired"
	default:
		return "refused with " + response.Status.String()
	}
}

// readValue executes a read whose result is Response.value.
func (o *operation) readValue(kind pb.ReadKind, number uint64, name string) ([]byte, error) {
	return o.readInodeValue(kind, newNumberedInode(number), name)
}

// readInodeValue is readValue on the condition that target still has its name.
func (o *operation) readInodeValue(kind pb.ReadKind, target resolvedInode, name string) ([]byte, error) {
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setInodeRead(kind, target, name)
	if err := o.execute(x); err != nil {
		return nil, err
	}
	return x.response.Value, nil
}

// mutateInode executes a mutation that takes only an inode number.
func (o *operation) mutateInode(kind pb.MutationKind, number uint64) error {
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setMutation(kind, number, "")
	return o.execute(x)
}

// executeForEntry executes a request that returns an inode. number is its inode number, if that is known.
func (o *operation) executeForEntry(x *exchange, number uint64) (DirEntry, error) {
	if err := o.execute(x); err != nil {
		return DirEntry{}, err
	}
	return x.decodeEntry(number)
}
