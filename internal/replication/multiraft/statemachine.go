package multiraft

import (
	"errors"
	"io"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// MaxCommandSize is the limit, in bytes, on one command and on a handover.
const MaxCommandSize = 4 << 20

// A proposal that fails with one of these errors never enters the log.
var (
	ErrNotLeader       = errors.New("replica is not the leader")
	ErrNoQuorum        = errors.New("leader cannot reach a majority of its group")
	ErrOverloaded      = errors.New("group's request queue is full")
	ErrCommandTooLarge = errors.New("command exceeds MaxCommandSize")
)

// ErrLeadershipLost means that the proposal entered the log and may still apply.
var ErrLeadershipLost = errors.New("leadership was lost with the outcome unknown")

// Errors of the administrative calls.
var (
	ErrClosed          = errors.New("host is closed")
	ErrReplicaDeleted  = errors.New("replica id was deleted or superseded on this store")
	ErrVersionMismatch = errors.New("configuration version differs from the expected version")
	ErrInvalidChange   = errors.New("invalid membership change")
	ErrBusy            = errors.New("a membership change or leadership transfer is in progress")
	ErrNotCaughtUp     = errors.New("replica is unreachable or has not caught up")
	ErrTransferFailed  = errors.New("leadership transfer did not complete")
)

// StateMachine is the replicated state of one group. Its methods never run concurrently.
type StateMachine interface {
	// Apply executes one committed entry. It is also called, with no commands, for empty and
	// configuration entries. The batch and its slices are valid only during the call; the bytes
	// of a command are immutable.
	Apply(batch *Batch)
	// Snapshot captures the applied state. It must be quick.
	Snapshot() Snapshot
	// Restore replaces the state with what a Snapshot wrote. It is not called for a new group or on a leader.
	// After an error only Close is called.
	Restore(r io.Reader) error
	// ObserveStatus is called on each change of Status, before Group.Status returns the new value.
	// It must not block.
	ObserveStatus(status Status)
	// Close releases the state. Earlier snapshots must stay valid until they are released.
	Close()
}

// Snapshot is an immutable copy of a state machine. Its methods run on another goroutine.
type Snapshot interface {
	io.WriterTo
	Release()
}

// Batch is one committed log entry.
type Batch struct {
	Index, Term uint64
	// WallTime is the proposer's calendar time in nanoseconds, or 0 if there are no commands.
	WallTime int64
	Commands [][]byte
	// Proposals is parallel to Commands if this process proposed the entry and has not failed
	// its proposals. Otherwise it is nil.
	Proposals []Proposal
	// Refusal is set by a state machine that does not understand a command, and has applied none. The replica
	// then stops. A batch with Proposals must not be refused: their commands are checked before they are proposed.
	Refusal error
}

// Proposal is a command that awaits its result. Exactly one of two things happens to it: it appears
// in Batch.Proposals, or Fail is called.
type Proposal interface {
	// Command returns the encoded command. It is called at most once, and the bytes must not
	// change until the proposal has finished.
	Command() []byte
	Fail(err error)
}

// Status is a replica's view of its group. Its pointers and slices are immutable.
type Status struct {
	Term uint64
	// Leader is nil if the leader is unknown.
	Leader   *pb.GroupMember
	IsLeader bool
	// IsServing is true if the replica leads and has applied an entry of its term.
	IsServing  bool
	Descriptor *pb.GroupDescriptor
	// Handover is what the leader of Term-1 passed to TransferLeadership. It is nil unless this
	// replica leads as the result of that call.
	Handover []byte
}

// ChangeType selects what a MemberChange does.
type ChangeType uint8

// The values are part of the log format.
const (
	AddLearner ChangeType = iota + 1
	PromoteLearner
	RemoveMember
)

// MemberChange is one step of a reconfiguration. PromoteLearner and RemoveMember use only
// Member.ReplicaId. AddLearner needs a replica id that the group has never used.
type MemberChange struct {
	Type   ChangeType
	Member *pb.GroupMember
	// OutgoingReplicaID, if not 0, makes PromoteLearner enter a joint configuration in which the learner replaces that
	// voter. The count of voters must be odd, and the next change must remove that voter.
	OutgoingReplicaID uint64
}

// Progress is the replication state of a group.
type Progress struct {
	// IsLeader is false, and Members empty, on a replica that does not lead.
	IsLeader                         bool
	LastIndex, LastTerm, CommitIndex uint64
	AppliedIndex                     uint64
	Descriptor                       *pb.GroupDescriptor
	Members                          []MemberProgress
}

// MemberProgress is the leader's knowledge of one member.
type MemberProgress struct {
	Member *pb.GroupMember
	// IsCaughtUp is true if the member is live and receives entries as they are proposed.
	IsCaughtUp bool
	// ConfigurationVersion is a version that the member has applied and will recover after a
	// crash, or 0 if it has reported none to this leader.
	ConfigurationVersion uint64
}

// IsConfigurationDurable reports whether a majority of the voters of Descriptor has durably
// applied it. A removed replica may be deleted only after that.
func (p Progress) IsConfigurationDurable() bool {
	voterCount, durableCount := 0, 0
	for _, member := range p.Members {
		if member.Member.IsLearner {
			continue
		}
		voterCount++
		if member.ConfigurationVersion >= p.Descriptor.ConfigurationVersion {
			durableCount++
		}
	}
	return durableCount > voterCount/2
}

// Statistics holds a Host's gauges and its counters since Start.
type Statistics struct {
	GroupCount, ActiveGroupCount, LeaderCount int
	// FailedGroupCount counts the replicas that are out of service after an error.
	FailedGroupCount int

	// Campaigns counts pre-vote rounds and transfers started here; Elections counts those won.
	Campaigns, Elections uint64
	// MessagesSent and MessagesReceived count Raft messages; Flushes counts writes to peers.
	MessagesSent, MessagesReceived, MessagesRejected, Flushes uint64
	EntriesProposed, CommandsProposed                         uint64
	// Hedges counts the entries that went to spare followers because they had not committed in time.
	Hedges uint64
	// ReadConfirmations counts the confirmations that voters have given to reads without ReadIndex.
	ReadConfirmations, ReadIndexRounds            uint64
	SnapshotsSent, SnapshotsReceived, Checkpoints uint64
}
