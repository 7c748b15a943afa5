// Package manager is the daemon that holds the file systems, routes and servers of a cluster.
//
// The managers replicate the committed decisions (package state) in one Raft group. Their leader
// also has a controller: what the servers last reported, which is rebuilt after a failover, and a
// reconciler that compares both and commits the next decisions. An instruction for a server is a
// function of the committed state and the reports, computed when that server sends a heartbeat, so
// no instruction is stored or can be lost.
package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/daemon/node"
	"github.com/mulberry-render-works/rangefs/internal/daemon/resources"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// DefaultRepairDelay is long enough for a server to restart.
const DefaultRepairDelay = time.Minute

// GroupID is the id of the managers' Raft group. Partition ids count from 1 and never reach it.
const GroupID = 1 << 62

// Config configures a manager.
type Config struct {
	node.Config
	// RepairDelay is how long a server must be silent before its replicas are rebuilt elsewhere.
	// Zero selects DefaultRepairDelay.
	RepairDelay time.Duration
	// OverflowFactor is the multiple of the inode threshold at which the inodes of a partition's new files go to
	// other partitions. Zero selects DefaultOverflowFactor. A lower one makes the largest partitions about a third
	// smaller, and doubles the cost of their files. See journal/overflow-threshold.md.
	OverflowFactor uint64
	// DisableBalancing stops the moves of replicas and leaders that only even out the servers. It
	// gains a fixed layout, for a test or while a fault is investigated. It is off because a new or
	// restarted server then stays underused. See journal/placement-and-repair.md.
	DisableBalancing bool
	// RebuildFrom holds addresses of servers. If it is set, a manager with an empty state directory
	// takes over their cluster and rebuilds its state from them. It is off because the earlier managers
	// can never run again. Turn it on, for one manager, only after the
	// permanent loss of a majority of the managers. See journal/explicit-recovery.md.
	RebuildFrom []string
	// LostServers holds the names, addresses or store ids of servers whose disks are permanently lost. A rebuild does not
	// require their answers, and omits what only they know.
	LostServers []string
	// ObserveRoute, for tests, receives the route of a file system after each command that may have
	// changed it. It must not block.
	ObserveRoute func(fileSystemID uint64, table *route.Table)
}

type manager struct {
	config Config
	node   *node.Node
	host   *multiraft.Host
	client *admin.Client
	// wakeup has a value if the reconciler has work.
	wakeup chan struct{}
	// superseded has a value if a server has followed managers from a later rebuild.
	superseded chan struct{}
	// heartbeats is a semaphore for the goroutines that handle the servers' heartbeats.
	heartbeats   chan struct{}
	requestCount atomic.Uint64
	// isRebuilding is true while the state may still be the empty one from before a rebuild.
	isRebuilding   atomic.Bool
	openForwarding openForwarding

	// mutex guards the fields below and the controller. It is never held across a call that may run
	// the Raft group.
	mutex     sync.Mutex
	bootstrap *pb.ManagerBootstrap
	state     *state.State
	status    multiraft.Status
	// heartbeatSenders holds the servers that have contacted this manager, by store id. It is nil except during a rebuild.
	heartbeatSenders map[uint64]*pb.ServerRecord
	// serverSilences is the last ManagerHeartbeatResult.ServerSilenceNanoseconds.
	serverSilences map[uint64]int64
	// coldStartID is FileSystemInfo.ColdStartId, or zero.
	coldStartID uint64
	// controller is nil unless this manager is the serving leader.
	controller *controller
	// confirmationTime is when a request last passed a read barrier, or the term or the controller began.
	confirmationTime time.Duration
	// expiredController is the one that an interruption has ended, until the next exists.
	expiredController *controller
}

// Run runs a manager until ctx ends. It returns an error if the manager cannot continue.
func Run(ctx context.Context, environment node.Environment, config Config) error {
	if config.RepairDelay < 0 {
		return fmt.Errorf("the repair delay is %v; it must not be negative", config.RepairDelay)
	}
	config.RepairDelay = cmp.Or(config.RepairDelay, DefaultRepairDelay)
	return node.Run(ctx, environment, config.Config, rpc.RoleManager, func(ctx context.Context, n *node.Node) error {
		err := serveNode(ctx, n, config)
		if ctx.Err() != nil {
			return nil
		}
		return err
	})
}

func serveNode(ctx context.Context, n *node.Node, config Config) error {
	if err := state.ValidateLabels(n.Name); err != nil {
		return fmt.Errorf("manager name: %w", err)
	}
	if _, isSuperseded := n.Store.GetMetadata(supersededKey); isSuperseded {
		return errSuperseded
	}
	m := &manager{config: config, node: n, state: state.New(), superseded: make(chan struct{}, 1),
		wakeup: make(chan struct{}, 1), heartbeats: make(chan struct{}, maxConcurrentHeartbeats)}
	m.client = admin.New(n.Pool, m.listConfiguredManagers())
	m.host = n.NewHost(func(*multiraft.Group, *pb.GroupDescriptor) multiraft.StateMachine { return m.newStateMachine() })
	defer m.host.Close()
	n.SetDaemonList(m.listDaemons)
	n.SetWitnessObserver(m.observeWitnessQuery)
	if err := m.loadBootstrap(); err != nil {
		return err
	}
	resources.Register(n, m.host, m.requestCount.Load)
	tasks, ctx := errgroup.WithContext(ctx)
	m.isRebuilding.Store(len(config.RebuildFrom) > 0 || m.bootstrap.GetIsRebuild())
	m.registerHandlers(ctx)
	defer m.waitForHeartbeats()
	if err := m.host.Start(); err != nil {
		return err
	}
	if err := m.joinCluster(ctx); err != nil {
		return err
	}
	if err := m.finishRebuild(ctx); err != nil {
		return err
	}
	m.isRebuilding.Store(false)
	n.SetHandover(func(ctx context.Context) {
		m.host.HandOverLeaderships(ctx, func(ctx context.Context, group *multiraft.Group, replicaID uint64) error {
			return group.TransferLeadership(ctx, replicaID, nil)
		})
	})
	tasks.Go(func() error { return m.runReconciler(ctx) })
	tasks.Go(func() error { return m.runMembership(ctx) })
	tasks.Go(func() error { return m.runAddressDiscovery(ctx) })
	tasks.Go(func() error { return m.runGenerationChecks(ctx) })
	tasks.Go(func() error { return m.waitUntilSuperseded(ctx) })
	tasks.Go(func() error { return m.sendHeartbeats(ctx) })
	tasks.Go(func() error { return m.serveMonitor(ctx) })
	return tasks.Wait()
}

// getAddress returns the advertised address.
func (m *manager) getAddress() string { return m.node.AdvertiseAddress }

func (m *manager) listConfiguredManagers() []string {
	if len(m.node.Managers) == 0 {
		return []string{m.getAddress()}
	}
	return m.node.Managers
}

func (m *manager) wakeReconciler() {
	select {
	case m.wakeup <- struct{}{}:
	default:
	}
}

// errNotLeader is answered with MANAGER_CODE_NOT_LEADER.
var errNotLeader = errors.New("no manager is known to lead")

// withController calls use with the mutex held, if this manager leads.
func (m *manager) withController(use func(c *controller) error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.expireController()
	switch {
	case m.controller != nil:
		return use(m.controller)
	case m.status.IsLeader:
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "the managers' new leader is still starting")
	default:
		return errNotLeader
	}
}
