package server

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// A server that is much busier than the followers of one of its partitions passes them the share of its reads that levels
// their loads. Each response names the replica for the client's next read. Loads are in requests per second.
// See journal/follower-reads.md.

const (
	spreadingInterval = 500 * time.Millisecond
	// A partition spreads its reads from minSpreadReadRate on, if its leader would otherwise have minSpreadLoad, and
	// minSpreadLoadRatio times the mean load of its followers. A lighter leader has capacity left, and a batch would hold one read.
	minSpreadReadRate  = 1000
	minSpreadLoad      = 5000
	minSpreadLoadRatio = 1.4
	// A server that takes longer than loadProbeTimeout to report its load gets no reads for slowPeerBackoff.
	loadProbeTimeout = 200 * time.Millisecond
	slowPeerBackoff  = 5 * time.Second
)

// readSpreading is a leader's account of the reads of its partition.
type readSpreading struct {
	// readCount includes the reads of followers. Each interval resets it, and followerReadCounts.
	readCount atomic.Uint64
	shares    atomic.Pointer[[]*pb.ReadShare]

	mutex              sync.Mutex
	followerReadCounts map[uint64]uint64 // by replica id
}

func (s *readSpreading) getShares() []*pb.ReadShare {
	if shares := s.shares.Load(); shares != nil {
		return *shares
	}
	return nil
}

func (s *readSpreading) countFollowerReads(replicaID, count uint64) {
	s.readCount.Add(count)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	putInMap(&s.followerReadCounts, replicaID, s.followerReadCounts[replicaID]+count)
}

func (s *readSpreading) takeCounts() (readCount uint64, followerReadCounts map[uint64]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	followerReadCounts, s.followerReadCounts = s.followerReadCounts, nil
	return s.readCount.Swap(0), followerReadCounts
}

// chooseReadReplica returns the follower for the client's next read, or zero for the leader. Every replica chooses alike, so that a
// client keeps to one connection, whose requests then carry its TCP acknowledgements. Only one with many requests uses them all.
func (e *exchange) chooseReadReplica(shares []*pb.ReadShare) uint64 {
	if len(shares) == 0 {
		return 0
	}
	const positionBits = 24
	var source rand.PCG
	if source.Seed(e.conn.Peer().ClientID, e.request.PartitionId); e.conn.ExceedsFairShare() {
		source.Seed(rand.Uint64(), 0)
	}
	position := float32(source.Uint64()%(1<<positionBits)) / (1 << positionBits)
	for _, share := range shares {
		if position -= share.Fraction; position < 0 {
			return share.ReplicaId
		}
	}
	return 0
}

// computeReadShares takes the loads that the servers would have if the leader served all reads of its partitions.
func computeReadShares(leaderLoad float64, followerLoads map[uint64]float64) (shares []*pb.ReadShare) {
	var sum float64
	for _, load := range followerLoads {
		sum += load
	}
	if leaderLoad*float64(len(followerLoads)) <= minSpreadLoadRatio*sum {
		return nil
	}
	level := (leaderLoad + sum) / float64(len(followerLoads)+1)
	lighter := maps.Clone(followerLoads)
	if maps.DeleteFunc(lighter, func(_ uint64, load float64) bool { return load >= level }); len(lighter) < len(followerLoads) {
		return computeReadShares(leaderLoad, lighter)
	}
	// Every partition of the leader passes on the same fraction, so together they pass on the difference once.
	for _, replicaID := range slices.Sorted(maps.Keys(lighter)) { // In a fixed order, a new share moves few clients.
		shares = append(shares, &pb.ReadShare{ReplicaId: replicaID, Fraction: float32((level - lighter[replicaID]) / leaderLoad)})
	}
	return shares
}

// loadMeter turns the request counts of one server into its load.
type loadMeter struct {
	count      uint64
	measuredAt time.Duration
	// load is valid if hasLoad is set.
	load         float64
	hasLoad      bool
	skippedUntil time.Duration
}

func (m *loadMeter) observeCount(count uint64, now time.Duration) {
	// A lower count is that of a restarted server.
	if m.hasLoad = m.measuredAt != 0 && now > m.measuredAt && count >= m.count; m.hasLoad {
		m.load = float64(count-m.count) / (now - m.measuredAt).Seconds()
	}
	m.count, m.measuredAt = count, now
}

// spreadingPlanner sets the shares of the partitions that a server leads. One goroutine at a time uses it.
type spreadingPlanner struct {
	isRunning atomic.Bool
	own       loadMeter
	peers     map[string]*loadMeter // by address
}

// hotPartition has the reads per second that the followers of a partition have served, by replica id.
type hotPartition struct {
	*replica
	followerRates map[uint64]float64
}

// planReadSpreading does not block.
func (s *server) planReadSpreading(now time.Duration) {
	planner := &s.spreadingPlanner
	if planner.isRunning.Load() || now-planner.own.measuredAt < spreadingInterval {
		return
	}
	seconds := (now - planner.own.measuredAt).Seconds()
	planner.own.observeCount(s.recorder.GetRequestCount(), now)
	var hot []hotPartition
	var followerReadCount uint64
	s.mutex.Lock()
	for leader := range s.leaders {
		readCount, followerReadCounts := leader.spreading.takeCounts()
		if float64(readCount) < minSpreadReadRate*seconds && !s.config.SpreadsAllReads {
			leader.spreading.shares.Store(nil)
			continue
		}
		rates := map[uint64]float64{}
		for replicaID, count := range followerReadCounts {
			rates[replicaID] = float64(count) / seconds
			followerReadCount += count
		}
		hot = append(hot, hotPartition{leader, rates})
	}
	s.mutex.Unlock()
	isLight := planner.own.load+float64(followerReadCount)/seconds < minSpreadLoad && !s.config.SpreadsAllReads
	if len(hot) == 0 || isLight || s.node.GetClusterVersion() < schema.Version3 {
		for _, target := range hot {
			target.spreading.shares.Store(nil)
		}
		planner.peers = nil
		return
	}
	planner.isRunning.Store(true)
	s.tasks.spawn(func(ctx context.Context) {
		defer planner.isRunning.Store(false)
		s.measurePeers(ctx, hot)
		s.assignReadShares(hot)
	})
}

// listFollowers returns the addresses of the other voters by their replica ids.
func (r *replica) listFollowers() map[uint64]string {
	addresses := map[uint64]string{}
	for _, member := range r.group.Status().Descriptor.GetMembers() {
		if member.ReplicaId != r.group.ReplicaID() && !member.IsLearner {
			addresses[member.ReplicaId] = r.getAddress(member)
		}
	}
	return addresses
}

// measurePeers updates the loads of the followers of hot, and forgets those of other servers.
func (s *server) measurePeers(ctx context.Context, hot []hotPartition) {
	ctx, cancel := context.WithTimeout(ctx, loadProbeTimeout)
	defer cancel()
	peers := map[string]*loadMeter{}
	for _, target := range hot {
		for _, address := range target.listFollowers() {
			if peers[address] = s.spreadingPlanner.peers[address]; peers[address] == nil {
				peers[address] = new(loadMeter)
			}
		}
	}
	var calls sync.WaitGroup
	for address, meter := range peers {
		if s.clock.Now() < meter.skippedUntil {
			continue
		}
		calls.Go(func() {
			usage := new(pb.ProcessUsage)
			if s.node.Pool.Call(ctx, address, rpc.Method(pb.Method_METHOD_GET_USAGE), &pb.Empty{}, usage) != nil {
				*meter = loadMeter{skippedUntil: s.clock.Now() + slowPeerBackoff}
				return
			}
			meter.observeCount(usage.RequestCount, s.clock.Now())
		})
	}
	calls.Wait()
	s.spreadingPlanner.peers = peers
}

func (s *server) assignReadShares(hot []hotPartition) {
	planner := &s.spreadingPlanner
	leaderLoad, passedRates := planner.own.load, map[string]float64{}
	for _, target := range hot {
		for replicaID, address := range target.listFollowers() {
			leaderLoad += target.followerRates[replicaID]
			passedRates[address] += target.followerRates[replicaID]
		}
	}
	for _, target := range hot {
		loads := map[uint64]float64{}
		for replicaID, address := range target.listFollowers() {
			if s.config.SpreadsAllReads {
				leaderLoad, loads[replicaID] = 1, 0
			} else if meter := planner.peers[address]; meter != nil && meter.hasLoad {
				loads[replicaID] = max(meter.load-passedRates[address], 0)
			}
		}
		shares := computeReadShares(leaderLoad, loads)
		target.spreading.shares.Store(&shares)
	}
}
