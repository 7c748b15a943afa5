package multiraft

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/transport/batching"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc/memorynetwork"
)

const testGroupID = 1

// counterState is the replicated state of the tests: the number of applied commands, and their checksum.
type counterState struct{ Count, Checksum uint64 }

type counterSnapshot struct {
	state       counterState
	paddingSize int
}

func (s counterSnapshot) WriteTo(w io.Writer) (int64, error) {
	data, _ := binary.Append(nil, binary.LittleEndian, s.state)
	count, err := w.Write(append(data, make([]byte, s.paddingSize)...))
	return int64(count), err
}

func (counterSnapshot) Release() {}

type counterMachine struct {
	node    *testNode
	groupID uint64
	mutex   sync.Mutex
	state   counterState
}

func (m *counterMachine) Apply(batch *Batch) {
	if m.node.refusesCommands.Load() && len(batch.Commands) > 0 {
		batch.Refusal = errors.ErrUnsupported
		return
	}
	if delay := m.node.applyDelay.Load(); delay > 0 && len(batch.Commands) > 0 {
		time.Sleep(time.Duration(delay))
	}
	for i, command := range batch.Commands {
		m.mutex.Lock()
		m.state = counterState{m.state.Count + 1, uint64(crc32.Update(uint32(m.state.Checksum), crc32.IEEETable, command))}
		m.mutex.Unlock()
		if batch.Proposals != nil {
			batch.Proposals[i].(*testProposal).finish(m.state.Count, nil)
		}
	}
	if c := m.node.cluster; c != nil && c.uncheckedGroupID.Load() != m.groupID {
		c.checkAgreement(m.groupID, batch.Index, m.state)
	}
}

func (m *counterMachine) getState() counterState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *counterMachine) Snapshot() Snapshot {
	return counterSnapshot{m.state, int(m.node.snapshotPadding.Load())}
}

func (m *counterMachine) Restore(r io.Reader) error {
	var state counterState
	if err := binary.Read(r, binary.LittleEndian, &state); err != nil {
		return err
	}
	m.mutex.Lock()
	m.state = state
	m.mutex.Unlock()
	_, err := io.Copy(io.Discard, r)
	return err
}

func (m *counterMachine) ObserveStatus(Status) {}
func (m *counterMachine) Close()               {}

func getState(g *Group) counterState {
	if m, isLoaded := g.StateMachine().(*counterMachine); isLoaded {
		return m.getState()
	}
	return counterState{}
}

type testProposal struct {
	command []byte
	finish  func(count uint64, err error)
}

func (p *testProposal) Command() []byte { return p.command }
func (p *testProposal) Fail(err error)  { p.finish(0, err) }

// pausableClock stands still during a pause, which stops the ticks as a stopped process would, and
// then jumps to the true time.
type pausableClock struct {
	clock.Virtual
	pausedAt atomic.Int64
}

func (c *pausableClock) Now() time.Duration {
	if at := c.pausedAt.Load(); at != 0 {
		return time.Duration(at)
	}
	return c.Virtual.Now()
}

type testNode struct {
	cluster *testCluster
	name    string
	address string
	disk    *memorydisk.Disk
	clock   pausableClock
	storeID uint64
	// mayHaveOldDisk makes the replicas catch up after a start without a counter.
	mayHaveOldDisk bool
	batching       rpc.BatchingConfig

	store     *store.Store
	transport *rpc.Transport
	server    *rpc.Server
	host      atomic.Pointer[Host]

	applyDelay, snapshotPadding atomic.Int64
	refusesCommands             atomic.Bool
}

// open starts the node on any network and disk.
func (n *testNode) open(t testing.TB, network rpc.Network, fileSystem disk.FileSystem, directory string, tuning store.Tuning, config Config) {
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("RANGEFS_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", n.name)
	}
	var err error
	n.store, err = store.Open(store.Config{FileSystem: fileSystem, Directory: directory, Role: "server", Logger: logger, Tuning: tuning,
		AwaitsWitnesses: n.mayHaveOldDisk})
	require.NoError(t, err)
	n.store.MarkVerified()
	n.storeID = n.store.StoreID()
	n.transport = rpc.NewTransport(rpc.TransportConfig{Network: network, Logger: logger, Batching: n.batching,
		Local: rpc.Peer{Role: rpc.RoleServer, StoreID: n.storeID, StartSequence: n.store.StartSequence()}})
	n.server, err = n.transport.Listen(n.address, true)
	require.NoError(t, err)
	n.address = n.server.Address()
	n.transport.UpdateLocal(func(local *rpc.Peer) { local.Address = n.address })
	config.Store, config.Transport, config.Server, config.Logger = n.store, n.transport, n.server, logger
	config.NewStateMachine = func(g *Group, _ *pb.GroupDescriptor) StateMachine { return &counterMachine{node: n, groupID: g.ID()} }
	if config.GetClusterVersion == nil {
		config.GetClusterVersion = func() schema.Version { return schema.CurrentVersion }
	}
	host := NewHost(config)
	require.NoError(t, host.Start())
	n.server.Start()
	n.host.Store(host)
}

func (n *testNode) start() {
	c := n.cluster
	config := c.config
	config.Clock = &n.clock
	n.open(c.t, c.network.Host(n.name), n.disk, "/data", c.tuning, config)
}

func (n *testNode) close() {
	if host := n.host.Swap(nil); host != nil {
		host.Close()
		_ = n.server.Close()
		_ = n.store.Close()
	}
}

// crash simulates a power loss, except that the node's connections are reset.
func (n *testNode) crash() {
	n.cluster.network.Crash(n.name)
	n.disk = n.disk.Crash()
	n.clock.pausedAt.Store(0)
	n.close()
}

func (n *testNode) pause() {
	n.cluster.network.Pause(n.name)
	n.clock.pausedAt.Store(int64(n.clock.Now()))
}

func (n *testNode) resume() {
	n.clock.pausedAt.Store(0)
	n.cluster.network.Resume(n.name)
}

func (n *testNode) getGroup(groupID uint64) *Group {
	if host := n.host.Load(); host != nil {
		return host.GetGroup(groupID)
	}
	return nil
}

func (n *testNode) group() *Group { return n.getGroup(testGroupID) }

func (n *testNode) getStatistics() Statistics { return n.host.Load().Statistics() }

func (n *testNode) describe(replicaID uint64) *pb.GroupMember {
	return &pb.GroupMember{ReplicaId: replicaID, StoreId: n.storeID, Address: n.address}
}

func describeGroup(groupID uint64, nodes ...*testNode) *pb.GroupDescriptor {
	descriptor := &pb.GroupDescriptor{GroupId: groupID, ConfigurationVersion: 1}
	for i, n := range nodes {
		descriptor.Members = append(descriptor.Members, n.describe(uint64(i+1)))
	}
	return descriptor
}

type testCluster struct {
	t       *testing.T
	network *memorynetwork.Network
	nodes   []*testNode
	config  Config
	tuning  store.Tuning

	// uncheckedGroupID is the id of a group whose replicas may diverge.
	uncheckedGroupID atomic.Uint64
	commandCount     atomic.Uint64
	mutex            sync.Mutex
	// states holds the first state that any replica reached at each group id and log index.
	states map[[2]uint64]counterState
}

// runCluster runs test in a bubble. Each option may change the cluster before its nodes start.
func runCluster(t *testing.T, nodeCount int, test func(t *testing.T, c *testCluster), options ...func(*testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: memorynetwork.New(1), states: map[[2]uint64]counterState{}}
		c.network.SetDelay(100*time.Microsecond, 300*time.Microsecond)
		for i := range nodeCount {
			name := fmt.Sprintf("node%d", i)
			n := &testNode{cluster: c, name: name, address: name + ":7000", disk: memorydisk.New(uint64(i))}
			n.disk.SetSyncLatency(time.Millisecond)
			c.nodes = append(c.nodes, n)
		}
		for _, option := range options {
			option(c)
		}
		defer func() {
			for _, n := range c.nodes {
				n.crash()
			}
		}()
		for _, n := range c.nodes {
			n.start()
		}
		test(t, c)
	})
}

func getVersion2() schema.Version { return schema.Version2 }

func useVersion2(c *testCluster) { c.config.GetClusterVersion = getVersion2 }

// useBatching makes the nodes behave as under load from many clients.
func useBatching(c *testCluster) {
	for _, n := range c.nodes {
		n.batching.PolicyWithoutLoop = batching.Policy{SyncInterval: 1250 * time.Microsecond, UsesSpareFollowers: true}
	}
}

func checkpointOften(c *testCluster) {
	c.tuning = store.Tuning{SegmentBytes: 64 << 10, CheckpointLogBytes: 4 << 10, MaxLiveLogBytes: 256 << 10}
}

func (c *testCluster) checkAgreement(groupID, index uint64, state counterState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := [2]uint64{groupID, index}
	if expected, exists := c.states[key]; exists && expected != state {
		c.t.Errorf("group %d at index %d has state %v on one replica and %v on another", groupID, index, expected, state)
	}
	c.states[key] = state
}

// createGroups creates groups 1 to groupCount, and waits until they serve. nodes[0] leads them.
func (c *testCluster) createGroups(groupCount int, nodes ...*testNode) {
	var descriptors []*pb.GroupDescriptor
	for id := range groupCount {
		descriptors = append(descriptors, describeGroup(uint64(id+1), nodes...))
	}
	for _, n := range nodes {
		require.NoError(c.t, n.host.Load().CreateGroups(descriptors))
	}
	for _, descriptor := range descriptors {
		require.Same(c.t, nodes[0], c.waitForLeaderOf(descriptor.GroupId, nodes...))
	}
}

// waitUntil returns the virtual time that condition took to become true.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	start := time.Now()
	for !condition() {
		require.Less(c.t, time.Since(start), 30*time.Second, "timeout while waiting until %s", description)
		time.Sleep(2 * time.Millisecond)
	}
	return time.Since(start)
}

func (c *testCluster) waitForLeaderOf(groupID uint64, candidates ...*testNode) (leader *testNode) {
	c.t.Helper()
	c.waitUntil("a leader serves", func() bool {
		for _, n := range candidates {
			if g := n.getGroup(groupID); g != nil && g.Status().IsServing {
				leader = n
			}
		}
		return leader != nil
	})
	return leader
}

func (c *testCluster) waitForLeader(candidates ...*testNode) *testNode {
	c.t.Helper()
	return c.waitForLeaderOf(testGroupID, candidates...)
}

func (c *testCluster) waitForCount(count uint64, nodes ...*testNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.waitUntil(fmt.Sprintf("%s has applied %d commands", n.name, count), func() bool { return getState(n.group()).Count == count })
	}
}

func (c *testCluster) waitForQuiescence(nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil("no group is active", func() bool {
		return sumStatistics(nodes, func(s Statistics) uint64 { return uint64(s.ActiveGroupCount) }) == 0
	})
}

func sumStatistics(nodes []*testNode, getField func(Statistics) uint64) (sum uint64) {
	for _, n := range nodes {
		sum += getField(n.getStatistics())
	}
	return sum
}

func countElections(nodes ...*testNode) uint64 {
	return sumStatistics(nodes, func(s Statistics) uint64 { return s.Elections })
}

func countMessages(nodes ...*testNode) uint64 {
	return sumStatistics(nodes, func(s Statistics) uint64 { return s.MessagesSent })
}

type proposalResult struct {
	count uint64
	err   error
}

// startProposal proposes a unique command of at least size bytes.
func (c *testCluster) startProposal(g *Group, size int) <-chan proposalResult {
	result := make(chan proposalResult, 1)
	var isFinished atomic.Bool
	g.Propose(&testProposal{binary.AppendUvarint(make([]byte, size), c.commandCount.Add(1)), func(count uint64, err error) {
		if isFinished.Swap(true) {
			c.t.Error("a proposal finished twice")
			return
		}
		result <- proposalResult{count, err}
	}})
	return result
}

// increment returns the counter's new value.
func (c *testCluster) increment(g *Group) (uint64, error) {
	select {
	case result := <-c.startProposal(g, 100):
		return result.count, result.err
	case <-time.After(time.Minute):
		c.t.Error("a proposal neither applied nor failed")
		return 0, context.DeadlineExceeded
	}
}

func (c *testCluster) mustIncrement(n *testNode, times int) (count uint64) {
	c.t.Helper()
	for range times {
		var err error
		count, err = c.increment(n.group())
		require.NoError(c.t, err)
	}
	return count
}

func readCount(g *Group) (uint64, error) {
	if err := g.WaitReadBarrier(context.Background()); err != nil {
		return 0, err
	}
	return getState(g).Count, nil
}

func (c *testCluster) changeMembers(leader *testNode, changeType ChangeType, member *pb.GroupMember) error {
	g := leader.group()
	return g.ChangeMembers(c.t.Context(), g.Status().Descriptor.ConfigurationVersion, MemberChange{Type: changeType, Member: member})
}

func (c *testCluster) addLearner(leader, n *testNode, replicaID uint64) {
	c.t.Helper()
	require.NoError(c.t, c.changeMembers(leader, AddLearner, n.describe(replicaID)))
	require.NoError(c.t, n.host.Load().JoinGroup(leader.group().Status().Descriptor))
}

func (c *testCluster) addVoter(leader, n *testNode, replicaID uint64) {
	c.t.Helper()
	c.addLearner(leader, n, replicaID)
	c.waitUntil("the learner is promoted", func() bool { return c.changeMembers(leader, PromoteLearner, n.describe(replicaID)) == nil })
}

func (n *testNode) createGroup(descriptor *pb.GroupDescriptor) error {
	return n.host.Load().CreateGroups([]*pb.GroupDescriptor{descriptor})
}
