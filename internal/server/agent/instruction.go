package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

const (
	maxRunningInstructions = 1024
	instructionTimeout     = 3 * time.Second
	catchUpPollInterval    = 20 * time.Millisecond
	// failureBackoff delays the repetition of an instruction that failed.
	failureBackoff = 200 * time.Millisecond
)

// instructionKey identifies an instruction that is running, so that its repetitions are ignored.
// Instructions need no order: tombstones and versions make a late one harmless.
type instructionKey struct {
	partitionID uint64
	kind        pb.InstructionKind
}

func (a *Agent) startInstructions(ctx context.Context, instructions []*pb.Instruction) {
	var creations []*pb.Instruction
	var descriptors []*pb.GroupDescriptor
	var activeIDs []uint64
	// The managers acknowledge the deletion of a file system after the next heartbeat, which may precede that of its replicas.
	for _, instruction := range instructions {
		if isDeletion(instruction) {
			a.Partitions.RefuseRequests(instruction.PartitionId, instruction.Member.GetReplicaId())
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, instruction := range instructions {
		key := instructionKey{instruction.PartitionId, instruction.Kind}
		if _, isRunning := a.running[key]; isRunning || len(a.running) >= maxRunningInstructions {
			continue
		}
		a.running[key] = struct{}{}
		if instruction.Kind == pb.InstructionKind_INSTRUCTION_KIND_CREATE_REPLICA {
			creations, descriptors = append(creations, instruction), append(descriptors, instruction.Group)
			if instruction.IsActive {
				activeIDs = append(activeIDs, instruction.PartitionId)
			}
		} else {
			a.tasks.Go(func() { a.finishInstructions(ctx, a.executeInstruction(ctx, instruction), instruction) })
		}
	}
	if len(creations) > 0 {
		a.tasks.Go(func() { a.finishInstructions(ctx, a.Host.CreateGroups(descriptors, activeIDs...), creations...) })
	}
}

func (a *Agent) finishInstructions(ctx context.Context, err error, instructions ...*pb.Instruction) {
	if err != nil {
		a.Node.Logger.Debug("instruction failed", "kind", instructions[0].Kind, "partition_id", instructions[0].PartitionId, "error", err)
		_ = clock.Sleep(ctx, failureBackoff) // the end of ctx only shortens the backoff
	}
	a.mutex.Lock()
	for _, instruction := range instructions {
		delete(a.running, instructionKey{instruction.PartitionId, instruction.Kind})
		if isDeletion(instruction) && err == nil {
			a.completedDeletions = append(a.completedDeletions,
				&pb.ReplicaDeletion{PartitionId: instruction.PartitionId, ReplicaId: instruction.Member.GetReplicaId()})
		}
	}
	a.mutex.Unlock()
	a.Notify()
}

// executeInstruction waits, up to instructionTimeout, for a replica that is still catching up.
func (a *Agent) executeInstruction(ctx context.Context, instruction *pb.Instruction) error {
	ctx, cancel := context.WithTimeout(ctx, instructionTimeout)
	defer cancel()
	for {
		err := a.attemptInstruction(ctx, instruction)
		if !errors.Is(err, multiraft.ErrNotCaughtUp) || clock.Sleep(ctx, catchUpPollInterval) != nil {
			return err
		}
	}
}

func (a *Agent) attemptInstruction(ctx context.Context, instruction *pb.Instruction) error {
	id := instruction.PartitionId
	switch instruction.Kind {
	case pb.InstructionKind_INSTRUCTION_KIND_JOIN_GROUP:
		return a.Host.JoinGroup(instruction.Group)
	case pb.InstructionKind_INSTRUCTION_KIND_DELETE_REPLICA:
		return a.Host.DeleteReplica(id, instruction.Member.GetReplicaId())
	case pb.InstructionKind_INSTRUCTION_KIND_ASSIGN:
		return a.Partitions.Assign(ctx, id, instruction.Assignment)
	case pb.InstructionKind_INSTRUCTION_KIND_TRANSFER_LEADERSHIP:
		return a.Partitions.TransferLeadership(ctx, id, instruction.Member.GetReplicaId())
	case pb.InstructionKind_INSTRUCTION_KIND_ADD_LEARNER:
		return a.changeMembers(ctx, instruction, multiraft.AddLearner)
	case pb.InstructionKind_INSTRUCTION_KIND_PROMOTE_LEARNER:
		return a.changeMembers(ctx, instruction, multiraft.PromoteLearner)
	case pb.InstructionKind_INSTRUCTION_KIND_REMOVE_MEMBER:
		return a.changeMembers(ctx, instruction, multiraft.RemoveMember)
	default:
		return fmt.Errorf("unknown instruction kind %d", instruction.Kind)
	}
}

func (a *Agent) changeMembers(ctx context.Context, instruction *pb.Instruction, changeType multiraft.ChangeType) error {
	group := a.Host.GetGroup(instruction.PartitionId)
	if group == nil {
		return multiraft.ErrNotLeader
	}
	return group.ChangeMembers(ctx, instruction.ConfigurationVersion,
		multiraft.MemberChange{Type: changeType, Member: instruction.Member, OutgoingReplicaID: instruction.OutgoingReplicaId})
}
