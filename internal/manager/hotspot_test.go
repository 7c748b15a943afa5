package manager

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/mulberry-render-works/rangefs/proto"
)

// The studio's peak, per tick.
const (
	modelDirectoryCount = 3000
	framesPerTick       = 15_000
	// Of the 12.5 requests of a frame, 1.3 go to prefilled directories.
	directoryRequestsPerFrame, inputRequestsPerFrame = 11.2, 1.3
	modelThreshold                                   = 50_000
	ticksPerSecond                                   = int(time.Second / tickInterval)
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
}

// replaceDirectory makes the choice of a server: the less loaded of two open partitions.
func (m *peakModel) replaceDirectory(d *modelDirectory, f *fileSystem) {
	list := f.openList
	chosen, other := m.random.IntN(len(list.Loads)), m.random.IntN(len(list.Loads))
	if list.Loads[other] < list.Loads[chosen] {
		chosen = other
	}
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
		inputIDs: map[*fileSystem][]uint64{}, inodeCounts: map[uint64]float64{}}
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
		require.Less(t, ratio, 2.0)
	}
}
