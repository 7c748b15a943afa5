// Package agent is the control plane of a server. It registers with the managers, reports the
// server's replicas, executes the managers' instructions, and keeps the routes that the server
// needs. Nothing on the data path waits for it: with every manager down it keeps what it has.
package agent

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/daemon/node"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/server/ratelimit"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// Partitions is the server's side of the agent.
type Partitions interface {
	// GetReport returns a new report of the local replica, or nil if it is not loaded.
	GetReport(partitionID uint64) *pb.PartitionReport
	// GetRequestCount returns the RequestCount of that report. On a follower it counts the reads that it has answered.
	GetRequestCount(partitionID uint64) uint64
	// GetAssignment returns the assignment that the local replica has applied, or nil.
	GetAssignment(partitionID uint64) *pb.PartitionAssignment
	// RefuseRequests makes the local replica take no further request, if its id is at most replicaID.
	RefuseRequests(partitionID, replicaID uint64)
	// Assign commits assignment in a partition that this server leads.
	Assign(ctx context.Context, partitionID uint64, assignment *pb.PartitionAssignment) error
	// TransferLeadership revokes the partition's leases and passes its leadership to replicaID.
	TransferLeadership(ctx context.Context, partitionID, replicaID uint64) error
}

// Config configures an Agent.
type Config struct {
	Node       *node.Node
	Host       *multiraft.Host
	Partitions Partitions
	// Limits may be nil.
	Limits *ratelimit.Table
	// Zone and HostName are the failure domains of the server.
	Zone, HostName string
}

// Agent is safe for concurrent use.
type Agent struct {
	Config
	// wakeup has a value if one of the three flags may be set.
	wakeup                                         chan struct{}
	isNotified, hasUpdateRequest, hasUrgentRequest atomic.Bool
	// refreshes holds the file systems whose route is to be fetched.
	refreshes chan *FileSystem
	tasks     sync.WaitGroup
	// term and addressVersion are the highest that the managers have stated.
	term, addressVersion atomic.Uint64
	memoryState          atomic.Int32
	memoryUsage          atomic.Uint64
	memoryReport         atomic.Pointer[pb.MemoryReport]
	// managerContactTime is the time.Duration at which the last accepted heartbeat was sent, or 0.
	managerContactTime atomic.Int64
	managersHash       atomic.Uint32
	catalog            atomic.Pointer[pb.ClusterCatalog]
	// syncedCatalogVersion is that of the last catalog which is durable.
	syncedCatalogVersion atomic.Uint64
	// delays is nil until the first window has ended.
	delays atomic.Pointer[delayReport]
	// saveRequests has a value if unsavedKeys may have an element.
	saveRequests chan struct{}
	// loadError is the result of loadState, which Run returns.
	loadError   error
	fenceKeeper fenceKeeper
	// client is set by Run, and used only by its goroutines.
	client *admin.Client

	mutex       sync.Mutex
	fileSystems map[uint64]*FileSystem
	running     map[instructionKey]struct{}
	// movedStores holds the current address of each store that has changed it, by store id.
	movedStores map[uint64]*pb.GroupMember
	// unsavedKeys holds the metadata keys whose values have changed.
	unsavedKeys map[string]struct{}
	// completedDeletions have not been reported yet.
	completedDeletions []*pb.ReplicaDeletion
}

// New returns an agent that serves METHOD_GET_ROUTE and does nothing else until Run.
func New(config Config) *Agent {
	a := &Agent{Config: config, wakeup: make(chan struct{}, 1), refreshes: make(chan *FileSystem, maxQueuedRefreshes),
		fileSystems: map[uint64]*FileSystem{}, running: map[instructionKey]struct{}{},
		saveRequests: make(chan struct{}, 1), movedStores: map[uint64]*pb.GroupMember{}, unsavedKeys: map[string]struct{}{}}
	a.loadError = cmp.Or(a.loadState(), a.fenceKeeper.loadFences(a))
	rpc.HandleCall(a.Node.Server, rpc.Method(pb.Method_METHOD_GET_ROUTE), rpc.AllRoles(), a.getRoute)
	managers := []rpc.Role{rpc.RoleManager}
	rpc.HandleCall(a.Node.Server, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_RECOVER_REPLICA), managers, a.recoverReplica)
	rpc.HandleCall(a.Node.Server, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_GET_INVENTORY), managers, a.getInventory)
	rpc.HandleCall(a.Node.Server, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_STORE_TERM), managers, a.storeTerm)
	rpc.HandleCall(a.Node.Server, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_LIST_RECOVERED_GROUPS), []rpc.Role{rpc.RoleServer}, a.listRecoveredGroups)
	rpc.HandleCall(a.Node.Server, rpc.Method(pb.Method_METHOD_CHECK_MANAGER_CONTACT), []rpc.Role{rpc.RoleServer}, a.checkManagerContact)
	return a
}

// Run sends heartbeats until ctx ends; the host must have been started. It returns an error only if
// the server must not continue: it belongs to another cluster, its name is in use, or it was removed.
func (a *Agent) Run(ctx context.Context) error {
	if a.loadError != nil {
		return a.loadError
	}
	// A pool of its own keeps heartbeats from queuing behind transactions. A lost connection may
	// mean a failover, after which the new leader needs a report.
	pool := a.Node.Transport.NewPool(rpc.PoolConfig{OnPush: a.handlePush, OnDisconnect: func(string) { a.Notify() }})
	defer pool.Close()
	a.client = admin.New(pool, a.Node.Managers)
	defer a.tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a.tasks.Go(func() { a.runRefreshes(ctx) })
	a.tasks.Go(func() { a.runSaves(ctx) })
	a.tasks.Go(func() { a.runStallReports(ctx) })
	a.tasks.Go(func() { a.runDelayMeter(ctx) })
	a.tasks.Go(func() { a.fenceKeeper.runReviews(ctx) })
	a.tasks.Go(func() { a.runRecoveryChecks(ctx) })
	a.tasks.Go(func() { a.runIsolationChecks(ctx) })
	if err := a.runHeartbeats(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

// Notify makes the agent report a change of a partition's state or leader soon. It does not block,
// and is cheap enough to call for every request.
func (a *Agent) Notify() { a.setFlag(&a.isNotified) }

func (a *Agent) setFlag(flag *atomic.Bool) {
	if flag.Load() || flag.Swap(true) {
		return
	}
	select {
	case a.wakeup <- struct{}{}:
	default:
	}
}

func (a *Agent) handlePush(_ string, payload []byte) {
	var request pb.HeartbeatRequest
	if request.UnmarshalVT(payload) == nil && request.IsUrgent {
		a.setFlag(&a.hasUrgentRequest)
	} else {
		a.setFlag(&a.hasUpdateRequest)
	}
}
