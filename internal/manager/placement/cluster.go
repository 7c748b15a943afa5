// Package placement decides which servers hold the replicas of a partition, and which one leads
// it. It is pure: the same calls give the same answers.
//
// A copyset is a set of servers that holds all replicas of at least one partition. Few copysets
// mean few heartbeat peers, large batches between peers, and few combinations of failures that
// take a majority. Copysets are not stored; they are derived from the replica sets in use.
package placement

import (
	"encoding/binary"
	"slices"
)

const (
	// copysetsPerServer gives a server about 16 peers.
	copysetsPerServer = 8
	// balanceTolerance is the deviation from the mean count that is left alone.
	balanceTolerance = 0.1
	// minRedundantZones is the count of zones from which no zone needs to hold a majority of a group.
	minRedundantZones = 3
)

// Server describes a server to a Cluster.
type Server struct {
	ID         uint64
	Zone, Host string
	// IsActive is false for a server that must not take replicas.
	IsActive bool
	// IsDraining is true for an inactive server that still completes a new replica set if too few are active.
	IsDraining bool
	IsLive     bool
	// IsDead is true for a server whose replicas are rebuilt elsewhere.
	IsDead bool
	// IsFull is true for a server that has no memory for another replica. Unlike one that is not active,
	// it counts toward the replication factor.
	IsFull bool
	// LacksOnlyDiskSpace lets a full server be a minority of a new partition that has no other choice.
	LacksOnlyDiskSpace bool
	// IsSlow is true for a server that should not lead.
	IsSlow bool
}

type member struct {
	Server
	replicaCount, leaderCount int
	copysets                  []*copyset
}

func (m *member) isAvailable() bool { return m.IsActive && m.IsLive }

type copyset struct {
	members        []*member
	partitionCount int
}

// Cluster holds the servers and the replica sets in use.
type Cluster struct {
	servers  map[uint64]*member
	ordered  []*member // in the order of addition
	copysets map[string]*copyset
	// domains is nil after a change of a server.
	domains *domainCounts
}

// domainCounts counts the active servers and their distinct failure domains.
type domainCounts struct {
	servers, hosts, zones int
	// rootHosts counts the hosts over which a root partition can spread.
	rootHosts       int
	drainingServers int
}

// NewCluster returns a cluster without servers.
func NewCluster() *Cluster {
	return &Cluster{servers: map[uint64]*member{}, copysets: map[string]*copyset{}}
}

// PutServer adds or updates a server, and reports whether that changed anything. Every id passed to
// another method must have been added.
func (c *Cluster) PutServer(server Server) bool {
	m := c.servers[server.ID]
	if m == nil {
		m = &member{}
		c.servers[server.ID], c.ordered = m, append(c.ordered, m)
	}
	if m.Server == server {
		return false
	}
	m.Server, c.domains = server, nil
	return true
}

func (c *Cluster) countDomains() *domainCounts {
	if c.domains == nil {
		active := slices.DeleteFunc(slices.Clone(c.ordered), func(m *member) bool { return !m.IsActive })
		hosts, zones := map[string]struct{}{}, map[string]struct{}{}
		for _, m := range active {
			hosts[m.Host], zones[m.Zone] = struct{}{}, struct{}{}
		}
		c.domains = &domainCounts{servers: len(active), hosts: len(hosts), zones: len(zones), rootHosts: countRootHosts(active, len(zones))}
		for _, m := range c.ordered {
			c.domains.drainingServers += countTrue(m.IsDraining)
		}
	}
	return c.domains
}

// countRootHosts counts at most two hosts in each of three or more zones, since a third replica of five is a majority.
func countRootHosts(members []*member, zoneCount int) int {
	hosts, zoneHostCounts := map[string]bool{}, map[string]int{}
	for _, m := range members {
		if !m.IsDead && !hosts[m.Host] && (zoneCount < minRedundantZones || zoneHostCounts[m.Zone] < 2) {
			hosts[m.Host] = true
			zoneHostCounts[m.Zone]++
		}
	}
	return len(hosts)
}

// GetActiveCount returns the count of active servers, live or not.
func (c *Cluster) GetActiveCount() int { return c.countDomains().servers }

// GetReplicationFactor returns the count of voters that a partition should have: three, fewer in
// a smaller cluster, and five for a root partition if five hosts can take them.
func (c *Cluster) GetReplicationFactor(isRoot bool) int {
	if isRoot && c.countDomains().rootHosts >= 5 {
		return 5
	}
	return min(3, c.GetActiveCount()+c.countDomains().drainingServers)
}

// GetReplicaCount returns the count of replica sets that contain the server.
func (c *Cluster) GetReplicaCount(id uint64) int { return c.servers[id].replicaCount }

// GetLeaderCount returns the sum of the deltas passed to CountLeader for the server.
func (c *Cluster) GetLeaderCount(id uint64) int { return c.servers[id].leaderCount }

// CountLeader adds delta to the count of partitions that a server leads or is about to lead.
func (c *Cluster) CountLeader(id uint64, delta int) { c.servers[id].leaderCount += delta }

// CountReplicaSet records that a partition starts (delta 1) or stops (delta -1) using these servers.
func (c *Cluster) CountReplicaSet(ids []uint64, delta int) {
	if len(ids) == 0 {
		return
	}
	key := encodeSet(ids)
	set := c.copysets[key]
	if set == nil {
		set = &copyset{members: c.findMembers(ids)}
		c.copysets[key] = set
		for _, m := range set.members {
			m.copysets = append(m.copysets, set)
		}
	}
	set.partitionCount += delta
	for _, m := range set.members {
		m.replicaCount += delta
	}
	if set.partitionCount == 0 {
		delete(c.copysets, key)
		for _, m := range set.members {
			m.copysets = slices.DeleteFunc(m.copysets, func(other *copyset) bool { return other == set })
		}
	}
}

func encodeSet(ids []uint64) string {
	var key []byte
	for _, id := range slices.Sorted(slices.Values(ids)) {
		key = binary.LittleEndian.AppendUint64(key, id)
	}
	return string(key)
}

func (c *Cluster) findMembers(ids []uint64) []*member {
	members := make([]*member, len(ids))
	for index, id := range ids {
		members[index] = c.servers[id]
	}
	return members
}

func listIDs(members []*member) []uint64 {
	ids := make([]uint64, len(members))
	for index, m := range members {
		ids[index] = m.ID
	}
	return ids
}

// getMeanReplicaCount returns the mean over the available servers.
func (c *Cluster) getMeanReplicaCount() float64 { return getMeanReplicaCount(c.ordered) }

func getMeanReplicaCount(members []*member) float64 {
	replicaCount, serverCount := 0, 0
	for _, m := range members {
		if m.isAvailable() {
			replicaCount, serverCount = replicaCount+m.replicaCount, serverCount+1
		}
	}
	return float64(replicaCount) / float64(max(serverCount, 1))
}

// getReplicaLimit returns the replica count at which a server is avoided.
func (c *Cluster) getReplicaLimit() int {
	return int(c.getMeanReplicaCount()*(1+balanceTolerance)) + 1
}
