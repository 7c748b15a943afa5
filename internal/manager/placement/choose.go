package placement

import "slices"

// score orders candidates lexicographically; the lowest is the best.
type score [7]int

func (s score) isBelow(other score) bool { return slices.Compare(s[:], other[:]) < 0 }

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// findBest returns the candidate with the lowest score, or nil if rate accepts none.
func findBest[Candidate any](candidates []*Candidate, rate func(*Candidate) (score, bool)) *Candidate {
	var best *Candidate
	var bestScore score
	for _, candidate := range candidates {
		if candidateScore, ok := rate(candidate); ok && (best == nil || candidateScore.isBelow(bestScore)) {
			best, bestScore = candidate, candidateScore
		}
	}
	return best
}

// countSharedDomains counts the others, except m itself, that share a host or a zone with m.
func countSharedDomains(m *member, others []*member) (hostCount, zoneCount int) {
	for _, other := range others {
		if other != m {
			hostCount += countTrue(other.Host == m.Host)
			zoneCount += countTrue(other.Zone == m.Zone)
		}
	}
	return hostCount, zoneCount
}

// rateRisk orders replica sets by shared hosts, then by members that are down, then by shared zones.
func rateRisk(members []*member) (risk score) {
	for index, m := range members {
		hostCount, zoneCount := countSharedDomains(m, members[:index])
		risk[0], risk[1], risk[2] = risk[0]+hostCount, risk[1]+countTrue(!m.IsLive), risk[2]+zoneCount
	}
	return risk
}

func getHighestReplicaCount(members []*member, except *member) (count int) {
	for _, m := range members {
		if m != except {
			count = max(count, m.replicaCount)
		}
	}
	return count
}

// hashPair breaks ties differently for each first member, so that copysets overlap little.
func hashPair(first, second *member) int {
	return int((first.ID*0x9e3779b97f4a7c15 ^ second.ID + uint64(first.replicaCount)) * 0xbf58476d1ce4e5b9 >> 33)
}

// ChooseReplicaSet returns size servers for a new partition, its leader first, or nil if no set
// has a live majority. openLeaders counts, per server, the open partitions of the same file system
// that it leads. The caller records the choice with CountReplicaSet and CountLeader. The servers in excludedIDs count as full.
func (c *Cluster) ChooseReplicaSet(size int, openLeaders map[uint64]int, excludedIDs ...uint64) []uint64 {
	for _, m := range c.ordered {
		if !m.IsFull && slices.Contains(excludedIDs, m.ID) {
			m.IsFull = true
			defer func() { m.IsFull = false }()
		}
	}
	limit := c.getReplicaLimit()
	leader := findBest(c.ordered, func(m *member) (score, bool) {
		return score{countTrue(m.IsSlow), openLeaders[m.ID], m.leaderCount, m.replicaCount}, m.isAvailable() && !m.IsFull
	})
	if leader == nil || size == 0 {
		return nil
	}
	chosen := c.buildSet(leader, size, limit, func(m *member) bool { return !m.IsFull })
	if chosen == nil {
		chosen = c.buildSet(leader, size, limit, func(m *member) bool { return !m.IsFull || m.LacksOnlyDiskSpace && !slices.Contains(excludedIDs, m.ID) })
	}
	if chosen == nil {
		return nil
	}
	if existing := findCopyset(leader, size, rateRisk(chosen)); existing != nil && isReusePreferred(leader, existing.members, chosen, limit) {
		chosen = append([]*member{leader}, slices.DeleteFunc(slices.Clone(existing.members), func(m *member) bool { return m == leader })...)
	}
	return listIDs(chosen)
}

// buildSet greedily extends leader to a set with a live majority, without regard to existing copysets. A full
// server that isAllowed accepts counts as down.
func (c *Cluster) buildSet(leader *member, size, limit int, isAllowed func(*member) bool) []*member {
	chosen, allowedDownCount := []*member{leader}, (size-1)/2
	for len(chosen) < size {
		next := findBest(c.ordered, func(m *member) (score, bool) {
			isEligible := m.IsActive || m.IsDraining && len(chosen) >= c.GetActiveCount()
			if !isEligible || !isAllowed(m) || ((!m.IsLive || m.IsFull) && allowedDownCount == 0) || slices.Contains(chosen, m) {
				return score{}, false
			}
			hostCount, zoneCount := countSharedDomains(m, chosen)
			return score{hostCount, countTrue(!m.IsLive), zoneCount, countTrue(m.replicaCount >= limit),
				countTrue(len(m.copysets) >= copysetsPerServer), m.replicaCount, hashPair(leader, m)}, true
		})
		if next == nil {
			return nil
		}
		chosen, allowedDownCount = append(chosen, next), allowedDownCount-countTrue(!next.IsLive || next.IsFull)
	}
	return chosen
}

// findCopyset returns the least loaded copyset of leader that is usable and has at most this risk.
func findCopyset(leader *member, size int, risk score) *copyset {
	return findBest(leader.copysets, func(set *copyset) (score, bool) {
		setRisk := rateRisk(set.members)
		isUsable := len(set.members) == size && !risk.isBelow(setRisk) && setRisk[1] <= (size-1)/2 &&
			!slices.ContainsFunc(set.members, func(m *member) bool { return !m.IsActive || m.IsFull })
		return score{getHighestReplicaCount(set.members, leader), set.partitionCount}, isUsable
	})
}

// isReusePreferred decides between an existing copyset and a new one. A server exceeds its quota
// of copysets, up to twice, only to keep the replica counts even.
func isReusePreferred(leader *member, existing, built []*member, limit int) bool {
	copysetCount := 0
	for _, m := range built {
		copysetCount = max(copysetCount, len(m.copysets))
	}
	existingCount := getHighestReplicaCount(existing, leader)
	if existingCount >= limit && getHighestReplicaCount(built, leader) < existingCount {
		return copysetCount >= 2*copysetsPerServer
	}
	return copysetCount >= copysetsPerServer
}

// ChooseAddition returns the live server that best extends the replicas in kept, or 0 if there is
// none. It skips the servers for which isExcluded is true.
func (c *Cluster) ChooseAddition(kept []uint64, isExcluded func(id uint64) bool) uint64 {
	members, limit := c.findMembers(kept), c.getReplicaLimit()
	completing := findCompletingMembers(members)
	best := findBest(c.ordered, func(m *member) (score, bool) {
		if !m.isAvailable() || m.IsFull || slices.Contains(members, m) || isExcluded(m.ID) {
			return score{}, false
		}
		hostCount, zoneCount := countSharedDomains(m, members)
		return score{hostCount, zoneCount, countTrue(m.replicaCount >= limit), countTrue(!slices.Contains(completing, m)),
			countTrue(len(m.copysets) >= 2*copysetsPerServer), m.replicaCount, len(m.copysets)}, true
	})
	if best == nil {
		return 0
	}
	return best.ID
}

// findCompletingMembers returns the servers that form an existing copyset together with members.
func findCompletingMembers(members []*member) (completing []*member) {
	if len(members) == 0 {
		return nil
	}
	for _, set := range members[0].copysets {
		others := slices.DeleteFunc(slices.Clone(set.members), func(m *member) bool { return slices.Contains(members, m) })
		if len(others) == 1 && len(set.members) == len(members)+1 {
			completing = append(completing, others[0])
		}
	}
	return completing
}

// ChooseRemoval returns the member of a replica set that contributes least to it.
func (c *Cluster) ChooseRemoval(set []uint64) uint64 {
	members := c.findMembers(set)
	return findBest(members, func(m *member) (score, bool) {
		hostCount, zoneCount := countSharedDomains(m, members)
		return score{countTrue(m.IsLive), -hostCount, -zoneCount, -m.replicaCount}, true
	}).ID
}

// Move replaces one member of the replica set of a partition.
type Move struct{ PartitionID, From, To uint64 }

// HasUnusedDomain reports whether a replica set shares a host or a zone although the cluster has
// more of them, or has its majority in one of three or more zones.
func (c *Cluster) HasUnusedDomain(set []uint64) bool {
	members, domains := c.findMembers(set), c.countDomains()
	hostCount, zoneCount := 0, 0
	for index, m := range members {
		sharedHosts, sharedZones := countSharedDomains(m, members[:index])
		if domains.zones >= minRedundantZones && sharedZones > 0 && sharedZones >= len(set)/2 {
			return true
		}
		hostCount, zoneCount = hostCount+countTrue(sharedHosts == 0), zoneCount+countTrue(sharedZones == 0)
	}
	return hostCount < min(len(set), domains.hosts) || zoneCount < min(len(set), domains.zones)
}

// ImproveDiversity returns a move, without a PartitionID, after which a set of live servers shares
// fewer failure domains.
func (c *Cluster) ImproveDiversity(set []uint64) (Move, bool) {
	if !c.HasUnusedDomain(set) {
		return Move{}, false
	}
	from := c.ChooseRemoval(set)
	kept := slices.DeleteFunc(slices.Clone(set), func(id uint64) bool { return id == from })
	to := c.ChooseAddition(kept, func(id uint64) bool { return id == from })
	return Move{From: from, To: to}, to != 0 && rateRisk(c.findMembers(append(kept, to))).isBelow(rateRisk(c.findMembers(set)))
}
