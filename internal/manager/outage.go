package manager

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// maxDescribedPartitions bounds ClusterStatus.UnavailablePartitions for each cause. Each description reads every server.
const maxDescribedPartitions = 8

func (c *controller) isUnavailable(p *partition) bool {
	return !p.isCreating() && c.getDisplayedLeader(p) == nil
}

// hasRunningMajority also counts the replicas of starting servers, which a recovery would discard although they are intact.
func (c *controller) hasRunningMajority(p *partition) bool {
	runningCount, voterCount := p.countVoters(0, func(p *partition, member *pb.GroupMember) bool {
		return c.isReplicaLive(p, member) || c.isStarting(c.servers[member.StoreId])
	})
	return runningCount > voterCount/2
}

// describeOutages fills in the fields of status from which package health derives its actions.
func (c *controller) describeOutages(status *pb.ClusterStatus) {
	type cause struct{ hasLiveMajority, hasUnfinishedRecovery bool }
	byCause, unavailableNames, uncheckedNames := map[cause][]*partition{}, map[string]bool{}, map[string]bool{}
	for _, p := range c.partitions {
		if c.isUnavailable(p) {
			unavailableNames[p.fileSystem.Record.Name] = true
		}
		if p.fileSystem.IsHidden() { // No command accepts its name.
			continue
		}
		if p.record.UncheckedRecoveryVersion != 0 {
			uncheckedNames[p.fileSystem.Record.Name] = true
		}
		if c.isUnavailable(p) {
			key := cause{c.hasRunningMajority(p), p.hasUnfinishedRecovery()}
			byCause[key] = append(byCause[key], p)
		}
	}
	for _, partitions := range byCause {
		slices.SortFunc(partitions, func(a, b *partition) int { return cmp.Compare(a.record.Id, b.record.Id) })
		for _, p := range partitions[:min(len(partitions), maxDescribedPartitions)] {
			status.UnavailablePartitions = append(status.UnavailablePartitions, c.describeUnavailablePartition(p))
		}
	}
	slices.SortFunc(status.UnavailablePartitions, func(a, b *pb.UnavailablePartition) int { return cmp.Compare(a.Id, b.Id) })
	status.UnavailableFileSystems, status.UncheckedFileSystems = slices.Sorted(maps.Keys(unavailableNames)), slices.Sorted(maps.Keys(uncheckedNames))
	for _, f := range c.fileSystems {
		if f.Record.IsUnverified {
			status.UnverifiedFileSystems = append(status.UnverifiedFileSystems, f.Record.Name)
		}
	}
	slices.Sort(status.UnverifiedFileSystems)
	status.UnfinishedDeletions = c.listUnfinishedDeletions()
}

func (c *controller) describeUnavailablePartition(p *partition) *pb.UnavailablePartition {
	var members []*server
	for _, member := range p.record.Group.Members {
		members = append(members, c.servers[member.StoreId])
	}
	return &pb.UnavailablePartition{FileSystemName: p.fileSystem.Record.Name, Id: p.record.Id,
		HasLiveMajority: c.hasRunningMajority(p), HasUnfinishedRecovery: p.hasUnfinishedRecovery(),
		DownServers:     listServerNames(c.listUnfencedServers(p.record.Id, 0, declarations{}), func(s *server) bool { return s.isDown() && !c.isStarting(s) }),
		ReplacedServers: listServerNames(members, c.hasSuccessorAtAddress),
		FailedServers:   listServerNames(members, func(s *server) bool { return s.isLive && s.failureCounts[p.record.Id] != 0 })}
}

// hasUnavailablePartition also covers the earlier stores of the server, for whose replicas its removal waits too.
func (c *controller) hasUnavailablePartition(serverName string) bool {
	for _, s := range c.servers {
		if s.Record.Name != serverName {
			continue
		}
		for id := range s.Partitions {
			if c.isUnavailable(c.partitions[id]) {
				return true
			}
		}
	}
	return false
}
