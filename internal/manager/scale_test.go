package manager

import (
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

type manualClock struct{ now time.Duration }

func (c *manualClock) Now() time.Duration  { return c.now }
func (c *manualClock) WallTime() time.Time { return time.Unix(0, int64(c.now)) }

// modelServer executes creations, assignments and transfers at once, and at first leads the groups that list it first.
type modelServer struct {
	heartbeat     *pb.ServerHeartbeat
	replicas      map[uint64]*pb.ReplicaReport
	subscriptions map[uint64]*pb.RouteSubscription
}

func (s *modelServer) putReport(report *pb.ReplicaReport) {
	s.replicas[report.PartitionId], s.heartbeat.Reports = report, append(s.heartbeat.Reports, report)
}

func (*modelServer) Push(rpc.Message) {}
func (*modelServer) IsClosed() bool   { return false }

// model drives one controller without Raft or a network.
type model struct {
	*controller
	time   manualClock
	models []*modelServer
}

func (m *model) applyCommand(t testing.TB, command *pb.ManagerCommand) {
	changes, err := m.state.Apply(command)
	require.NoError(t, err)
	m.observeChanges(changes)
}

func (m *model) failOver(committed *state.State) {
	m.controller = newController(&Config{RepairDelay: time.Minute, DisableBalancing: true}, committed, &m.time, slog.New(slog.DiscardHandler), 1)
	for _, s := range m.models {
		s.heartbeat.IsReset, s.heartbeat.Reports = true, nil
		for _, report := range s.replicas {
			s.heartbeat.Reports = append(s.heartbeat.Reports, report)
		}
	}
}

func (m *model) sendHeartbeat(s *modelServer) {
	s.heartbeat.Sequence++
	result := m.processHeartbeat(s, s.heartbeat)
	s.heartbeat.IsReset, s.heartbeat.Reports = false, nil
	for _, update := range result.FileSystems {
		subscription := s.subscriptions[update.FileSystemId]
		subscription.RouteVersion = max(subscription.RouteVersion, update.Route.GetVersion())
		subscription.OpenVersion = m.fileSystems[update.FileSystemId].openList.GetVersion()
	}
	for _, instruction := range result.Instructions {
		record := m.state.Partitions[instruction.PartitionId]
		if instruction.Kind == pb.InstructionKind_INSTRUCTION_KIND_TRANSFER_LEADERSHIP {
			moved := s.replicas[record.Id].CloneVT()
			moved.ReplicaId, moved.Term = instruction.Member.ReplicaId, moved.Term+1
			m.models[instruction.Member.StoreId-1].putReport(moved)
			s.putReport(&pb.ReplicaReport{PartitionId: record.Id, ReplicaId: s.replicas[record.Id].ReplicaId})
			continue
		}
		if instruction.Kind != pb.InstructionKind_INSTRUCTION_KIND_CREATE_REPLICA && instruction.Assignment == nil {
			continue
		}
		report := &pb.ReplicaReport{PartitionId: record.Id, ReplicaId: state.FindStore(record.Group, s.heartbeat.Server.StoreId).ReplicaId}
		if report.ReplicaId == 1 {
			report.Term, report.Group, report.Partition = 1, record.Group, &pb.PartitionReport{}
		}
		if assignment := instruction.Assignment; assignment != nil {
			report.Partition = &pb.PartitionReport{AssignmentVersion: assignment.Version, State: pb.PartitionState_PARTITION_STATE_OPEN, NextInode: assignment.Start}
		}
		s.putReport(report)
		if s.subscriptions[record.FileSystemId] == nil {
			s.subscriptions[record.FileSystemId] = &pb.RouteSubscription{FileSystemId: record.FileSystemId}
			s.heartbeat.Subscriptions = append(s.heartbeat.Subscriptions, s.subscriptions[record.FileSystemId])
		}
	}
}

func (m *model) sendHeartbeats() {
	for _, s := range m.models {
		m.sendHeartbeat(s)
	}
}

func (m *model) runTick(t testing.TB) {
	m.time.now += tickInterval
	for isTick := true; isTick || m.hasWork(); isTick = false {
		m.reconcile(isTick)
		commands := m.commands
		m.commands, m.pushes = nil, nil
		for _, command := range commands {
			m.applyCommand(t, command)
		}
	}
}

// runSecond is one heartbeat of every server and ten ticks.
func (m *model) runSecond(t testing.TB) {
	m.sendHeartbeats()
	for range time.Second / tickInterval {
		m.runTick(t)
	}
}

// newModel grows 40 file systems to partitionCount partitions in all, most of them surplus.
func newModel(t testing.TB, serverCount, partitionCount int) *model {
	m := &model{time: manualClock{time.Hour}}
	m.failOver(state.New())
	for index := range serverCount {
		record := &pb.ServerRecord{StoreId: uint64(index + 1), Name: fmt.Sprint("server-", index), Address: fmt.Sprint("10.0.0.1:", index), Zone: fmt.Sprint(index % 4)}
		m.applyCommand(t, &pb.ManagerCommand{Operation: &pb.ManagerCommand_RegisterServer{RegisterServer: record}})
		m.models = append(m.models, &modelServer{heartbeat: &pb.ServerHeartbeat{Server: record, RunId: 1, IsReset: true},
			replicas: map[uint64]*pb.ReplicaReport{}, subscriptions: map[uint64]*pb.RouteSubscription{}})
	}
	m.runSecond(t)
	for index := range 40 {
		settings := state.MergeSettings(state.GetDefaultSettings(), &pb.FileSystemSettings{OpenPartitions: uint32(partitionCount / 40)})
		m.applyCommand(t, &pb.ManagerCommand{Operation: &pb.ManagerCommand_CreateFileSystem{CreateFileSystem: &pb.FileSystemRequest{Name: fmt.Sprint("show-", index), Settings: settings}}})
	}
	for len(m.partitions) < partitionCount || m.creatingCount > 0 {
		m.sendHeartbeats()
		m.runTick(t)
	}
	for name := range m.state.FileSystemsByName {
		m.applyCommand(t, &pb.ManagerCommand{Operation: &pb.ManagerCommand_SetFileSystem{SetFileSystem: &pb.FileSystemRequest{Name: name, ResetOpenPartitions: true}}})
	}
	for range 10 {
		m.runSecond(t)
	}
	return m
}

func TestFailoverCreatesNoPartitionAndKeepsLeadersSpread(t *testing.T) {
	m := newModel(t, 400, 4000)
	m.failOver(m.state)
	for range 10 {
		m.runSecond(t)
	}
	require.Len(t, m.partitions, 4000)
	for _, f := range m.fileSystems {
		require.Len(t, f.openList.PartitionIds, 50)
		require.Len(t, countLeaders(f.open), 50)
	}
}

func TestCreationWindowFollowsTheLatencyAndFavorsBusyFileSystems(t *testing.T) {
	m := newModel(t, 400, 2000)
	setOpenCount := func(name string) *fileSystem {
		m.applyCommand(t, &pb.ManagerCommand{Operation: &pb.ManagerCommand_SetFileSystem{SetFileSystem: &pb.FileSystemRequest{
			Name: name, Settings: &pb.FileSystemSettings{OpenPartitions: 2000}}}})
		return m.fileSystems[m.state.FileSystemsByName[name].Record.Id]
	}
	idle, busy := setOpenCount("show-0"), setOpenCount("show-1")
	busy.load = 1000
	m.runTick(t)
	require.Len(t, busy.Creating, minCreationWindow)
	require.Empty(t, idle.Creating)

	for range 4 {
		m.sendHeartbeats()
		m.sendHeartbeats()
		m.runTick(t)
	}
	grown := m.getCreationWindow()
	require.GreaterOrEqual(t, grown, 4*minCreationWindow)
	m.sendHeartbeats()
	for range 1 + slowCreationThreshold/tickInterval {
		m.runTick(t)
	}
	require.Equal(t, grown/2, m.getCreationWindow())
}

func TestOpenListHasTheLoadsOfTheLeaders(t *testing.T) {
	m := newModel(t, 12, 400)
	f := m.fileSystems[m.state.FileSystemsByName["show-0"].Record.Id]
	first := f.open[f.openList.PartitionIds[0]]
	for _, p := range first.leader.led {
		m.storeReport(p, p.leader, p.report, 100)
	}
	m.publishLoads(f)
	require.Greater(t, len(first.leader.led), 1)
	require.EqualValues(t, 100*len(first.leader.led), f.openList.Loads[0])
}

func TestComputeOpenTarget(t *testing.T) {
	require.Equal(t, 3, computeOpenTarget(3, 0, 0))
	require.Equal(t, 8, computeOpenTarget(12, 0, 0))
	require.Equal(t, 50, computeOpenTarget(400, 10, 10), "a few requests in an idle cluster")
	require.Equal(t, 50, computeOpenTarget(400, 45_000, 1_800_000))
	require.Equal(t, 64, computeOpenTarget(2000, 0, 0))
	require.Equal(t, 80, computeOpenTarget(400, 180_000, 1_800_000))
	require.Equal(t, 400, computeOpenTarget(400, 1_800_000, 1_800_000))
}

// BenchmarkController measures the leader's own work, without Raft, encoding or the network.
func BenchmarkController(b *testing.B) {
	for _, size := range [][2]int{{400, 6000}, {400, 60_000}, {2000, 60_000}} {
		b.Run(fmt.Sprintf("servers=%d/partitions=%d", size[0], size[1]), func(b *testing.B) {
			start := time.Now()
			m := newModel(b, size[0], size[1])
			growthDuration := time.Since(start)
			b.Run("idleSecond", func(b *testing.B) {
				for b.Loop() {
					m.runSecond(b)
				}
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
				b.ReportMetric(growthDuration.Seconds(), "growth-s")
				b.ReportMetric(float64(m.state.GetCheckpoint().SizeVT())/(1<<20), "checkpoint-MiB")
			})
			b.Run("failover", func(b *testing.B) {
				for b.Loop() {
					m.failOver(m.state)
					m.runSecond(b)
				}
			})
		})
	}
}
