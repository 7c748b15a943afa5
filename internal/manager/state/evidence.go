package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/platform/compression"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// GetGeneration returns the count of rebuilds that preceded a managers' term or a file system id.
func GetGeneration(value uint64) uint64 { return value / rebuildMargin }

// GetTermOffset returns the term offset of the rebuilt managers.
func (e *Evidence) GetTermOffset() (offset uint64) {
	for _, inventory := range e.Inventories {
		offset = max(offset, inventory.Term)
	}
	return offset + rebuildMargin
}

// SelectCatalog sets Catalog to the newest one in Inventories.
func (e *Evidence) SelectCatalog() error {
	var newest *pb.ServerInventory
	for _, inventory := range e.Inventories {
		if inventory.Catalog.GetVersion() > newest.GetCatalog().GetVersion() {
			newest = inventory
		}
	}
	if newest == nil {
		return nil
	}
	e.Catalog = new(pb.ManagerCheckpoint)
	if err := compression.Unmarshal(newest.Catalog.Checkpoint, e.Catalog); err != nil {
		return fmt.Errorf("decode the catalog of server %q: %w", newest.Server.GetName(), err)
	}
	return nil
}

// ListSilentServers returns the current stores that the catalog, a replica or a route names, and that have not answered.
func (e *Evidence) ListSilentServers() []*pb.ServerRecord {
	silent := map[uint64]*pb.ServerRecord{}
	addMembers := func(members []*pb.GroupMember) {
		for _, member := range members {
			silent[member.StoreId] = newUnknownServer(member)
		}
	}
	for _, inventory := range e.Inventories {
		for _, replica := range inventory.Replicas {
			addMembers(replica.Group.GetMembers())
		}
	}
	for _, table := range e.Routes {
		for _, entry := range table.Entries() {
			addMembers(entry.Replicas)
		}
	}
	for _, record := range e.Catalog.GetServers() {
		if silent[record.StoreId] = record; !(&Server{Record: record}).IsCurrent() {
			delete(silent, record.StoreId)
		}
	}
	for _, inventory := range e.Inventories {
		delete(silent, inventory.Server.GetStoreId())
	}
	return slices.SortedFunc(maps.Values(silent), func(a, b *pb.ServerRecord) int { return cmp.Compare(a.Name, b.Name) })
}

// newUnknownServer returns a record for a store that gets its name when it registers.
func newUnknownServer(member *pb.GroupMember) *pb.ServerRecord {
	return &pb.ServerRecord{StoreId: member.StoreId, Name: fmt.Sprintf("unknown-%016x", member.StoreId), Address: member.Address}
}

// checkCompleteness fails if a silent server that is not in LostServers may have data that the rebuilt state lacks.
func (r *rebuilder) checkCompleteness(rebuilt *State) error {
	var silent, replaced []*pb.ServerRecord
	if !r.IsComplete {
		silent = r.ListSilentServers()
	}
	for _, record := range r.Catalog.GetServers() {
		if record.State == pb.ServerState_SERVER_STATE_REPLACED {
			replaced = append(replaced, record)
		}
	}
	for _, expected := range r.Catalog.GetFileSystems() {
		if expected.RouteVersion != 0 && rebuilt.FileSystems[expected.Id] == nil {
			if err := r.requireLost(slices.Concat(silent, replaced), fmt.Sprintf("no server that answered has file system %q", expected.Name)); err != nil {
				return err
			}
		}
	}
	if len(silent) > ReplicaCount/2 {
		return r.requireLost(silent, fmt.Sprintf("%d servers did not answer, and may have the majority of a partition that the others do not know", len(silent)))
	}
	for _, id := range r.unappliedIDs {
		if r.partitions[id].Start != 0 {
			continue
		}
		problem := fmt.Sprintf("the range of partition %d is unknown until it has elected a leader", id)
		if len(silent) == 0 && len(r.LostServers) == 0 {
			return fmt.Errorf("%w: %s; repeat the command, and name any server with a new disk in --lost-servers", ErrInvalid, problem)
		}
		return r.requireLost(silent, problem)
	}
	for _, inventory := range r.Inventories {
		if slices.ContainsFunc(inventory.Replicas, (*pb.InventoryReplica).GetMayBeDiscarded) {
			return r.requireLost(silent, fmt.Sprintf("a server that did not answer may have recovered a partition without %q", inventory.Server.Name))
		}
	}
	return nil
}

func (r *rebuilder) isDeclaredLost(record *pb.ServerRecord) bool {
	return slices.ContainsFunc(r.LostServers, func(name string) bool {
		return name == record.Name || name == record.Address || strings.EqualFold(name, fmt.Sprintf("%016x", record.StoreId))
	})
}

// retireLostServers records each silent store in LostServers as replaced. Rebooted replicas still wait for it. Unlike a
// removed store, it may register again if its disk is found.
func (r *rebuilder) retireLostServers() {
	for storeID, record := range r.servers {
		if !r.answeredStoreIDs[storeID] && r.isDeclaredLost(record) && (&Server{Record: record}).IsCurrent() {
			record.State = pb.ServerState_SERVER_STATE_REPLACED
		}
	}
}

// requireLost fails with problem unless LostServers names each of servers.
func (r *rebuilder) requireLost(servers []*pb.ServerRecord, problem string) error {
	var required []string
	for _, record := range servers {
		if !r.isDeclaredLost(record) {
			required = append(required, fmt.Sprintf("%q at %s", record.Name, record.Address))
		}
	}
	if len(required) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s; start the servers %s with their state directories, or name those that are permanently lost in --lost-servers",
		ErrInvalid, problem, strings.Join(required, ", "))
}

// addCatalog adds the settings of the file systems, the states of the servers, and the servers that did not answer.
func (r *rebuilder) addCatalog() {
	counters := r.checkpoint.Counters
	counters.FileSystemId = r.Catalog.GetCounters().GetFileSystemId()
	counters.ClusterVersion = max(r.Catalog.GetCounters().GetClusterVersion(), uint32(schema.Version2))
	for _, record := range r.Catalog.GetFileSystems() {
		r.catalogEntries[record.Id] = record
	}
	for _, record := range r.Catalog.GetServers() {
		counters.AddressVersion = max(counters.AddressVersion, record.AddressVersion)
	}
	for _, record := range r.Catalog.GetServers() {
		if answered := r.servers[record.StoreId]; answered != nil {
			if answered.State, answered.AddressVersion = record.State, record.AddressVersion; answered.Address != record.Address {
				answered.AddressVersion = counters.AddressVersion + rebuildMargin
			}
		}
	}
	usedNames := map[string]bool{}
	for _, record := range r.servers {
		usedNames[record.Name] = usedNames[record.Name] || (&Server{Record: record}).IsCurrent()
	}
	for _, record := range r.Catalog.GetServers() {
		if r.servers[record.StoreId] != nil {
			continue
		}
		r.servers[record.StoreId] = record.CloneVT()
		if usedNames[record.Name] && (&Server{Record: record}).IsCurrent() {
			r.servers[record.StoreId].State = pb.ServerState_SERVER_STATE_REPLACED
		}
	}
}

// findDeletedFileSystems returns the ids that the managers who wrote the catalog have deleted, and those of unfinished
// loads. The absence of an id of an earlier generation proves nothing, since a rebuild may have omitted it.
func (r *rebuilder) findDeletedFileSystems() map[uint64]bool {
	deleted := map[uint64]bool{}
	if r.Catalog == nil {
		return deleted
	}
	for _, id := range r.Catalog.Counters.GetDeletedFileSystemIds() {
		deleted[id] = true
	}
	for id := r.Catalog.Counters.GetFileSystemId(); id%rebuildMargin != 0; id-- {
		if r.catalogEntries[id] == nil {
			deleted[id] = true
		}
	}
	for partitionID, count := range r.awaitingLoadCounts {
		record := r.partitions[partitionID]
		// The catalog alone is no proof, since the load may have finished after it was written.
		if count > len(record.Group.Members)/2 && r.catalogEntries[record.FileSystemId].GetRouteVersion() == 0 {
			deleted[record.FileSystemId] = true
		}
	}
	nonEmptyCounts := map[uint64]int{}
	for partitionID, isNonEmpty := range r.nonEmptyIDs {
		if isNonEmpty {
			nonEmptyCounts[r.partitions[partitionID].FileSystemId]++
		}
	}
	for id, entry := range r.catalogEntries {
		// Each range of a finished load is on a majority. Without LostServers, checkCompleteness lets no majority be silent.
		if len(r.LostServers) == 0 && nonEmptyCounts[id] < len(entry.LoadLimits) {
			deleted[id] = true
		}
	}
	return deleted
}

// isUnverified reports whether the file system with id comes from a load of which neither the catalog nor a replica shows the end.
// See journal/load-completion.md.
func (r *rebuilder) isUnverified(id uint64) bool {
	entry := r.catalogEntries[id]
	isComplete, hasAssignment := r.loadCompletions[id]
	if isComplete || entry.GetRouteVersion() != 0 || schema.DecodeVersion(r.checkpoint.Counters.ClusterVersion) < schema.Version3 {
		return false
	}
	return hasAssignment || len(entry.GetLoadLimits()) > 0 || entry.GetIsUnverified()
}

// wasOmitted reports whether an earlier rebuild with lost servers has given up the file system with id.
func (r *rebuilder) wasOmitted(id uint64) bool {
	return id <= r.Catalog.GetCounters().GetMaxOmittedFileSystemId() && r.catalogEntries[id] == nil
}

// addDeletions schedules the deletion of the known replicas of a partition.
func (r *rebuilder) addDeletions(record *pb.PartitionRecord) {
	for _, member := range record.Group.Members {
		if server := r.servers[member.StoreId]; server != nil && server.State != pb.ServerState_SERVER_STATE_REMOVED {
			r.checkpoint.Deletions = append(r.checkpoint.Deletions, &pb.ReplicaDeletion{StoreId: member.StoreId, PartitionId: record.Id, ReplicaId: member.ReplicaId})
		}
	}
}
