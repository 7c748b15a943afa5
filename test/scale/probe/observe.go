package main

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	sampleInterval = time.Second
	// roundTripCount connections are opened per sample, at even intervals.
	roundTripCount   = 20
	roundTripTimeout = 500 * time.Millisecond
)

// clusterSample is one line of the output. A second in which the managers do not answer has none.
type clusterSample struct {
	Time                 float64 `json:"time"`
	LiveServerCount      uint64  `json:"live_servers"`
	PartitionCount       uint64  `json:"partitions"`
	CreatingCount        uint64  `json:"creating"`
	UnavailableCount     uint64  `json:"unavailable"`
	UnderReplicatedCount uint64  `json:"under_replicated"`
	MovingCount          uint64  `json:"moving"`
	OpenCount            uint64  `json:"open"`
	InodeCount           uint64  `json:"inodes"`
	// BusiestOpenCount is the count of open partitions of the file system with the most requests.
	BusiestOpenCount uint64 `json:"busiest_open"`
	// The ranges are the minimum and the maximum over the live servers.
	ReplicaRange [2]uint64 `json:"replicas"`
	LeaderRange  [2]uint64 `json:"leaders"`
	// RoundTrip is the median and the maximum duration of a TCP handshake with random servers, in
	// microseconds. The kernel answers it, so it excludes the server process.
	RoundTrip [2]int64 `json:"round_trip_us"`
}

func (s *session) observeCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	for ctx.Err() == nil {
		result, servers, err := s.takeSample(ctx)
		if err != nil {
			time.Sleep(sampleInterval / roundTripCount)
			continue
		}
		result.RoundTrip = measureRoundTrip(servers)
		if err := s.output.Encode(result); err != nil {
			return err
		}
	}
	return nil
}

// takeSample also returns the live servers.
func (s *session) takeSample(ctx context.Context) (clusterSample, []*pb.ServerInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*sampleInterval)
	defer cancel()
	status, err := s.managers.GetStatus(ctx)
	if err != nil {
		return clusterSample{}, nil, err
	}
	result := clusterSample{Time: getUnixSeconds(time.Now()), LiveServerCount: status.LiveServerCount, PartitionCount: status.PartitionCount,
		CreatingCount: status.CreatingPartitionCount, UnavailableCount: status.UnavailablePartitionCount,
		UnderReplicatedCount: status.UnderReplicatedPartitionCount, MovingCount: status.MovingPartitionCount, InodeCount: status.InodeCount}
	fileSystems, err := s.managers.ListFileSystems(ctx)
	if err != nil {
		return clusterSample{}, nil, err
	}
	highestRate := -1.0
	for _, info := range fileSystems {
		if result.OpenCount += info.OpenPartitionCount; info.RequestsPerSecond > highestRate {
			highestRate, result.BusiestOpenCount = info.RequestsPerSecond, info.OpenPartitionCount
		}
	}
	list, err := s.managers.ListServers(ctx)
	servers := slices.DeleteFunc(list.GetServers(), func(server *pb.ServerInfo) bool { return !server.IsLive })
	result.ReplicaRange = getRange(servers, (*pb.ServerInfo).GetReplicaCount)
	result.LeaderRange = getRange(servers, (*pb.ServerInfo).GetLeaderCount)
	return result, servers, err
}

func getRange(servers []*pb.ServerInfo, getCount func(*pb.ServerInfo) uint64) (bounds [2]uint64) {
	for index, server := range servers {
		count := getCount(server)
		if index == 0 {
			bounds[0] = count
		}
		bounds = [2]uint64{min(bounds[0], count), max(bounds[1], count)}
	}
	return bounds
}

// measureRoundTrip takes sampleInterval. A handshake that times out counts as roundTripTimeout.
func measureRoundTrip(servers []*pb.ServerInfo) [2]int64 {
	if len(servers) == 0 {
		time.Sleep(sampleInterval)
		return [2]int64{}
	}
	durations := make([]int64, roundTripCount)
	var dials sync.WaitGroup
	for index := range durations {
		dials.Go(func() {
			start := time.Now()
			conn, err := net.DialTimeout("tcp", servers[rand.IntN(len(servers))].Address, roundTripTimeout)
			durations[index] = time.Since(start).Microseconds()
			if err == nil {
				_ = conn.Close()
			}
		})
		time.Sleep(sampleInterval / roundTripCount)
	}
	dials.Wait()
	slices.Sort(durations)
	return [2]int64{durations[roundTripCount/2], durations[roundTripCount-1]}
}
