package placement

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// sizedLayout adds the size of each partition and the limit of each server. Usage is the stored size.
type sizedLayout struct {
	*layout
	sizes  []float64
	limits map[uint64]float64
}

func (l *sizedLayout) listSized(id uint64) iter.Seq[Candidate] {
	return func(yield func(Candidate) bool) {
		for candidate := range l.listCandidates(id) {
			if candidate.Size = l.sizes[candidate.PartitionID-1]; !yield(candidate) {
				return
			}
		}
	}
}

func (l *sizedLayout) newPlan() *MemoryPlan {
	servers := map[uint64]*Memory{}
	for id, limit := range l.limits {
		servers[id] = &Memory{Limit: limit}
	}
	for index, set := range l.sets {
		for _, id := range set {
			servers[id].Stored += l.sizes[index]
		}
	}
	for _, memory := range servers {
		memory.Usage, memory.IsHigh = memory.Stored, memory.Stored >= 0.8*memory.Limit
	}
	return NewMemoryPlan(servers)
}

// balance plans as the managers do until no move is left, and returns the bytes that it has moved.
func (l *sizedLayout) balance(t *testing.T) (movedSize float64) {
	isIdle := func(uint64) bool { return true }
	listLargest := func(id uint64) []Candidate {
		return slices.SortedFunc(l.listSized(id), func(a, b Candidate) int { return cmp.Compare(b.Size, a.Size) })
	}
	for round := 0; ; round++ {
		require.Less(t, round, 1000, "the plans undo each other")
		plan := l.newPlan()
		moves := l.PlanRelief(plan, isIdle, listLargest)
		if len(moves) == 0 {
			moves = l.PlanSizeMoves(plan, isIdle, listLargest)
		}
		if len(moves) == 0 {
			moves = l.PlanReplicaMoves(plan, isIdle, l.listSized)
		}
		if len(moves) == 0 {
			return movedSize
		}
		for _, move := range moves {
			l.applyMove(move)
			movedSize += l.sizes[move.PartitionID-1]
		}
	}
}

func TestAddedServersTakeTheirShareOfTheBytes(t *testing.T) {
	for seed := range uint64(20) {
		random, zoneCount := rand.New(rand.NewPCG(seed, 0)), 1+2*int(seed%2)
		l := &sizedLayout{layout: newLayout(6, 6, zoneCount), limits: map[uint64]float64{}}
		l.addPartitions(t, 200)
		var totalSize float64
		for range l.sets {
			size := float64(random.IntN(2) * random.IntN(100))
			l.sizes, totalSize = append(l.sizes, size), totalSize+3*size
		}
		for id := uint64(1); id <= 12; id++ {
			if l.limits[id] = totalSize / 6 / 0.9; id > 6 {
				l.PutServer(Server{ID: id, Host: fmt.Sprint("new", id), Zone: fmt.Sprint(int(id) % zoneCount), IsActive: true, IsLive: true})
				l.limits[id] *= float64(1 + seed%3)
			}
		}
		// These equalize the replica counts.
		l.addPartitions(t, 200)
		l.sizes = append(l.sizes, make([]float64, 200)...)

		require.Less(t, l.balance(t), totalSize, "seed %d", seed)
		plan := l.newPlan()
		for id, memory := range plan.servers {
			require.InDelta(t, plan.meanFill, memory.getFill(0), 2*plan.tolerance, "seed %d, server %d", seed, id)
		}
		for _, set := range l.sets {
			require.False(t, l.HasUnusedDomain(set))
		}
	}
}

func TestReliefFillsNoTarget(t *testing.T) {
	l := &sizedLayout{layout: newLayout(3, 3, 1), limits: map[uint64]float64{1: 1000, 2: 1000, 3: 1000, 4: 200}}
	l.addPartitions(t, 4)
	l.sizes = []float64{700, 100, 100, 10}
	l.PutServer(Server{ID: 4, Host: "new", Zone: "0", IsActive: true, IsLive: true})
	l.balance(t)
	require.EqualValues(t, 110, l.newPlan().servers[4].Stored)
}
