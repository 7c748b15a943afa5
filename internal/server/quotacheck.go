package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// A check brings the stored quota flags of one directory up to date, for the mutations that they would refuse.

const (
	flagBytesReached = uint32(pb.QuotaFlag_QUOTA_FLAG_BYTES_REACHED)
	flagHasByteLimit = uint32(pb.QuotaFlag_QUOTA_FLAG_HAS_BYTE_LIMIT)

	// maxRunningChecks bounds the checks of one partition. Further ones stay demanded.
	maxRunningChecks = 256
	// checkTimeout ends a check that waits for the audit of a tree with a lost partition, so that others can run.
	checkTimeout = 2 * flushTimeout
	// maxCheckedAncestors ends a check in a cycle of parent pointers, which a recovery can leave.
	maxCheckedAncestors = (inode.MaxPathLength + 1) / 2
)

// quotaChecker is the leader's state of the checks.
type quotaChecker struct {
	mutex sync.Mutex
	// running has the directories that are being checked.
	running map[uint64]struct{}
	// nextAnnouncement belongs to the goroutine of the maintenance.
	nextAnnouncement time.Duration
}

func (c *quotaChecker) beginCheck(directory uint64) (isStarted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isRunning := c.running[directory]; isRunning || len(c.running) == maxRunningChecks {
		return false
	}
	if c.running == nil {
		c.running = map[uint64]struct{}{}
	}
	c.running[directory] = struct{}{}
	return true
}

func (c *quotaChecker) endCheck(directory uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.running, directory)
}

// checkQuotas starts the checks that mutations have demanded. It does not block.
func (r *replica) checkQuotas() {
	var directories []uint64
	term := r.GetServingTerm()
	r.Inspect(func(state *partition.Partition) { directories = state.GetTables().ListCheckDemands() })
	for _, directory := range directories {
		if term == 0 || !r.usage.checker.beginCheck(directory) {
			continue
		}
		r.server.tasks.spawn(func(ctx context.Context) {
			defer r.usage.auditor.workEnded.notify()
			defer r.usage.checker.endCheck(directory)
			r.runQuotaCheck(ctx, term, directory)
		})
	}
}

// runQuotaCheck stores nothing after a failure, since the stored flags may lack a removal. The mutations keep waiting.
func (r *replica) runQuotaCheck(ctx context.Context, term, directory uint64) {
	// The empty entry raises the applied index above the arrival index of each mutation that waits.
	if !r.commitInTerm(term, new(pb.UsageSettlement)) {
		return
	}
	relinkContext, cancel := context.WithTimeout(ctx, usageCallTimeout)
	defer cancel()
	checkedIndex, err := r.waitForRelinks(relinkContext)
	if checkedIndex == 0 {
		return
	}
	var owned namespace.Range
	var result *pb.QuotaFlags
	var first uint64
	r.Inspect(func(state *partition.Partition) {
		owned = state.GetRange()
		first = state.GetTables().FindCheckStart(owned, directory)
	})
	if err == nil {
		result, err = r.fileSystem.askAncestors(ctx, owned, directory, first)
	}
	if err != nil {
		r.server.node.Logger.Warn("cannot check the quotas above a directory", "partition", r.group.ID(), "directory", directory, "error", err)
		r.Inspect(func(state *partition.Partition) { state.GetTables().DropCheckDemand(directory) })
		return
	}
	result.CheckedIndex = checkedIndex
	r.commitInTerm(term, &pb.UsageSettlement{QuotaFlags: []*pb.QuotaFlags{result}})
}

// askAncestors returns the state of directory by the answers of the partitions from that of first upward.
func (f *fileSystem) askAncestors(ctx context.Context, owned namespace.Range, directory, first uint64) (*pb.QuotaFlags, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	result := &pb.QuotaFlags{Directory: directory}
	for next, count := first, 0; next != 0 && result.Flags&flagBytesReached == 0 && count < maxCheckedAncestors; count++ {
		response, err := f.requestCheck(ctx, owned.Start, next)
		if errors.Is(err, errRouteIsStale) {
			routeContext, cancel := context.WithTimeout(ctx, usageCallTimeout)
			f.RefreshRoute(routeContext)
			cancel()
			response, err = f.requestCheck(ctx, owned.Start, next)
		}
		if err != nil {
			return nil, err
		}
		if count == 0 {
			result = buildQuotaState(owned, directory, response.QuotaFlags, response.GetUsageReply().GetByteLimits(), 0)
		}
		result.Flags, next = result.Flags|response.QuotaFlags[0]&^flagHasByteLimit, response.GetUsageReply().GetNextDirectory()
	}
	return result, nil
}

// requestCheck waits for as long as the owner of directory answers that its audit is running.
func (f *fileSystem) requestCheck(ctx context.Context, sender, directory uint64) (*pb.Response, error) {
	partitionID := f.FindOwner(directory)
	if partitionID == 0 {
		return nil, errRouteIsStale
	}
	for arrivalIndex := uint64(0); ; {
		response, err := f.repeatUsageCall(ctx, partitionID, &pb.UsageRequest{Sender: sender, Queries: []uint64{directory}, IsCheck: true, ArrivalIndex: arrivalIndex})
		if err == nil && len(response.QuotaFlags) != 1 {
			err = fmt.Errorf("partition %d has answered a check with %d flags", partitionID, len(response.QuotaFlags))
		}
		if arrivalIndex = response.GetUsageReply().GetPendingArrivalIndex(); err != nil || arrivalIndex == 0 {
			return response, err
		}
	}
}

// serveQuotaCheck answers a request with IsCheck.
func (e *exchange) serveQuotaCheck(ctx context.Context) error {
	r, request := e.replica, e.request.Transaction.Usage
	if len(request.Queries) != 1 {
		return fmt.Errorf("a check has %d queries instead of 1", len(request.Queries))
	}
	arrivalIndex, err := r.waitForRelinks(ctx)
	if err != nil {
		return err
	}
	if request.ArrivalIndex != 0 {
		arrivalIndex = request.ArrivalIndex
	}
	ctx, cancel := context.WithTimeout(ctx, auditReplyTimeout)
	defer cancel()
	var result namespace.CheckResult
	err = waitUntil(ctx, &r.usage.auditor.workEnded, func() (isDecided bool) {
		var awaitsAudit bool
		r.Inspect(func(state *partition.Partition) {
			result, awaitsAudit = state.GetTables().AnswerCheck(state.GetRange(), request.Queries[0], request.Sender, arrivalIndex)
		})
		if awaitsAudit {
			r.auditQuotas(r.server.clock.Now())
		}
		return !awaitsAudit
	})
	if r.GetServingTerm() == 0 {
		return multiraft.ErrNotLeader
	}
	e.response.QuotaFlags, e.response.UsageReply = []uint32{result.Flags}, &pb.UsageReply{ByteLimits: []uint64{result.ByteLimit}, NextDirectory: result.Next}
	if err != nil {
		e.response.UsageReply.PendingArrivalIndex = arrivalIndex
	}
	return nil
}

// announceByteLimits tells other partitions which of their files are in a directory with a limit of bytes. One whose files are
// idle would not learn of a new limit from the reply to a report. It does not block.
func (r *replica) announceByteLimits(now time.Duration) {
	if now < r.usage.checker.nextAnnouncement || r.server.node.GetClusterVersion() < schema.Version4 {
		return
	}
	r.usage.checker.nextAnnouncement = now + usageInterval
	var directoriesByStart map[uint64][]uint64
	if r.Inspect(func(state *partition.Partition) { directoriesByStart = state.GetTables().ListLimitedDirectories() }); len(directoriesByStart) == 0 {
		return
	}
	r.server.tasks.spawn(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, usageCallTimeout)
		defer cancel()
		var group errgroup.Group
		group.SetLimit(flushConcurrency)
		for start, directories := range directoriesByStart {
			group.Go(func() error {
				_, err := r.fileSystem.Call(ctx, r.fileSystem.FindOwner(start), &pb.TransactionRequest{Usage: &pb.UsageRequest{LimitedDirectories: directories}})
				return err
			})
		}
		_ = group.Wait() // The next announcement repeats it.
	})
}

// adoptByteLimits commits nothing if the partition knows them all.
func (r *replica) adoptByteLimits(directories []uint64) error {
	settlement, term := new(pb.UsageSettlement), r.GetServingTerm()
	if term == 0 {
		return multiraft.ErrNotLeader
	}
	if r.Inspect(func(state *partition.Partition) {
		settlement.QuotaFlags = state.GetTables().BuildByteLimits(directories)
	}); len(settlement.QuotaFlags) > 0 {
		r.commitInTerm(term, settlement)
	}
	return nil
}
