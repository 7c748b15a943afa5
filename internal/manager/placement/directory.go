package placement

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"
)

const (
	// DirectoryLoad is the load, in requests per second, that a new directory is expected to bring. It decays
	// with directoryLoadHalfLife, while the manager's figures catch up.
	DirectoryLoad         = 100
	directoryLoadHalfLife = time.Second
	// MinBurstClientCount is the least count of distinct clients whose new directories at one server predict a load.
	MinBurstClientCount = 4
	// BurstWindow is the time for which a client counts after its last request for a directory.
	BurstWindow = 2 * time.Second
	// MaxGrowthWait bounds the time for which new directories wait for more open partitions.
	MaxGrowthWait = 3 * time.Second
	// maxPlacingServers bounds the servers that are assumed to place directories at the same time.
	maxPlacingServers = 32
	// directoryChoiceCount is how many open partitions a server compares. See journal/root-hot-spot.md.
	directoryChoiceCount = 3
)

// DrawLeastLoaded calls draw a few times, and returns the result with the lowest estimated load, and the runner-up.
func DrawLeastLoaded[Choice any](draw func() Choice, estimateLoad func(Choice) float64) (best, second Choice) {
	var choices [directoryChoiceCount]Choice
	for index := range choices {
		choices[index] = draw()
	}
	slices.SortStableFunc(choices[:], func(a, b Choice) int { return cmp.Compare(estimateLoad(a), estimateLoad(b)) })
	return choices[0], choices[1]
}

// AddedLoad is the load of the directories that one server has recently placed on one partition.
type AddedLoad struct {
	load       float64
	updateTime time.Duration
}

// GetOwn returns the load of this server's directories at now.
func (a AddedLoad) GetOwn(now time.Duration) float64 {
	if a.load == 0 {
		return 0
	}
	return a.load * math.Exp2(-float64(now-a.updateTime)/float64(directoryLoadHalfLife))
}

// EstimateTotal returns the load that all servers have added, in a file system with openCount open partitions. The
// leaders of the others compare the same published loads, so they make the same choices. See journal/root-hot-spot.md.
func (a AddedLoad) EstimateTotal(now time.Duration, openCount int) float64 {
	return a.GetOwn(now) * float64(min(openCount, maxPlacingServers))
}

// AddDirectory records a directory that is placed at now.
func (a *AddedLoad) AddDirectory(now time.Duration) {
	a.load, a.updateTime = a.GetOwn(now)+DirectoryLoad, now
}

// GetBurstIndex returns the index in the open list for the directory with the given sequence among those that the partition
// parentID places in a burst. No load shows these directories yet, so each parent partition uses round robin. The
// golden ratio spaces the starts of consecutive ids evenly. See journal/cold-start.md.
func GetBurstIndex(parentID, sequence uint64, openCount int) uint64 {
	start, _ := bits.Mul64(parentID*0x9e3779b97f4a7c15, uint64(openCount))
	return (start + sequence) % uint64(openCount)
}
