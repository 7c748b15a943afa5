package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
)

const (
	flushConcurrency = 256
	// auditRouteTimeout bounds the delay of an audit while the managers are down.
	auditRouteTimeout = 100 * time.Millisecond
	// auditReplyTimeout is short, since the audit may need the round that waits for the reply.
	auditReplyTimeout = 3 * transaction.RecoveryInterval
	// flushTimeout covers the running round of reports and that of the flush, with up to three commits each, on slow disks.
	flushTimeout = 25 * time.Second
)

var (
	errFlushFailed  = fmt.Errorf("%w: a partition has not taken the reports of usage", transaction.ErrRetry)
	errNoLeader     = errors.New("no leader has answered")
	errRouteIsStale = errors.New("the server's route lacks a partition that has reported usage")
)

// quotaAuditor is the leader's state of the audits of version 3, which namespace.Tables.ListAuditWork asks for.
type quotaAuditor struct {
	isRunning atomic.Bool
	// lastReview is the time at which the results of earlier audits were examined, or the last audit ended. Only the holder of
	// isRunning uses it.
	lastReview time.Duration
}

// StartQuotaWork implements transaction.Replica.
func (r *replica) StartQuotaWork() <-chan struct{} {
	ended := r.usage.work.ended.getSignal()
	if r.usage.work.isRunning() {
		return ended
	}
	var isDemanded bool
	if r.Inspect(func(state *partition.Partition) { isDemanded = state.GetTables().ListAuditWork(false) != nil }); !isDemanded {
		return nil
	}
	r.auditQuotas(r.server.clock.Now())
	return ended
}

// auditQuotas starts the audits of version 3 that are due. It does not block.
func (r *replica) auditQuotas(now time.Duration) {
	auditor, term := &r.usage.auditor, r.GetServingTerm()
	if term == 0 || auditor.isRunning.Swap(true) {
		return
	}
	isReviewDue := now-auditor.lastReview >= usageInterval
	if isReviewDue {
		auditor.lastReview = now
	}
	var work *pb.UsageSettlement
	r.Inspect(func(state *partition.Partition) { work = state.GetTables().ListAuditWork(isReviewDue) })
	if work == nil {
		auditor.isRunning.Store(false)
		return
	}
	r.server.tasks.spawn(func(ctx context.Context) {
		defer r.usage.work.ended.notify()
		defer auditor.isRunning.Store(false)
		if !r.commitInTerm(term, work) || len(work.StartedAudits) == 0 {
			return
		}
		var reach namespace.Reach
		r.Inspect(func(state *partition.Partition) { reach = state.GetTables().GetReach(work.StartedAudits) })
		result := &pb.UsageSettlement{FinishedAudits: work.StartedAudits}
		if err := r.collectReleases(ctx, work.StartedAudits, reach); err != nil {
			r.server.node.Logger.Warn("cannot confirm the usage of quotas", "partition", r.group.ID(), "error", err)
			result = &pb.UsageSettlement{FailedAudits: work.StartedAudits}
		}
		r.commitInTerm(term, result) // After a failure the audits are still due.
		auditor.lastReview = r.server.clock.Now()
	})
}

// runAudit is the audit of version 4.
func (r *replica) runAudit(ctx context.Context, directory uint64) (*namespace.Finding, error) {
	var reach namespace.Reach
	r.Inspect(func(state *partition.Partition) { reach = state.GetTables().StartAudit(directory) })
	err, finding, found := r.collectReleases(ctx, []uint64{directory}, reach), new(namespace.Finding), false
	if r.Inspect(func(state *partition.Partition) { finding.Bound, found = state.GetTables().EndAudit(directory) }); !found {
		return nil, multiraft.ErrNotLeader
	}
	return finding, err
}

// findQuotaFlags waits a little for an audit that decides them, since the sender asks again only in its next round.
func (r *replica) findQuotaFlags(ctx context.Context, sender uint64, directories []uint64) (flags []uint32, reply *pb.UsageReply) {
	ctx, cancel := context.WithTimeout(ctx, auditReplyTimeout)
	defer cancel()
	flags = make([]uint32, len(directories))
	_ = waitUntil(ctx, &r.applied, func() (isDecided bool) {
		tables := r.LockState().GetTables()
		defer r.UnlockState()
		isDecided = true
		for index, directory := range directories {
			var awaitsAudit bool
			flags[index], awaitsAudit = tables.FindQuotaFlags(directory)
			isDecided = isDecided && !awaitsAudit
		}
		return isDecided
	})
	pauses := r.listMovePauses(directories)
	if r.server.node.GetClusterVersion() < schema.Version4 || !r.getStatus().hasQuotas && pauses == nil {
		return flags, nil
	}
	reply = &pb.UsageReply{ByteLimits: make([]uint64, len(directories)), MovePauses: pauses}
	r.Inspect(func(state *partition.Partition) {
		for index, directory := range directories {
			if byteLimit, found := state.GetTables().FindByteLimit(directory, sender); found {
				flags[index], reply.ByteLimits[index] = flags[index]|flagHasByteLimit, byteLimit
			}
		}
	})
	return flags, reply
}

// collectReleases returns once every decrease of usage that has happened below directories has arrived.
func (r *replica) collectReleases(ctx context.Context, directories []uint64, reach namespace.Reach) error {
	refreshRoute := func() {
		ctx, cancel := context.WithTimeout(ctx, auditRouteTimeout)
		defer cancel()
		r.fileSystem.RefreshRoute(ctx)
	}
	isVersion4 := r.server.node.GetClusterVersion() >= schema.Version4
	if !isVersion4 {
		refreshRoute() // A reply does not show that the route is stale.
	}
	silentIDs, err := r.flushPartitions(ctx, reach, nil)
	if isVersion4 && errors.Is(err, errRouteIsStale) {
		refreshRoute()
		silentIDs, err = r.flushPartitions(ctx, reach, nil)
	}
	// Several partitions share each bit of reach, so the silent ones may be outside the trees.
	if isVersion4 && len(silentIDs) > 0 && r.fileSystem.isUnrelated(ctx, directories, silentIDs) {
		_, err = r.flushPartitions(ctx, reach, silentIDs)
	}
	return err
}

// flushPartitions does the work of collectReleases with the current route. Each round brings a decrease one partition closer.
// silentIDs are the partitions that have failed it for lack of a leader.
func (r *replica) flushPartitions(ctx context.Context, reach namespace.Reach, excludedIDs []uint64) (silentIDs []uint64, _ error) {
	var partitionIDs, starts []uint64
	missing, highestStart := reach, uint64(0)
	for _, entry := range r.fileSystem.routes.GetRoute().Entries() {
		missing, highestStart = missing.Without(entry.Start), max(highestStart, entry.Start)
		if reach.MayInclude(entry.Start) && !slices.Contains(excludedIDs, entry.PartitionId) || entry.PartitionId == r.group.ID() {
			partitionIDs, starts = append(partitionIDs, entry.PartitionId), append(starts, entry.Start)
		}
	}
	if missing.HasPartitions() {
		return nil, errRouteIsStale
	}
	requestFlush := func(partitionID uint64) (*pb.UsageReply, error) {
		request := &pb.UsageRequest{IsFlush: true}
		if r.server.node.GetClusterVersion() >= schema.Version4 {
			request.PartitionMask, request.ExcludedPartitions = namespace.GetPartitionMask(starts), excludedIDs
		}
		response, err := r.fileSystem.repeatUsageCall(ctx, partitionID, request)
		// A new partition has the highest start. It may share the bit of one that the route has.
		if response.GetUsageReply().GetHighestSender() > highestStart {
			err = errRouteIsStale
		}
		return response.GetUsageReply(), err
	}
	var formerReplies []*pb.UsageReply
	for range reach.Height {
		var group errgroup.Group
		group.SetLimit(flushConcurrency)
		replies, errs := make([]*pb.UsageReply, len(partitionIDs)), make([]error, len(partitionIDs))
		for index, partitionID := range partitionIDs {
			group.Go(func() error {
				replies[index], errs[index] = requestFlush(partitionID)
				return errs[index]
			})
		}
		if err := group.Wait(); err != nil {
			for index, partitionID := range partitionIDs {
				if errors.Is(errs[index], errNoLeader) {
					silentIDs = append(silentIDs, partitionID)
				}
			}
			return silentIDs, err
		}
		// If no partition has changed since the start of its former flush, no decrease is on its way.
		if slices.EqualFunc(formerReplies, replies, func(former, reply *pb.UsageReply) bool { return former != nil && former.EqualVT(reply) }) {
			break
		}
		formerReplies = replies
	}
	// A decrease of the last round may have ended in a local directory that was removed or moved during that round.
	_, err := requestFlush(r.group.ID())
	return nil, err
}

// repeatUsageCall outlasts an election. An attempt of a flush may take flushTimeout, until one has found no leader.
func (f *fileSystem) repeatUsageCall(ctx context.Context, partitionID uint64, request *pb.UsageRequest) (*pb.Response, error) {
	attemptContext, cancelAttempt := context.WithTimeout(ctx, flushTimeout)
	defer cancelAttempt()
	ctx, cancel := context.WithTimeout(ctx, usageCallTimeout)
	defer cancel()
	if !request.IsFlush {
		attemptContext = ctx
	}
	for start, cause := time.Now(), errNoLeader; ; {
		response, err := f.Call(attemptContext, partitionID, &pb.TransactionRequest{Usage: request})
		switch {
		case err != nil && ctx.Err() != nil: // The former attempt has shown more.
		case err != nil || response.Status == pb.Status_STATUS_NOT_LEADER:
			cause, attemptContext = errNoLeader, ctx
		case response.Status == pb.Status_STATUS_OK:
			return response, nil
		case response.Status == pb.Status_STATUS_REDIRECT:
			return nil, errRouteIsStale
		default:
			cause = fmt.Errorf("%s %s", response.Status, response.Message)
		}
		if clock.Sleep(ctx, router.GetBackoff(time.Since(start))) != nil {
			return nil, fmt.Errorf("partition %d: %w", partitionID, cause)
		}
	}
}

// waitForRelinks returns once the tables have every removal and move that was acknowledged before the call.
func (r *replica) waitForRelinks(ctx context.Context) error {
	if err := r.WaitReadBarrier(ctx); err != nil {
		return err
	}
	barrierIndex := r.getStatus().appliedIndex
	return waitUntil(ctx, &r.applied, func() bool {
		defer r.UnlockState()
		return !r.LockState().HasPendingRelink(barrierIndex)
	})
}

// flushReleases returns once the partition has passed on every decrease that it had at the call. Without one, it commits nothing.
func (r *replica) flushReleases(ctx context.Context, flush *pb.UsageRequest) (reply *pb.UsageReply, err error) {
	if err := r.waitForRelinks(ctx); err != nil {
		return nil, err
	}
	var hasRelease bool
	r.Inspect(func(state *partition.Partition) {
		reply, hasRelease = state.GetTables().DescribeFlush(), state.GetTables().HasUnreportedRelease()
	})
	if !hasRelease && r.usage.urgent.isEmpty() {
		return reply, nil
	}
	// A retry would start with the same commits, so the timeout of the request does not apply to them.
	ctx, cancel := context.WithTimeout(r.server.tasks.ctx, flushTimeout)
	defer cancel()
	u := &r.usage
	if err := waitUntil(ctx, &u.roundEnded, func() bool { return !u.isRunning.Swap(true) }); err != nil {
		return nil, err
	}
	defer u.endRound()
	term := r.GetServingTerm()
	if term == 0 {
		return nil, multiraft.ErrNotLeader
	}
	u.setTerm(term, r.server.clock.Now())
	for u.next = 0; r.runUsageRound(ctx, flush); {
		if u.next == 0 {
			return reply, nil
		}
	}
	return nil, errFlushFailed
}

// waitUntil evaluates isReady at first, and after each signal of changes.
func waitUntil(ctx context.Context, changes *broadcast, isReady func() bool) error {
	for {
		signal := changes.getSignal()
		if isReady() {
			return nil
		}
		if err := waitForSignal(ctx, signal); err != nil {
			return fmt.Errorf("%w: %s", transaction.ErrRetry, err.Error())
		}
	}
}
