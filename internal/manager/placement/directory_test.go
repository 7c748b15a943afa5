package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Fifty servers place 3,000 directories at once, by published loads that differ by up to 5,000 requests/s.
func TestSimultaneousChoicesSpreadDespiteStaleLoads(t *testing.T) {
	const openCount, directoriesPerServer = 50, 60
	random, directoryCounts := rand.New(rand.NewPCG(1, 1)), make([]int, openCount)
	for range openCount {
		var added [openCount]AddedLoad
		estimateLoad := func(index int) float64 { return float64(100*index) + added[index].EstimateTotal(0, openCount) }
		for range directoriesPerServer {
			chosen, other := random.IntN(openCount), random.IntN(openCount)
			if estimateLoad(other) < estimateLoad(chosen) {
				chosen = other
			}
			added[chosen].AddDirectory(0)
			directoryCounts[chosen]++
		}
	}
	require.Less(t, slices.Max(directoryCounts), directoriesPerServer*8/5, "the published loads alone give twice the mean")
}

func TestAddedLoadDecays(t *testing.T) {
	var added AddedLoad
	added.AddDirectory(time.Hour)
	added.AddDirectory(time.Hour + directoryLoadHalfLife)
	require.InDelta(t, 0.75*DirectoryLoad, added.GetOwn(time.Hour+2*directoryLoadHalfLife), 1e-9)
}

func TestBurstIndexesOfConsecutivePartitionsAreEven(t *testing.T) {
	const parentCount, openCount, directoriesPerParent = 50, 400, 64
	var counts [openCount]int
	for parentID := range uint64(parentCount) {
		for sequence := range uint64(directoriesPerParent) {
			counts[GetBurstIndex(1000+parentID, sequence, openCount)]++
		}
	}
	for _, count := range counts {
		require.InDelta(t, parentCount*directoriesPerParent/openCount, count, 2)
	}
}
