// Package grant divides the inode quota of a file system among its partitions. It is pure.
//
// A partition allocates inodes only up to its limit. The managers reserve that limit before the partition learns of
// it, and release the difference to a lower one only after the partition has applied it. So the reservations bound
// the inode count at all times. See journal/quota-grants.md.
package grant

import (
	"cmp"
	"slices"
)

// demandFactor is the multiple of its demand that a partition should be able to create before it has more.
const demandFactor = 16

// Share is the part of the quota that one partition has.
type Share struct {
	// Limit and Reserved are those of pb.InodeGrant.
	Limit, Reserved uint64
	// Usage is the last reported count of inodes, prepared ones included.
	Usage uint64
	// Demand is the count of creations between its last reports, or zero if it has had none recently.
	Demand uint64
	// IsReachable means that the partition has a leader, and IsApplied that Usage was reported under Limit.
	IsReachable, IsApplied bool
}

func subtract(a, b uint64) uint64 { return a - min(a, b) }

func (s *Share) getHeadroom() uint64 { return subtract(s.Limit, s.Usage) }

// IsLow reports whether the headroom does not cover the demand for long.
func (s *Share) IsLow() bool { return s.getHeadroom() < demandFactor*s.Demand }

// Plan updates Limit and Reserved of each share. It raises a limit only as far as the sum of Reserved stays within quota.
func Plan(quota uint64, shares []*Share) {
	// fixed is what no plan can hand out. releasing returns when the pending assignments are applied.
	var reserved, usage, fixed, releasing uint64
	var reachable []*Share
	for _, s := range shares {
		if s.IsApplied {
			s.Reserved = s.Limit
		}
		s.Reserved = max(s.Reserved, s.Usage)
		reserved, usage = reserved+s.Reserved, usage+s.Usage
		if s.IsReachable {
			reachable, fixed, releasing = append(reachable, s), fixed+s.Usage, releasing+subtract(s.Reserved, max(s.Limit, s.Usage))
		} else {
			fixed += s.Reserved
		}
	}
	if usage > quota { // No deletion may make room for a creation.
		for _, s := range shares {
			s.Limit = 0
		}
		return
	}
	targets := computeTargets(subtract(quota, fixed), reachable)
	pool, deficit := subtract(quota, reserved), subtract(reserved, quota)
	slices.SortStableFunc(reachable, func(a, b *Share) int { return cmp.Compare(b.Demand, a.Demand) })
	for _, s := range reachable {
		target := targets.get(s)
		if headroom := s.getHeadroom(); len(shares) == 1 || 2*headroom < target && (s.IsLow() || 2*headroom < targets.idle) {
			limit := max(s.Limit, min(s.Usage+target, s.Reserved+pool))
			if limit > s.Usage && reserved <= quota {
				pool -= subtract(limit, s.Reserved)
				s.Limit, s.Reserved = limit, max(s.Reserved, limit)
			}
			if 2*s.getHeadroom() < target {
				deficit += target - s.getHeadroom()
			}
		}
	}
	reclaimHeadroom(subtract(deficit, releasing), reachable, targets)
}

// headroomTargets holds how many more inodes a partition should be allowed, without and with demand.
type headroomTargets struct{ idle, busy uint64 }

func (t headroomTargets) get(s *Share) uint64 {
	if s.Demand > 0 {
		return t.busy
	}
	return t.idle
}

// computeTargets divides half of free evenly, so that every partition can start without the managers, and the other
// half among those with demand.
func computeTargets(free uint64, shares []*Share) headroomTargets {
	if len(shares) <= 1 {
		return headroomTargets{free, free}
	}
	var busyCount uint64
	for _, s := range shares {
		busyCount += min(s.Demand, 1)
	}
	count := uint64(len(shares))
	idle := free / (2 * count)
	return headroomTargets{idle, max(idle+(free-count*idle)/max(busyCount, 1), min(free, 1))}
}

// reclaimHeadroom lowers the fewest limits that cover deficit.
func reclaimHeadroom(deficit uint64, shares []*Share, targets headroomTargets) {
	if deficit == 0 {
		return
	}
	getExcess := func(s *Share) uint64 { return subtract(s.getHeadroom(), targets.get(s)) }
	slices.SortStableFunc(shares, func(a, b *Share) int { return cmp.Compare(getExcess(b), getExcess(a)) })
	for _, s := range shares {
		if deficit > 0 {
			excess := getExcess(s)
			s.Limit, deficit = s.Limit-excess, subtract(deficit, excess)
		}
	}
}
