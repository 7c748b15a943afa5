package localcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	pollInterval = 25 * time.Millisecond
	// pollTimeout bounds one poll, so that a process that exits is noticed soon.
	pollTimeout   = 3 * time.Second
	leaderTimeout = 10 * time.Second
)

// WaitReady returns once the managers have a leader and the current process of every running server
// has registered. It fails if a process exits that this package did not signal, or when ctx ends.
func (c *Cluster) WaitReady(ctx context.Context) error { return c.waitUntil(ctx, c.checkServers) }

// waitForLeaders waits until every partition has a leader, or for leaderTimeout: a cluster must also
// start if a partition has lost its majority, so that an operator can recover it.
func (c *Cluster) waitForLeaders(ctx context.Context) error {
	deadline := time.Now().Add(leaderTimeout)
	return c.waitUntil(ctx, func(ctx context.Context, _ *rpc.Pool, managers *admin.Client) error {
		status, err := managers.GetStatus(ctx)
		if count := status.GetUnavailablePartitionCount(); count != 0 && time.Now().Before(deadline) {
			return fmt.Errorf("%d partitions have no leader", count)
		}
		return err
	})
}

// waitUntil polls check until it returns nil.
func (c *Cluster) waitUntil(ctx context.Context, check func(context.Context, *rpc.Pool, *admin.Client) error) error {
	config := rpc.TransportConfig{Local: rpc.Peer{Role: rpc.RoleAdmin}, Logger: slog.New(slog.DiscardHandler)}
	if directory := c.AdminTLSDirectory(); directory != "" {
		var err error
		if config.TLS, err = rpc.LoadTLSConfig(directory); err != nil {
			return err
		}
	}
	pool := rpc.NewTransport(config).NewPool(rpc.PoolConfig{})
	defer pool.Close()
	managers := admin.New(pool, c.Managers())
	for {
		pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
		cause := check(pollContext, pool, managers)
		cancel()
		if err := c.findUnexpectedExit(); err != nil || cause == nil {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster in %q is not ready: %w: %w", c.config.Directory, ctx.Err(), cause)
		case <-time.After(pollInterval):
		}
	}
}

func (c *Cluster) checkServers(ctx context.Context, pool *rpc.Pool, managers *admin.Client) error {
	list, err := managers.ListServers(ctx)
	if err != nil {
		return err
	}
	servers := map[string]*pb.ServerInfo{}
	for _, server := range list.Servers {
		servers[server.Name] = server
	}
	for _, node := range c.Nodes() {
		if !node.IsRunning {
			continue
		}
		// Right after a restart the managers still describe the previous process, so ask the node too.
		peer, err := pool.GetPeer(ctx, node.Address)
		if server := servers[node.Name]; err == nil && node.Role == RoleServer && (!server.GetIsLive() || server.StoreId != peer.StoreID) {
			err = errors.New("it has not registered with the managers")
		}
		if err != nil {
			return fmt.Errorf("%s is not up (log %s): %w", node.Name, node.LogPath, err)
		}
	}
	return nil
}

func (c *Cluster) findUnexpectedExit() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.layout.Nodes {
		if process := c.processes[node.Name]; process != nil && process.hasExited() && !process.isExitExpected.Load() {
			return process.describeExit()
		}
	}
	return nil
}
