package agent

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	maxQueuedRefreshes  = 1024
	maxRunningRefreshes = 16
	// refreshInterval is the least time between two fetches of one route.
	refreshInterval = 20 * time.Millisecond
	// A fetch asks the other servers if the managers have not answered within managerRouteTimeout.
	managerRouteTimeout = 200 * time.Millisecond
	peerRouteTimeout    = 200 * time.Millisecond
	// omittedRouteTimeout is for a route that needs several frames.
	omittedRouteTimeout = 10 * time.Second
	maxPeersAsked       = 4
	// assumedOpenCount is how many of the newest partitions are assumed open until a manager has answered.
	assumedOpenCount = 8
)

// OpenPartition is a partition that takes new inodes.
type OpenPartition struct {
	ID uint64
	// Load is in requests per second.
	Load float64
}

// FileSystem holds the route and the open partitions of one file system. They are kept up to date
// while the server has a replica of it.
type FileSystem struct {
	agent *Agent
	id    uint64
	// name is nil while the server has no replica.
	name  atomic.Pointer[string]
	route atomic.Pointer[route.Table]
	open  atomic.Pointer[[]OpenPartition]
	quota atomic.Pointer[Quota]
	// isRouteOmitted is true if the managers have a newer route that did not fit in their reply.
	isRouteOmitted atomic.Bool
	// openVersion belongs to the heartbeat loop.
	openVersion uint64
	burst       burstDetector

	// refreshed is closed when the queued fetch has ended; it is nil if none is queued. The agent's
	// mutex guards it and isFetching.
	refreshed  chan struct{}
	isFetching bool
}

// GetFileSystem returns the same handle for the same id, and never nil.
func (a *Agent) GetFileSystem(id uint64) *FileSystem {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	fileSystem := a.fileSystems[id]
	if fileSystem == nil {
		fileSystem = &FileSystem{agent: a, id: id}
		a.fileSystems[id] = fileSystem
	}
	return fileSystem
}

// GetRoute returns the latest known route, which is nil at first. It does not lock.
func (f *FileSystem) GetRoute() *route.Table { return f.route.Load() }

// GetOpenPartitions returns the open partitions, which the caller must not modify. It does not lock.
func (f *FileSystem) GetOpenPartitions() []OpenPartition {
	if open := f.open.Load(); open != nil {
		return *open
	}
	return nil
}

// RefreshRoute waits for a fetch of the route that starts after the call: from the managers, or
// else from other servers. Concurrent calls share one fetch. It reports no error; the route is
// then unchanged.
func (f *FileSystem) RefreshRoute(ctx context.Context) {
	select {
	case <-f.startRefresh():
	case <-ctx.Done():
	}
}

func (f *FileSystem) startRefresh() <-chan struct{} {
	f.agent.mutex.Lock()
	defer f.agent.mutex.Unlock()
	if f.refreshed != nil {
		return f.refreshed
	}
	refreshed := make(chan struct{})
	if f.isFetching {
		f.refreshed = refreshed
		return refreshed
	}
	select {
	case f.agent.refreshes <- f:
		f.refreshed, f.isFetching = refreshed, true
	default:
		close(refreshed)
	}
	return refreshed
}

func (a *Agent) runRefreshes(ctx context.Context) {
	var fetches errgroup.Group
	fetches.SetLimit(maxRunningRefreshes)
	for {
		select {
		case f := <-a.refreshes:
			fetches.Go(func() error { return f.runFetches(ctx) })
		case <-ctx.Done():
			_ = fetches.Wait() // they fail only with the error of ctx
			return
		}
	}
}

// runFetches fetches the route until no caller waits for it.
func (f *FileSystem) runFetches(ctx context.Context) error {
	for {
		f.agent.mutex.Lock()
		refreshed := f.refreshed
		f.refreshed, f.isFetching = nil, refreshed != nil
		f.agent.mutex.Unlock()
		if refreshed == nil {
			return nil
		}
		f.fetchRoute(ctx)
		close(refreshed)
		if err := clock.Sleep(ctx, refreshInterval); err != nil {
			return err
		}
	}
}

func (f *FileSystem) fetchRoute(ctx context.Context) {
	timeout := managerRouteTimeout
	if f.isRouteOmitted.Swap(false) {
		timeout = omittedRouteTimeout
	}
	managerContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if delta, err := f.agent.client.GetRoute(managerContext, f.id, f.GetRoute().Version()); err == nil {
		f.applyDelta(delta)
		return
	}
	var calls errgroup.Group
	for _, address := range f.choosePeers() {
		calls.Go(func() error { return f.fetchFromPeer(ctx, address) })
	}
	if err := calls.Wait(); err != nil {
		f.agent.Node.Logger.Debug("cannot fetch a route from another server", "file_system_id", f.id, "error", err)
	}
	var assumed []OpenPartition
	entries := f.GetRoute().Entries()
	for _, entry := range entries[max(0, len(entries)-assumedOpenCount):] {
		assumed = append(assumed, OpenPartition{ID: entry.PartitionId})
	}
	if assumed != nil {
		f.open.CompareAndSwap(nil, &assumed)
	}
}

func (f *FileSystem) fetchFromPeer(ctx context.Context, address string) error {
	delta, err := route.Fetch(f.id, f.GetRoute().Version(), func(request *pb.RouteRequest) (*pb.RouteDelta, error) {
		ctx, cancel := context.WithTimeout(ctx, peerRouteTimeout)
		defer cancel()
		page := new(pb.RouteDelta)
		return page, f.agent.Node.Pool.Call(ctx, address, rpc.Method(pb.Method_METHOD_GET_ROUTE), request, page)
	})
	if err == nil {
		f.applyDelta(delta)
	}
	return err
}

// choosePeers returns some of the live servers that share a group of this file system.
func (f *FileSystem) choosePeers() []string {
	host, peers := f.agent.Host, map[string]struct{}{}
	for _, group := range host.Groups() {
		var identity pb.PartitionIdentity
		descriptor := group.Status().Descriptor
		if identity.UnmarshalVT(descriptor.GetContext()) != nil || identity.FileSystemId != f.id {
			continue
		}
		for _, member := range descriptor.Members {
			if member.ReplicaId != group.ReplicaID() && !host.IsPeerDown(member.StoreId) {
				peers[member.Address] = struct{}{}
			}
		}
	}
	addresses := slices.Collect(maps.Keys(peers))
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), maxPeersAsked)]
}

func (f *FileSystem) applyDelta(delta *pb.RouteDelta) {
	for {
		old := f.route.Load()
		table, err := old.Apply(delta)
		if err != nil {
			f.agent.Node.Logger.Warn("rejected a route", "error", err)
		}
		if f.route.CompareAndSwap(old, table) {
			if table != old {
				f.agent.scheduleSave(routesKey)
			}
			return
		}
	}
}

func (f *FileSystem) applyUpdate(update *pb.FileSystemUpdate) {
	f.applyDelta(update.Route)
	if update.IsRouteOmitted {
		f.isRouteOmitted.Store(true)
		f.startRefresh()
	}
	if list := update.Open; list != nil && len(list.Loads) == len(list.PartitionIds) {
		open := make([]OpenPartition, len(list.PartitionIds))
		for index, id := range list.PartitionIds {
			open[index] = OpenPartition{ID: id, Load: float64(list.Loads[index])}
		}
		f.open.Store(&open)
		f.openVersion = list.Version
		f.burst.applyList(list, f.agent.Node.Clock.Now())
	}
}

// release frees the route after the last local replica is gone.
func (f *FileSystem) release() {
	f.name.Store(nil)
	f.route.Store(nil)
	f.open.Store(nil)
	f.quota.Store(nil)
	f.openVersion = 0
	f.burst.applyList(nil, 0)
	f.agent.scheduleSave(routesKey)
}

func (a *Agent) getRoute(_ context.Context, peer *rpc.Peer, request *pb.RouteRequest) (*pb.RouteDelta, error) {
	a.mutex.Lock()
	f := a.fileSystems[request.FileSystemId]
	a.mutex.Unlock()
	var name *string
	if f != nil {
		name = f.name.Load()
	}
	if name == nil || f.GetRoute() == nil {
		return nil, fmt.Errorf("this server has no route of file system %d", request.FileSystemId)
	}
	if !peer.CanAccessFileSystem(*name) {
		return nil, fmt.Errorf("the certificate does not cover file system %d", request.FileSystemId)
	}
	if request.RequestsManagers {
		return &pb.RouteDelta{ManagerAddresses: a.Node.ListStoredManagers()}, nil
	}
	return f.GetRoute().GetPage(request), nil
}
