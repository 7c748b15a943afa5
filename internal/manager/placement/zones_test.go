package placement

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// newZonedLayout returns one server, on its own host, for each letter of zones.
func newZonedLayout(zones string) *layout {
	l := &layout{Cluster: NewCluster()}
	for index, zone := range zones {
		l.PutServer(Server{ID: uint64(index + 1), Host: fmt.Sprint(index), Zone: string(zone), IsActive: true, IsLive: true})
	}
	return l
}

func TestRootHasNoMajorityInOneOfThreeZones(t *testing.T) {
	for zones, expected := range map[string]int{"aaabc": 3, "aabbc": 5, "aaaaa": 5, "aaabb": 5, "aaabcd": 5} {
		require.Equal(t, expected, newZonedLayout(zones).GetReplicationFactor(true), zones)
	}
	move, isBetter := newZonedLayout("aaabcc").ImproveDiversity([]uint64{1, 2, 3, 4, 5})
	require.True(t, isBetter)
	require.LessOrEqual(t, move.From, uint64(3))
	require.EqualValues(t, 6, move.To)
}

func TestAddedServerGetsReplicasAlthoughAnotherZoneIsFuller(t *testing.T) {
	l := newZonedLayout(strings.Repeat("a", 16) + strings.Repeat("b", 20) + strings.Repeat("c", 20))
	l.addPartitions(t, 1000)
	const addedID = 57
	l.PutServer(Server{ID: addedID, Host: "added", Zone: "b", IsActive: true, IsLive: true})
	listCandidates := func(id uint64) iter.Seq[Candidate] {
		return func(yield func(Candidate) bool) {
			for index, set := range l.sets {
				if slices.Contains(set, id) && !yield(Candidate{PartitionID: uint64(index + 1), Servers: set}) {
					return
				}
			}
		}
	}
	for round := 0; ; round++ {
		require.Less(t, round, 500, "balancing does not end")
		moves := l.PlanReplicaMoves(NewMemoryPlan(nil), func(uint64) bool { return true }, listCandidates)
		if len(moves) == 0 {
			break
		}
		for _, move := range moves {
			l.applyMove(move)
		}
	}
	require.InEpsilon(t, 1000.0/21, l.GetReplicaCount(addedID), balanceTolerance)
}
