package client_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// countingNetwork counts the bytes that are written to the connections that it dials.
type countingNetwork struct {
	rpc.Network
	byteCount *atomic.Int64
}

type countingConn struct {
	net.Conn
	byteCount *atomic.Int64
}

func (n countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return countingConn{conn, n.byteCount}, nil
}

func (c countingConn) Write(data []byte) (int, error) {
	c.byteCount.Add(int64(len(data)))
	return c.Conn.Write(data)
}

// Failed attempts take no virtual time, so the test measures them by the traffic between the servers.
func TestConcurrentTransactionsOnOneKeySucceed(t *testing.T) {
	var byteCount atomic.Int64
	config := testcluster.Config{WrapNetwork: func(host string, network rpc.Network) rpc.Network {
		if !strings.HasPrefix(host, "server") {
			return network
		}
		return countingNetwork{network, &byteCount}
	}}
	runWithCluster(t, config, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		u, names := f.open(client.Config{}), generateNames("frame", 300)
		target := f.createRemoteDirectory(u, "remote").Inode
		f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(names)))
		f.Network.SetDelay(time.Millisecond, 2*time.Millisecond)
		for _, mutate := range []func(name string) error{
			func(name string) error {
				return u.RenameAt(f.ctx, client.RootInode, name, target, "latest", client.RenameOptions{})
			},
			func(name string) error { return getError(u.LinkAt(f.ctx, target, "latest", target, name)) },
			func(name string) error { return u.UnlinkAt(f.ctx, target, name) },
		} {
			var calls sync.WaitGroup
			failures := make([]error, len(names))
			for index, name := range names {
				calls.Go(func() { failures[index] = mutate(name) })
			}
			calls.Wait()
			bytesPerCall := int(byteCount.Swap(0)) / len(names)
			t.Log(bytesPerCall, "bytes per call")
			require.Less(t, bytesPerCall, 4000)
			for _, err := range failures {
				require.NoError(t, err)
			}
		}
		f.RequireConsistent()
	})
}

// Each transaction takes about 50 ms here, so one at a time would exceed the client's timeout.
func TestThousandsOfRenamesOntoOneNameShareTransactions(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, names := f.open(client.Config{}), generateNames("frame", 250)
		target := f.createRemoteDirectory(u, "target").Inode
		var sources []uint64
		for index := range 8 {
			sources = append(sources, f.check(u.Mkdir(f.ctx, fmt.Sprint("source", index), 0o755)).Inode)
			f.requireCreated(u.CreateBatch(f.ctx, sources[index], getCreateRequests(names)))
		}
		for _, server := range f.Servers() {
			server.Disk.SetSyncLatency(15 * time.Millisecond)
		}
		runAll := func(mutate func(source uint64, name string) error) {
			var calls errgroup.Group
			for _, source := range sources {
				for _, name := range names {
					calls.Go(func() error { return mutate(source, name) })
				}
			}
			require.NoError(t, calls.Wait())
		}
		runAll(func(source uint64, name string) error {
			return u.RenameAt(f.ctx, source, name, target, "latest", client.RenameOptions{})
		})
		latest := f.check(u.LstatAt(f.ctx, target, "latest")).Inode
		var linkCounts sync.Map
		runAll(func(source uint64, name string) error {
			info, err := u.LinkAt(f.ctx, latest, "", source, name)
			if _, isRepeated := linkCounts.Swap(info.Attributes.LinkCount, nil); isRepeated && err == nil {
				return fmt.Errorf("two links returned the link count %d", info.Attributes.LinkCount)
			}
			return err
		})
		require.EqualValues(t, 1+len(sources)*len(names), f.check(u.LstatAt(f.ctx, target, "latest")).Attributes.LinkCount)
		require.NoError(t, u.UnlinkAt(f.ctx, target, "latest"))
		runAll(func(source uint64, name string) error { return u.UnlinkAt(f.ctx, source, name) })
		require.ErrorIs(t, getError(u.LstatAt(f.ctx, latest, "")), syscall.ESTALE)
		f.RequireConsistent()
	})
}
