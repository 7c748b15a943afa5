package placement

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// layout is a cluster with its replica sets, leader first. The id of a partition is its index plus one.
type layout struct {
	*Cluster
	sets [][]uint64
}

func newLayout(serverCount, hostCount, zoneCount int) *layout {
	l := &layout{Cluster: NewCluster()}
	for index := range serverCount {
		host := index % hostCount
		l.PutServer(Server{ID: uint64(index + 1), Host: fmt.Sprint(host), Zone: fmt.Sprint(host % zoneCount), IsActive: true, IsLive: true})
	}
	return l
}

func (l *layout) setDown(id uint64) {
	server := l.servers[id].Server
	server.IsLive = false
	l.PutServer(server)
}

func (l *layout) addPartitions(t *testing.T, count int) {
	for range count {
		set := l.ChooseReplicaSet(3, nil)
		require.Len(t, set, 3)
		l.CountReplicaSet(set, 1)
		l.CountLeader(set[0], 1)
		l.sets = append(l.sets, set)
	}
}

func (l *layout) applyMove(move Move) {
	set := l.sets[move.PartitionID-1]
	l.CountReplicaSet(set, -1)
	set[slices.Index(set, move.From)] = move.To
	l.CountReplicaSet(set, 1)
}

func (l *layout) listCandidates(id uint64) iter.Seq[Candidate] {
	return func(yield func(Candidate) bool) {
		for index, set := range l.sets {
			if slices.Contains(set, id) && !yield(Candidate{PartitionID: uint64(index + 1), Servers: set}) {
				return
			}
		}
	}
}

// measureLayout returns the highest replica count over the mean, and the mean count of peers.
func (l *layout) measureLayout(t *testing.T) (skew, meanPeerCount float64) {
	highestCount, highestPeerCount, peerSum, serverCount := 0, 0, 0, 0
	for _, m := range l.ordered {
		peers := map[*member]bool{}
		for _, set := range m.copysets {
			for _, peer := range set.members {
				peers[peer] = true
			}
		}
		if delete(peers, m); m.IsLive {
			highestCount, highestPeerCount = max(highestCount, m.replicaCount), max(highestPeerCount, len(peers))
			peerSum, serverCount = peerSum+len(peers), serverCount+1
		}
	}
	skew, meanPeerCount = float64(highestCount)/l.getMeanReplicaCount(), float64(peerSum)/float64(serverCount)
	t.Logf("%d servers, %d partitions: skew %.3f, %d copysets, peers mean %.1f and highest %d",
		serverCount, len(l.sets), skew, len(l.copysets), meanPeerCount, highestPeerCount)
	return skew, meanPeerCount
}

func TestStormIsEvenAndUsesFewCopysets(t *testing.T) {
	for _, size := range [][4]int{{60, 60, 1, 2000}, {60, 20, 3, 2000}, {400, 100, 4, 6000}, {400, 1, 1, 6000}} {
		l := newLayout(size[0], size[1], size[2])
		l.addPartitions(t, size[3])
		skew, meanPeerCount := l.measureLayout(t)
		require.LessOrEqual(t, skew, 1.2)
		require.LessOrEqual(t, meanPeerCount, 24.0)
		for _, set := range l.sets {
			require.False(t, l.HasUnusedDomain(set), "%v", set)
		}
		for _, m := range l.ordered {
			require.InDelta(t, size[3]/size[0], m.leaderCount, 1+0.1*float64(size[3]/size[0]))
		}
	}
}

func TestReplicaSetNeedsOnlyALiveMajority(t *testing.T) {
	l := newLayout(4, 4, 1)
	l.setDown(1)
	require.ElementsMatch(t, []uint64{2, 3, 4}, l.ChooseReplicaSet(3, nil))
	l.setDown(2)
	set := l.ChooseReplicaSet(3, map[uint64]int{3: 1})
	require.EqualValues(t, 4, set[0])
	require.Contains(t, set, uint64(3))
	l.setDown(3)
	require.Nil(t, l.ChooseReplicaSet(3, nil))
}

func TestHostThatIsDownIsPreferredToASharedOne(t *testing.T) {
	l := newLayout(6, 3, 1)
	l.setDown(3)
	l.setDown(6)
	require.False(t, l.HasUnusedDomain(l.ChooseReplicaSet(3, nil)))
}

func TestRepairAndBalanceKeepServersEven(t *testing.T) {
	l := newLayout(60, 60, 3)
	l.addPartitions(t, 2000)
	for dead := uint64(1); dead <= 6; dead++ {
		l.setDown(dead)
		for candidate := range l.listCandidates(dead) {
			kept := slices.DeleteFunc(slices.Clone(candidate.Servers), func(id uint64) bool { return id == dead })
			l.applyMove(Move{candidate.PartitionID, dead, l.ChooseAddition(kept, func(uint64) bool { return false })})
		}
	}
	skew, _ := l.measureLayout(t)
	require.LessOrEqual(t, skew, 1.2)

	for id := uint64(61); id <= 81; id++ {
		l.PutServer(Server{ID: id, Host: fmt.Sprint("new", id), Zone: fmt.Sprint(id % 3), IsActive: true, IsLive: true})
	}
	moveCount := 0
	for {
		moves := l.PlanReplicaMoves(NewMemoryPlan(nil), func(uint64) bool { return true }, l.listCandidates)
		if len(moves) == 0 {
			break
		}
		for _, move := range moves {
			l.applyMove(move)
		}
		moveCount += len(moves)
		require.Less(t, moveCount, 21*80*11/10, "more moves than the new servers need")
	}
	skew, meanPeerCount := l.measureLayout(t)
	require.LessOrEqual(t, skew, 1.11)
	require.LessOrEqual(t, meanPeerCount, 32.0)
	require.GreaterOrEqual(t, l.GetReplicaCount(81), 72)
	for _, set := range l.sets {
		require.False(t, l.HasUnusedDomain(set))
	}
}

func TestImproveDiversityUsesANewHost(t *testing.T) {
	l := newLayout(3, 2, 1)
	_, isBetter := l.ImproveDiversity([]uint64{1, 2, 3})
	require.False(t, isBetter)
	l.PutServer(Server{ID: 4, Host: "new", Zone: "0", IsActive: true, IsLive: true})
	move, isBetter := l.ImproveDiversity([]uint64{1, 2, 3})
	require.True(t, isBetter)
	require.Equal(t, Move{From: 1, To: 4}, move)
}

func TestLeaderTransfersRelieveLoadAndDoNotOscillate(t *testing.T) {
	l := newLayout(3, 3, 1)
	leaders, loads := []uint64{1, 1, 1, 2, 2, 2, 3, 3, 3}, []float64{9000, 9000, 9000, 0, 0, 0, 0, 0, 0}
	for _, leader := range leaders {
		l.CountLeader(leader, 1)
	}
	for round := 0; ; round++ {
		require.Less(t, round, 6)
		serverLoads := map[uint64]float64{1: 0, 2: 0, 3: 0}
		for index, leader := range leaders {
			serverLoads[leader] += loads[index]
		}
		moves := l.PlanLeaderTransfers(serverLoads, func(uint64) float64 { return math.Inf(1) }, func(id uint64) iter.Seq[Candidate] {
			var led []Candidate
			for index, leader := range leaders {
				if leader == id {
					led = append(led, Candidate{PartitionID: uint64(index + 1), Servers: []uint64{1, 2, 3}, Load: loads[index]})
				}
			}
			return slices.Values(led)
		})
		if len(moves) == 0 {
			break
		}
		for _, move := range moves {
			leaders[move.PartitionID-1] = move.To
			l.CountLeader(move.From, -1)
			l.CountLeader(move.To, 1)
		}
	}
	require.ElementsMatch(t, []uint64{1, 2, 3}, leaders[:3])
	for id := uint64(1); id <= 3; id++ {
		require.Equal(t, 3, l.GetLeaderCount(id))
	}
}
