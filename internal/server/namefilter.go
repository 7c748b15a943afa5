package server

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	defaultFilterIdleTime  = time.Minute
	defaultFilterMissCount = 64
	defaultFilterLifetime  = 5 * time.Minute
	missWindow             = time.Second
	// maxMissedDirectories bounds the directories of one partition whose misses are counted in one window.
	maxMissedDirectories = 1024
)

// NameFilterPolicy selects the directories whose absent names clients may cache. A new name in such a directory
// waits for their leases. A zero field selects its default. See journal/absent-names.md.
type NameFilterPolicy struct {
	// IsDisabled gains that the creation of a name never waits for a lease. It is off because every probe of a
	// search path then reaches the leader. Set it if clients are often suspended and poll idle directories.
	IsDisabled bool
	// A directory gets a filter if it was last modified IdleTime ago and has MissCount misses within a second.
	IdleTime  time.Duration
	MissCount int
	// Lifetime is the time after which a partition drops its filters. Those that are in demand return.
	Lifetime time.Duration
}

// nameFilterState is what a leader knows about the demand for name filters.
type nameFilterState struct {
	// expiry is the time of the server's clock at which the filters are dropped. It is zero without filters.
	expiry     atomic.Int64
	isDropping atomic.Bool

	mutex      sync.Mutex
	windowEnd  time.Duration
	missCounts map[uint64]int
}

// countMiss returns the misses of directory in the current window.
func (s *nameFilterState) countMiss(directory uint64, now time.Duration) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.missCounts == nil || now >= s.windowEnd {
		s.missCounts, s.windowEnd = map[uint64]int{}, now+missWindow
	}
	if s.missCounts[directory] > 0 || len(s.missCounts) < maxMissedDirectories {
		s.missCounts[directory]++
	}
	return s.missCounts[directory]
}

// observeMiss gives the directory a name filter if the policy selects it. The wall clock only steers that choice.
func (r *replica) observeMiss(miss partition.Miss) {
	policy, clock := &r.server.config.NameFilters, r.server.clock
	if policy.IsDisabled || miss.ModifyTime > clock.WallTime().Add(-cmp.Or(policy.IdleTime, defaultFilterIdleTime)).UnixNano() ||
		r.nameFilters.countMiss(miss.Directory, clock.Now()) != cmp.Or(policy.MissCount, defaultFilterMissCount) {
		return
	}
	r.server.tasks.spawn(func(context.Context) {
		var isPossible bool
		r.Inspect(func(state *partition.Partition) { isPossible = state.PlanNameFilter(miss.Directory) != "" })
		if isPossible {
			_, _ = r.Commit(&pb.PartitionCommand{AddNameFilter: miss.Directory}) // The next window repeats a failure.
		}
	})
}

// publishNameFilters starts the lifetime with the first filter. The caller holds r.mutex.
func (r *replica) publishNameFilters() {
	if hasFilters := r.state.HasNameFilters(); hasFilters != r.hasNameFilters() {
		var expiry time.Duration
		if hasFilters {
			expiry = r.server.clock.Now() + cmp.Or(r.server.config.NameFilters.Lifetime, defaultFilterLifetime)
		}
		r.nameFilters.expiry.Store(int64(expiry))
	}
}

func (r *replica) hasNameFilters() bool { return r.nameFilters.expiry.Load() != 0 }

// expireNameFilters drops the filters after their lifetime, so that a directory that is no longer probed stops
// depending on leases.
func (r *replica) expireNameFilters(now time.Duration) {
	expiry := r.nameFilters.expiry.Load()
	if expiry == 0 || int64(now) < expiry || r.nameFilters.isDropping.Swap(true) {
		return
	}
	r.server.tasks.spawn(func(ctx context.Context) {
		defer r.nameFilters.isDropping.Store(false)
		var keys []*pb.LeaseKey
		r.Inspect(func(state *partition.Partition) { keys = state.GetNameFilterKeys() })
		if term, release, err := r.RevokeLeases(ctx, keys); err == nil {
			defer release()
			_, _ = r.Commit(&pb.PartitionCommand{DropNameFilters: true, Revoked: &pb.Revoked{Term: term, Keys: keys}}) // The next tick repeats a failure.
		}
	})
}
