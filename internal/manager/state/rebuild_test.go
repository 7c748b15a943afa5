package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// newTwoRangeEvidence returns the evidence of three servers that each have both replicas, of which the second is the tail.
func newTwoRangeEvidence(t *testing.T) (evidence Evidence, first, tail *pb.InventoryReplica) {
	s := newTestState(t)
	first = &pb.InventoryReplica{Group: s.Partitions[1].Group.CloneVT(), Assignment: &pb.PartitionAssignment{Version: 1, Start: 1, AllocationLimit: 100}}
	tail = &pb.InventoryReplica{Group: first.Group.CloneVT(), Assignment: &pb.PartitionAssignment{Version: 1, Start: 100, AllocationLimit: 200}}
	tail.Group.GroupId = 2
	table, err := (*route.Table)(nil).Apply(&pb.RouteDelta{FileSystemId: 1, Version: 2, Entries: []*pb.RouteEntry{
		{PartitionId: 1, Start: 1, End: 100, Replicas: first.Group.Members, Version: 2}, {PartitionId: 2, Start: 100, Replicas: tail.Group.Members, Version: 2}}})
	require.NoError(t, err)
	evidence = Evidence{IsComplete: true, Routes: map[uint64]*route.Table{1: table}}
	for _, member := range first.Group.Members {
		evidence.Inventories = append(evidence.Inventories,
			&pb.ServerInventory{Server: s.Servers[member.StoreId].Record, Replicas: []*pb.InventoryReplica{first, tail}})
	}
	return evidence, first, tail
}

func applyRebuild(t *testing.T, evidence Evidence) *State {
	command, err := Rebuild(evidence)
	require.NoError(t, err)
	rebuilt := New()
	_, err = rebuilt.Apply(command)
	require.NoError(t, err)
	return rebuilt
}

func TestRebuildSkipsTheRangeOfAPartitionThatMayHaveRestartedEmpty(t *testing.T) {
	evidence, first, _ := newTwoRangeEvidence(t)
	require.Zero(t, applyRebuild(t, evidence).Partitions[1].AllocationFloor)

	first.Group.ConfigurationVersion, first.Assignment, first.IsEmpty = multiraft.GetNextRecoveryVersion(first.Group), nil, true
	require.EqualValues(t, 100, applyRebuild(t, evidence).Partitions[1].AllocationFloor, "the new replica has no assignment")

	for _, inventory := range evidence.Inventories {
		inventory.Replicas = inventory.Replicas[1:]
	}
	require.EqualValues(t, 100, applyRebuild(t, evidence).Partitions[1].AllocationFloor, "no server has reported the new replica")
}

func TestRebuildAbortsALoadWithAMissingRange(t *testing.T) {
	evidence, _, tail := newTwoRangeEvidence(t)
	entry := &pb.FileSystemRecord{Id: 1, LoadLimits: []uint64{100, 200}}
	evidence.Catalog = &pb.ManagerCheckpoint{FileSystems: []*pb.FileSystemRecord{entry}}
	require.Len(t, applyRebuild(t, evidence).FileSystems, 1, "the load may have finished after the catalog")

	entry.LoadLimits = []uint64{100, 200, 300}
	require.Empty(t, applyRebuild(t, evidence).FileSystems, "a range has no partition")

	evidence.LostServers = []string{"lost"}
	require.Len(t, applyRebuild(t, evidence).FileSystems, 1, "the lost servers may have had that partition")

	evidence.LostServers, entry.LoadLimits, tail.Assignment, tail.IsEmpty = nil, []uint64{100, 200}, nil, true
	require.Empty(t, applyRebuild(t, evidence).FileSystems, "a partition has no assignment")
}

func TestRebuildRequiresACheckOfAPartitionWhoseSurvivorMayBeSilent(t *testing.T) {
	evidence, first, _ := newTwoRangeEvidence(t)
	evidence.Catalog = &pb.ManagerCheckpoint{Counters: &pb.ManagerCounters{ClusterVersion: 2}}
	first.Group.ConfigurationVersion = multiraft.GetNextRecoveryVersion(first.Group)
	require.Zero(t, applyRebuild(t, evidence).Partitions[1].UncheckedRecoveryVersion, "the assignment shows a finished check")

	first.Assignment, first.IsEmpty = nil, true
	require.NotZero(t, applyRebuild(t, evidence).Partitions[1].UncheckedRecoveryVersion, "only empty replicas have answered")

	for _, inventory := range evidence.Inventories {
		inventory.Replicas = inventory.Replicas[1:]
	}
	require.NotZero(t, applyRebuild(t, evidence).Partitions[1].UncheckedRecoveryVersion, "no replica has answered")
}

func TestSecondRebuildKeepsADeletionFromClusterVersion1(t *testing.T) {
	evidence, _, _ := newTwoRangeEvidence(t)
	first := Evidence{Catalog: &pb.ManagerCheckpoint{Counters: &pb.ManagerCounters{FileSystemId: 1}}}
	for _, inventory := range evidence.Inventories[:2] { // The third server misses the deletion and the first rebuild.
		inventory.Replicas = nil
		first.Inventories = append(first.Inventories, inventory)
	}
	evidence.Catalog = &pb.ManagerCheckpoint{Counters: applyRebuild(t, first).Counters}
	require.Empty(t, applyRebuild(t, evidence).FileSystems)
}

func TestRebuildWithoutCatalogRetiresAnErasedStore(t *testing.T) {
	evidence, _, _ := newTwoRangeEvidence(t)
	erased := evidence.Inventories[2].Server
	evidence.Inventories[2] = &pb.ServerInventory{Server: &pb.ServerRecord{StoreId: 9, Name: erased.Name, Address: erased.Address}}
	evidence.IsComplete = false
	require.True(t, applyRebuild(t, evidence).Servers[erased.StoreId].IsCurrent(), "the store may only be down")
	for _, name := range []string{erased.Address, fmt.Sprintf("%016x", erased.StoreId)} {
		evidence.LostServers = []string{name}
		rebuilt := applyRebuild(t, evidence)
		require.False(t, rebuilt.Servers[erased.StoreId].IsCurrent(), name)
		require.True(t, rebuilt.Servers[9].IsCurrent(), "its successor has the same address")
	}
}

func TestRebuildExposesALoadOnlyWithEvidenceOfItsEnd(t *testing.T) {
	evidence, first, tail := newTwoRangeEvidence(t)
	first.Assignment.AwaitsLoad, tail.Assignment.AwaitsLoad = true, true
	entry := &pb.FileSystemRecord{Id: 1, LoadLimits: []uint64{100, 200}}
	evidence.Catalog = &pb.ManagerCheckpoint{FileSystems: []*pb.FileSystemRecord{entry}, Counters: &pb.ManagerCounters{ClusterVersion: 3}}
	isUnverified := func() bool { return applyRebuild(t, evidence).FileSystems[1].Record.IsUnverified }
	require.True(t, isUnverified())

	tail.UnappliedAssignment = &pb.PartitionAssignment{Version: 2, Start: 100, AllocationLimit: 200}
	require.False(t, isUnverified(), "a log has the end of the load")

	tail.UnappliedAssignment, entry.LoadLimits, entry.RouteVersion = nil, nil, 1
	require.False(t, isUnverified(), "the catalog has it")

	evidence.Catalog.FileSystems = nil
	require.True(t, isUnverified(), "the catalog precedes the load")
}
