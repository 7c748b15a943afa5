package partition

import (
	"math/rand/v2"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// A command of cluster version 1 or 2 has neither a version nor a kind. Its kind follows from the fields that are
// set, and each rule of version 2 has a field of its own. This file translates in both directions.

// SetVersion makes command one that the replicas of clusterVersion apply. It infers a kind that is not set, and may be
// repeated. Only proposers call it, so its randomness reaches the state inside the log entry.
func SetVersion(command *pb.PartitionCommand, clusterVersion schema.Version) {
	if command.Kind == pb.CommandKind_COMMAND_KIND_UNSPECIFIED {
		command.Kind = inferKind(command)
	}
	if clusterVersion >= schema.Version3 {
		command.Version, command.Random = pb.CommandVersion(clusterVersion), rand.Uint64()
		return
	}
	current := getCurrentRules(command)
	command.Kind, command.RecoveryCount = pb.CommandKind_COMMAND_KIND_UNSPECIFIED, 0
	command.RenewsFullSession, command.KeepsLaterTimes = current.renewsFullSession, current.keepsLaterTimes
	command.TracksContents, command.MaxXattrBytes = current.TracksContents, uint32(current.MaxXattrBytes)
	if mutation := command.Mutation; mutation != nil {
		mutation.RemovesDanglingName, mutation.IgnoresQuota, mutation.KeepsChangeTime = current.RemovesDanglingName, current.IgnoresQuota, current.KeepsChangeTime
	}
}

// commandRules are the behaviours in which the versions of a command differ.
type commandRules struct {
	namespace.Rules
	// renewsFullSession keeps a session alive even if it has no room for the result.
	renewsFullSession bool
	// keepsLaterTimes keeps the steps of a transaction from lowering times that were set after its plan.
	keepsLaterTimes bool
}

func getCurrentRules(command *pb.PartitionCommand) commandRules {
	return commandRules{
		Rules:             namespace.GetRules(command.Mutation, command.Credentials),
		renewsFullSession: command.Mutation.GetKind() == pb.MutationKind_MUTATION_KIND_RENEW_RETAINED,
		keepsLaterTimes:   command.Decision != nil || command.Resolve != nil,
	}
}

func getRules(command *pb.PartitionCommand) commandRules {
	if command.Version != pb.CommandVersion_COMMAND_VERSION_LEGACY {
		return getCurrentRules(command)
	}
	mutation := command.Mutation
	return commandRules{
		Rules: namespace.Rules{
			RemovesDanglingName: mutation.GetRemovesDanglingName(), IgnoresQuota: mutation.GetIgnoresQuota(), KeepsChangeTime: mutation.GetKeepsChangeTime(),
			TracksContents: command.TracksContents, MaxXattrBytes: int(command.MaxXattrBytes),
		},
		renewsFullSession: command.RenewsFullSession, keepsLaterTimes: command.KeepsLaterTimes,
	}
}

func inferKind(command *pb.PartitionCommand) pb.CommandKind {
	switch {
	case command.Freeze != nil:
		return pb.CommandKind_COMMAND_KIND_FREEZE
	case command.Assignment != nil:
		return pb.CommandKind_COMMAND_KIND_ASSIGNMENT
	case command.Load != nil:
		return pb.CommandKind_COMMAND_KIND_LOAD
	case command.Mutation.GetKind() != pb.MutationKind_MUTATION_KIND_UNSPECIFIED:
		return pb.CommandKind_COMMAND_KIND_MUTATION
	case command.Decision != nil:
		return pb.CommandKind_COMMAND_KIND_DECISION
	case command.Prepare != nil:
		return pb.CommandKind_COMMAND_KIND_PREPARE
	case command.Resolve != nil:
		return pb.CommandKind_COMMAND_KIND_RESOLVE
	case command.AddNameFilter != 0 || command.DropNameFilters || command.WithholdKeys || command.WithheldAgeIndex != 0 || command.ExpireWithheldIndex != 0:
		return pb.CommandKind_COMMAND_KIND_CHANGE_LEASES
	case command.ServedNanoseconds != 0:
		return pb.CommandKind_COMMAND_KIND_ADD_SERVED_TIME
	case command.AgeSessions:
		return pb.CommandKind_COMMAND_KIND_AGE_SESSIONS
	default:
		return pb.CommandKind_COMMAND_KIND_FORGET
	}
}
