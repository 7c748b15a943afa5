package client

import (
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/lease"
	"github.com/mulberry-render-works/rangefs/internal/router"
	"github.com/mulberry-render-works/rangefs/internal/rpc"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// acknowledgementTimeout bounds the delivery of an acknowledgement. Later, the lease has expired anyway.
const acknowledgementTimeout = 10 * time.Second

// resolveCached resolves as many components as the cache holds, after renewing the expired timers among them.
func (o *operation) resolveCached(directory uint64, components string) lease.CachedPrefix {
	c := o.client
	if c.cache == nil || o.bypassCache || components == "" {
		return lease.CachedPrefix{Directory: directory, Rest: components}
	}
	prefix := c.cache.Resolve(o.id, directory, components, o.credentials, c.clock.Now())
	if len(prefix.ExpiredServers) > 0 {
		c.renewLeases(o.ctx, prefix.ExpiredServers)
		prefix = c.cache.Resolve(o.id, directory, components, o.credentials, c.clock.Now())
	}
	if prefix.ComponentCount > 0 {
		c.counters.cacheHits.Add(uint64(prefix.ComponentCount))
	}
	return prefix
}

func (c *Client) renewLeases(ctx context.Context, addresses []string) {
	c.counters.requests.Add(uint64(len(addresses)))
	c.counters.renewals.Add(uint64(len(addresses)))
	sentAt := c.clock.Now()
	c.broadcast(ctx, addresses, pb.Method_METHOD_RENEW_LEASE, &pb.Request{RenewLease: true}, func(address string, response *pb.Response) {
		if response.GetLease() != nil {
			c.cache.ApplyReply(lease.CacheReply{Address: address, SentAt: sentAt, Status: response.Lease}, c.clock.Now())
		}
		if response.GetLease().GetRenewedNanoseconds() == 0 && ctx.Err() == nil {
			c.cache.RecordRenewalFailure(address, c.clock.Now())
		}
	})
}

// releaseLeases empties the cache for good, and tells the servers so.
func (c *Client) releaseLeases() {
	if c.cache != nil {
		addresses := c.cache.Close(c.clock.Now())
		c.broadcast(c.lifetime, addresses, pb.Method_METHOD_RELEASE_LEASE, &pb.Empty{}, func(string, *pb.Response) {})
	}
}

// broadcast sends request to all addresses at once, and waits briefly. handle receives nil for a server
// that failed or did not respond in time.
func (c *Client) broadcast(ctx context.Context, addresses []string, method pb.Method, request rpc.Message, handle func(address string, response *pb.Response)) {
	deadline := time.Now().Add(router.SilenceTimeout)
	calls := make([]*rpc.PendingCall, len(addresses))
	responses := make([]pb.Response, len(addresses))
	for index, address := range addresses {
		calls[index] = c.pool.Start(address, rpc.Method(method), request, &responses[index])
	}
	for index, call := range calls {
		response := &responses[index]
		if call.Wait(ctx, max(time.Until(deadline), time.Nanosecond)) != nil {
			call.Cancel()
			response = nil
		}
		handle(addresses[index], response)
	}
}

// applyLeaseStatus gives the cache the renewal and the grants of a response.
func (o *operation) applyLeaseStatus(x *exchange, outcome router.Outcome) {
	if c := o.client; c.cache != nil && x.response.Lease != nil {
		c.cache.ApplyReply(lease.CacheReply{
			Address: outcome.Address, SentAt: outcome.SentAt, Status: x.response.Lease,
			FileSystemID: o.id, PartitionID: x.entry.PartitionId, Path: x.path, Grants: x.response.Grants,
		}, c.clock.Now())
	}
}

// handleRevocation runs on the goroutine that reads the connection to address.
func (c *Client) handleRevocation(address string, payload []byte) {
	var revocation pb.LeaseRevocation
	if revocation.UnmarshalVT(payload) != nil {
		return // the server waits for the timer, or the next sequence shows the gap
	}
	c.counters.revocations.Add(1)
	acknowledgement := c.cache.ApplyRevocation(address, &revocation, c.clock.Now())
	c.startTask(acknowledgementTimeout, func(ctx context.Context) {
		// A lost acknowledgement only makes the server wait for the timer.
		_ = c.pool.Call(ctx, address, rpc.Method(pb.Method_METHOD_ACKNOWLEDGE_REVOCATION), acknowledgement, nil)
	})
}
