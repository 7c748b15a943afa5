package client

import (
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/lease"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// leaseRequestTimeout bounds a renewal or an acknowledgement. Later, the lease has expired anyway.
const leaseRequestTimeout = 10 * time.Second

// resolveCached resolves as many components as the cache holds, after renewing the expired timers among them.
func (o *operation) resolveCached(directory uint64, components string) lease.CachedPrefix {
	c := o.client
	if c.cache == nil || o.bypassCache || components == "" {
		return lease.CachedPrefix{Directory: directory, Rest: components}
	}
	prefix := c.cache.Resolve(o.id, directory, components, o.credentials, c.readLeaseClock())
	if len(prefix.ExpiredServers) > 0 {
		c.renewEarly(&prefix)
		o.renewLeases(prefix.ExpiredServers)
		prefix = c.cache.Resolve(o.id, directory, components, o.credentials, c.readLeaseClock())
	}
	c.renewEarly(&prefix)
	if prefix.ComponentCount > 0 {
		c.counters.cacheHits.Add(uint64(prefix.ComponentCount))
	}
	return prefix
}

// readLeaseClock returns the time at which to resolve from the cache, which it first tells of a suspension.
func (c *Client) readLeaseClock() time.Duration {
	now := c.clock.Now()
	c.cache.ObserveClocks(now, c.clock.WallTime())
	return now
}

// renewal is the one request in flight for the timer of a server. All calls that need the timer share it.
type renewal struct {
	sentAt time.Duration
	done   chan struct{}
}

// renewEarly renews a timer that is in use before it expires, so that no call waits for it.
func (c *Client) renewEarly(prefix *lease.CachedPrefix) {
	if prefix.ExpiringServer != "" {
		c.startRenewal(prefix.ExpiringServer)
	}
}

func (c *Client) startRenewal(address string) renewal {
	c.mutex.Lock()
	current, isInFlight := c.renewals[address]
	if !isInFlight {
		current = renewal{sentAt: c.clock.Now(), done: make(chan struct{})}
		c.renewals[address] = current
	}
	c.mutex.Unlock()
	if !isInFlight {
		c.counters.requests.Add(1)
		c.counters.renewals.Add(1)
		c.startTask(leaseRequestTimeout, func(ctx context.Context) { c.executeRenewal(ctx, address, current) })
	}
	return current
}

// executeRenewal outlasts the calls that wait for it, since the late reply of a busy server still ends their lookups.
func (c *Client) executeRenewal(ctx context.Context, address string, current renewal) {
	var response pb.Response
	err := c.pool.Call(ctx, address, rpc.Method(pb.Method_METHOD_RENEW_LEASE), &pb.Request{RenewLease: true}, &response)
	if err == nil && response.Lease != nil {
		c.cache.ApplyReply(lease.CacheReply{Address: address, SentAt: current.sentAt, Status: response.Lease}, c.clock.Now())
	}
	if err != nil || response.Lease.GetRenewedNanoseconds() == 0 {
		c.cache.RecordRenewalFailure(address, c.clock.Now())
	}
	c.mutex.Lock()
	delete(c.renewals, address)
	c.mutex.Unlock()
	close(current.done)
}

// renewLeases renews expired timers in parallel, and waits for each until its server is suspected.
func (o *operation) renewLeases(addresses []string) {
	c := o.client
	renewals := make([]renewal, len(addresses))
	for index, address := range addresses {
		renewals[index] = c.startRenewal(address)
	}
	for index, address := range addresses {
		timer := time.NewTimer(renewals[index].sentAt + o.getSilenceTimeout() - c.clock.Now())
		select {
		case <-renewals[index].done:
		case <-o.ctx.Done():
		case <-timer.C:
			o.hasMetSilentServer = true
			c.cache.RecordRenewalFailure(address, c.clock.Now())
		}
		timer.Stop()
	}
}

// releaseLeases empties the cache permanently, and starts the calls that tell the servers so.
func (c *Client) releaseLeases() (calls []*rpc.PendingCall) {
	if c.cache == nil {
		return nil
	}
	for _, address := range c.cache.Close(c.clock.Now()) {
		calls = append(calls, c.pool.Start(address, rpc.Method(pb.Method_METHOD_RELEASE_LEASE), &pb.Empty{}, nil))
	}
	return calls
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
	c.startTask(leaseRequestTimeout, func(ctx context.Context) {
		// A lost acknowledgement only makes the server wait for the timer.
		_ = c.pool.Call(ctx, address, rpc.Method(pb.Method_METHOD_ACKNOWLEDGE_REVOCATION), acknowledgement, nil)
	})
}
