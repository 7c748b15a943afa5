package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

func TestStaleRouteIsRefreshedIfAnotherClusterHasItsAddresses(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		created := f.check(u.Create(f.ctx, "file", 0o644))
		original := f.Servers()
		for range original {
			f.AddServer()
		}
		time.Sleep(3 * time.Second)
		for _, server := range original {
			require.NoError(t, f.Admin.DrainServer(f.ctx, server.Name))
			require.NoError(t, f.Admin.WaitDrained(f.ctx, server.Name, nil))
			server.Kill()
			transport := rpc.NewTransport(rpc.TransportConfig{Network: f.Network.Host(server.Name), Local: rpc.Peer{Role: rpc.RoleServer, ClusterID: 42}})
			foreign, err := transport.Listen(server.Address, true)
			require.NoError(t, err)
			defer foreign.Close()
			foreign.Start()
		}
		time.Sleep(time.Second)
		require.Equal(t, created.Inode, f.check(u.Stat(f.ctx, "file")).Inode)
	})
}
