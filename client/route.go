package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// refreshInterval follows a refresh that found no newer route.
	refreshInterval = 50 * time.Millisecond
	// refreshServerCount bounds the servers that one refresh asks.
	refreshServerCount = 3
	// While refreshes find nothing, the interval between requests to the managers doubles up to
	// maxManagerInterval, so that the clients of a lost partition do not overload them.
	maxManagerInterval = 3 * time.Second
	managerTimeout     = 3 * time.Second
)

// refreshState lets one call at a time refresh the route of a file system, at a bounded rate.
type refreshState struct {
	// announcer is the server that showed announcedVersion.
	announcer string
	// done is closed at the end of the refresh in progress, and nil without one.
	done            chan struct{}
	nextRefreshAt   time.Duration
	nextManagerAt   time.Duration
	managerInterval time.Duration
	// confirmedAt is the start of the last successful request to the managers. The route has every earlier change.
	confirmedAt time.Duration
}

// refreshReason is the evidence that a route is stale.
type refreshReason int

const (
	// reasonAnnounced: a response showed a newer version. Only its sender is asked.
	reasonAnnounced refreshReason = iota
	// reasonRedirected: a partition does not own an inode number.
	reasonRedirected
	// reasonFailed: a partition did not respond, perhaps because its replicas moved.
	reasonFailed
)

// findPartition returns the entry that owns number, and the version of its route. Only the range of the
// tail can shrink, so a newer route is fetched only before the tail is used.
func (s *fileSystemState) findPartition(ctx context.Context, number uint64) (*pb.RouteEntry, uint64) {
	table := s.route.Load()
	entry := table.Lookup(number)
	if entry != nil && entry.End == 0 && s.announcedVersion.Load() > table.Version() {
		s.refreshRoute(ctx, table.Version(), reasonAnnounced, "")
		table = s.route.Load()
		entry = table.Lookup(number)
	}
	return entry, table.Version()
}

// refreshRoute looks for a route newer than staleVersion: at firstServer if that is not empty, and at other
// servers. It reports whether the client now has one. If not, it starts a request to the managers.
func (s *fileSystemState) refreshRoute(ctx context.Context, staleVersion uint64, reason refreshReason, firstServer string) bool {
	isFresh := func() bool { return s.route.Load().Version() > staleVersion }
	now := s.client.clock.Now()
	s.mutex.Lock()
	state := s.refresh
	isOwner := state.done == nil && now >= state.nextRefreshAt && !isFresh()
	if isOwner {
		s.refresh.done = make(chan struct{})
	}
	s.mutex.Unlock()
	if !isOwner {
		// Only a redirected call has nothing better to do than to wait.
		if state.done != nil && reason == reasonRedirected && !isFresh() {
			select {
			case <-state.done:
			case <-ctx.Done():
			}
		}
		return isFresh()
	}

	s.client.counters.routeRefreshes.Add(1)
	s.announcedVersion.Store(0)
	servers := []string{state.announcer}
	if reason != reasonAnnounced {
		servers = s.chooseRouteServers(firstServer)
	}
	for _, address := range servers {
		if !isFresh() && (s.client.pool.GetState(address) == rpc.StateConnected || s.mayDialForRoute()) {
			s.askServer(ctx, address)
		}
	}
	if s.endRefresh(isFresh(), reason) {
		s.client.startTask(managerTimeout, s.askManagers)
	}
	return isFresh()
}

// findNewerRoute reports whether the route of staleVersion is out of date. A configuration error then proves nothing, since
// another cluster may have the address of a removed server.
func (o *operation) findNewerRoute(staleVersion uint64) bool {
	if !o.hasCheckedRoute && !o.refreshRoute(o.ctx, staleVersion, reasonFailed, "") {
		ctx, cancel := context.WithTimeout(o.ctx, min(managerTimeout, o.client.timeout))
		defer cancel()
		defer context.AfterFunc(o.client.lifetime, cancel)()
		o.askManagers(ctx)
	}
	o.hasCheckedRoute = true
	return o.route.Load().Version() > staleVersion || o.isDeleted.Load()
}

// endRefresh reports whether the caller must start askManagers.
func (s *fileSystemState) endRefresh(isFresh bool, reason refreshReason) (asksManagers bool) {
	now := s.client.clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.refresh
	close(state.done)
	state.done = nil
	if isFresh {
		state.managerInterval = 0
		return false
	}
	state.nextRefreshAt = now + refreshInterval
	if reason == reasonAnnounced || now < state.nextManagerAt {
		return false
	}
	state.nextManagerAt = now + managerTimeout
	return true
}

// askManagers runs beside the calls that need the route, so that managers that are down delay no retry.
func (s *fileSystemState) askManagers(ctx context.Context) {
	s.client.startManagerDiscovery(ctx)
	staleVersion, startedAt := s.route.Load().Version(), s.client.clock.Now()
	err := s.fetchRouteFromManagers(ctx)
	if errors.Is(err, syscall.ENOENT) {
		s.isDeleted.Store(true)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.refresh
	if err == nil {
		state.confirmedAt = max(state.confirmedAt, startedAt)
	}
	if s.route.Load().Version() > staleVersion {
		state.managerInterval = 0
	}
	state.managerInterval = min(max(2*state.managerInterval, refreshInterval), maxManagerInterval)
	state.nextManagerAt = s.client.clock.Now() + state.managerInterval
}

// chooseRouteServers returns firstServer, unless it is empty, and random servers of the file system.
func (s *fileSystemState) chooseRouteServers(firstServer string) (servers []string) {
	if firstServer != "" {
		servers = append(servers, firstServer)
	}
	entries := s.route.Load().Entries()
	for draw := 0; draw < 4*refreshServerCount && len(servers) < refreshServerCount; draw++ {
		replicas := entries[rand.IntN(len(entries))].Replicas
		if len(replicas) == 0 {
			continue
		}
		if address := replicas[rand.IntN(len(replicas))].Address; !slices.Contains(servers, address) {
			servers = append(servers, address)
		}
	}
	return servers
}

// mayDialForRoute reports false while a server has queued a handshake of this client, or an earlier refresh has one in progress.
func (s *fileSystemState) mayDialForRoute() bool {
	for address := range s.routeFetches.Range {
		if s.client.pool.GetState(address.(string)).IsInHandshake() {
			return false
		}
	}
	return !s.client.pool.HasQueuedHandshake()
}

// askServer returns when the server at address has answered or is silent. A late answer still applies, since an overloaded client
// or server would otherwise repeat the request without end. Meanwhile that server is not asked again.
func (s *fileSystemState) askServer(ctx context.Context, address string) {
	if _, isPending := s.routeFetches.LoadOrStore(address, nil); isPending {
		return
	}
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	s.client.startTask(slowLeaderTimeout, func(ctx context.Context) {
		defer release()
		defer s.routeFetches.Delete(address)
		s.fetchRouteFromServer(ctx, s.client.pool, address, release)
	})
	select {
	case <-released:
	case <-ctx.Done():
	case <-s.client.lifetime.Done():
	}
}

// fetchRouteFromServer ignores errors, since the caller goes on to the next source. It calls onSilence whenever a page takes over
// router.SilenceTimeout.
func (s *fileSystemState) fetchRouteFromServer(ctx context.Context, pool *rpc.Pool, address string, onSilence func()) {
	delta, err := route.Fetch(s.id, s.route.Load().Version(), func(request *pb.RouteRequest) (*pb.RouteDelta, error) {
		page := new(pb.RouteDelta)
		call := pool.Start(address, rpc.Method(pb.Method_METHOD_GET_ROUTE), request, page)
		defer call.Cancel()
		if errors.Is(call.Wait(ctx, router.SilenceTimeout), rpc.ErrTimeout) {
			onSilence()
		}
		return page, call.Wait(ctx, 0)
	})
	if err == nil {
		_ = s.applyRouteDelta(delta)
	}
}

func (s *fileSystemState) fetchRouteFromManagers(ctx context.Context) error {
	delta, err := s.client.managers.GetRoute(ctx, s.id, s.route.Load().Version())
	if err != nil {
		return err
	}
	return s.applyRouteDelta(delta)
}

func (s *fileSystemState) applyRouteDelta(delta *pb.RouteDelta) error {
	for {
		table := s.route.Load()
		next, err := table.Apply(delta)
		if err != nil || s.route.CompareAndSwap(table, next) {
			return err
		}
	}
}
