package localcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/admin"
	"github.com/mulberry-render-works/rangefs/internal/rpc"
)

const (
	pollInterval = 25 * time.Millisecond
	// pollTimeout bounds one poll, so that a process that exits is noticed soon.
	pollTimeout = time.Second
)

// WaitReady returns once the managers have a leader that sees every running server as up. It fails
// if a process exits that this package did not signal, or when ctx ends.
func (c *Cluster) WaitReady(ctx context.Context) error {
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
		cause := c.checkServers(ctx, managers)
		if err := c.findUnexpectedExit(); err != nil || cause == nil {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster in %q is not ready: %w", c.config.Directory, errors.Join(cause, ctx.Err()))
		case <-time.After(pollInterval):
		}
	}
}

func (c *Cluster) checkServers(ctx context.Context, managers *admin.Client) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	list, err := managers.ListServers(ctx)
	if err != nil {
		return err
	}
	isLive := map[string]bool{}
	for _, server := range list.Servers {
		isLive[server.Name] = server.IsLive
	}
	for _, node := range c.Nodes() {
		if node.Role == RoleServer && node.IsRunning && !isLive[node.Name] {
			return fmt.Errorf("%s is not up (log %s)", node.Name, node.LogPath)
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
