package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/daemon/monitor"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

const (
	// usageInterval separates the rounds of reports of a partition whose files have stopped changing, or whose file system has a near quota.
	usageInterval = time.Second
	// busyUsageInterval does so otherwise. Each report costs a commit at its recipient.
	busyUsageInterval = 8 * time.Second
	// usagePhaseStep offsets the busy intervals of consecutive partitions by the golden ratio, which spreads any count of them evenly.
	usagePhaseStep = busyUsageInterval * 618 / 1000
	// usageQuietTime without a change of a file ends the state in which busyUsageInterval applies.
	usageQuietTime = 2 * time.Second
	// usageMoveDelay separates the report to the former parent of a directory from that to its new one. The first is passed on at
	// each tick, so it reaches a common ancestor sooner.
	usageMoveDelay = 2 * time.Second
	// usageCallTimeout bounds the search for the leader of a partition, and a request that commits nothing.
	usageCallTimeout = 3 * time.Second
	// usageReportTimeout covers the commit of a report on slow disks. The router gives up sooner on a leader that no other replica names.
	usageReportTimeout = 8 * time.Second
	// usagePageLength bounds the directories, and the dentries of a scan, that one round handles.
	usagePageLength      = 4096
	usageCallConcurrency = 16
	// maxClaimAttempts bounds the requests for a disputed claim in one round. The next round repeats its page.
	maxClaimAttempts = 8
)

// usageReporter is the leader's state of the reports of usage. A failover loses it, which only repeats reports.
type usageReporter struct {
	isRunning atomic.Bool
	urgent    urgentReports
	// roundEnded signals each release of isRunning.
	roundEnded broadcast
	auditor    quotaAuditor
	work       quotaWork
	pauses     movePauses
	notices    quotaNotices
	// nextAnnouncement belongs to the goroutine of the maintenance.
	nextAnnouncement time.Duration
	// silentRecipients has the ids of the partitions that have not answered a round. Rounds skip them until a probe succeeds.
	silentRecipients sync.Map

	// Only the holder of isRunning uses the other fields.
	term                    uint64
	lastRound, lastChange   time.Duration
	directChangeCount, next uint64
	// moveTimes has the time of the first answer to each report for a former parent, by directory and former parent.
	moveTimes map[[2]uint64]time.Duration
	// hasMore is set while a round has left a page.
	hasMore bool
	// settlement has the results of the last round. It shares the commit of the next one.
	settlement  *pb.UsageSettlement
	nameCounter namespace.NameCounter
}

// urgentReports has the directories that have received an urgent report since the last round. They start the next one at once.
type urgentReports struct {
	mutex       sync.Mutex
	directories map[uint64]struct{}
}

func (u *urgentReports) add(reports []*pb.UsageReport) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, report := range reports {
		putInMap(&u.directories, report.Directory, struct{}{})
	}
}

func (u *urgentReports) isEmpty() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return len(u.directories) == 0
}

func (u *urgentReports) takeDirectories() (directories map[uint64]struct{}) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	directories, u.directories = u.directories, nil
	return directories
}

// reportUsage starts a round of reports, if one is due. It does not block.
func (r *replica) reportUsage(now time.Duration) {
	u, status := &r.usage, r.getStatus()
	if status.servingTerm == 0 || r.server.node.GetClusterVersion() < schema.Version3 || u.isRunning.Swap(true) {
		return
	}
	u.setTerm(status.servingTerm, now)
	if u.directChangeCount != status.directUsageChangeCount {
		u.directChangeCount, u.lastChange = status.directUsageChangeCount, now
	}
	phase := time.Duration(r.group.ID()%1000) * usagePhaseStep
	isDue := (now+phase)/busyUsageInterval > (u.lastRound+phase)/busyUsageInterval || now-u.lastRound >= busyUsageInterval
	if status.hasQuotas || u.notices.isActive(now) || now-u.lastChange >= usageQuietTime {
		isDue = now-u.lastRound >= usageInterval
	}
	if !isDue && !u.hasMore && u.urgent.isEmpty() {
		u.endRound()
		return
	}
	r.server.tasks.spawn(func(ctx context.Context) {
		defer u.endRound()
		u.lastRound = now
		r.runUsageRound(ctx, nil)
	})
}

func (u *usageReporter) setTerm(term uint64, now time.Duration) {
	if u.term != term {
		u.term, u.lastRound, u.settlement, u.moveTimes = term, now-busyUsageInterval, new(pb.UsageSettlement), nil
	}
}

func (u *usageReporter) endRound() {
	u.isRunning.Store(false)
	u.roundEnded.notify()
}

// runUsageRound reports one page, and returns whether every recipient has taken it, or with flush every one that it concerns.
// The caller holds isRunning.
func (r *replica) runUsageRound(ctx context.Context, flush *pb.UsageRequest) (isComplete bool) {
	r.usage.hasMore = false
	round := usageRound{replica: r, flush: flush, calls: map[usageCallKey]*usageCall{}}
	return round.run(ctx)
}

type usageRound struct {
	*replica
	// urgentSources has the directories whose reports pass on an urgent one.
	urgentSources map[uint64]bool
	// flush is nil in a regular round.
	flush *pb.UsageRequest
	// hasRelease makes the reports of a flush urgent, so that the increase of a move arrives with its decrease.
	hasRelease bool
	owned      namespace.Range
	calls      map[usageCallKey]*usageCall
}

// usageCallKey separates the urgent reports from the others, so that urgency only ascends the tree and ends at its root.
type usageCallKey struct {
	partitionID uint64
	isUrgent    bool
}

// usageCall is one request of a round.
type usageCall struct {
	request          *pb.UsageRequest
	reports, queries []namespace.DueReport
	// flags, and each of byteLimits and movePauses unless it is empty, are parallel to reports and then queries.
	flags          []uint32
	byteLimits     []uint64
	movePauses     []int64
	disputedClaims []*pb.UsageClaim
	isAnswered     bool
}

func (r *usageRound) listWork() (work namespace.UsageWork, hasScan bool) {
	r.Inspect(func(state *partition.Partition) {
		r.owned, r.hasRelease = state.GetRange(), r.flush != nil && state.GetTables().HasUnreportedRelease()
		work, hasScan = state.GetTables().ListUsageWork(r.owned, r.usage.next, usagePageLength, r.flush != nil), state.GetTables().HasUsageScan()
		for directory := range r.usage.urgent.takeDirectories() {
			putInMap(&r.urgentSources, state.GetTables().FindHighestOwnedAncestor(r.owned, directory), true)
		}
	})
	return work, hasScan
}

// commitSettlement reports whether the round may continue. After a failure, the reports of the settlement are repeated.
func (r *usageRound) commitSettlement() bool {
	settlement := r.usage.settlement
	r.usage.settlement = new(pb.UsageSettlement)
	return r.commitInTerm(r.usage.term, settlement)
}

func (r *replica) commitInTerm(term uint64, settlement *pb.UsageSettlement) (isApplied bool) {
	outcome, err := r.Commit(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_USAGE, CheckedTerm: term, UsageSettlement: settlement})
	return err == nil && outcome.Disposition == partition.Done
}

func (r *usageRound) run(ctx context.Context) (isComplete bool) {
	u := &r.usage
	work, hasScan := r.listWork()
	// A partition without work is below version 3.
	if len(work.LocalChanges)+len(u.settlement.ReportedChanges) > 0 || len(work.Reports) == 0 && !hasScan && u.next == 0 {
		if u.settlement.LocalChanges = work.LocalChanges; !r.commitSettlement() {
			return false
		}
		work, _ = r.listWork()
	}
	var scanPage *pb.UsageSettlement
	r.Inspect(func(state *partition.Partition) {
		scanPage = state.GetTables().ListUsageClaims(usagePageLength, &u.nameCounter)
	})
	u.next, u.settlement.Sequence = work.Next, work.Sequence
	r.buildCalls(work, scanPage)
	r.sendCalls(ctx)
	isComplete, isAnswered := true, true
	for key, call := range r.calls {
		if call.isAnswered {
			r.recordReply(call)
		} else {
			isComplete, isAnswered = isComplete && !r.needsRecipient(key.partitionID), false
		}
	}
	if scanPage != nil && isAnswered && r.repeatDisputedClaims(ctx, scanPage) {
		u.settlement.ScanStart, u.settlement.NextScan, u.settlement.Claims = scanPage.ScanStart, scanPage.NextScan, scanPage.Claims
	}
	u.hasMore = work.Next != 0 || u.settlement.ScanStart != nil
	if (len(u.settlement.QuotaFlags) > 0 || u.hasMore) && !r.commitSettlement() {
		u.hasMore = false
	}
	return isComplete
}

// repeatDisputedClaims reports whether each disputed claim of the round's calls has been applied, or its dentry has gone.
func (r *usageRound) repeatDisputedClaims(ctx context.Context, scanPage *pb.UsageSettlement) bool {
	for attemptCount := 1; ; attemptCount++ {
		var disputed []*pb.UsageClaim
		for _, call := range r.calls {
			if !call.isAnswered {
				return false
			}
			disputed = append(disputed, call.disputedClaims...)
		}
		if len(disputed) == 0 {
			return true
		}
		if attemptCount == maxClaimAttempts || r.WaitReadBarrier(ctx) != nil {
			return false
		}
		repeated := new(pb.UsageSettlement)
		r.Inspect(func(state *partition.Partition) { repeated.Claims = state.RepeatClaims(scanPage, disputed) })
		clear(r.calls)
		r.buildCalls(namespace.UsageWork{}, repeated)
		r.sendCalls(ctx)
	}
}

// buildCalls leaves only the local claims in scanPage. From version 4 on they are a request too, since they can be disputed.
func (r *usageRound) buildCalls(work namespace.UsageWork, scanPage *pb.UsageSettlement) {
	getCall := func(number uint64, isUrgent bool) *usageCall {
		key := usageCallKey{r.fileSystem.FindOwner(number), isUrgent}
		if r.calls[key] == nil {
			r.calls[key] = &usageCall{request: &pb.UsageRequest{Sender: r.owned.Start, Sequence: work.Sequence, IsUrgent: isUrgent}}
		}
		return r.calls[key]
	}
	for _, due := range work.Reports {
		isUrgent := !due.IsQuery && (due.HasMoved || r.hasRelease || r.urgentSources[due.Change.Directory])
		if call := getCall(due.Report.Directory, isUrgent); due.IsQuery {
			call.queries, call.request.Queries = append(call.queries, due), append(call.request.Queries, due.Report.Directory)
		} else {
			call.reports, call.request.Reports = append(call.reports, due), append(call.request.Reports, due.Report)
		}
	}
	if scanPage != nil {
		scanPage.Claims = slices.DeleteFunc(scanPage.Claims, func(claim *pb.UsageClaim) bool {
			if r.owned.Contains(claim.Inode) && r.server.node.GetClusterVersion() < schema.Version4 {
				return false
			}
			request := getCall(claim.Inode, false).request
			request.Claims = append(request.Claims, claim)
			return true
		})
	}
}

// needsRecipient is false for a partition that is outside the audit of a flush.
func (r *usageRound) needsRecipient(partitionID uint64) bool {
	entry := r.fileSystem.routes.GetRoute().GetPartition(partitionID)
	if r.flush.GetPartitionMask() == 0 || entry == nil {
		return true
	}
	return namespace.NewReach(r.flush.PartitionMask).MayInclude(entry.Start) && !slices.Contains(r.flush.ExcludedPartitions, partitionID)
}

// skipRecipient keeps a partition that has not answered from delaying the rounds, and with them every audit, until it answers a
// probe. The probe ends after usageCallTimeout, and then the next one starts.
func (r *usageRound) skipRecipient(partitionID uint64) {
	if _, isSilent := r.usage.silentRecipients.LoadOrStore(partitionID, nil); isSilent {
		return
	}
	source, term := r.replica, r.usage.term
	r.server.tasks.spawn(func(ctx context.Context) {
		defer source.usage.silentRecipients.Delete(partitionID)
		for ctx.Err() == nil && source.GetServingTerm() == term {
			// Any answer will do, and the trace of a number that no partition owns reads nothing.
			if _, err := source.fileSystem.repeatUsageCall(ctx, partitionID, &pb.UsageRequest{TracedDirectories: []uint64{0}}); !errors.Is(err, errNoLeader) {
				return
			}
		}
	})
}

func (r *usageRound) sendCalls(ctx context.Context) {
	var group errgroup.Group
	var isRouteStale atomic.Bool
	group.SetLimit(usageCallConcurrency)
	for key, call := range r.calls {
		partitionID := key.partitionID
		if _, isSilent := r.usage.silentRecipients.Load(partitionID); isSilent {
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, usageReportTimeout)
			defer cancel()
			response, err := r.fileSystem.Call(ctx, partitionID, &pb.TransactionRequest{Usage: call.request})
			call.flags, call.byteLimits = response.GetQuotaFlags(), response.GetUsageReply().GetByteLimits()
			call.movePauses, call.disputedClaims = response.GetUsageReply().GetMovePauses(), response.GetUsageReply().GetDisputedClaims()
			call.isAnswered = err == nil && response.Status == pb.Status_STATUS_OK && len(call.flags) == len(call.reports)+len(call.queries)
			if response.GetStatus() == pb.Status_STATUS_REDIRECT {
				isRouteStale.Store(true)
			} else if err != nil && partitionID != 0 && r.server.node.GetClusterVersion() >= schema.Version4 {
				r.skipRecipient(partitionID)
			}
			return nil
		})
	}
	_ = group.Wait() // Each call has its result.
	if isRouteStale.Load() {
		ctx, cancel := context.WithTimeout(ctx, usageCallTimeout)
		defer cancel()
		r.fileSystem.RefreshRoute(ctx)
	}
}

func (r *usageRound) recordReply(call *usageCall) {
	settlement := r.usage.settlement
	for index, due := range slices.Concat(call.reports, call.queries) {
		if !due.HasMoved {
			delete(r.usage.moveTimes, [2]uint64{due.Change.Directory, due.Change.FormerParent})
		}
		if !due.IsQuery && (!due.HasMoved || r.hasMovePassed(due.Change)) {
			settlement.ReportedChanges = append(settlement.ReportedChanges, due.Change)
		}
		if index < len(call.movePauses) && call.movePauses[index] > 0 && due.Change.FormerParent == 0 {
			r.usage.pauses.begin(due.Change.Directory, r.server.clock.Now(), time.Duration(call.movePauses[index]))
		}
		state := buildQuotaState(r.owned, due.Change.Directory, call.flags, call.byteLimits, index)
		if due.Change.FormerParent == 0 && (state.Flags != due.Flags || state.ByteLimit != due.ByteLimit) {
			settlement.QuotaFlags = append(settlement.QuotaFlags, state)
		}
	}
}

// buildQuotaState returns what one index of a reply says about directory. A limit of bytes does not concern a subdirectory.
func buildQuotaState(owned namespace.Range, directory uint64, flags []uint32, byteLimits []uint64, index int) *pb.QuotaFlags {
	if owned.Contains(directory) || index >= len(byteLimits) {
		return &pb.QuotaFlags{Directory: directory, Flags: flags[index] &^ flagHasByteLimit}
	}
	return &pb.QuotaFlags{Directory: directory, Flags: flags[index], ByteLimit: byteLimits[index]}
}

// hasMovePassed reports whether the first answer to the report of a move is usageMoveDelay old.
func (r *usageRound) hasMovePassed(change *pb.UsageChange) bool {
	u, key, now := &r.usage, [2]uint64{change.Directory, change.FormerParent}, r.server.clock.Now()
	firstTime, found := u.moveTimes[key]
	if found && now-firstTime >= usageMoveDelay {
		delete(u.moveTimes, key)
		return true
	}
	if u.moveTimes == nil {
		u.moveTimes = map[[2]uint64]time.Duration{}
	}
	if !found {
		u.moveTimes[key] = now
	}
	return false
}

// serveUsage answers the reports of another partition. Flags that a deposed leader has read are corrected by the next round.
func (e *exchange) serveUsage(ctx context.Context) error {
	r, request := e.replica, e.request.Transaction.Usage
	if e.server.node.GetClusterVersion() < schema.Version3 {
		return newVersionError(schema.Version3)
	}
	if request.IsFlush {
		var err error
		e.response.UsageReply, err = r.flushReleases(ctx, request)
		return err
	}
	if len(request.TracedDirectories) > 0 {
		return e.serveTrace(ctx)
	}
	if len(request.ByteLimits) > 0 {
		return r.adoptByteLimits(request.ByteLimits)
	}
	var disposition partition.Disposition
	var disputedClaims []*pb.UsageClaim
	r.Inspect(func(state *partition.Partition) { disposition = state.CheckUsageRequest(request) })
	if r.GetServingTerm() == 0 {
		disposition = partition.NotServing
	}
	if disposition == partition.Done && len(request.Reports)+len(request.Claims) > 0 {
		outcome, err := r.Commit(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_USAGE, UsageRequest: request})
		if err != nil {
			return err
		}
		disposition, disputedClaims = outcome.Disposition, outcome.DisputedClaims
	}
	if e.setDisposition(disposition); disposition != partition.Done {
		return nil
	}
	if request.IsUrgent && r.getStatus().hasUsageWork {
		r.usage.urgent.add(request.Reports)
	}
	if request.IsCheck {
		return e.serveQuotaCheck(ctx)
	}
	directories := make([]uint64, 0, len(request.Reports)+len(request.Queries))
	for _, report := range request.Reports {
		directories = append(directories, report.Directory)
	}
	e.response.QuotaFlags, e.response.UsageReply = r.findQuotaFlags(ctx, request.Sender, append(directories, request.Queries...))
	if len(disputedClaims) > 0 {
		e.response.UsageReply = cmp.Or(e.response.UsageReply, new(pb.UsageReply))
		e.response.UsageReply.DisputedClaims = disputedClaims
	}
	if len(request.Reports)+len(request.Claims)+len(request.Queries) == 0 {
		r.usage.notices.record(e.server.clock.Now())
	}
	return nil
}

// collectQuotaMetrics describes the quotas of the partitions that this server leads.
func (s *server) collectQuotaMetrics(emitter monitor.Emitter) {
	for _, leader := range s.listLeaders() {
		var usages []*pb.DirectoryUsage
		leader.Inspect(func(state *partition.Partition) {
			usages = slices.Collect(state.GetTables().Quotas(0))
		})
		for _, usage := range usages {
			for resource, amounts := range map[string][2]uint64{"bytes": {usage.Bytes, usage.Quota.MaxBytes}, "inodes": {usage.InodeCount, usage.Quota.MaxInodes}} {
				if amounts[1] != 0 {
					emitter.EmitGauge("quota_used_ratio", "The usage of a directory over its quota. directory is the inode number.", float64(amounts[0])/float64(amounts[1]),
						"file_system_id", fmt.Sprint(leader.fileSystem.id), "directory", fmt.Sprint(usage.Inode), "resource", resource)
				}
			}
		}
	}
}
