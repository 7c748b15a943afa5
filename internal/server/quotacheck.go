package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// A check finds out whether the stored quota flags of one directory still hold, for the mutations that they would refuse.

const (
	flagBytesReached = uint32(pb.QuotaFlag_QUOTA_FLAG_BYTES_REACHED)
	flagHasByteLimit = uint32(pb.QuotaFlag_QUOTA_FLAG_HAS_BYTE_LIMIT)

	// checkTimeout ends a check that waits for the audit of a tree with a lost partition, so that others can run.
	checkTimeout = 2 * flushTimeout
	// maxCheckedAncestors ends a check in a cycle of parent pointers, which a recovery can leave.
	maxCheckedAncestors = (inode.MaxPathLength + 1) / 2
)

// runCheck commits only flags that have changed. It stores nothing after a failure, so the mutations keep waiting.
func (r *replica) runCheck(ctx context.Context, term, directory uint64) (*namespace.Finding, error) {
	relinkContext, cancel := context.WithTimeout(ctx, usageCallTimeout)
	defer cancel()
	if err := r.waitForRelinks(relinkContext); err != nil {
		return nil, err
	}
	var owned namespace.Range
	var first uint64
	r.Inspect(func(state *partition.Partition) {
		owned = state.GetRange()
		first = state.GetTables().FindCheckStart(owned, directory)
	})
	result, err := r.fileSystem.askAncestors(ctx, owned, directory, first)
	if err != nil {
		return nil, err
	}
	var isStored bool
	if r.Inspect(func(state *partition.Partition) { isStored = state.GetTables().HasQuotaState(result) }); !isStored {
		r.commitInTerm(term, &pb.UsageSettlement{QuotaFlags: []*pb.QuotaFlags{result}})
	}
	return &namespace.Finding{State: result}, nil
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
	for arrivalSerial := uint64(0); ; {
		response, err := f.repeatUsageCall(ctx, partitionID, &pb.UsageRequest{Sender: sender, Queries: []uint64{directory}, IsCheck: true, ArrivalSerial: arrivalSerial})
		if err == nil && len(response.QuotaFlags) != 1 {
			err = fmt.Errorf("partition %d has answered a check with %d flags", partitionID, len(response.QuotaFlags))
		}
		if arrivalSerial = response.GetUsageReply().GetPendingArrivalSerial(); err != nil || arrivalSerial == 0 {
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
	if err := r.waitForRelinks(ctx); err != nil {
		return err
	}
	term := r.GetServingTerm()
	if term == 0 {
		return multiraft.ErrNotLeader
	}
	arrivalSerial := cmp.Or(request.ArrivalSerial, r.usage.work.takeSerial(term))
	ctx, cancel := context.WithTimeout(ctx, auditReplyTimeout)
	defer cancel()
	var result namespace.CheckResult
	err := waitUntil(ctx, &r.usage.work.ended, func() (isDecided bool) {
		var audits []uint64
		r.Inspect(func(state *partition.Partition) {
			result, audits = state.GetTables().AnswerCheck(state.GetRange(), request.Queries[0], request.Sender, r.usage.work.getFindings(arrivalSerial))
		})
		r.startQuotaWork(term, arrivalSerial, namespace.Decision{Audits: audits})
		return len(audits) == 0
	})
	if r.GetServingTerm() != term {
		return multiraft.ErrNotLeader
	}
	e.response.QuotaFlags, e.response.UsageReply = []uint32{result.Flags}, &pb.UsageReply{ByteLimits: []uint64{result.ByteLimit}, NextDirectory: result.Next}
	if err != nil {
		e.response.UsageReply.PendingArrivalSerial = arrivalSerial
	}
	return nil
}

// announceByteLimits tells other partitions which of their files are in a directory with a limit of bytes. One whose files are
// idle would not learn of a new limit from the reply to a report. It does not block.
func (r *replica) announceByteLimits(now time.Duration) {
	if now < r.usage.nextAnnouncement || r.server.node.GetClusterVersion() < schema.Version4 {
		return
	}
	r.usage.nextAnnouncement = now + usageInterval
	var limitsByStart map[uint64][]*pb.QuotaFlags
	if r.Inspect(func(state *partition.Partition) { limitsByStart = state.GetTables().ListByteLimits() }); len(limitsByStart) == 0 {
		return
	}
	r.server.tasks.spawn(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, usageCallTimeout)
		defer cancel()
		var group errgroup.Group
		group.SetLimit(flushConcurrency)
		for start, limits := range limitsByStart {
			group.Go(func() error {
				_, err := r.fileSystem.Call(ctx, r.fileSystem.FindOwner(start), &pb.TransactionRequest{Usage: &pb.UsageRequest{ByteLimits: limits}})
				return err
			})
		}
		_ = group.Wait() // The next announcement repeats it.
	})
}

// adoptByteLimits commits nothing if the partition knows them all.
func (r *replica) adoptByteLimits(limits []*pb.QuotaFlags) error {
	settlement, term := new(pb.UsageSettlement), r.GetServingTerm()
	if term == 0 {
		return multiraft.ErrNotLeader
	}
	if r.Inspect(func(state *partition.Partition) {
		settlement.QuotaFlags = state.GetTables().BuildByteLimits(limits)
	}); len(settlement.QuotaFlags) > 0 {
		r.commitInTerm(term, settlement)
	}
	return nil
}
