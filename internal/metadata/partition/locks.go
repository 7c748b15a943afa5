package partition

import (
	"math/bits"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// lockMode is a set of ways in which intents hold an inode or a dentry.
type lockMode uint8

const (
	// lockInodeRead holds the fingerprint of an inode.
	lockInodeRead lockMode = 1 << iota
	// lockInodeTouch is a pending update of the times and the link count of a directory. Such updates commute.
	lockInodeTouch
	lockInodeWrite
	// lockEntriesRead holds the emptiness of a directory.
	lockEntriesRead
	// lockEntriesWrite is a pending change of some entry of a directory.
	lockEntriesWrite
	lockDentryRead
	lockDentryWrite

	lockModeCount = iota
)

// lockRule is what a kind of step holds and what it conflicts with, on its inode and on its dentry.
type lockRule struct{ inodeHolds, inodeConflicts, dentryHolds, dentryConflicts lockMode }

func getLockRule(kind pb.StepKind) lockRule {
	switch kind {
	case pb.StepKind_STEP_KIND_CHECK_INODE:
		return lockRule{inodeHolds: lockInodeRead, inodeConflicts: lockInodeWrite}
	case pb.StepKind_STEP_KIND_CHECK_DENTRY:
		return lockRule{dentryHolds: lockDentryRead, dentryConflicts: lockDentryWrite}
	case pb.StepKind_STEP_KIND_CHECK_EMPTY, pb.StepKind_STEP_KIND_CHECK_NOT_EMPTY:
		return lockRule{inodeHolds: lockEntriesRead, inodeConflicts: lockEntriesWrite}
	case pb.StepKind_STEP_KIND_SET_DENTRY:
		return lockRule{
			inodeHolds: lockEntriesWrite, inodeConflicts: lockEntriesRead,
			dentryHolds: lockDentryWrite, dentryConflicts: lockDentryRead | lockDentryWrite,
		}
	case pb.StepKind_STEP_KIND_TOUCH_DIRECTORY:
		return lockRule{inodeHolds: lockInodeTouch, inodeConflicts: lockInodeWrite}
	default:
		return lockRule{inodeHolds: lockInodeWrite, inodeConflicts: lockInodeRead | lockInodeTouch | lockInodeWrite}
	}
}

type dentryKey struct {
	parent uint64
	name   string
}

// lockCounts is the number of steps that hold each mode.
type lockCounts [lockModeCount]int32

func (c lockCounts) hasAny(modes lockMode) bool {
	for remaining := uint8(modes); remaining != 0; remaining &= remaining - 1 {
		if c[bits.TrailingZeros8(remaining)] > 0 {
			return true
		}
	}
	return false
}

// lockTable is derived from the intents. An inode also counts the locks on its dentries, so that most tests
// hash no name.
type lockTable struct {
	inodes   map[uint64]lockCounts
	dentries map[dentryKey]lockCounts
}

// isHeld tests a dentry, or with an empty name an inode.
func (t *lockTable) isHeld(number uint64, name []byte, modes lockMode) bool {
	return len(t.inodes) > 0 && modes != 0 && t.inodes[number].hasAny(modes) &&
		(len(name) == 0 || t.dentries[dentryKey{number, string(name)}].hasAny(modes))
}

func (t *lockTable) conflictsWith(step *pb.Step) bool {
	if len(t.inodes) == 0 {
		return false
	}
	counts, isLocked := t.inodes[step.Inode]
	if !isLocked {
		return false
	}
	rule := getLockRule(step.Kind)
	return counts.hasAny(rule.inodeConflicts) || t.isHeld(step.Inode, step.Name, rule.dentryConflicts)
}

// adjust acquires the locks of steps with a delta of 1, and releases them with -1.
func (t *lockTable) adjust(steps []*pb.Step, delta int32) {
	for _, step := range steps {
		rule := getLockRule(step.Kind)
		adjustCounts(&t.inodes, step.Inode, rule.inodeHolds|rule.dentryHolds, delta)
		if rule.dentryHolds != 0 {
			adjustCounts(&t.dentries, dentryKey{step.Inode, string(step.Name)}, rule.dentryHolds, delta)
		}
	}
}

// LockSet finds conflicts among the plans of one batch. The zero value is empty.
type LockSet struct{ table lockTable }

// TryAcquire adds the locks of a plan, unless it conflicts with one that was added before.
func (s *LockSet) TryAcquire(localSteps, remoteSteps []*pb.Step) bool {
	if len(remoteSteps) == 1 && remoteSteps[0].Kind == pb.StepKind_STEP_KIND_CREATE_INODE {
		remoteSteps = nil // The new inode has no number yet, and no other plan can name it.
	}
	if slices.ContainsFunc(localSteps, s.table.conflictsWith) || slices.ContainsFunc(remoteSteps, s.table.conflictsWith) {
		return false
	}
	s.table.adjust(localSteps, 1)
	s.table.adjust(remoteSteps, 1)
	return true
}

func adjustCounts[Key comparable](t *map[Key]lockCounts, key Key, modes lockMode, delta int32) {
	counts := (*t)[key]
	for bit := range counts {
		if modes&(1<<bit) != 0 {
			counts[bit] += delta
		}
	}
	if counts == (lockCounts{}) {
		deleteFromMap(t, key)
	} else {
		putInMap(t, key, counts)
	}
}
