package simulation

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/transport/batching"
)

// scenario is the configuration that a seed selects. Its fields are exported for the log.
type scenario struct {
	ManagerCount, ServerCount int
	NetworkDelay, SyncTime    time.Duration
	FileSystem                client.FileSystemOptions
	Store                     store.Tuning
	RepairDelay               time.Duration
	SpreadsAllReads           bool
	RestoresTrash             bool
	Batching                  batching.Policy
	DisablePathCache          bool
	KeepDirectoriesTogether   bool
	ClientTimeouts            [clientCount]time.Duration
	BurstInterval, FaultTime  time.Duration
	// MaxBatchLength and InodeQuota are zero unless the seed has that side workload.
	MaxBatchLength, InodeQuota int
}

const clientCount = 3

func drawScenario(random *rand.Rand) scenario {
	threshold := drawElement[uint64](random, 6, 12, 25, 60)
	drawn := scenario{
		ServerCount:  drawElement(random, 3, 3, 4, 5, 5, 6),
		NetworkDelay: drawDuration(random, 100*time.Microsecond, 8*time.Millisecond),
		SyncTime:     drawDuration(random, 100*time.Microsecond, 10*time.Millisecond),
		FileSystem: client.FileSystemOptions{
			PartitionThreshold: threshold, RangeSize: drawElement(random, threshold, 2*threshold, 1000), OpenPartitions: random.IntN(4),
		},
		Store: store.Tuning{
			SegmentBytes:       drawElement[int64](random, 16<<10, 64<<10),
			CheckpointLogBytes: drawElement[int64](random, 1<<10, 4<<10, 32<<10),
			MaxLiveLogBytes:    drawElement[int64](random, 16<<10, 128<<10, 1<<20),
		},
		RepairDelay: drawElement(random, 2*time.Second, 5*time.Second, time.Minute),
		FaultTime:   20 * time.Second,
	}
	_ = random.IntN(6) // Without this draw, each recorded seed would get another scenario.
	drawn.KeepDirectoriesTogether = random.IntN(4) == 0
	drawn.BurstInterval = drawElement(random, 150*time.Millisecond, 250*time.Millisecond)
	for index := range drawn.ClientTimeouts {
		drawn.ClientTimeouts[index] = drawElement(random, 300*time.Millisecond, 2*time.Second, 8*time.Second, 3*time.Minute)
	}
	return drawn
}

// getCallTime estimates the duration of a mutation across partitions.
func (s *scenario) getCallTime() time.Duration { return 4 * (s.NetworkDelay + s.SyncTime) }

func (s *scenario) drawSideWorkloads(random *rand.Rand) {
	s.MaxBatchLength = drawElement(random, 0, 0, 0, 0, 0, 16, 16, 64, 64, 700)
	s.InodeQuota = drawElement(random, 0, 0, 0, 8)
	s.RestoresTrash = random.IntN(3) == 0
}

// drawBatchingPolicy returns, for half of the seeds, a policy that an event loop chooses under load.
func drawBatchingPolicy(random *rand.Rand) batching.Policy {
	if random.IntN(2) == 0 {
		return batching.Policy{}
	}
	return batching.Policy{SyncInterval: 1250 * time.Microsecond, UsesSpareFollowers: true, IsBusy: random.IntN(2) == 0}
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// drawDuration is uniform in the logarithm, so that every timescale of the protocols is covered.
func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), random.Float64()))
}
