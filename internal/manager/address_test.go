package manager_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/daemon/node"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// runMisconfiguredServer runs a server on host for at most 30 s, and returns its error.
func (c cluster) runMisconfiguredServer(host, name, advertiseAddress string, disk *memorydisk.Disk) error {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	defer time.AfterFunc(30*time.Second, cancel).Stop()
	return server.Run(ctx, node.Environment{Network: c.Network.Host(host), FileSystem: disk, Clock: clock.Virtual{}, Logger: slog.New(slog.DiscardHandler)},
		server.Config{Config: node.Config{Name: name, ListenAddress: host + ":7000", AdvertiseAddress: advertiseAddress,
			DataDirectory: "/data", Managers: c.ManagerAddresses, Insecure: true}})
}

func TestServerWithAWrongAdvertiseAddressExits(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		first := c.Servers()[0]
		first.Kill()
		require.ErrorContains(t, c.runMisconfiguredServer(first.Name, first.Name, first.Name+":7001", first.Disk), "cannot connect to the advertise address")
		require.Equal(t, first.Address, c.listServers().Servers[0].Address)
	})
}

func TestClonedConfigurationDoesNotEvictTheServer(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		original := c.listServers().Servers[0]
		require.ErrorContains(t, c.runMisconfiguredServer("clone", original.Name, original.Address, memorydisk.New(7)), "another process answers")
		require.Equal(t, original.StoreId, c.listServers().Servers[0].StoreId)
	})
}

func TestSilentAdvertiseAddressIsNotRegistered(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		first := c.Servers()[0]
		first.Kill()
		c.Network.Host("silent")
		c.Network.Isolate("silent")
		require.NoError(t, c.runMisconfiguredServer(first.Name, first.Name, "silent:7000", first.Disk))
		require.Equal(t, first.Address, c.listServers().Servers[0].Address)
	})
}

func TestServerRegistersOverASlowLink(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c cluster) {
		c.Network.Host("distant")
		for _, manager := range c.Managers() {
			c.Network.SetLinkDelay(manager.Name, "distant", 150*time.Millisecond, 150*time.Millisecond)
			c.Network.SetLinkDelay("distant", manager.Name, 150*time.Millisecond, 150*time.Millisecond)
		}
		require.NoError(t, c.runMisconfiguredServer("distant", "distant", "distant:7000", memorydisk.New(7)))
		require.Len(t, c.listServers().Servers, 4)
	})
}
