package manager

import (
	"cmp"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// maxInstructions bounds, separately, the deletions and the other instructions in one reply.
const maxInstructions = 256

// maxInstructionBytes keeps a reply within a frame, although each assignment has all the rules of clients.
const maxInstructionBytes = 1 << 20

// maxDeletionsWithCatalog is the bound on the deletions in a reply with a catalog. They take at most 300 KiB.
const maxDeletionsWithCatalog = 16384

// confirmationTimeout bounds the wait for the commit of a completed deletion. That commit may fail, so the
// deletion is then ordered, and reported, again.
const confirmationTimeout = time.Second

type confirmation struct {
	replicaID uint64
	expiry    time.Duration
}

// instructionKey tells a new instruction for a partition from a repeated one.
type instructionKey struct {
	kind               pb.InstructionKind
	replicaID, version uint64
}

func getInstructionKey(instruction *pb.Instruction) instructionKey {
	return instructionKey{instruction.Kind, instruction.Member.GetReplicaId(), instruction.Assignment.GetVersion()}
}

// announceInstructions asks the servers that have a new instruction about p to fetch it.
func (c *controller) announceInstructions(p *partition) {
	announce := func(s *server) {
		if instruction := c.getInstruction(p, s); instruction != nil && s.instructed[p.record.Id] != getInstructionKey(instruction) {
			s.instructed[p.record.Id] = getInstructionKey(instruction)
			c.requestHeartbeat(s, urgencyInstruction)
		}
	}
	if p.getInitialGroup() != nil {
		for _, member := range p.record.Group.Members {
			announce(c.servers[member.StoreId])
		}
	}
	if p.isCreating() {
		return
	}
	if p.record.Incoming != nil {
		announce(c.servers[p.record.Incoming.StoreId])
	}
	if p.leader != nil {
		announce(p.leader)
	}
}

func (c *controller) collectInstructions(s *server, maxDeletionCount int) (instructions []*pb.Instruction) {
	size := 0
	for id := range s.instructed {
		var instruction *pb.Instruction
		p := c.partitions[id]
		if p != nil {
			instruction = c.getInstruction(p, s)
		}
		if instruction == nil {
			delete(s.instructed, id)
			continue
		}
		if p.isCreating() && p.stepTime == 0 {
			p.stepTime = c.clock.Now()
		}
		s.instructed[id] = getInstructionKey(instruction)
		instructions = append(instructions, instruction)
		if size += instruction.SizeVT(); len(instructions) == maxInstructions || size >= maxInstructionBytes {
			break
		}
	}
	for id, pending := range s.confirmed {
		if s.Deletions[id] != pending.replicaID || c.clock.Now() >= pending.expiry {
			delete(s.confirmed, id)
		}
	}
	limit := len(instructions) + maxDeletionCount
	for id, replicaID := range s.Deletions {
		if len(instructions) == limit {
			break
		}
		if s.confirmed[id].replicaID != replicaID {
			instructions = append(instructions, newDeletion(id, replicaID))
		}
	}
	for id, isDeleted := range s.strays {
		p := c.partitions[id]
		if _, isListed := s.Partitions[id]; p == nil && !isDeleted || isListed || s.hosted[id] <= s.Deletions[id] {
			delete(s.strays, id)
		} else if len(instructions) < limit && (p == nil || p.hasExcluded(s.hosted[id])) {
			instructions = append(instructions, newDeletion(id, s.hosted[id]))
		}
	}
	return instructions
}

func newDeletion(partitionID, replicaID uint64) *pb.Instruction {
	return &pb.Instruction{Kind: pb.InstructionKind_INSTRUCTION_KIND_DELETE_REPLICA, PartitionId: partitionID, Member: &pb.GroupMember{ReplicaId: replicaID}}
}

// hasExcluded reports whether the group works, in a durable configuration, with a later replica than the unlisted one
// with replicaID. A rebuild of the managers, or the removal of a server, forgets the deletion of such a replica.
func (p *partition) hasExcluded(replicaID uint64) bool {
	return p.isServing() && p.isDurable && p.group.GetConfigurationVersion() == p.record.Group.ConfigurationVersion &&
		slices.ContainsFunc(p.record.Group.Members, func(member *pb.GroupMember) bool { return member.ReplicaId > replicaID })
}

// getInitialGroup returns the first configuration while one of its members may lack its replica, or else nil.
func (p *partition) getInitialGroup() *pb.GroupDescriptor {
	if p.isCreating() {
		return p.record.Group
	}
	return p.record.InitialGroup
}

// canCreateReplica reports whether a member without a replica may start from the first configuration, as a voter.
// That is safe at any later time: a store never loses a replica without a tombstone or a new store id, so this
// one has never voted, and is like one that was cut off at its creation. Unlike repair, it needs no leader.
func (p *partition) canCreateReplica(member *pb.GroupMember) bool {
	initial := p.getInitialGroup()
	return initial != nil && state.FindReplica(initial, member.ReplicaId) != nil
}

// listRecordedReplicas lets a server whose disk may be old find the replicas and the voters that the disk lacks.
func (c *controller) listRecordedReplicas(s *server) (replicas []*pb.RecordedReplica) {
	for id := range s.Partitions {
		record := c.partitions[id].record
		member := state.FindStore(record.Group, s.getID())
		if member == nil {
			continue
		}
		replica, voters := &pb.RecordedReplica{PartitionId: id, ReplicaId: member.ReplicaId}, state.ListVoters(record.Group)
		for _, voter := range voters {
			if voter.ReplicaId != record.OutgoingReplicaId || len(voters)%2 == 1 {
				replica.VoterIds = append(replica.VoterIds, voter.ReplicaId)
			}
		}
		for _, other := range record.Group.Members {
			if replica.MemberIds = append(replica.MemberIds, other.ReplicaId); c.servers[other.StoreId].IsCurrent() {
				replica.CurrentMemberIds = append(replica.CurrentMemberIds, other.ReplicaId)
			}
		}
		replicas = append(replicas, replica)
	}
	return replicas
}

// getInstruction returns the next step that the server has to take for p, or nil.
func (c *controller) getInstruction(p *partition, s *server) *pb.Instruction {
	record := p.record
	if !s.isLive || !s.isReported {
		return nil
	}
	if member := state.FindStore(record.Group, s.getID()); member != nil && s.hosted[record.Id] != member.ReplicaId && p.canCreateReplica(member) {
		return &pb.Instruction{Kind: pb.InstructionKind_INSTRUCTION_KIND_CREATE_REPLICA, PartitionId: record.Id, Group: p.getInitialGroup(),
			IsActive: !p.isCreating()}
	}
	if p.isCreating() {
		return nil
	}
	if incoming := record.Incoming; incoming.GetStoreId() == s.getID() && s.hosted[record.Id] != incoming.ReplicaId {
		return &pb.Instruction{Kind: pb.InstructionKind_INSTRUCTION_KIND_JOIN_GROUP, PartitionId: record.Id,
			Group: addLearner(record.Group, incoming), Member: incoming}
	}
	if p.leader != s {
		return nil
	}
	if p.report.AssignmentVersion < record.AssignmentVersion {
		return &pb.Instruction{Kind: pb.InstructionKind_INSTRUCTION_KIND_ASSIGN, PartitionId: record.Id, Assignment: c.getAssignment(record)}
	}
	// Each step is based on a committed configuration, so that the state has seen every member.
	if p.group.ConfigurationVersion != record.Group.ConfigurationVersion {
		return nil
	}
	kind, member := c.getMembershipStep(p)
	if member == nil {
		return nil
	}
	instruction := &pb.Instruction{Kind: kind, PartitionId: record.Id, Member: member, ConfigurationVersion: record.Group.ConfigurationVersion}
	if kind == pb.InstructionKind_INSTRUCTION_KIND_PROMOTE_LEARNER && c.needsJointConfiguration(record) {
		instruction.OutgoingReplicaId = record.OutgoingReplicaId
	}
	return instruction
}

// needsJointConfiguration reports whether the move of record stays within a zone or a host, which a plain promotion could
// give half of the voters.
func (c *controller) needsJointConfiguration(record *pb.PartitionRecord) bool {
	outgoing := state.FindReplica(record.Group, record.OutgoingReplicaId)
	if outgoing == nil || len(state.ListVoters(record.Group))%2 == 0 {
		return false
	}
	source, target := c.servers[outgoing.StoreId].Record, c.servers[record.Incoming.StoreId].Record
	return source.Zone != "" && source.Zone == target.Zone || source.Host != "" && source.Host == target.Host
}

// getMembershipStep orders a move: add a learner, promote it, move the leadership away from the
// outgoing replica, remove that replica. It returns a nil member if there is no step to take now.
func (c *controller) getMembershipStep(p *partition) (pb.InstructionKind, *pb.GroupMember) {
	record := p.record
	if outgoing := multiraft.FindOutgoingVoter(record.Group); outgoing != nil { // Even a cancelled move must finish.
		return c.getRemovalStep(p, outgoing)
	}
	for _, member := range record.Group.Members {
		if member.IsLearner && member.ReplicaId != record.Incoming.GetReplicaId() {
			return pb.InstructionKind_INSTRUCTION_KIND_REMOVE_MEMBER, member
		}
	}
	if incoming := record.Incoming; incoming != nil {
		switch successor := c.findUntriedLeader(p); {
		case !c.isReplicaLive(p, incoming):
			return 0, nil
		case state.FindReplica(record.Group, incoming.ReplicaId) == nil:
			return pb.InstructionKind_INSTRUCTION_KIND_ADD_LEARNER, incoming
		case successor != nil:
			return pb.InstructionKind_INSTRUCTION_KIND_TRANSFER_LEADERSHIP, successor
		default:
			return pb.InstructionKind_INSTRUCTION_KIND_PROMOTE_LEARNER, incoming
		}
	}
	if outgoing := state.FindReplica(record.Group, record.OutgoingReplicaId); outgoing != nil {
		return c.getRemovalStep(p, outgoing)
	}
	return pb.InstructionKind_INSTRUCTION_KIND_TRANSFER_LEADERSHIP, state.FindReplica(record.Group, p.transferTarget)
}

func (c *controller) getRemovalStep(p *partition, outgoing *pb.GroupMember) (pb.InstructionKind, *pb.GroupMember) {
	if liveCount, voterCount := p.countVoters(outgoing.ReplicaId, c.canReplicaCommit); liveCount <= voterCount/2 {
		return 0, nil
	}
	if outgoing.StoreId != p.leader.getID() {
		return pb.InstructionKind_INSTRUCTION_KIND_REMOVE_MEMBER, outgoing
	}
	return pb.InstructionKind_INSTRUCTION_KIND_TRANSFER_LEADERSHIP, c.chooseNextLeader(p)
}

// chooseNextLeader prefers an active server that is not slow, then the one with the fewest leaders. A refused transfer has no
// reply, so each transferTimeout of the move selects the next candidate.
func (c *controller) chooseNextLeader(p *partition) *pb.GroupMember {
	candidates := slices.DeleteFunc(slices.Clone(p.record.Group.Members), func(member *pb.GroupMember) bool {
		return member.IsLearner || member.StoreId == p.leader.getID() || !c.canReplicaCommit(p, member)
	})
	if len(candidates) == 0 {
		return nil
	}
	getCost := func(member *pb.GroupMember) int {
		cost := c.placement.GetLeaderCount(member.StoreId)
		if s := c.servers[member.StoreId]; !s.isActive() || s.isSlow() {
			cost += len(c.partitions)
		}
		return cost
	}
	slices.SortStableFunc(candidates, func(a, b *pb.GroupMember) int { return cmp.Compare(getCost(a), getCost(b)) })
	return candidates[int((c.clock.Now()-p.stepTime)/transferTimeout)%len(candidates)]
}

// DefaultOverflowFactor is the default of Config.OverflowFactor.
const DefaultOverflowFactor = 16

func (c *controller) getAssignment(record *pb.PartitionRecord) *pb.PartitionAssignment {
	assignment := c.state.GetAssignment(record)
	assignment.OverflowFactor = cmp.Or(c.config.OverflowFactor, DefaultOverflowFactor)
	return assignment
}
