package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// managerDiscoveryInterval is how long a call waits for the managers before each request to the servers for their addresses.
const managerDiscoveryInterval = 2 * time.Second

// startManagerDiscovery runs discoverManagers in the background until ctx, that of a call to the managers, ends.
func (c *Client) startManagerDiscovery(ctx context.Context) {
	c.startTask(c.timeout, func(context.Context) {
		for clock.Sleep(ctx, managerDiscoveryInterval) == nil {
			c.discoverManagers(ctx)
		}
	})
}

// discoverManagers learns the managers' addresses from a server, since all the configured ones may have been replaced.
func (c *Client) discoverManagers(ctx context.Context) {
	c.mutex.Lock()
	states := slices.Collect(maps.Values(c.fileSystems))
	c.mutex.Unlock()
	for _, state := range states {
		if state.route.Load().Version() == 0 {
			continue
		}
		for _, address := range state.chooseRouteServers("") {
			if c.fetchManagers(ctx, c.pool, state.id, address) {
				return
			}
		}
	}
}

// observeManagersHash learns of replaced managers while a server still answers.
func (c *Client) observeManagersHash(fileSystemID uint64, address string, hash uint32) {
	if hash == 0 || hash == c.managersHash.Load() {
		return
	}
	now, next := c.clock.Now(), c.nextManagersFetchAt.Load()
	if int64(now) >= next && c.nextManagersFetchAt.CompareAndSwap(next, int64(now+managerDiscoveryInterval)) {
		c.startTask(managerDiscoveryInterval, func(ctx context.Context) { c.fetchManagers(ctx, c.pool, fileSystemID, address) })
	}
}

// fetchManagers reports whether it has learned the managers' addresses from the server at address.
func (c *Client) fetchManagers(ctx context.Context, pool *rpc.Pool, fileSystemID uint64, address string) bool {
	var reply pb.RouteDelta
	err := pool.Call(ctx, address, rpc.Method(pb.Method_METHOD_GET_ROUTE), &pb.RouteRequest{FileSystemId: fileSystemID, RequestsManagers: true}, &reply)
	if err != nil || len(reply.ManagerAddresses) == 0 {
		return false
	}
	c.managers.LearnManagers(reply.ManagerAddresses)
	c.managersHash.Store(admin.HashAddresses(reply.ManagerAddresses))
	return true
}
