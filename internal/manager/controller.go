package manager

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/manager/placement"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// controller is the soft state of the managers' leader for one term. It mirrors every committed
// server, file system and partition. The manager's mutex guards it.
type controller struct {
	config    *Config
	state     *state.State
	clock     clock.Clock
	logger    *slog.Logger
	term      uint64
	startTime time.Duration
	// hasAllReports is true once every server has reported or has had the time to.
	hasAllReports bool
	// canPlace is true once enough servers have reported to create partitions. reportTime is when the last one did.
	canPlace   bool
	reportTime time.Duration

	servers         map[uint64]*server
	fileSystems     map[uint64]*fileSystem
	partitions      map[uint64]*partition
	managerReports  map[uint64]managerReport
	placement       *placement.Cluster
	liveServerCount int
	versions        versionTracker
	catalog         catalogPublisher
	storageFailures storageFailures
	// limitDivisors is immutable, and nil until the first review with rules.
	limitDivisors *pb.LimitDivisors
	// load is the requests per second of all partitions.
	load int64
	// expectedLoad is the sum of the file systems' burst.expectedLoad.
	expectedLoad int64

	// The reconciler examines only what is in these collections.
	changedPartitions  partitionSet
	changedFileSystems map[uint64]*fileSystem
	// deferredFileSystems need more partitions than the current pass may create.
	deferredFileSystems []*fileSystem
	// waitingPartitions have a timeout running, and are examined at every tick.
	waitingPartitions partitionSet
	expiries          []expiry
	repairs           repairQueue
	sweep             []*partition

	window                   creationWindow
	creatingCount, moveCount int
	isBalancing              bool
	openVersion              uint64
	tickTime, reviewTime     time.Duration
	// commands, pushes and probes are the output of the next pass.
	commands []*pb.ManagerCommand
	pushes   []push
	probes   []probe
}

type partitionSet map[uint64]*partition

type server struct {
	*state.Server
	// catalogEntry is the record that the catalog has.
	catalogEntry *pb.ServerRecord
	// The catalog versions are those of the last heartbeat.
	catalogVersion, syncedCatalogVersion uint64
	// inheritedSilence is how long earlier leaders had no heartbeat. It is zero after the first one of this term.
	inheritedSilence time.Duration
	// conn carried the last heartbeat. It is nil until the first one.
	conn connection
	// requested is the most urgent HeartbeatRequest since the last heartbeat.
	requested       urgency
	heartbeatTime   time.Duration
	runID, sequence uint64
	isLive, isDead  bool
	// livenessTime is when isLive last changed.
	livenessTime time.Duration
	// hasRefused is true if a probe found no process at the server's address.
	hasRefused bool
	restarts   restartTracker
	// isReported is true if hosted is complete.
	isReported bool
	isLoading  bool
	// hosted maps a partition id to the id of the replica that the server has.
	hosted map[uint64]uint64
	// strays holds the keys of hosted whose partition did not list this server at the time of the report.
	// The value is true if a rebuild found the file system deleted.
	strays map[uint64]bool
	// failureCounts has the partitions whose replica on the server is out of service.
	failureCounts map[uint64]uint32
	led           partitionSet
	// instructed holds the partitions that may have an instruction for the server.
	instructed map[uint64]instructionKey
	// confirmed holds the completed deletions whose confirmation is not committed yet.
	confirmed map[uint64]confirmation
	// followerLoads holds, by partition id, the reads per second that the server answers as a follower. load includes them.
	followerLoads map[uint64]int64
	load          int64
	// averageLoad is load smoothed over several seconds.
	averageLoad float64
	// incomingCount is the count of moves to this server.
	incomingCount int
	memory        serverMemory
	memoryState   pb.MemoryState
	isDiskFull    bool
	stall         stallState
	slowness      slowness
	// limitUtilizations is that of the last heartbeat.
	limitUtilizations map[string]float32
	// startExpiry ends the time for which a server without a heartbeat is known to run its old-disk check.
	startExpiry time.Duration

	hasQuarantinedStore bool
	lacksSnapshotMemory bool
}

func (s *server) getID() uint64  { return s.Record.StoreId }
func (s *server) isActive() bool { return s.Record.State == pb.ServerState_SERVER_STATE_ACTIVE }

type fileSystem struct {
	*state.FileSystem
	// catalogEntry is the record that the catalog has.
	catalogEntry *pb.FileSystemRecord
	// classes holds the partitions of each class except classClosed.
	classes [classCount]partitionSet
	// open is the subset of the unsealed partitions that takes new inodes.
	open       partitionSet
	openTarget int
	// openTargetTime is when the load last justified openTarget.
	openTargetTime time.Duration
	burst          burstState
	// openList is immutable. It is nil until this leader knows enough to replace the last one's.
	openList    *pb.OpenPartitionList
	subscribers map[*server]struct{}
	// announcedVersion is the route version that the subscribers were last asked to fetch.
	announcedVersion uint64
	// lastDelta is shared by the subscribers, which mostly have the same version.
	lastDelta *pb.RouteDelta
	// encodedRoute is the first page of the whole route at encodedVersion. A change of a leader clears it.
	encodedRoute   []byte
	encodedVersion uint64
	// openCount is the count of opens under TLS since openWindowStart.
	openCount       int
	openWindowStart time.Duration
	// uncheckedCount is the count of partitions with an UncheckedRecoveryVersion.
	uncheckedCount int
	// abandonCount is the count of timeouts since a partition last received a range.
	abandonCount          int
	load                  int64
	inodeCount, sizeBytes uint64
	// isIdle is true if load was zero at the last review.
	isIdle bool
	// loadDeadline is when a load that is not renewed is aborted. Zero until this leader has seen the load.
	loadDeadline time.Duration
}

type partition struct {
	// record is nil after the partition is deleted.
	record     *pb.PartitionRecord
	fileSystem *fileSystem

	// followerLoad is the sum of its servers' followerLoads. Unlike load, it does not move with the leadership.
	followerLoad int64
	// creationTimeout is the highest result of getCreationTimeout during the creation.
	creationTimeout time.Duration

	// The last report of a serving leader. leader is nil once that server has withdrawn it.
	leader            *server
	term              uint64
	group             *pb.GroupDescriptor
	isDurable         bool
	report            *pb.PartitionReport
	load              int64
	laggingReplicaIDs []uint64
	// lagStartTime is when laggingReplicaIDs last ceased to be empty.
	lagStartTime time.Duration

	class partitionClass
	// graceDeadline ends the time in which the partition counts as open without serving.
	graceDeadline time.Duration
	// stepTime is when the creation was dispatched, the range was assigned, or the move began.
	stepTime time.Duration
	// readyTime is when a creating partition first had a leader.
	readyTime time.Duration
	// transferTarget is the replica that should lead, until transferDeadline.
	transferTarget   uint64
	transferDeadline time.Duration
	isQueued         bool
	demand           creationDemand
	handover         handover
	reachability     reachability

	// What placement currently counts for this partition.
	countedSet    []uint64
	countedLeader uint64
}

func (p *partition) isCreating() bool { return p.record.Start == 0 }
func (p *partition) hasLeader() bool  { return p.leader != nil && p.leader.isLive }
func (p *partition) isServing() bool  { return p.hasLeader() && p.report.GetAssignmentVersion() > 0 }

// isMoving reports whether the membership is between two stable configurations.
func (p *partition) isMoving() bool {
	return p.record.Incoming != nil || p.record.OutgoingReplicaId != 0 || len(p.record.Retired) > 0 ||
		slices.ContainsFunc(p.record.Group.Members, (*pb.GroupMember).GetIsLearner) || multiraft.FindOutgoingVoter(p.record.Group) != nil
}

func newController(config *Config, committed *state.State, clock clock.Clock, logger *slog.Logger, term uint64) *controller {
	now := clock.Now()
	c := &controller{config: config, state: committed, clock: clock, logger: logger, term: term, startTime: now, tickTime: now, reviewTime: now,
		servers: map[uint64]*server{}, fileSystems: map[uint64]*fileSystem{}, partitions: map[uint64]*partition{},
		managerReports: map[uint64]managerReport{}, placement: placement.NewCluster(), openVersion: term << 24,
		changedPartitions: partitionSet{}, changedFileSystems: map[uint64]*fileSystem{}, waitingPartitions: partitionSet{},
		versions: versionTracker{supported: map[uint64]schema.Version{}},
		window:   creationWindow{decreaseTime: now, blocked: map[uint64]*fileSystem{}}}
	for id := range committed.Servers {
		c.mirrorServer(id)
	}
	for id := range committed.FileSystems {
		c.mirrorFileSystem(id)
	}
	for id := range committed.Partitions {
		c.mirrorPartition(id)
		c.partitions[id].stepTime = now
	}
	c.updateInformed()
	return c
}

func (c *controller) observeChanges(changes state.Changes) {
	for _, id := range changes.Servers {
		c.mirrorServer(id)
	}
	for _, id := range changes.FileSystems {
		c.mirrorFileSystem(id)
	}
	for _, id := range changes.Partitions {
		c.mirrorPartition(id)
	}
}

func (c *controller) mirrorServer(id uint64) {
	s := c.servers[id]
	if s == nil {
		s = &server{Server: c.state.Servers[id], heartbeatTime: c.clock.Now(), livenessTime: c.clock.Now(), hosted: map[uint64]uint64{}, failureCounts: map[uint64]uint32{},
			strays: map[uint64]bool{}, followerLoads: map[uint64]int64{},
			led: partitionSet{}, instructed: map[uint64]instructionKey{}, confirmed: map[uint64]confirmation{}}
		c.servers[id] = s
	}
	if s.catalogEntry != s.Record {
		s.catalogEntry, c.catalog.isChanged = s.Record, true
	}
	if len(s.Deletions) > 0 {
		c.requestHeartbeat(s, urgencyInstruction)
	}
	c.updateLiveness(s)
	c.updatePlacement(s)
}

// updatePlacement treats a server without a host name as a host of its own.
func (c *controller) updatePlacement(s *server) {
	description := placement.Server{ID: s.getID(), Zone: s.Record.Zone, Host: cmp.Or(s.Record.Host, "/"+s.Record.Name), IsActive: s.isActive(), IsLive: s.isLive && !s.isDead,
		IsDead: s.isDead, IsFull: s.isMemoryHigh() || s.isDiskFull, IsDraining: !s.isActive() && c.state.CanJoinNewPartition(s.Server),
		LacksOnlyDiskSpace: s.isDiskFull && !s.isMemoryHigh(), IsSlow: s.isSlow()}
	if c.placement.PutServer(description) {
		c.examineServer(s)
	}
}

// examineServer schedules every partition that has a replica on the server.
func (c *controller) examineServer(s *server) {
	for id := range s.Partitions {
		if p := c.partitions[id]; p != nil {
			c.changedPartitions[id] = p
		}
	}
}

func (c *controller) mirrorFileSystem(id uint64) {
	stored, f := c.state.FileSystems[id], c.fileSystems[id]
	if stored == nil {
		c.catalog.isChanged = true
		if f != nil {
			c.expectedLoad -= f.burst.expectedLoad
		}
		delete(c.fileSystems, id)
		delete(c.changedFileSystems, id)
		delete(c.window.blocked, id)
		return
	}
	if f == nil {
		f = &fileSystem{FileSystem: stored, open: partitionSet{}, subscribers: map[*server]struct{}{}}
		for class := range f.classes {
			f.classes[class] = partitionSet{}
		}
		c.fileSystems[id] = f
	}
	c.updateCatalogEntry(f)
	c.changedFileSystems[id] = f
}

func (c *controller) markFileSystem(f *fileSystem) {
	if c.fileSystems[f.Record.Id] != nil {
		c.changedFileSystems[f.Record.Id] = f
	}
}

func (c *controller) mirrorPartition(id uint64) {
	record, p := c.state.Partitions[id], c.partitions[id]
	if p == nil {
		p = &partition{fileSystem: c.fileSystems[record.FileSystemId]}
		c.partitions[id] = p
	}
	old := p.record
	c.countRecord(old, -1)
	c.countRecord(record, 1)
	p.fileSystem.uncheckedCount += int(min(record.GetUncheckedRecoveryVersion(), 1)) - int(min(old.GetUncheckedRecoveryVersion(), 1))
	if record == nil {
		c.removePartition(p)
		return
	}
	p.record = record
	if record.Start != 0 && old.GetStart() == 0 {
		p.stepTime, p.fileSystem.abandonCount = c.clock.Now(), 0
		c.startGrace(p)
	}
	if record.Incoming != nil && record.Incoming.ReplicaId != old.GetIncoming().GetReplicaId() {
		p.stepTime = c.clock.Now()
	}
	c.countReplicaSet(p, listIntendedStores(record))
	c.countLeader(p)
	c.classifyPartition(p)
	c.changedPartitions[id] = p
}

func (c *controller) removePartition(p *partition) {
	id := p.record.Id
	c.storeReport(p, nil, nil, 0)
	if p.followerLoad != 0 {
		for _, s := range c.servers {
			c.storeFollowerLoad(p, s, 0)
		}
	}
	c.countReplicaSet(p, nil)
	if p.countedLeader != 0 {
		c.placement.CountLeader(p.countedLeader, -1)
	}
	delete(p.fileSystem.classes[p.class], id)
	delete(c.partitions, id)
	delete(c.changedPartitions, id)
	delete(c.waitingPartitions, id)
	c.markFileSystem(p.fileSystem)
	p.record = nil
}

func (c *controller) countRecord(record *pb.PartitionRecord, delta int) {
	if record != nil && record.Start == 0 {
		c.creatingCount += delta
	}
	if incoming := record.GetIncoming(); incoming != nil {
		c.moveCount += delta
		c.servers[incoming.StoreId].incomingCount += delta
	}
}

// listIntendedStores returns the stores of the voters as they will be after the move in progress.
func listIntendedStores(record *pb.PartitionRecord) (storeIDs []uint64) {
	for _, member := range record.Group.Members {
		if !member.IsLearner && member.ReplicaId != record.OutgoingReplicaId {
			storeIDs = append(storeIDs, member.StoreId)
		}
	}
	if record.Incoming != nil {
		storeIDs = append(storeIDs, record.Incoming.StoreId)
	}
	return storeIDs
}

func (c *controller) countReplicaSet(p *partition, storeIDs []uint64) {
	if !slices.Equal(p.countedSet, storeIDs) {
		c.placement.CountReplicaSet(p.countedSet, -1)
		c.placement.CountReplicaSet(storeIDs, 1)
		c.countStoredBytes(p, -1)
		p.countedSet = storeIDs
		c.countStoredBytes(p, 1)
	}
}

// countLeader attributes the partition to the server that leads it or is about to.
func (c *controller) countLeader(p *partition) {
	var storeID uint64
	switch target := state.FindReplica(p.record.Group, p.transferTarget); {
	case target != nil:
		storeID = target.StoreId
	case p.leader != nil:
		storeID = p.leader.getID()
	case p.isCreating():
		storeID = p.record.Group.Members[0].StoreId
	}
	if p.countedLeader != 0 {
		c.placement.CountLeader(p.countedLeader, -1)
	}
	if p.countedLeader = storeID; storeID != 0 {
		c.placement.CountLeader(storeID, 1)
	}
}

// storeReport replaces the leader, report and load of a partition, and keeps the sums up to date.
func (c *controller) storeReport(p *partition, leader *server, report *pb.PartitionReport, load int64) {
	if p.leader != nil {
		delete(p.leader.led, p.record.Id)
		p.leader.load -= p.load
	}
	if leader != nil {
		leader.led[p.record.Id] = p
		leader.load += load
	}
	f := p.fileSystem
	if leader != p.leader {
		f.encodedRoute = nil
	}
	f.inodeCount += report.GetInodeCount() - p.report.GetInodeCount()
	f.sizeBytes += report.GetSizeBytes() - p.report.GetSizeBytes()
	f.load += load - p.load
	c.load += load - p.load
	c.countStoredBytes(p, -1)
	p.leader, p.report, p.load = leader, report, load
	c.countStoredBytes(p, 1)
}

// storeFollowerLoad keeps the same sums up to date.
func (c *controller) storeFollowerLoad(p *partition, follower *server, load int64) {
	change := load - follower.followerLoads[p.record.Id]
	if follower.followerLoads[p.record.Id] = load; load == 0 {
		delete(follower.followerLoads, p.record.Id)
	}
	follower.load, p.followerLoad, p.fileSystem.load, c.load = follower.load+change, p.followerLoad+change, p.fileSystem.load+change, c.load+change
}

func (c *controller) clearFollowerLoads(s *server) {
	for id := range s.followerLoads {
		c.storeFollowerLoad(c.partitions[id], s, 0)
	}
}

func (p *partition) getTotalLoad() int64 { return p.load + p.followerLoad }

// isReplicaLive reports whether the member's server is up and runs its replica.
func (c *controller) isReplicaLive(p *partition, member *pb.GroupMember) bool {
	s := c.servers[member.StoreId]
	return s.isLive && s.hosted[p.record.Id] == member.ReplicaId && s.failureCounts[p.record.Id] == 0
}

// countLiveVoters ignores the replica whose id is exceptID.
func (c *controller) countLiveVoters(p *partition, exceptID uint64) (liveCount, voterCount int) {
	return p.countVoters(exceptID, c.isReplicaLive)
}

// canReplicaCommit reports whether a voter is live, loaded and caught up, so that it counts toward the majority of a
// new entry. The health report, the removal of replicas and the choice of leaders rest on it.
func (c *controller) canReplicaCommit(p *partition, member *pb.GroupMember) bool {
	return c.isReplicaLive(p, member) && !c.servers[member.StoreId].isLoading && !slices.Contains(p.laggingReplicaIDs, member.ReplicaId)
}

// countVoters counts the voters whose replica id is not exceptID, and those of them that accept allows.
func (p *partition) countVoters(exceptID uint64, accept func(*partition, *pb.GroupMember) bool) (acceptedCount, voterCount int) {
	for _, member := range p.record.Group.Members {
		if !member.IsLearner && member.ReplicaId != exceptID {
			voterCount++
			if accept(p, member) {
				acceptedCount++
			}
		}
	}
	return acceptedCount, voterCount
}

// isFullyReplicated reports whether the partition has as many voters that can commit as it should.
func (c *controller) isFullyReplicated(p *partition) bool {
	liveCount, _ := p.countVoters(0, c.canReplicaCommit)
	return liveCount >= c.placement.GetReplicationFactor(p.record.IsRoot)
}
