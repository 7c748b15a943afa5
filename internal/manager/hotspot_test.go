package manager

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/manager/placement"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// The studio's peak, per tick.
const (
	modelDirectoryCount = 3000
	framesPerTick       = 15_000
	// Of the 12.5 requests of a frame, 1.3 go to prefilled directories.
	directoryRequestsPerFrame, inputRequestsPerFrame = 11.2, 1.3
	// The parents of the directories are in this many partitions, whose leaders place the directories.
	parentPartitionCount = 50
	modelThreshold       = 50_000
	ticksPerSecond       = int(time.Second / tickInterval)
)

type modelDirectory struct {
	partitionID    uint64
	remainingCount float64
}

// peakModel drives the real controller with the request rates of the studio's peak, without any request.
type peakModel struct {
	*model
	random      *rand.Rand
	directories [modelDirectoryCount]modelDirectory
	// inputIDs holds the partitions that each file system had before the load.
	inputIDs    map[*fileSystem][]uint64
	inodeCounts map[uint64]float64
	addedLoads  map[placementKey]placement.AddedLoad
}

type placementKey struct{ parentID, partitionID uint64 }

// replaceDirectory makes the choice of a server.
func (m *peakModel) replaceDirectory(d *modelDirectory, f *fileSystem) {
	list, parentID := f.openList, m.inputIDs[f][m.random.IntN(parentPartitionCount)]
	estimateLoad := func(index int) float64 {
		return float64(list.Loads[index]) + m.addedLoads[placementKey{parentID, list.PartitionIds[index]}].EstimateTotal(m.time.now, len(list.Loads))
	}
	chosen, _ := placement.DrawLeastLoaded(func() int { return m.random.IntN(len(list.Loads)) }, estimateLoad)
	key := placementKey{parentID, list.PartitionIds[chosen]}
	added := m.addedLoads[key]
	added.AddDirectory(m.time.now)
	m.addedLoads[key] = added
	if *d = (modelDirectory{list.PartitionIds[chosen], 24 + 376*m.random.Float64()}); m.random.IntN(1000) == 0 {
		d.remainingCount = 5000
	}
}

// runLoadedSecond gives the file systems equally many directories and Zipf-distributed loads. It returns the request
// count of each server.
func (m *peakModel) runLoadedSecond(t *testing.T, fileSystems []*fileSystem) []float64 {
	requestCounts, weightSum := map[uint64]float64{}, 0.0
	for index := range m.directories {
		weightSum += 1 / float64(1+index%len(fileSystems))
	}
	for range ticksPerSecond {
		for index := range m.directories {
			rank := index % len(fileSystems)
			d, f, frameCount := &m.directories[index], fileSystems[rank], framesPerTick/weightSum/float64(1+rank)
			if d.remainingCount <= 0 || m.partitions[d.partitionID].fileSystem != f {
				m.replaceDirectory(d, f)
			}
			d.remainingCount -= frameCount
			m.inodeCounts[d.partitionID] += frameCount
			requestCounts[d.partitionID] += frameCount * directoryRequestsPerFrame
			requestCounts[m.inputIDs[f][m.random.IntN(len(m.inputIDs[f]))]] += frameCount * inputRequestsPerFrame
		}
		m.sendHeartbeats()
		m.runTick(t)
	}
	serverCounts := make([]float64, len(m.models))
	for index, s := range m.models {
		for id, report := range s.replicas {
			if report.Partition.GetAssignmentVersion() == 0 || requestCounts[id] == 0 && report.RequestsPerSecond == 0 {
				continue
			}
			report = report.CloneVT()
			report.RequestsPerSecond, report.Partition.InodeCount = float32(requestCounts[id]), uint64(m.inodeCounts[id])
			if m.inodeCounts[id] >= modelThreshold {
				report.Partition.State = pb.PartitionState_PARTITION_STATE_SEALED
			}
			s.putReport(report)
			serverCounts[index] += requestCounts[id]
		}
	}
	return serverCounts
}

// getBusiestRatio returns the requests of the busiest server over the mean.
func getBusiestRatio(seconds [][]float64) float64 {
	sums, total := make([]float64, len(seconds[0])), 0.0
	for _, counts := range seconds {
		for index, count := range counts {
			sums[index], total = sums[index]+count, total+count
		}
	}
	return slices.Max(sums) * float64(len(sums)) / total
}

// The load is on 40 file systems, and then moves at once to the idlest of them.
func TestPeakLoadIsSpreadAndFollowed(t *testing.T) {
	const serverCount, warmUpSeconds, balanceSeconds = 400, 18, 60
	m := &peakModel{model: newModel(t, serverCount, 4800), random: rand.New(rand.NewPCG(1, 1)),
		inputIDs: map[*fileSystem][]uint64{}, inodeCounts: map[uint64]float64{}, addedLoads: map[placementKey]placement.AddedLoad{}}
	m.config.DisableBalancing = false
	all := slices.Collect(maps.Values(m.fileSystems))
	for _, f := range all {
		request := &pb.FileSystemRequest{Name: f.Record.Name, Settings: &pb.FileSystemSettings{ThresholdInodes: modelThreshold}}
		m.applyCommand(t, &pb.ManagerCommand{Operation: &pb.ManagerCommand_SetFileSystem{SetFileSystem: request}})
		for _, entry := range f.Route.Entries() {
			m.inputIDs[f] = append(m.inputIDs[f], entry.PartitionId)
		}
	}
	for _, loaded := range [][]*fileSystem{all, all[len(all)-1:]} {
		var seconds [][]float64
		var firstRatios []float64
		for second := range warmUpSeconds + balanceSeconds {
			seconds = append(seconds, m.runLoadedSecond(t, loaded))
			if second < 10 {
				firstRatios = append(firstRatios, getBusiestRatio(seconds[second:]))
			}
			if second == 2 && len(loaded) == 1 {
				require.InDelta(t, serverCount, len(loaded[0].open), 0.05*serverCount, "open partitions after 3 s; some are changing leader")
			}
		}
		ratio := getBusiestRatio(seconds[warmUpSeconds:])
		t.Logf("%d file systems: busiest server over the mean %.2f in 60 s after the warm-up, %.2f in the first 60 s; in each of the first seconds %.1f",
			len(loaded), ratio, getBusiestRatio(seconds[:balanceSeconds]), firstRatios)
		require.Less(t, ratio, 1.5)
	}
}

func TestPlacementLoadRisesAtOnceAndFallsSlowly(t *testing.T) {
	m := newModel(t, 4, 320)
	p := m.partitions[slices.Min(slices.Collect(maps.Keys(m.partitions)))]
	m.setLoad(p, 10_000)
	require.EqualValues(t, 10_000, p.getPlacementLoad())
	for range 5 {
		m.balanceLeaders()
	}
	m.setLoad(p, 0)
	m.balanceLeaders()
	require.Greater(t, p.getPlacementLoad(), float32(3000))
}

func TestBalancerKeepsFewOpenPartitionsOnDistinctLeaders(t *testing.T) {
	m := newModel(t, 64, 320)
	m.time.now += time.Hour
	m.config.DisableBalancing = false
	// Each round overloads other leaders, whose open partitions are then the ones worth a transfer.
	random, transferCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 20 {
		leaderCounts := map[*fileSystem]int{}
		for _, f := range m.fileSystems {
			leaderCounts[f] = len(countLeaders(f.open))
			for _, p := range f.open {
				m.setLoad(p, 10_000*int64(random.IntN(5)/4))
			}
		}
		for _, s := range m.servers {
			s.averageLoad = float64(s.load)
		}
		m.balanceLeaders()
		for _, p := range m.partitions {
			if p.transferTarget != 0 {
				m.storeReport(p, m.servers[p.countedLeader], p.report, p.load)
				p.transferTarget, p.transferDeadline, transferCount = 0, 0, transferCount+1
			}
		}
		for f, leaderCount := range leaderCounts {
			require.GreaterOrEqual(t, len(countLeaders(f.open)), leaderCount)
		}
	}
	require.Greater(t, transferCount, 50)
}

func TestOtherLeadersLeaveTheServersOfAReadHotPartition(t *testing.T) {
	const otherLoad, hotLoad = 500, 20_000
	m := newModel(t, 16, 320)
	m.config.DisableBalancing = false
	hot := m.partitions[slices.Max(slices.Collect(maps.Keys(m.partitions)))]
	countLedByHotServers := func() (count int) {
		for _, storeID := range hot.countedSet {
			count += len(m.servers[storeID].led)
		}
		return count
	}
	initialCount := countLedByHotServers()
	for range 60 {
		for _, s := range m.models {
			for id, report := range s.replicas {
				if report = report.CloneVT(); id == hot.record.Id {
					report.RequestsPerSecond = hotLoad
				} else if report.Term != 0 {
					report.RequestsPerSecond = otherLoad
				}
				s.putReport(report)
			}
		}
		m.runSecond(t)
	}
	require.EqualValues(t, len(hot.countedSet)*hotLoad, hot.getTotalLoad())
	require.Less(t, countLedByHotServers(), initialCount/2)
}
