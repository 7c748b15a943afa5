package bench

import (
	"context"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// balanceWindowCount is the number of consecutive windows (60 s) over which the balance target applies.
const balanceWindowCount = 6

// WindowUsage is the resource use of all servers and managers. Counters cover the window, and sizes are
// those at its end.
type WindowUsage struct {
	ServerCPUSeconds float64 `json:"server_cpu_seconds"`
	ServerRSSBytes   uint64  `json:"server_rss_bytes"`
	// MaxServerRSSBytes is the RSS of the largest server.
	MaxServerRSSBytes uint64 `json:"max_server_rss_bytes"`
	ServerDiskBytes   uint64 `json:"server_disk_bytes"`
	// GroupCount is the number of partitions in the cluster.
	GroupCount       uint64 `json:"group_count"`
	ElectionCount    uint64 `json:"election_count"`
	RequestCount     uint64 `json:"request_count"`
	PeerMessageCount uint64 `json:"peer_message_count"`
	// BusiestServerRatio is the request count of the busiest server, divided by the mean. For more than
	// one window it is the highest value over any 60 s.
	BusiestServerRatio float64 `json:"busiest_server_ratio"`
	// UnreachableNodeCount counts the nodes that did not answer at the end of the window. What such a
	// node has used is counted when it answers again, and is lost if it restarts first.
	UnreachableNodeCount int `json:"unreachable_node_count"`
}

// ClusterUsage is what shard 0 has sampled.
type ClusterUsage struct {
	ServerCount       int           `json:"server_count"`
	ManagerCount      int           `json:"manager_count"`
	InitialGroupCount uint64        `json:"initial_group_count"`
	Windows           []WindowUsage `json:"windows"`
	// BusiestServerRatio is the highest ratio over any 60 s, or that of the whole run if it is shorter.
	BusiestServerRatio float64 `json:"busiest_server_ratio"`
}

// getTotal adds the counters of the windows, and takes the sizes of the last.
func (u *ClusterUsage) getTotal() WindowUsage {
	var total WindowUsage
	for _, window := range u.Windows {
		window.ServerCPUSeconds += total.ServerCPUSeconds
		window.ElectionCount += total.ElectionCount
		window.RequestCount += total.RequestCount
		window.PeerMessageCount += total.PeerMessageCount
		window.UnreachableNodeCount = max(window.UnreachableNodeCount, total.UnreachableNodeCount)
		total = window
	}
	total.BusiestServerRatio = u.BusiestServerRatio
	return total
}

// usageSampler queries every node at each window boundary. It tolerates nodes that die, restart or join.
type usageSampler struct {
	cluster cluster
	nodes   []clusterNode
	// previous holds the latest answer of each address.
	previous map[string]*pb.ProcessUsage
	// requestCounts holds, for each window, the request count of each server that answered.
	requestCounts []map[string]uint64
	groupCount    uint64
	start         time.Time
	usage         ClusterUsage
}

func sampleClusterUsage(ctx context.Context, target cluster, nodes []clusterNode, settings *Settings, start time.Time) *ClusterUsage {
	s := &usageSampler{cluster: target, nodes: nodes, previous: map[string]*pb.ProcessUsage{}, start: start}
	for _, node := range nodes {
		if node.isServer {
			s.usage.ServerCount++
		} else {
			s.usage.ManagerCount++
		}
	}
	forEachWindowBoundary(ctx, settings, start, func(boundary int) {
		window, requestCounts := s.accumulate(s.queryNodes(ctx))
		if boundary == 0 {
			s.usage.InitialGroupCount = window.GroupCount
			return
		}
		s.usage.Windows = append(s.usage.Windows, window)
		s.requestCounts = append(s.requestCounts, requestCounts)
	})
	spanLength := min(balanceWindowCount, len(s.requestCounts))
	for end := spanLength; end <= len(s.requestCounts); end++ {
		s.usage.BusiestServerRatio = max(s.usage.BusiestServerRatio, getBusiestRatio(s.requestCounts[end-spanLength:end]...))
	}
	return &s.usage
}

type nodeSample struct {
	clusterNode
	// usage is nil if the node did not answer.
	usage *pb.ProcessUsage
}

// queryNodes samples the known nodes. It also updates the group count and the node list, unless the
// managers are down.
func (s *usageSampler) queryNodes(ctx context.Context) []nodeSample {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	samples := make([]nodeSample, len(s.nodes))
	var queries sync.WaitGroup
	for index, node := range s.nodes {
		samples[index].clusterNode = node
		queries.Go(func() {
			if usage, err := s.cluster.GetUsage(ctx, node.address); err == nil {
				samples[index].usage = usage
			}
		})
	}
	if count, err := s.cluster.GetPartitionCount(ctx); err == nil {
		s.groupCount = count
	}
	if nodes, err := s.cluster.ListNodes(ctx); err == nil {
		s.nodes = nodes
	}
	queries.Wait()
	return samples
}

func (s *usageSampler) accumulate(samples []nodeSample) (WindowUsage, map[string]uint64) {
	window := WindowUsage{GroupCount: s.groupCount}
	requestCounts := map[string]uint64{}
	for _, sample := range samples {
		current, previous := sample.usage, s.previous[sample.address]
		switch {
		case current == nil:
			window.UnreachableNodeCount++
			continue
		case previous == nil && current.StartTime < s.start.UnixNano():
			previous = current // Its counters include an unknown time before the measurement.
		case previous == nil || previous.StartTime != current.StartTime:
			previous = &pb.ProcessUsage{}
		}
		s.previous[sample.address] = current
		window.ServerCPUSeconds += float64(getIncrease(previous.CpuNanoseconds, current.CpuNanoseconds)) / 1e9
		window.ElectionCount += getIncrease(previous.ElectionCount, current.ElectionCount)
		window.PeerMessageCount += getIncrease(previous.PeerMessageCount, current.PeerMessageCount)
		window.ServerRSSBytes += current.ResidentBytes
		window.ServerDiskBytes += current.DiskBytes
		if sample.isServer {
			requestCounts[sample.address] = getIncrease(previous.RequestCount, current.RequestCount)
			window.RequestCount += requestCounts[sample.address]
			window.MaxServerRSSBytes = max(window.MaxServerRSSBytes, current.ResidentBytes)
		}
	}
	window.BusiestServerRatio = getBusiestRatio(requestCounts)
	return window, requestCounts
}

// getIncrease returns the increase of a counter. A decrease means that it was reset.
func getIncrease(previous, current uint64) uint64 {
	if current < previous {
		return current
	}
	return current - previous
}

func getBusiestRatio(windows ...map[string]uint64) float64 {
	sums := map[string]uint64{}
	var total, highest uint64
	for _, window := range windows {
		for address, count := range window {
			sums[address] += count
			total += count
			highest = max(highest, sums[address])
		}
	}
	return divide(float64(highest)*float64(len(sums)), float64(total))
}
