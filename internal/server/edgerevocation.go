package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
)

const (
	// maxRecordsPerMessage bounds a revocation and a release.
	maxRecordsPerMessage = 1024
	// maxUnprobedHolders is the most holders whose copies a change revokes before it knows that all of them answer.
	maxUnprobedHolders = 8
	maxParallelHolders = 1024
	// sweepInterval is the longest time between two revocations of unused copies. One notices the last use, and one follows
	// edge.MinIdleDuration after that, so a record ends within two minutes.
	sweepInterval = 25 * time.Second
	// legacySweepInterval applies below cluster version 4, where a holder may drop a copy at its second sweep. It exceeds
	// edge.MinIdleDuration by the jitter of the messages.
	legacySweepInterval = edge.MinIdleDuration + time.Second
	flushRetryDelay     = time.Second
	sweepTimeout        = 10 * time.Second
)

// recordsByHolder maps partition ids to their records.
type recordsByHolder map[uint64][]*pb.EdgeRecord

// listRecords returns the records of keys. A nil key stands for all.
func (r *replica) listRecords(keys ...*pb.LeaseKey) recordsByHolder {
	records := recordsByHolder{}
	r.Inspect(func(state *partition.Partition) {
		for _, key := range keys {
			for record := range state.EdgeRecords(key) {
				records[record.Holder] = append(records[record.Holder], record)
			}
		}
	})
	return records
}

// RevokeEdges makes all holders drop their copies of keys. The caller proposes release before its change, and calls resume
// after the apply of that change. The error names a holder that did not answer.
func (r *replica) RevokeEdges(ctx context.Context, keys []*pb.LeaseKey) (release *pb.EdgeRelease, resume func(), err error) {
	if r.server.node.GetClusterVersion() < schema.Version3 {
		return nil, nil, errEdgesNeedVersion3
	}
	release = new(pb.EdgeRelease)
	if release.FlushedRecoveryCount, err = r.flushEdges(ctx); err != nil {
		return nil, nil, err
	}
	// An attempt that must fail would otherwise take the copies from every other holder, each time that it is repeated.
	if err := r.callHolders(ctx, r.grantor.selectProbedHolders(r.listRecords(keys...)), func(holder uint64) error {
		_, err := r.revokeAt(ctx, holder, &pb.EdgeRevocation{})
		return err
	}); err != nil {
		return nil, nil, err
	}
	if resume, err = r.grantor.pauseRegistrations(ctx, keys); err != nil {
		return nil, nil, err
	}
	release.Records, err = r.revokeRecords(ctx, r.listRecords(keys...), false)
	// After an error, the next attempt continues with the remaining records.
	if excess := len(release.Records) - maxRecordsPerMessage; excess > 0 {
		release.Records, err = release.Records[excess:], cmp.Or(r.releaseRecords(release.Records[:excess]), err)
	}
	if err != nil {
		resume()
		return nil, nil, err
	}
	return release, resume, nil
}

func (g *edgeGrantor) selectProbedHolders(records recordsByHolder) (holders []uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for holder := range records {
		if _, isSilent := g.silentHolders[holder]; isSilent || len(records) > maxUnprobedHolders {
			holders = append(holders, holder)
		}
	}
	return holders
}

// revokeRecords returns the records whose copies are gone, also with an error.
func (r *replica) revokeRecords(ctx context.Context, records recordsByHolder, keepsUsed bool) (revoked []*pb.EdgeRecord, err error) {
	var mutex sync.Mutex
	err = r.callHolders(ctx, slices.Collect(maps.Keys(records)), func(holder uint64) error {
		for chunk := range slices.Chunk(records[holder], maxRecordsPerMessage) {
			isKept, err := r.revokeAt(ctx, holder, &pb.EdgeRevocation{Records: chunk, KeepsUsed: keepsUsed})
			if err != nil {
				return err
			}
			mutex.Lock()
			for index, record := range chunk {
				if !keepsUsed || index < len(isKept) && !isKept[index] {
					revoked = append(revoked, record)
				}
			}
			mutex.Unlock()
		}
		return nil
	})
	return revoked, err
}

func (r *replica) revokeAt(ctx context.Context, holder uint64, revocation *pb.EdgeRevocation) (isKept []bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout) // It needs no sync.
	defer cancel()
	reply, err := r.callForEdges(ctx, holder, &pb.EdgeRequest{Revocation: revocation})
	return reply.GetIsKept(), err
}

// callHolders runs call for all holders in parallel, remembers those for which it fails, and returns the first error.
func (r *replica) callHolders(ctx context.Context, holders []uint64, call func(holder uint64) error) error {
	var calls errgroup.Group
	calls.SetLimit(maxParallelHolders)
	for _, holder := range holders {
		calls.Go(func() error {
			if err := ctx.Err(); err != nil { // That says nothing about holder.
				return fmt.Errorf("%w: the request ended before the revocation at partition %d: %s", transaction.ErrRetry, holder, err.Error())
			}
			err := call(holder)
			r.grantor.mutex.Lock()
			defer r.grantor.mutex.Unlock()
			if err == nil {
				delete(r.grantor.silentHolders, holder)
				return nil
			}
			putInMap(&r.grantor.silentHolders, holder, struct{}{})
			return fmt.Errorf("%w: partition %d may serve paths through this directory or link, and does not answer: %s", transaction.ErrRetry, holder, err.Error())
		})
	}
	return calls.Wait()
}

func (r *replica) releaseRecords(records []*pb.EdgeRecord) error {
	var commits errgroup.Group
	commits.SetLimit(4)
	for chunk := range slices.Chunk(records, maxRecordsPerMessage) {
		commits.Go(func() error { return r.commitRelease(&pb.EdgeRelease{Records: chunk}) })
	}
	return commits.Wait()
}

func (r *replica) commitRelease(release *pb.EdgeRelease) error {
	_, err := r.Commit(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_RELEASE_EDGES, Release: release})
	return err
}

// flushEdges makes every partition drop all copies of this one's edges, if a recovery may have lost their records.
// It returns the value of pb.EdgeRelease.FlushedRecoveryCount.
func (r *replica) flushEdges(ctx context.Context) (recoveryCount uint64, err error) {
	if recoveryCount = r.countRecoveries(); !r.needsEdgeFlush(recoveryCount) {
		return 0, nil
	}
	// An older route could lack a holder.
	routeContext, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	if err := r.fileSystem.routes.FetchRouteFromManagers(routeContext); err != nil {
		return 0, fmt.Errorf("%w: the partition was recovered, and needs the current route from the managers: %s", transaction.ErrRetry, err.Error())
	}
	g := &r.grantor
	g.mutex.Lock()
	if g.flushRecoveryCount != recoveryCount {
		g.flushRecoveryCount, g.flushedHolders = recoveryCount, map[uint64]struct{}{r.group.ID(): {}}
	}
	flushed := g.flushedHolders
	var holders []uint64
	for _, entry := range r.fileSystem.routes.GetRoute().Entries() {
		if _, isFlushed := flushed[entry.PartitionId]; !isFlushed {
			holders = append(holders, entry.PartitionId)
		}
	}
	g.mutex.Unlock()
	return recoveryCount, r.callHolders(ctx, holders, func(holder uint64) error {
		_, err := r.revokeAt(ctx, holder, &pb.EdgeRevocation{FlushedGrantor: r.group.ID()})
		if err == nil {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			flushed[holder] = struct{}{}
		}
		return err
	})
}

func (r *replica) needsEdgeFlush(recoveryCount uint64) bool {
	return recoveryCount > r.getStatus().flushedRecoveryCount
}

func (r *replica) needsEdgeMaintenance() bool {
	return r.getStatus().hasEdgeRecords || r.needsEdgeFlush(r.countRecoveries())
}

// maintainEdges starts the flush after a recovery, and the periodic release of unused records. It does not block.
func (r *replica) maintainEdges(now time.Duration) {
	g := &r.grantor
	g.mutex.Lock()
	defer g.mutex.Unlock()
	interval := sweepInterval // A new leader's first sweep is due at once, since its predecessor's may be that old.
	if r.server.node.GetClusterVersion() < schema.Version4 {
		if interval = legacySweepInterval; now > g.nextSweepTime+interval { // The partition had no records, or another leader.
			g.nextSweepTime = now + interval
		}
	}
	if g.isMaintaining || now < g.nextSweepTime && !r.needsEdgeFlush(r.countRecoveries()) || r.server.node.GetClusterVersion() < schema.Version3 {
		return
	}
	isSweepDue := now >= g.nextSweepTime
	if isSweepDue {
		g.nextSweepTime = now + interval
	}
	g.isMaintaining = r.server.tasks.trySpawn(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
		defer cancel()
		// The next tick or sweep repeats each failure.
		if recoveryCount, err := r.flushEdges(ctx); err != nil {
			_ = clock.Sleep(ctx, flushRetryDelay)
		} else if recoveryCount != 0 {
			_ = r.commitRelease(&pb.EdgeRelease{FlushedRecoveryCount: recoveryCount})
		}
		if isSweepDue {
			unused, _ := r.revokeRecords(ctx, r.listRecords(nil), true)
			_ = r.releaseRecords(unused)
		}
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.isMaintaining = false
	})
}
