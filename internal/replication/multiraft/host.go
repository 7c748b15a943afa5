package multiraft

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/time/rate"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// Config configures a Host. Zero rates select the defaults.
type Config struct {
	Store     *store.Store
	Transport *rpc.Transport
	Server    *rpc.Server
	Clock     clock.Clock
	Logger    *slog.Logger
	// NewStateMachine returns the empty state of a replica. Calls for different groups run concurrently.
	NewStateMachine func(group *Group, descriptor *pb.GroupDescriptor) StateMachine
	// GetClusterVersion returns a lower bound of the cluster version. It is called for each read.
	GetClusterVersion func() schema.Version
	// AwaitsMembershipConfirmation starts each stored replica in the state of Group.MayBeDiscarded, and makes the
	// catch-up after a reboot await SetRecordedReplicas.
	AwaitsMembershipConfirmation bool
	// AppliesPromptly makes followers accept each commit index, so that their logs store it with the next entry.
	AppliesPromptly bool
	// QueryWitness, unless nil, is called for a peer that closed a connection without a heartbeat, as it does if it
	// knows that this store's disk is old. It may block until ctx ends.
	QueryWitness func(ctx context.Context, peer *rpc.Peer)
	// ObserveApply, unless nil, runs after each StateMachine.Apply that was not refused. Tests compare replicas with it.
	ObserveApply func(groupID uint64, batch *Batch, stateMachine StateMachine)
	// SnapshotBytesPerSecond limits the sum of all outgoing snapshots.
	SnapshotBytesPerSecond int
	// CheckpointBytesPerSecond limits the writing of checkpoints.
	CheckpointBytesPerSecond int
}

const (
	defaultSnapshotBytesPerSecond   = 200 << 20
	defaultCheckpointBytesPerSecond = 200 << 20
)

// Host runs the Raft replicas of one store. Its methods are safe for concurrent use.
type Host struct {
	// recordedReplicas holds the argument of SetRecordedReplicas by group id. It is nil while that call is awaited.
	recordedReplicas atomic.Pointer[map[uint64]*pb.RecordedReplica]
	// waivedStoreIDs holds the argument of WaiveAnswers, or is nil. EndCatchUp sets isDiskCurrent.
	waivedStoreIDs atomic.Pointer[[]uint64]
	isDiskCurrent  atomic.Bool
	// acceptsUnwitnessedAnswers is set by AcceptUnwitnessedAnswers.
	acceptsUnwitnessedAnswers atomic.Bool

	config     Config
	store      *store.Store
	storeID    uint64
	runID      uint64
	clock      clock.Clock
	createdAt  time.Time
	logger     *slog.Logger
	raftLogger raft.Logger

	ctx           context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	closeOnce     sync.Once
	loaded        chan struct{}
	diskFullUntil atomic.Int64
	// replicaLock serializes the creation and deletion of replicas, which wait for the disk.
	replicaLock chan struct{}

	groupsMutex sync.RWMutex
	groups      map[uint64]*Group

	// mutex guards the fields below and peer.groups. It is taken before a group's or a peer's mutex.
	mutex        sync.Mutex
	peers        map[uint64]*peer
	addresses    map[uint64]string
	activeGroups map[*Group]struct{}
	fences       peerFences

	workers      workerPool
	groupBatches sync.Pool
	// completions collects the groups whose writes one sync has made durable. Only the store's
	// completion goroutine uses it.
	completions groupBatch

	livenessSignal                                               chan struct{}
	isDiskSlow, isDiskDown                                       atomic.Bool
	isMemoryLow, isMemoryExhausted, isMemoryCritical, isStopping atomic.Bool
	snapshotMemory                                               snapshotMemory
	// exhaustedPeers holds the store ids of the live peers that are out of memory, or is nil.
	exhaustedPeers atomic.Pointer[[]uint64]
	// These are the same for those that have called SetMemoryCritical and SetMemoryLow.
	criticalPeers, lowMemoryPeers atomic.Pointer[[]uint64]
	isDiskStalled                 atomic.Bool
	// slowSyncDuration is the time.Duration of the longest recent slow sync, up to downDiskThreshold, or zero.
	slowSyncDuration atomic.Int64
	// isLogFull is true while new entries wait for the checkpoint that is being written.
	isLogFull, isWritingCheckpoint atomic.Bool
	isCheckpointStalled            atomic.Bool
	// isScanScheduled is true while a timer will call scanConfirmations.
	isScanScheduled atomic.Bool
	scanTimer       cycleTimer
	syncPacer       syncPacer
	hedges          hedgeQueue

	snapshotJobs    chan snapshotJob
	receiveSlots    chan struct{}
	readSlots       chan struct{}
	snapshotLimiter *rate.Limiter

	counters counters
}

type counters struct {
	leaders                                                   atomic.Int64
	campaigns, elections                                      atomic.Uint64
	messagesSent, messagesReceived, messagesRejected, flushes atomic.Uint64
	entriesProposed, commandsProposed, hedges                 atomic.Uint64
	readConfirmations, readIndexRounds                        atomic.Uint64
	snapshotsSent, snapshotsReceived, checkpoints             atomic.Uint64
}

// NewHost returns a Host that does nothing until Start.
func NewHost(config Config) *Host {
	h := &Host{
		config:          config,
		store:           config.Store,
		storeID:         config.Store.StoreID(),
		runID:           rand.Uint64() | 1,
		createdAt:       time.Now(),
		clock:           config.Clock,
		logger:          cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		loaded:          make(chan struct{}),
		replicaLock:     make(chan struct{}, 1),
		groups:          map[uint64]*Group{},
		peers:           map[uint64]*peer{},
		addresses:       map[uint64]string{},
		activeGroups:    map[*Group]struct{}{},
		livenessSignal:  make(chan struct{}, 1),
		snapshotJobs:    make(chan snapshotJob, maxQueuedSnapshots),
		receiveSlots:    make(chan struct{}, maxIncomingSnapshots),
		readSlots:       make(chan struct{}, maxConcurrentReads),
		snapshotLimiter: newByteLimiter(cmp.Or(config.SnapshotBytesPerSecond, defaultSnapshotBytesPerSecond)),
	}
	if h.clock == nil {
		h.clock = clock.System{}
	}
	if !config.AwaitsMembershipConfirmation {
		h.SetRecordedReplicas(nil)
	}
	h.SetAvailableMemory(math.MaxInt64, 0)
	h.raftLogger = newRaftLogger(h.logger)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.workers.signals = make(chan struct{}, min(max(runtime.GOMAXPROCS(0), 4), 16))
	h.groupBatches.New = func() any { return &groupBatch{} }
	h.completions.isInline = true
	h.scanTimer.initialize(config.Transport, h.scanConfirmations)
	h.syncPacer.initialize(h)
	h.hedges.host = h
	h.hedges.timer.initialize(config.Transport, h.hedges.scanHedges)
	h.replicaLock <- struct{}{} // Released by Start.
	return h
}

// Start registers the stream handlers and begins to load the stored replicas. It does not wait for
// them: GetGroup finds each at once, and each serves as soon as it alone has loaded.
func (h *Host) Start() error {
	if h.ctx.Err() != nil {
		return ErrClosed
	}
	if err := h.store.Err(); err != nil {
		return err
	}
	h.store.SetCompletionHook(h.finishCompletions)
	h.store.SetSyncGate(h.syncPacer.holdSync)
	h.startLoading()
	<-h.replicaLock
	for range cap(h.workers.signals) {
		h.startGoroutine(h.runWorker)
	}
	for range maxOutgoingSnapshots {
		h.startGoroutine(h.runSnapshotSender)
	}
	h.startGoroutine(h.runCheckpointer)
	h.startGoroutine(h.runLiveness)
	h.handleStream(rpc.StreamRaft, h.acceptStream)
	h.handleStream(rpc.StreamSnapshot, h.acceptSnapshot)
	return nil
}

// WaitLoaded waits until every replica that Start found has loaded or failed.
func (h *Host) WaitLoaded(ctx context.Context) error {
	select {
	case <-h.loaded:
		return nil
	case <-h.ctx.Done():
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close fails all pending requests, closes the state machines and stops every goroutine. It leaves
// the store and the server open.
func (h *Host) Close() {
	h.closeOnce.Do(func() {
		h.store.SetSyncGate(nil)
		h.mutex.Lock()
		h.cancel()
		h.mutex.Unlock()
		h.goroutines.Wait()
		h.closeWorkers()
		for _, g := range h.Groups() {
			g.close()
		}
	})
}

// registerGoroutine makes Close wait for goroutines.Done. It returns false if Close has begun.
func (h *Host) registerGoroutine() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.ctx.Err() != nil {
		return false
	}
	h.goroutines.Add(1)
	return true
}

func (h *Host) startGoroutine(run func()) {
	if h.registerGoroutine() {
		go func() {
			defer h.goroutines.Done()
			run()
		}()
	}
}

func (h *Host) handleStream(kind rpc.StreamKind, handler func(*rpc.Stream)) {
	h.config.Server.HandleStream(kind, rpc.DaemonRoles(), func(stream *rpc.Stream) {
		if !h.registerGoroutine() {
			return
		}
		defer h.goroutines.Done()
		defer h.closeOnShutdown(stream)()
		if err := h.checkRemoteStore(stream.Peer()); err != nil {
			h.logger.Debug("refusing stream", "error", err)
			return
		}
		handler(stream)
	})
}

// closeOnShutdown closes stream when the host closes, or when the result is called.
func (h *Host) closeOnShutdown(stream *rpc.Stream) (closeNow func()) {
	stop := context.AfterFunc(h.ctx, func() { _ = stream.Close() })
	return func() {
		stop()
		_ = stream.Close()
	}
}

// GetGroup returns the local replica of a group, which may still be loading, or nil.
func (h *Host) GetGroup(groupID uint64) *Group {
	h.groupsMutex.RLock()
	defer h.groupsMutex.RUnlock()
	return h.groups[groupID]
}

// Groups returns the local replicas in no particular order.
func (h *Host) Groups() []*Group {
	h.groupsMutex.RLock()
	defer h.groupsMutex.RUnlock()
	return slices.AppendSeq(make([]*Group, 0, len(h.groups)), maps.Values(h.groups))
}

// Statistics returns the current gauges and counters.
func (h *Host) Statistics() Statistics {
	c := &h.counters
	statistics := Statistics{
		LeaderCount:       int(c.leaders.Load()),
		Campaigns:         c.campaigns.Load(),
		Elections:         c.elections.Load(),
		MessagesSent:      c.messagesSent.Load(),
		MessagesReceived:  c.messagesReceived.Load(),
		MessagesRejected:  c.messagesRejected.Load(),
		Flushes:           c.flushes.Load(),
		EntriesProposed:   c.entriesProposed.Load(),
		CommandsProposed:  c.commandsProposed.Load(),
		Hedges:            c.hedges.Load(),
		ReadConfirmations: c.readConfirmations.Load(),
		ReadIndexRounds:   c.readIndexRounds.Load(),
		SnapshotsSent:     c.snapshotsSent.Load(),
		SnapshotsReceived: c.snapshotsReceived.Load(),
		Checkpoints:       c.checkpoints.Load(),
	}
	h.groupsMutex.RLock()
	statistics.GroupCount = len(h.groups)
	for _, g := range h.groups {
		if g.hasFailed.Load() {
			statistics.FailedGroupCount++
		}
	}
	h.groupsMutex.RUnlock()
	h.mutex.Lock()
	statistics.ActiveGroupCount = len(h.activeGroups)
	h.mutex.Unlock()
	return statistics
}
