package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
)

func (s *server) setLeader(target *replica, isServing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isServing {
		s.leaders[target] = struct{}{}
	} else {
		delete(s.leaders, target)
	}
}

func (s *server) listLeaders() []*replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.leaders))
}

// runMaintenance recovers transactions, reports usage, and expires sessions and edge records in the partitions that this server leads.
func (s *server) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(transaction.RecoveryInterval)
	defer ticker.Stop()
	var due []*replica
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := s.clock.Now()
		s.cuts.expire(now)
		s.checkMemory(now)
		s.planReadSpreading(now)
		btree.ReservePages()
		s.mutex.Lock()
		for leader := range s.leaders {
			if status := leader.getStatus(); status.hasTransactions || status.hasSessions || status.trashStep != 0 || status.hasUsageWork || status.hasQuotas || leader.needsEdgeMaintenance() {
				due = append(due, leader)
			}
		}
		s.mutex.Unlock()
		for _, leader := range due {
			leader.maintain(now)
		}
		clear(due)
		due = due[:0]
	}
}

func (r *replica) maintain(now time.Duration) {
	if r.needsEdgeMaintenance() {
		r.maintainEdges(now)
	}
	if r.getStatus().hasTransactions {
		r.executor.Recover()
	}
	if r.getStatus().hasSessions {
		r.ageSessions(now)
	}
	if r.getStatus().hasSessions || r.getStatus().trashStep != 0 {
		r.ageTrash(now)
		r.deleteExpiredInodes(r.getLegacyTrashCutoff())
	}
	if r.getStatus().hasUsageWork {
		r.reportUsage(now)
	}
	if r.getStatus().hasQuotas {
		r.auditQuotas(now)
		r.announceByteLimits(now)
		r.announceNearQuota(now)
	}
}

// isSessionExpired lets the leader refuse without a commit. In a large cluster that is the usual answer to
// a client's first mutation in a directory. The refusal needs no barrier, since every later state repeats it.
func (r *replica) isSessionExpired(session *pb.Session) bool {
	if session.ObservedIndex >= r.getStatus().sessionWatermark {
		return false
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	outcome, _ := r.state.CheckSession(session)
	return outcome.Disposition == partition.SessionExpired
}
