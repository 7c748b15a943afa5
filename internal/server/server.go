// Package server is the daemon that hosts replicas of partitions and handles requests for them.
//
// A read runs on the event loop. A mutation is proposed from there and answered by the goroutine
// that applies it. Only what must wait (a transaction, a lock, a registration) gets a goroutine of its own.
package server

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/daemon/node"
	"github.com/mulberry-render-works/rangefs/internal/daemon/resources"
	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/server/agent"
	"github.com/mulberry-render-works/rangefs/internal/server/ratelimit"
	"github.com/mulberry-render-works/rangefs/internal/telemetry"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// waitTimeout bounds how long a request waits for locks and other partitions.
	waitTimeout = 700 * time.Millisecond
	// maxWaitingRequests bounds the requests that have a goroutine, for clients and for peers separately:
	// the requests of clients wait for those of peers.
	maxWaitingRequests = 16384
)

// Config configures a server.
type Config struct {
	node.Config
	// Zone and Host are the failure domains of the server.
	Zone, Host string
	// SpreadDirectories places every new directory by load alone, which evens out the servers slightly better.
	// It is off because a path then crosses twice as many partitions, and fails with any of them. Turn it on if
	// the busiest server limits a cluster of small file systems. See journal/directory-placement.md.
	SpreadDirectories bool
	// SpreadsAllReads makes every leader pass reads to its followers at any load, which costs CPU. It is for tests of follower
	// reads. See journal/follower-reads.md.
	SpreadsAllReads bool
	// MemoryLimit is the size, in bytes, below which the server keeps its memory by refusing growth. Zero for none.
	MemoryLimit uint64
	// GetMemoryUsage measures what counts toward MemoryLimit. The default is the resident set of the process.
	GetMemoryUsage func() (uint64, error)
	// GetPageBytes returns the part of that which the pages of trees take, in use and free. It is nil if the process has the
	// trees of other servers too. The old pages that cuts and checkpoints keep are then not known.
	GetPageBytes func() (usedBytes, freeBytes int64)
}

// Run runs a server until ctx ends.
func Run(ctx context.Context, environment node.Environment, config Config) error {
	if config.GetMemoryUsage == nil {
		config.GetMemoryUsage = resources.GetResidentBytes
	}
	return node.Run(ctx, environment, config.Config, rpc.RoleServer, func(ctx context.Context, process *node.Node) error {
		s := newServer(process, config)
		err := s.serve(ctx)
		return cmp.Or(err, s.agent.RecordShutdown())
	})
}

type server struct {
	config           Config
	node             *node.Node
	clock            clock.Clock
	host             *multiraft.Host
	agent            *agent.Agent
	caller           *router.Caller
	tasks            taskGroup
	cuts             cutTable
	snapshots        snapshotCache
	memory           memoryLedger
	spreadingPlanner spreadingPlanner
	paths            *edge.PathCache
	// forwardingPool keeps forwarded requests of clients off the connections that carry transactions.
	forwardingPool *rpc.Pool
	forwardedCount atomic.Int64
	// These count the requests to which the rule of their host has applied.
	blockedCount, delayedCount, rejectedCount atomic.Uint64

	clientWaiters, peerWaiters      atomic.Int64
	admission                       *admission
	scheduler                       *scheduler
	limits                          *ratelimit.Table
	recorder                        *telemetry.Recorder
	exchanges                       pool[exchange]
	proposalSets, batchProposalSets pool[proposalSet]
	valueBuffers                    pool[[]byte]
	appliers                        pool[applier]

	mutex       sync.Mutex
	fileSystems map[uint64]*fileSystem
	// leaders are the replicas that serve, for the maintenance loop.
	leaders map[*replica]struct{}
}

// applier holds the buffers for applying one entry and answering its commands.
type applier struct {
	partition.EntryApplier
	outcomes []partition.Outcome
}

func newServer(process *node.Node, config Config) *server {
	s := &server{
		config: config, node: process, clock: process.Clock,
		caller:      router.NewCaller(process.Pool, process.Clock),
		admission:   newAdmission(config.MemoryLimit),
		paths:       newPathCache(config.MemoryLimit),
		recorder:    telemetry.NewRecorder(),
		fileSystems: map[uint64]*fileSystem{},
		leaders:     map[*replica]struct{}{},
	}
	s.memory.holders, s.memory.shortened = map[*replica]struct{}{}, map[*replica]struct{}{}
	s.snapshots.views, s.snapshots.builds = map[snapshotKey]*snapshotView{}, make(chan *snapshotView, maxQueuedViews)
	s.scheduler = newScheduler(process.Transport, int(s.admission.fairWaiterCount))
	s.limits = ratelimit.New(ratelimit.Config{Clock: s.clock, MaxWaitingCount: int(s.admission.fairWaiterCount), Spawn: s.tasks.spawn})
	s.host = process.NewHost(s.newReplica)
	s.agent = agent.New(agent.Config{Node: process, Host: s.host, Partitions: s, Limits: s.limits, Zone: config.Zone, HostName: config.Host})
	return s
}

func (s *server) serve(ctx context.Context) error {
	s.forwardingPool = s.node.Transport.NewPool(rpc.PoolConfig{})
	defer s.forwardingPool.Close()
	s.tasks.start(ctx)
	defer func() {
		s.tasks.cancel()
		// Closing the host fails the proposals that tasks wait for.
		s.host.Close()
		s.tasks.wait()
		s.cuts.expire(math.MaxInt64)
		s.snapshots.evict(func(*snapshotView) bool { return true })
	}()
	s.registerHandlers()
	s.checkMemory(s.clock.Now()) // The first snapshots arrive before the first maintenance.
	if err := s.host.Start(); err != nil {
		return err
	}
	defer s.publishTelemetry()()
	s.node.SetHandover(func(ctx context.Context) {
		s.host.HandOverLeaderships(ctx, func(ctx context.Context, group *multiraft.Group, replicaID uint64) error {
			return s.TransferLeadership(ctx, group.ID(), replicaID)
		})
	})
	s.tasks.spawn(s.runMaintenance)
	s.tasks.spawn(s.runViewBuilds)
	return s.agent.Run(ctx)
}

func (s *server) registerHandlers() {
	listener := s.node.Server
	listener.SetRetentionLimit(s.admission.maxRetainedBytes)
	listener.Handle(rpc.Method(pb.Method_METHOD_READ), rpc.AllRoles(), s.handleRead)
	listener.Handle(rpc.Method(pb.Method_METHOD_MUTATE), rpc.AllRoles(), s.handleMutation)
	listener.Handle(rpc.Method(pb.Method_METHOD_TRANSACTION), []rpc.Role{rpc.RoleServer}, s.handleTransaction)
	listener.Handle(rpc.Method(pb.Method_METHOD_GET_TERM), rpc.AllRoles(), s.handleTermProbe)
	administrators := []rpc.Role{rpc.RoleAdmin}
	listener.Handle(rpc.Method(pb.Method_METHOD_FREEZE), administrators, s.handleFreeze)
	rpc.HandleCall(listener, rpc.Method(pb.Method_METHOD_INSPECT_CUT), administrators, s.inspectCut)
	listener.HandleStream(rpc.StreamCut, administrators, s.sendCut)
	listener.HandleStream(rpc.StreamExport, administrators, s.sendExport)
	listener.Handle(rpc.Method(pb.Method_METHOD_LOAD), administrators, s.handleLoad)
	listener.Handle(rpc.Method(pb.Method_METHOD_FORWARD_READ), rpc.AllRoles(), s.newForwardingHandler(pb.Method_METHOD_READ))
	listener.Handle(rpc.Method(pb.Method_METHOD_FORWARD_MUTATE), rpc.AllRoles(), s.newForwardingHandler(pb.Method_METHOD_MUTATE))
	listener.Handle(rpc.Method(pb.Method_METHOD_FORWARD_TRANSACTION), []rpc.Role{rpc.RoleServer}, s.newForwardingHandler(pb.Method_METHOD_TRANSACTION))
	resources.Register(s.node, s.host, s.recorder.GetRequestCount)
}

// getReplica returns the loaded replica of a partition, or nil.
func (s *server) getReplica(partitionID uint64) *replica {
	group := s.host.GetGroup(partitionID)
	if group == nil {
		return nil
	}
	loaded, _ := group.StateMachine().(*replica)
	return loaded
}
