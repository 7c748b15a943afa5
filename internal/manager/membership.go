package manager

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	membershipInterval = 200 * time.Millisecond
	membershipTimeout  = 3 * time.Second
	maxManagerCount    = 9
	// managerRecoveryDuration is how long a replica must stay in service before its failure counts as over.
	managerRecoveryDuration = 30 * time.Second
)

// managerReport is the last heartbeat of a manager.
type managerReport struct {
	time       time.Duration
	hasReplica bool
	// disconnected is closed when the connection of the heartbeat has ended.
	disconnected <-chan struct{}
	// hasFailed means that the replica is out of service.
	hasFailed bool
	// isLagging means that the replica is a voter that cannot acknowledge a new entry, as with a stalled disk.
	isLagging bool
	// unstableUntil is managerRecoveryDuration after the last report with hasFailed.
	unstableUntil time.Duration

	hasQuarantinedStore bool
}

// listManagers returns the members of the group and the managers that are about to join it. A member
// that has never sent a heartbeat has its address as its name.
func (m *manager) listManagers() []*pb.ManagerRecord {
	var records []*pb.ManagerRecord
	for _, member := range m.status.Descriptor.GetMembers() {
		if m.state.Managers[member.StoreId] == nil {
			records = append(records, &pb.ManagerRecord{StoreId: member.StoreId, Name: member.Address, Address: member.Address, ReplicaId: member.ReplicaId})
		}
	}
	for _, record := range m.state.Managers {
		if !record.IsRemoved {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, func(a, b *pb.ManagerRecord) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ReplicaId, b.ReplicaId))
	})
	return records
}

func (c *controller) isManagerLive(storeID uint64) bool {
	select {
	case <-c.managerReports[storeID].disconnected:
		return false
	default:
		return c.mayManagerBeLive(storeID)
	}
}

// mayManagerBeLive is also true for a manager whose connection has ended within serverTimeout, since it may reconnect.
func (c *controller) mayManagerBeLive(storeID uint64) bool {
	report := c.managerReports[storeID]
	return !report.hasFailed && !report.isLagging && c.clock.Now()-max(report.time, c.startTime) < serverTimeout
}

func newPutManagerCommand(record *pb.ManagerRecord) *pb.ManagerCommand {
	return &pb.ManagerCommand{Operation: &pb.ManagerCommand_PutManager{PutManager: record}}
}

func newRemoveManagerCommand(record *pb.ManagerRecord) *pb.ManagerCommand {
	record = record.CloneVT()
	record.IsRemoved = true
	return newPutManagerCommand(record)
}

// planManagerRegistration returns the commands that make the state agree with a heartbeat. A new
// store replaces the manager at its address, or a silent one of its name.
func (m *manager) planManagerRegistration(c *controller, sender *pb.ManagerRecord) ([]*pb.ManagerCommand, error) {
	record := &pb.ManagerRecord{StoreId: sender.StoreId, Name: sender.Name, Address: sender.Address}
	old := m.state.Managers[sender.StoreId]
	if old.GetIsRemoved() {
		return nil, admin.NewError(pb.ManagerCode_MANAGER_CODE_INVALID,
			"manager %q was removed or replaced; it can join again with an empty state directory", sender.Name)
	}
	if old != nil && old.Name == record.Name && old.Address == record.Address {
		return nil, nil
	}
	record.ReplicaId = state.FindStore(m.status.Descriptor, sender.StoreId).GetReplicaId()
	var commands []*pb.ManagerCommand
	if old == nil && record.ReplicaId == 0 {
		managers := m.listManagers()
		for _, other := range managers {
			if other.Address == record.Address || (other.Name == record.Name && !c.mayManagerBeLive(other.StoreId)) {
				commands = append(commands, newRemoveManagerCommand(other))
			} else if other.Name == record.Name {
				return nil, admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "the name %q is in use by the manager at %s", record.Name, other.Address)
			}
		}
		if len(managers)-len(commands) >= maxManagerCount {
			return nil, admin.NewError(pb.ManagerCode_MANAGER_CODE_INVALID, "the cluster has the maximum of %d managers", maxManagerCount)
		}
	}
	return append(commands, newPutManagerCommand(record)), nil
}

func (m *manager) serveManagerHeartbeat(connectionContext context.Context, peer *rpc.Peer, heartbeat *pb.ManagerHeartbeat) (*pb.ManagerReply, error) {
	return m.serveOnLeader(connectionContext, func(ctx context.Context) (rpc.Message, error) {
		return m.handleManagerHeartbeat(ctx, peer, heartbeat, connectionContext.Done())
	}), nil
}

func (m *manager) handleManagerHeartbeat(ctx context.Context, peer *rpc.Peer, heartbeat *pb.ManagerHeartbeat, disconnected <-chan struct{}) (*pb.ManagerHeartbeatResult, error) {
	sender := heartbeat.Manager
	if err := state.ValidateServer(&pb.ServerRecord{StoreId: sender.GetStoreId(), Name: sender.GetName(), Address: sender.GetAddress()}); err != nil {
		return nil, err
	}
	if err := m.observeSequence(peer, sender.StoreId, heartbeat.WalSequence); err != nil {
		return nil, err
	}
	var commands []*pb.ManagerCommand
	var isRemoved bool
	err := m.withController(func(c *controller) (err error) {
		isRemoved = m.state.Managers[sender.StoreId].GetIsRemoved()
		if err := c.checkVersion(sender.StoreId, sender.Name, heartbeat.SupportedVersion); err != nil {
			return err
		}
		commands, err = m.planManagerRegistration(c, sender)
		return err
	})
	if isRemoved { // The refusal in err makes the sender exit.
		return nil, cmp.Or(m.checkRemovalIsDurable(sender.StoreId), err)
	}
	if err == nil && len(commands) > 0 {
		err = m.commitCommands(ctx, commands...)
	}
	if err != nil {
		return nil, err
	}
	group := m.host.GetGroup(GroupID)
	isLagging := group != nil && slices.Contains(group.ListLaggingVoters(), sender.ReplicaId)
	result := new(pb.ManagerHeartbeatResult)
	return result, m.withController(func(c *controller) error {
		record := m.state.Managers[sender.StoreId]
		report := managerReport{time: c.clock.Now(), hasReplica: sender.ReplicaId == record.GetReplicaId(), hasQuarantinedStore: heartbeat.HasQuarantinedStore,
			hasFailed: heartbeat.FailureCount > 0, isLagging: isLagging, disconnected: disconnected, unstableUntil: c.managerReports[sender.StoreId].unstableUntil}
		if report.hasFailed {
			report.unstableUntil = report.time + managerRecoveryDuration
		}
		c.managerReports[sender.StoreId] = report
		// A learner has its state from the leader, so another new store would fail in the same way.
		result.MustReplaceStore = heartbeat.FailureCount >= maxFailureCount && m.isVoter(sender.StoreId) && m.hasStableMajority(c)
		result.ServerSequences, result.ServerSilenceNanoseconds = map[uint64]uint64{}, c.listServerSilences()
		for _, stored := range m.state.ServersByName {
			result.ServerSequences[stored.Record.StoreId] = m.node.Store.GetTestimony(stored.Record.StoreId).Highest
		}
		result.IsGroupWhole, result.ColdStartId = true, m.getColdStartID()
		for _, other := range m.listManagers() {
			result.IsGroupWhole = result.IsGroupWhole && m.isVoter(other.StoreId) && c.isManagerLive(other.StoreId)
			result.Managers = append(result.Managers, &pb.GroupMember{StoreId: other.StoreId, Address: other.Address})
		}
		if sender.ReplicaId == 0 && record != nil {
			result.Group = addLearner(m.status.Descriptor, newManagerLearner(record))
		}
		return nil
	})
}

// hasStableMajority reports whether a majority of the voters is live and has not failed recently. A replica that
// fails repeatedly is in service for a moment after each reload, so a read barrier does not show that.
func (m *manager) hasStableMajority(c *controller) bool {
	if c.clock.Now()-c.startTime < managerRecoveryDuration { // Failures before this term were not reported.
		return false
	}
	stableCount, voterCount := m.countVoters(0, func(storeID uint64) bool {
		return c.isManagerLive(storeID) && c.clock.Now() >= c.managerReports[storeID].unstableUntil
	})
	return stableCount > voterCount/2
}

// countVoters counts the voters other than excludedStoreID, and those of them that accept allows.
func (m *manager) countVoters(excludedStoreID uint64, accept func(storeID uint64) bool) (acceptedCount, voterCount int) {
	for _, record := range m.listManagers() {
		if record.StoreId == excludedStoreID || !m.isVoter(record.StoreId) {
			continue
		}
		if voterCount++; accept(record.StoreId) {
			acceptedCount++
		}
	}
	return acceptedCount, voterCount
}

func (m *manager) isVoter(storeID uint64) bool {
	member := state.FindStore(m.status.Descriptor, storeID)
	return member != nil && !member.IsLearner
}

func newManagerLearner(record *pb.ManagerRecord) *pb.GroupMember {
	return &pb.GroupMember{ReplicaId: record.ReplicaId, StoreId: record.StoreId, Address: record.Address, IsLearner: true}
}

// addLearner returns the descriptor with which a learner creates its empty replica.
func addLearner(group *pb.GroupDescriptor, learner *pb.GroupMember) *pb.GroupDescriptor {
	if state.FindReplica(group, learner.ReplicaId) != nil {
		return group
	}
	group = group.CloneVT()
	group.Members = append(group.Members, learner)
	return group
}

func (m *manager) removeManager(ctx context.Context, _ *rpc.Peer, request *pb.ManagerRemovalRequest) (*pb.Empty, error) {
	var commands []*pb.ManagerCommand
	err := m.withController(func(c *controller) error {
		if c.state.IsRequestCompleted(request.RequestId) {
			return nil
		}
		managers := m.listManagers()
		index := slices.IndexFunc(managers, func(record *pb.ManagerRecord) bool { return record.Name == request.Name })
		if index < 0 {
			return m.checkManagerWasRemoved(request.Name)
		}
		commands = append(commands, newRemoveManagerCommand(managers[index]))
		commands[0].RequestId = request.RequestId
		if liveCount, voterCount := m.countVoters(managers[index].StoreId, c.isManagerLive); liveCount <= voterCount/2 {
			return admin.NewError(pb.ManagerCode_MANAGER_CODE_INVALID,
				"without manager %q, %d of the %d remaining voters are live, which is no majority", request.Name, liveCount, voterCount)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := m.commitCommands(ctx, commands...); err != nil {
		return nil, err
	}
	if err := m.withController(func(*controller) error { return m.checkManagerWasRemoved(request.Name) }); err != nil {
		return nil, err
	}
	return &pb.Empty{}, m.checkRemovalIsDurable(0)
}

// checkRemovalIsDurable asks for a retry until a majority of the voters has stored the current members, among which
// storeID must not be. Until then they may need a removed manager's vote. The caller must not hold m.mutex.
func (m *manager) checkRemovalIsDurable(storeID uint64) error {
	group := m.host.GetGroup(GroupID)
	if group == nil {
		return errNotLeader
	}
	if progress := group.GetProgress(); state.FindStore(progress.Descriptor, storeID) != nil || !progress.IsConfigurationDurable() {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "a majority of the managers has not stored the removal yet")
	}
	return nil
}

// checkManagerWasRemoved lets the retry of a removal succeed, but only once the manager no longer
// counts toward the majority: the operator may stop another one next.
func (m *manager) checkManagerWasRemoved(name string) error {
	for _, member := range m.status.Descriptor.GetMembers() {
		if record := m.state.Managers[member.StoreId]; record.GetIsRemoved() && record.Name == name {
			return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "manager %q has not left the group yet", name)
		}
	}
	for _, record := range m.state.Managers {
		if record.Name == name {
			return nil
		}
	}
	return fmt.Errorf("manager %.255q %w", name, state.ErrNotFound)
}

// runMembership makes the members of the managers' group follow the records, one change at a time.
func (m *manager) runMembership(ctx context.Context) error {
	for {
		if err := clock.Sleep(ctx, membershipInterval); err != nil {
			return err
		}
		var descriptor *pb.GroupDescriptor
		var change multiraft.MemberChange
		caughtUpIDs := m.listCaughtUpReplicas()
		_ = m.withController(func(c *controller) error { // a follower has no change to make
			descriptor, change = m.status.Descriptor, m.planManagerChange(c, caughtUpIDs)
			return nil
		})
		if change.Member == nil {
			continue
		}
		changeContext, cancel := context.WithTimeout(ctx, membershipTimeout)
		err := m.changeManagers(changeContext, descriptor, change)
		cancel()
		m.node.Logger.Debug("attempted a change of the managers' group", "type", change.Type, "address", change.Member.Address, "error", err)
	}
}

func (m *manager) listCaughtUpReplicas() (replicaIDs []uint64) {
	if group := m.host.GetGroup(GroupID); group != nil {
		for _, progress := range group.GetProgress().Members {
			if progress.IsCaughtUp {
				replicaIDs = append(replicaIDs, progress.Member.ReplicaId)
			}
		}
	}
	return replicaIDs
}

// planManagerChange removes a member before it adds one, since a replaced member is known to be
// gone and only raises the majority. It skips a learner that is not among caughtUpIDs, which would block the later managers.
func (m *manager) planManagerChange(c *controller, caughtUpIDs []uint64) multiraft.MemberChange {
	descriptor := m.status.Descriptor
	for _, member := range descriptor.Members {
		if m.state.Managers[member.StoreId].GetIsRemoved() {
			return multiraft.MemberChange{Type: multiraft.RemoveMember, Member: member}
		}
	}
	for _, record := range m.listManagers() {
		if !c.managerReports[record.StoreId].hasReplica || !c.isManagerLive(record.StoreId) {
			continue
		}
		if member := state.FindStore(descriptor, record.StoreId); member == nil {
			return multiraft.MemberChange{Type: multiraft.AddLearner, Member: newManagerLearner(record)}
		} else if member.IsLearner && slices.Contains(caughtUpIDs, member.ReplicaId) {
			return multiraft.MemberChange{Type: multiraft.PromoteLearner, Member: member}
		}
	}
	return multiraft.MemberChange{}
}

func (m *manager) changeManagers(ctx context.Context, descriptor *pb.GroupDescriptor, change multiraft.MemberChange) error {
	group := m.host.GetGroup(GroupID)
	if group == nil {
		return errNotLeader
	}
	if change.Member.ReplicaId != group.ReplicaID() {
		return group.ChangeMembers(ctx, descriptor.ConfigurationVersion, change)
	}
	for _, progress := range group.GetProgress().Members {
		if progress.IsCaughtUp && !progress.Member.IsLearner && progress.Member.ReplicaId != group.ReplicaID() {
			return group.TransferLeadership(ctx, progress.Member.ReplicaId, nil)
		}
	}
	return multiraft.ErrNotCaughtUp
}
