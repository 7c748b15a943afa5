package server

import (
	"math"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// The constants are percentages of the memory limit. journal/memory-accounting.md has the reasons.
const (
	// At highMemoryPercent a server takes no new replicas or directories, and at exhaustedMemoryPercent its partitions stop
	// growing. The rest is for requests, snapshots and checkpoints.
	highMemoryPercent, exhaustedMemoryPercent = 80, 90
	// criticalMemoryPercent is where the dentries of renames and mkdirs, and undo rows, stop growing too.
	criticalMemoryPercent = 95
	// memoryHysteresisPercent is how far the usage must fall below a state to leave it.
	memoryHysteresisPercent = 3

	// heapAllowancePercent is what the budget of the trash leaves for the Go heap, beside resources.GetBufferReserve.
	heapAllowancePercent = 10
	// trashGuardPercent is the usage without transient uses above which the trash shrinks although it is within its budget.
	trashGuardPercent = 85
	// minTrashPercent stays until it would take the server past cutEvictionPercent, so that one that is full of other data keeps the
	// latest removals. It is below maxTrashLagPercent, and so has no effect on the memory state.
	minTrashPercent = 1
	// A purge in progress may lag by maxTrashLagPercent before growth stops.
	maxTrashLagPercent = 3

	// Views of snapshots end at viewMemoryPercent. minViewPercent is allowed even then.
	viewMemoryPercent, minViewPercent = 93, 1
	// Cuts end at criticalMemoryPercent if they keep minEvictedCutPercent, and else at cutEvictionPercent.
	minEvictedCutPercent, cutEvictionPercent = 1, 99
	// lastGuardPercent is the usage at which growth stops, whichever use has caused it. The rest covers growthBudgetDivisor's nine budgets.
	lastGuardPercent = 96
)

// minEvictedCutBytes is what the cuts may keep at any usage. Their end would free next to nothing.
const minEvictedCutBytes = 1 << 20

const (
	// staleTrashDelay is how long a snapshot waits for replicas that lag to shrink, before other trash makes room for it.
	staleTrashDelay = 10 * time.Second
	// bufferSpikeTime is how long the usage may exceed trashGuardPercent by getSpikeBytes before the trash shrinks.
	bufferSpikeTime = 10 * time.Second
	// cutEvictionDelay is how long it waits for cuts to end.
	cutEvictionDelay = 30 * time.Second
)

// memoryUses is one measurement of a server, in bytes.
type memoryUses struct {
	limit int64
	// total is the resident size with bufferReserve, and without free pages.
	total, bufferReserve int64
	// guardAge is the time for which exceedsGuard has held.
	guardAge time.Duration
	rows     namespace.MemoryUsage
	// staleTrash is the part of rows.Trash that the server cannot have purged, or that the leaders may have purged already.
	staleTrash int64
	// transient is the memory of the pages that only cuts, checkpoints, views and installations refer to. views is a part of it.
	transient, views int64
	// reserved is for the Raft snapshots that are being installed, and demands are those that wait for memory.
	reserved int64
	demands  []multiraft.SnapshotDemand
}

func (u *memoryUses) getPercent(percent int64) int64 { return u.limit / 100 * percent }

func (u *memoryUses) getRowBytes() int64 { return u.rows.Live + u.rows.Trash + u.rows.Undo }

// getCommittedBytes returns the usage that no purge or eviction frees.
func (u *memoryUses) getCommittedBytes() int64 { return max(u.total-u.transient-u.rows.Trash, 0) }

func (u *memoryUses) exceedsGuard() bool {
	return u.total-u.transient > u.getPercent(trashGuardPercent)
}

// getSpikeBytes returns the part of bufferReserve that buffers may use up without an effect. They count twice otherwise, as
// when a replica catches up. It needs as much trash, whose purge would restore the reserve.
func (u *memoryUses) getSpikeBytes() int64 {
	return min(max(u.rows.Trash-u.getPercent(maxTrashLagPercent), 0), u.bufferReserve/2)
}

// getState classifies the usage, given the previous state.
func (u *memoryUses) getState(previous pb.MemoryState) pb.MemoryState {
	reaches := func(usage int64, state pb.MemoryState, percent int64) bool {
		if previous >= state {
			percent -= memoryHysteresisPercent
		}
		return usage >= u.getPercent(percent)
	}
	reclaimable := min(u.transient+min(u.rows.Trash, u.getPercent(maxTrashLagPercent)), u.getPercent(lastGuardPercent-exhaustedMemoryPercent))
	switch {
	case reaches(u.total-reclaimable-u.getSpikeBytes(), pb.MemoryState_MEMORY_STATE_EXHAUSTED, exhaustedMemoryPercent):
		return pb.MemoryState_MEMORY_STATE_EXHAUSTED
	case reaches(u.getCommittedBytes(), pb.MemoryState_MEMORY_STATE_HIGH, highMemoryPercent):
		return pb.MemoryState_MEMORY_STATE_HIGH
	default:
		return pb.MemoryState_MEMORY_STATE_NORMAL
	}
}

func (u *memoryUses) isCritical() bool {
	return u.total-u.getSpikeBytes()-min(u.transient, u.getPercent(cutEvictionPercent-criticalMemoryPercent)) >= u.getPercent(criticalMemoryPercent)
}

// getDemand returns the largest waiting snapshot for which purges and evictions can make room.
func (u *memoryUses) getDemand() (largest multiraft.SnapshotDemand) {
	for _, demand := range u.demands {
		ceiling := u.getPercent(exhaustedMemoryPercent - minTrashPercent)
		if demand.IsVoter {
			ceiling = u.limit
		}
		fits := u.getCommittedBytes()+u.staleTrash+demand.AddedBytes <= ceiling
		if fits && !u.awaitsStaleTrash(demand) && demand.AddedBytes > largest.AddedBytes {
			largest = demand
		}
	}
	return largest
}

func (u *memoryUses) awaitsStaleTrash(demand multiraft.SnapshotDemand) bool {
	return u.staleTrash >= u.getPercent(minTrashPercent) && demand.Age < staleTrashDelay
}

// getTrashBudget returns the bytes that the trash may take, without staleTrash. It is two thirds of what the other rows leave,
// so that a third stays for transient uses and for a repair.
func (u *memoryUses) getTrashBudget() int64 {
	room := u.getPercent(exhaustedMemoryPercent-heapAllowancePercent) - u.bufferReserve - u.rows.Live - u.rows.Undo
	guard := u.getPercent(trashGuardPercent) - u.getCommittedBytes() - u.staleTrash - u.reserved
	// A snapshot waits for the installations in progress, since their older trash may be purged for it instead.
	if demand := u.getDemand(); demand.AddedBytes > 0 && u.reserved == 0 {
		guard -= demand.AddedBytes
	} else { // A server that returns holds the old trash of some replicas beside the new trash of others, for a moment.
		guard += min(u.staleTrash, u.getPercent(exhaustedMemoryPercent-trashGuardPercent))
		if u.guardAge < bufferSpikeTime {
			guard += u.getSpikeBytes()
		}
	}
	minBudget := u.getPercent(minTrashPercent)
	if u.getCommittedBytes() >= u.getPercent(cutEvictionPercent-minTrashPercent) {
		minBudget = 0
	}
	return max(min(room/3*2, guard), minBudget)
}

// getSnapshotRoom returns the arguments of multiraft.Host.SetAvailableMemory. While there is trash to purge instead, no
// snapshot takes the memory above trashGuardPercent.
func (u *memoryUses) getSnapshotRoom() (availableBytes, voterBytes int64) {
	spareTrash := max(u.rows.Trash-u.staleTrash-u.getPercent(minTrashPercent), 0)
	if u.awaitsStaleTrash(u.getDemand()) {
		spareTrash += u.staleTrash
	}
	availableBytes = u.getPercent(exhaustedMemoryPercent) - u.total - min(spareTrash, u.getPercent(exhaustedMemoryPercent-trashGuardPercent))
	if spareTrash == 0 {
		voterBytes = u.limit - u.getPercent(exhaustedMemoryPercent)
	}
	return availableBytes, voterBytes
}

// getViewBudget returns the bytes that the views of snapshots may take.
func (u *memoryUses) getViewBudget() int64 {
	ceiling := u.getPercent(viewMemoryPercent)
	if demand := u.getDemand(); demand.AddedBytes > 0 {
		ceiling = u.getPercent(trashGuardPercent) - demand.AddedBytes
	}
	budget := ceiling - (u.total - u.views) - u.reserved
	if minBudget := u.getPercent(minViewPercent); u.transient <= 2*minBudget {
		return max(budget, minBudget)
	}
	return budget
}

// getCutLimit returns the usage at which the cuts end.
func (u *memoryUses) getCutLimit() int64 {
	switch {
	case u.transient-u.views < min(minEvictedCutBytes, u.getPercent(minEvictedCutPercent)):
		return math.MaxInt64
	case u.transient-u.views < u.getPercent(minEvictedCutPercent):
		return u.getPercent(cutEvictionPercent)
	case u.getDemand().Age >= cutEvictionDelay:
		return 0
	default:
		return u.getPercent(criticalMemoryPercent)
	}
}
