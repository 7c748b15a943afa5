package multiraft

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	maxParallelHandovers  = 256
	handoverRetryInterval = 10 * time.Millisecond
)

// HandOverLeaderships prepares a shutdown. The host refuses further transfers to itself, and calls transfer for
// each group that it leads, until ctx ends or no such group has a live voter whose host is not stopping too.
//
// A group that cannot commit without this store keeps its leader. A successor could not serve, and its term would void the
// records of this store's peer fences, by which the voter that is down can rejoin.
func (h *Host) HandOverLeaderships(ctx context.Context, transfer func(ctx context.Context, group *Group, replicaID uint64) error) {
	h.announceStop()
	// The first pause lets hosts that stop together hear of each other.
	for clock.Sleep(ctx, handoverRetryInterval) == nil {
		var transfers errgroup.Group
		transfers.SetLimit(maxParallelHandovers)
		pendingCount := 0
		for _, g := range h.Groups() {
			if !g.Status().IsLeader {
				continue
			}
			successors, hasCandidate := g.listSuccessors(ctx)
			if hasCandidate {
				pendingCount++
			}
			if len(successors) > 0 {
				transfers.Go(func() error { return transfer(ctx, g, successors[rand.IntN(len(successors))]) })
			}
		}
		if err := transfers.Wait(); err != nil {
			h.logger.Debug("a handover failed and is repeated", "error", err)
		}
		if pendingCount == 0 {
			return
		}
	}
	h.logger.Warn("stopping before every leadership was handed over")
}

func (h *Host) announceStop() {
	h.isStopping.Store(true)
	for _, p := range h.listPeers() {
		p.mutex.Lock()
		if p.connection != nil {
			p.queueHeartbeatLocked()
		}
		p.mutex.Unlock()
		p.flush()
	}
}

// listSuccessors returns the voters that can take over now, and whether any can once it has caught up.
func (g *Group) listSuccessors(ctx context.Context) (replicaIDs []uint64, hasCandidate bool) {
	_ = g.execute(context.WithoutCancel(ctx), func(*groupBatch) error { // A stopped group has no successor.
		if g.leadership == nil || !g.hasQuorumWithoutThisReplica() {
			return nil
		}
		for _, m := range g.members {
			if m.isVoter() && m.peer.isLive() && !m.peer.isStopping.Load() {
				if hasCandidate = true; g.isCaughtUp(m) {
					replicaIDs = append(replicaIDs, m.id)
				}
			}
		}
		return nil
	})
	return replicaIDs, hasCandidate
}

func (g *Group) hasQuorumWithoutThisReplica() bool {
	return IsQuorum(g.descriptor, func(voter *pb.GroupMember) bool {
		m := g.getMember(voter.ReplicaId)
		return m != nil && m.peer.isLive() && !m.peer.isDiskDown.Load()
	})
}
