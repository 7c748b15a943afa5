package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// runWithStaleRoute gives test a client with a session in the root's partition, whose route has directory there too.
func runWithStaleRoute(t *testing.T, test func(t *testing.T, f *fixture, stale user, directory uint64)) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 1, PartitionThreshold: 5}, func(t *testing.T, f *fixture) {
		u, stale := f.open(client.Config{}), f.open(client.Config{DisablePathCache: true})
		for _, name := range generateNames("early", 3) {
			f.check(stale.Create(f.ctx, name, 0o644))
		}
		f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(generateNames("frame", 10))))
		time.Sleep(10 * time.Second)
		test(t, f, stale, f.createRemoteDirectory(u, "remote").Inode)
	})
}

func TestCancellationDoesNotFollowARouteChange(t *testing.T) {
	runWithStaleRoute(t, func(t *testing.T, f *fixture, stale user, directory uint64) {
		isCancelled, err := stale.CancelAfterOneAttempt(f.ctx, directory)
		require.NoError(t, err)
		f.check(stale.CreateAt(f.ctx, directory, "file", 0o644))
		require.False(t, isCancelled)
	})
}

func TestRedirectedFenceForgetsNoMutationOfTheFormerPartition(t *testing.T) {
	runWithStaleRoute(t, func(t *testing.T, f *fixture, stale user, directory uint64) {
		require.Equal(t, 1, stale.CountUnfencedAfterFence(f.ctx, directory))
		require.Zero(t, stale.CountUnfencedAfterFence(f.ctx, client.RootInode))
	})
}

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

func TestUnissuedInodeNumberIsStale(t *testing.T) {
	const unissuedNumber = 1 << 59
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, startTime := f.open(client.Config{}), time.Now()
		_, err := u.StatAt(f.ctx, unissuedNumber, "")
		require.ErrorIs(t, err, syscall.ESTALE)
		for _, nameCount := range []int{1, 3} {
			for _, result := range u.CreateBatch(f.ctx, unissuedNumber, getCreateRequests(generateNames("frame", nameCount))) {
				require.ErrorIs(t, result.Err, syscall.ESTALE)
			}
		}
		require.Less(t, time.Since(startTime), 2*time.Second)

		// A confirmation from before the call does not rule out a successor of the tail.
		for _, manager := range f.Managers() {
			manager.Kill()
		}
		_, err = u.StatAt(f.ctx, unissuedNumber, "")
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestUnissuedOperandOfRenameOrLinkIsStale(t *testing.T) {
	const unissuedNumber, root = 1 << 59, client.RootInode
	for name, call := range map[string]func(f *fixture, u user) error{
		"rename": func(f *fixture, u user) error {
			return u.RenameAt(f.ctx, root, "file", unissuedNumber, "new", client.RenameOptions{})
		},
		"link source": func(f *fixture, u user) error { return getError(u.LinkAt(f.ctx, unissuedNumber, "", root, "new")) },
		"link parent": func(f *fixture, u user) error { return getError(u.LinkAt(f.ctx, root, "file", unissuedNumber, "new")) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{})
				f.check(u.Create(f.ctx, "file", 0o644))
				f.Network.SetDelay(0, 30*time.Millisecond)
				require.Less(t, measure(func() { require.ErrorIs(t, call(f, u), syscall.ESTALE) }), 15*time.Second)
			})
		})
	}
}

func TestRouteRefreshUsesAnAnswerThatArrivesAfterTheSilenceTimeout(t *testing.T) {
	runWithStaleRoute(t, func(t *testing.T, f *fixture, stale user, directory uint64) {
		for _, manager := range f.Managers() {
			f.Network.Isolate(manager.Name)
		}
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(server.Name, stale.host, 2*router.SilenceTimeout, 2*router.SilenceTimeout)
		}
		f.check(stale.CreateAt(f.ctx, directory, "file", 0o644))
	})
}
