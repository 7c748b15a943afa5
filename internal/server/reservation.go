package server

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// An inode is reserved after minConflictCount conflicts, with less than conflictRetention between them.
	minConflictCount  = 8
	conflictRetention = time.Second
	// A reservation grows with the count of conflicts, and leaves a delayed prepare a part of waitTimeout.
	reservationPerConflict = 10 * time.Millisecond
	maxReservation         = 400 * time.Millisecond
)

// reservationTable ends the starvation of a mutation that keeps conflicting on an inode. While the inode is reserved,
// the leader delays the prepares that only share it and, if it is a file, the changes of its attributes.
type reservationTable struct {
	// latestExpiry lets requests skip the mutex while nothing is reserved.
	latestExpiry atomic.Int64
	mutex        sync.Mutex
	byInode      map[uint64]reservation
	prunedAt     time.Duration
}

type reservation struct {
	conflictCount         int
	conflictAt, expiresAt time.Duration
}

func (t *reservationTable) recordConflict(number uint64, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byInode == nil {
		t.byInode = map[uint64]reservation{}
	}
	if now-t.prunedAt > conflictRetention {
		t.prunedAt = now
		maps.DeleteFunc(t.byInode, func(_ uint64, old reservation) bool { return now-old.conflictAt > conflictRetention })
	}
	current := t.byInode[number]
	if current.conflictAt = now; now >= current.expiresAt {
		if current.conflictCount++; current.conflictCount >= minConflictCount {
			current.expiresAt = now + min(time.Duration(current.conflictCount)*reservationPerConflict, maxReservation)
			t.latestExpiry.Store(max(t.latestExpiry.Load(), int64(current.expiresAt)))
		}
	}
	t.byInode[number] = current
}

func (t *reservationTable) isActive(now time.Duration) bool {
	return int64(now) < t.latestExpiry.Load()
}

func (t *reservationTable) getRemainingTime(number uint64, now time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(t.byInode[number].expiresAt-now, 0)
}

// isExclusiveStep reports whether a step of a prepare conflicts with the intents that add entries to its inode or,
// if that is a file, with every change of it.
func isExclusiveStep(step *pb.Step) bool {
	if step.Kind == pb.StepKind_STEP_KIND_CHECK_INODE {
		var attributes inode.Attributes
		return attributes.Decode(step.Attributes) == nil && !attributes.IsDirectory()
	}
	return step.Kind == pb.StepKind_STEP_KIND_RELINK_INODE || step.Kind == pb.StepKind_STEP_KIND_CHECK_EMPTY ||
		step.Kind == pb.StepKind_STEP_KIND_CHECK_NOT_EMPTY
}

// getPrepareDelay returns how long a prepare of steps yields to reservations.
func (r *replica) getPrepareDelay(steps []*pb.Step) (delay time.Duration) {
	now := r.server.clock.Now()
	if !r.reservations.isActive(now) {
		return 0
	}
	for _, step := range steps {
		if remaining := r.reservations.getRemainingTime(step.Inode, now); remaining > delay &&
			!slices.ContainsFunc(steps, func(other *pb.Step) bool { return other.Inode == step.Inode && isExclusiveStep(other) }) {
			delay = remaining
		}
	}
	return delay
}

// getMutationDelay returns how long mutation yields to the reservation of a file.
func (r *replica) getMutationDelay(mutation *pb.Mutation) time.Duration {
	var name []byte
	switch mutation.Kind {
	case pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES:
		name = mutation.Name
	case pb.MutationKind_MUTATION_KIND_SET_XATTR, pb.MutationKind_MUTATION_KIND_REMOVE_XATTR:
	default:
		return 0
	}
	if now := r.server.clock.Now(); r.reservations.isActive(now) {
		if target := r.findTarget(mutation.Inode, name); target.Type != inode.TypeDirectory {
			return r.reservations.getRemainingTime(target.Number, now)
		}
	}
	return 0
}

// findTarget returns the inode of an entry, or with an empty name the inode number itself.
func (r *replica) findTarget(number uint64, name []byte) inode.Reference {
	view := r.LockState().NewView()
	defer r.UnlockState()
	if len(name) > 0 && len(name) <= inode.MaxNameLength {
		return view.GetDentry(number, name)
	}
	attributes, _ := view.GetInode(number)
	return inode.Reference{Number: number, Type: attributes.Type()}
}

// ReportConflict implements transaction.Replica.
func (r *replica) ReportConflict(mutation *pb.Mutation) {
	var targets [2]inode.Reference
	isPlanned := true
	switch mutation.Kind {
	case pb.MutationKind_MUTATION_KIND_LINK:
		targets[0].Number = mutation.TargetInode
	case pb.MutationKind_MUTATION_KIND_RENAME:
		targets[0], targets[1] = r.findTarget(mutation.Inode, mutation.Name), r.findTarget(mutation.NewParent, mutation.NewName)
	case pb.MutationKind_MUTATION_KIND_UNLINK, pb.MutationKind_MUTATION_KIND_RMDIR:
		targets[0] = r.findTarget(mutation.Inode, mutation.Name)
	case pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES:
		targets[0], isPlanned = r.findTarget(mutation.Inode, mutation.Name), false
	case pb.MutationKind_MUTATION_KIND_SET_XATTR, pb.MutationKind_MUTATION_KIND_REMOVE_XATTR:
		targets[0], isPlanned = r.findTarget(mutation.Inode, nil), false
	}
	for _, target := range targets {
		// The reservation of a file would delay the change of its attributes itself.
		if target.Number != 0 && (isPlanned || target.Type == inode.TypeDirectory) {
			r.reservations.recordConflict(target.Number, r.server.clock.Now())
		}
	}
}
