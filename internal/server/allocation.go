package server

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/manager/placement"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/server/agent"
	"github.com/mulberry-render-works/rangefs/internal/server/transaction"
)

const (
	// refusalDuration is how long a partition that was unreachable or not open is avoided.
	refusalDuration = 2 * time.Second
	// exhaustionDuration is the same for a partition without numbers, whose limit the manager may raise.
	exhaustionDuration = 200 * time.Millisecond
	// A directory leaves its parent's partition when the parent has maxKeptSiblings subdirectories, or the load
	// of the partition exceeds maxKeptLoadRatio times that of another by keptLoadMargin. See
	// journal/directory-placement.md.
	maxKeptSiblings  = 2
	maxKeptLoadRatio = 1.25
	keptLoadMargin   = 8 * placement.DirectoryLoad
)

var (
	errNoInodeNumbers    = fmt.Errorf("%w: no reachable partition has an unused inode number", transaction.ErrRetry)
	errOpeningPartitions = fmt.Errorf("%w: many clients are creating directories, and more partitions are being opened for them", transaction.ErrRetry)
)

// candidate is what a server has recently learned about a partition as the home of new inodes.
type candidate struct {
	// closedUntil excludes it from the open partitions, and unusableUntil from the fallbacks too.
	closedUntil, unusableUntil time.Duration
	addedLoad                  placement.AddedLoad
	// burstCount is the count of subdirectories that this partition has placed in bursts.
	burstCount uint64
}

type candidateTable struct {
	mutex     sync.Mutex
	byID      map[uint64]candidate
	nextPrune time.Duration
}

// update changes the record of one partition. The caller holds the mutex.
func (t *candidateTable) update(partitionID uint64, now time.Duration, change func(*candidate)) {
	if t.byID == nil {
		t.byID = map[uint64]candidate{}
	}
	if now >= t.nextPrune {
		t.nextPrune = now + time.Minute
		maps.DeleteFunc(t.byID, func(_ uint64, record candidate) bool {
			return record.closedUntil < now && record.addedLoad.GetOwn(now) < 1
		})
	}
	record := t.byID[partitionID]
	change(&record)
	t.byID[partitionID] = record
}

// ReportRefusal implements transaction.Peers.
func (f *fileSystem) ReportRefusal(refused transaction.Placement, isUnreachable bool) {
	now := f.server.clock.Now()
	f.candidates.mutex.Lock()
	defer f.candidates.mutex.Unlock()
	f.candidates.update(refused.PartitionID, now, func(record *candidate) {
		record.closedUntil = now + refusalDuration
		if isUnreachable {
			record.unusableUntil = now + refusalDuration
		} else if refused.ExceedSizeLimit {
			record.unusableUntil = now + exhaustionDuration
		}
	})
}

// ChoosePartition implements transaction.Peers. Size limits are soft: without an open partition, any that
// has a number takes the inode.
func (f *fileSystem) ChoosePartition(request transaction.PlacementRequest) (transaction.Placement, error) {
	if !request.IsDirectory && request.State != pb.PartitionState_PARTITION_STATE_FULL {
		return transaction.Placement{PartitionID: request.PartitionID}, nil
	}
	if request.IsDirectory && !f.routes.AdmitDirectory(request.ClientID) {
		return transaction.Placement{}, errOpeningPartitions
	}
	now := f.server.clock.Now()
	f.candidates.mutex.Lock()
	chosen := transaction.Placement{PartitionID: f.chooseOpenPartition(request, now)}
	if chosen.PartitionID == 0 {
		chosen = transaction.Placement{PartitionID: f.chooseFallback(request, now), ExceedSizeLimit: true}
	}
	f.candidates.mutex.Unlock()
	if chosen.ExceedSizeLimit {
		f.server.agent.Notify()
	}
	if chosen.PartitionID == 0 {
		return chosen, errNoInodeNumbers
	}
	return chosen, nil
}

// chooseOpenPartition returns an open partition, or zero.
func (f *fileSystem) chooseOpenPartition(request transaction.PlacementRequest, now time.Duration) uint64 {
	open := f.routes.GetOpenPartitions()
	isUsable := func(entry agent.OpenPartition) bool {
		if entry.ID == request.PartitionID {
			return request.State == pb.PartitionState_PARTITION_STATE_OPEN
		}
		return f.candidates.byID[entry.ID].closedUntil <= now
	}
	// findUsable returns the first usable partition at or after a position in the list.
	findUsable := func(position uint64) agent.OpenPartition {
		for offset := range uint64(len(open)) {
			if entry := open[(position+offset)%uint64(len(open))]; isUsable(entry) {
				return entry
			}
		}
		return agent.OpenPartition{}
	}
	if !request.IsDirectory {
		// The overflow of one directory stays together, so its commits batch and its listings need few requests.
		return findUsable(request.Parent + request.PartitionID).ID
	}
	isBurst := f.routes.IsBurst()
	if isBurst && slices.ContainsFunc(open, func(entry agent.OpenPartition) bool { return entry.ID == request.PreviousID && isUsable(entry) }) {
		return request.PreviousID // A second plan must not skip a position of the round robin.
	}
	chosen, other := placement.DrawLeastLoaded(func() agent.OpenPartition { return findUsable(uint64(rand.Uint32())) }, func(entry agent.OpenPartition) float64 {
		return entry.Load + f.candidates.byID[entry.ID].addedLoad.EstimateTotal(now, len(open))
	})
	if chosen.ID == 0 {
		return 0
	}
	if isBurst {
		next := findUsable(placement.GetBurstIndex(request.PartitionID, f.candidates.byID[request.PartitionID].burstCount, len(open)))
		f.candidates.update(request.PartitionID, now, func(record *candidate) { record.burstCount++ })
		if next.Load <= maxKeptLoadRatio*max(chosen.Load, other.Load) {
			chosen = next
		}
	} else if !f.server.config.SpreadDirectories && request.SiblingCount < maxKeptSiblings {
		if index := slices.IndexFunc(open, func(entry agent.OpenPartition) bool { return entry.ID == request.PartitionID }); index >= 0 {
			// Only this server keeps directories in this partition, so its own additions are not multiplied.
			getLoad := func(entry agent.OpenPartition) float64 {
				return entry.Load + f.candidates.byID[entry.ID].addedLoad.GetOwn(now)
			}
			maxLoad := maxKeptLoadRatio*max(getLoad(chosen), getLoad(other)) + keptLoadMargin
			if own := findUsable(uint64(index)); own.ID == request.PartitionID && getLoad(own) <= maxLoad {
				chosen = own
			}
		}
	}
	f.candidates.update(chosen.ID, now, func(record *candidate) { record.addedLoad.AddDirectory(now) })
	return chosen.ID
}

// chooseFallback returns a partition that may have a number left, or zero. It prefers the one whose last refusal is
// oldest, so that a search reaches every partition even if it outlasts exhaustionDuration, and then the newest.
func (f *fileSystem) chooseFallback(request transaction.PlacementRequest, now time.Duration) uint64 {
	if request.HasNumbers {
		return request.PartitionID
	}
	var chosenID uint64
	earliest := now + 1
	for _, entry := range slices.Backward(f.routes.GetRoute().Entries()) {
		if until := f.candidates.byID[entry.PartitionId].unusableUntil; entry.PartitionId != request.PartitionID && until < earliest {
			chosenID, earliest = entry.PartitionId, until
		}
		if earliest == 0 {
			break
		}
	}
	return chosenID
}
