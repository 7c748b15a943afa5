package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// refusedSizeLifetime is the time after which a snapshot is transferred again, since the state may have shrunk.
	refusedSizeLifetime = time.Minute
	// memoryRefusalPeriod exceeds the interval between a leader's offers of a refused snapshot.
	memoryRefusalPeriod = 30 * time.Second
)

// snapshotMemory accounts for the snapshots that arrive.
type snapshotMemory struct {
	mutex sync.Mutex
	// availableBytes and voterBytes are the values of SetAvailableMemory, less the installations that have ended since.
	availableBytes, voterBytes int64
	// reservedBytes is for the installations in progress.
	reservedBytes int64
	// refusals has the latest refusal of each group that still lacks its snapshot.
	refusals map[*Group]memoryRefusal
}

type memoryRefusal struct {
	addedBytes          int64
	isVoter             bool
	firstTime, lastTime time.Duration
}

// SnapshotDemand describes a snapshot that waits for memory.
type SnapshotDemand struct {
	AddedBytes int64
	IsVoter    bool
	// Age is the time since its first refusal.
	Age time.Duration
}

// GetSnapshotDemands returns the bytes that the installations in progress have reserved, and the snapshots that were refused
// within the last memoryRefusalPeriod.
func (h *Host) GetSnapshotDemands() (reservedBytes int64, demands []SnapshotDemand) {
	m, now := &h.snapshotMemory, h.clock.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for g, refusal := range m.refusals {
		if now-refusal.lastTime > memoryRefusalPeriod || h.GetGroup(g.id) != g {
			delete(m.refusals, g)
		} else {
			demands = append(demands, SnapshotDemand{refusal.addedBytes, refusal.isVoter, now - refusal.firstTime})
		}
	}
	return m.reservedBytes, demands
}

// IsUpToDate reports whether the replica has a leader, and has reached the leader's log since it was loaded or was last
// offered a snapshot.
func (g *Group) IsUpToDate() bool {
	status := g.Status()
	return status.IsServing || status.Leader != nil && g.hasReachedLeader.Load()
}

// observeLeaderLog takes a message of the current leader.
func (g *Group) observeLeaderLog(m *message) {
	if g.hasReachedLeader.Load() {
		return
	}
	isContiguous := m.kind == raftpb.MsgApp && m.index <= g.lastIndex
	if m.flags&flagQuiesce != 0 || isContiguous && m.commit <= m.index+uint64(len(m.raft.Entries)) {
		g.hasReachedLeader.Store(true)
	}
}

// LacksSnapshotMemory reports whether a voter waits for the memory for a snapshot.
func (h *Host) LacksSnapshotMemory() bool {
	_, demands := h.GetSnapshotDemands()
	return slices.ContainsFunc(demands, func(demand SnapshotDemand) bool { return demand.IsVoter })
}

// SetMemoryExhausted sets a flag that the heartbeats carry to the peers. See Group.IsMemoryExhausted.
func (h *Host) SetMemoryExhausted(isExhausted bool) { h.isMemoryExhausted.Store(isExhausted) }

// IsMemoryExhausted reports whether the host of this replica, or of another live one, has set that flag.
func (g *Group) IsMemoryExhausted() bool {
	return g.host.isMemoryExhausted.Load() || g.hasMemberOnStores(g.host.exhaustedPeers.Load())
}

// SetMemoryLow sets such a flag for a trash above its budget, below cluster version 4. See Group.IsMemoryLow.
func (h *Host) SetMemoryLow(isLow bool) { h.isMemoryLow.Store(isLow) }

// IsMemoryLow reports whether the host of this replica, or of another live one, has set that flag.
func (g *Group) IsMemoryLow() bool {
	return g.host.isMemoryLow.Load() || g.hasMemberOnStores(g.host.lowMemoryPeers.Load())
}

func (g *Group) hasMemberOnStores(storeIDs *[]uint64) bool {
	return storeIDs != nil &&
		slices.ContainsFunc(g.Status().Descriptor.GetMembers(), func(member *pb.GroupMember) bool { return slices.Contains(*storeIDs, member.StoreId) })
}

// SetMemoryCritical sets a third such flag. See Group.ListMemoryCriticalStores.
func (h *Host) SetMemoryCritical(isCritical bool) { h.isMemoryCritical.Store(isCritical) }

// ListMemoryCriticalStores returns the store ids of the live replicas whose hosts have set that flag.
func (g *Group) ListMemoryCriticalStores() (storeIDs []uint64) {
	if g.host.isMemoryCritical.Load() {
		storeIDs = append(storeIDs, g.host.storeID)
	}
	if peerIDs := g.host.criticalPeers.Load(); peerIDs != nil {
		for _, member := range g.Status().Descriptor.GetMembers() {
			if slices.Contains(*peerIDs, member.StoreId) {
				storeIDs = append(storeIDs, member.StoreId)
			}
		}
	}
	return storeIDs
}

// SetAvailableMemory bounds the bytes of the snapshots that are installed until the next call. Voters may also use
// reserveByteCount. Without a call there is no bound.
func (h *Host) SetAvailableMemory(byteCount, reserveByteCount int64) {
	m := &h.snapshotMemory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.availableBytes, m.voterBytes = byteCount, reserveByteCount
}

// hasQuorumWithout counts no voter that needs a snapshot too.
func (g *Group) hasQuorumWithout(excluded *member) bool {
	firstIndex, _ := g.replica.FirstIndex() // It fails only for a deleted replica.
	return IsQuorum(g.descriptor, func(voter *pb.GroupMember) bool {
		m := g.getMember(voter.ReplicaId)
		return m == nil || m != excluded && g.isCaughtUp(m) && m.matchIndex+1 >= firstIndex && !m.peer.isDiskSlow.Load() // nil is this replica.
	})
}

// checkSnapshotSize is called before a transfer, to which it applies the size of the last refused snapshot.
func (g *Group) checkSnapshotSize(header *pb.RaftSnapshotHeader) error {
	size := g.refusedSnapshotSize.Load()
	if g.host.clock.Now()-time.Duration(g.refusedSnapshotTime.Load()) > refusedSizeLifetime {
		size = 0
	}
	g.host.snapshotMemory.mutex.Lock()
	defer g.host.snapshotMemory.mutex.Unlock()
	_, err := g.admitSnapshotLocked(header, size)
	return err
}

// admitSnapshotLocked returns the bytes that a snapshot of size bytes adds, or records its refusal.
func (g *Group) admitSnapshotLocked(header *pb.RaftSnapshotHeader, size int64) (addedBytes int64, err error) {
	m, now := &g.host.snapshotMemory, g.host.clock.Now()
	available := m.availableBytes - m.reservedBytes
	// The snapshot replaces the current state, whose size is about that of its checkpoint.
	addedBytes = max(size-g.replica.GetCheckpointSize(), 0)
	isVoter := !findMemberByStore(header.Group, g.host.storeID).IsLearner
	if addedBytes <= available || isVoter && (addedBytes == 0 || addedBytes-m.voterBytes <= available) {
		return addedBytes, nil
	}
	if m.refusals == nil {
		m.refusals = map[*Group]memoryRefusal{}
	}
	m.refusals[g] = memoryRefusal{addedBytes, isVoter, cmp.Or(m.refusals[g].firstTime, now), now}
	return 0, fmt.Errorf("a snapshot that adds %d bytes exceeds the %d bytes that the memory limit leaves", addedBytes, available)
}

// reserveSnapshotMemory is called between the transfer of a snapshot of size bytes and its installation. release must follow that.
func (g *Group) reserveSnapshotMemory(header *pb.RaftSnapshotHeader, size int64) (release func(), err error) {
	m := &g.host.snapshotMemory
	m.mutex.Lock()
	addedBytes, err := g.admitSnapshotLocked(header, size)
	if m.reservedBytes += addedBytes; err == nil {
		delete(m.refusals, g)
	}
	m.mutex.Unlock()
	if err != nil {
		g.refusedSnapshotSize.Store(size)
		g.refusedSnapshotTime.Store(int64(g.host.clock.Now()))
		g.host.logger.Warn("refused a snapshot", "group", g.id, "error", err)
		return nil, err
	}
	g.refusedSnapshotSize.Store(0)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.reservedBytes, m.availableBytes = m.reservedBytes-addedBytes, m.availableBytes-addedBytes
	}, nil
}

func (h *Host) publishExhaustedPeers(peers []*peer) {
	h.exhaustedPeers.Store(selectLivePeers(peers, func(p *peer) bool { return p.isMemoryExhausted.Load() }))
	h.lowMemoryPeers.Store(selectLivePeers(peers, func(p *peer) bool { return p.isMemoryLow.Load() }))
	h.criticalPeers.Store(selectLivePeers(peers, func(p *peer) bool { return p.isMemoryCritical.Load() }))
}

// selectLivePeers returns the store ids of the live peers that isSelected accepts, or nil if there is none.
func selectLivePeers(peers []*peer, isSelected func(*peer) bool) *[]uint64 {
	var storeIDs []uint64
	for _, p := range peers {
		if isSelected(p) && p.isLive() {
			storeIDs = append(storeIDs, p.storeID)
		}
	}
	if storeIDs == nil {
		return nil
	}
	return new(storeIDs)
}
