package client_test

import (
	"cmp"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestTermProbeSavesARoundTrip(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		prober, plain := f.open(client.Config{EnableTermProbes: true}), f.open(client.Config{})
		f.check(plain.Create(f.ctx, "file", 0o644))
		for _, u := range []user{prober, plain} {
			f.check(u.Stat(f.ctx, "file"))
		}
		time.Sleep(time.Second)
		f.Network.SetDelay(time.Millisecond, time.Millisecond)
		require.Equal(t, 4*time.Millisecond, measure(func() { f.check(plain.Stat(f.ctx, "file")) }))
		require.Equal(t, 2*time.Millisecond, measure(func() { f.check(prober.Stat(f.ctx, "file")) }))
	})
}

type stoppableClock struct {
	clock.Virtual
	stoppedAt atomic.Int64
}

func (c *stoppableClock) Now() time.Duration {
	return cmp.Or(time.Duration(c.stoppedAt.Load()), c.Virtual.Now())
}

// The leader still serves in its term, and the client reaches it, when its successor has removed the file.
func TestTermProbeRejectsTheReadOfADeposedLeader(t *testing.T) {
	for name, isFollowerReachable := range map[string]bool{"later term": true, "silent follower": false} {
		t.Run(name, func(t *testing.T) {
			config := testcluster.Config{PrepareNode: func(node *testcluster.Node) { node.Clock = new(stoppableClock) }}
			runWithCluster(t, config, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
				prober, writer := f.open(client.Config{EnableTermProbes: true}), f.open(client.Config{})
				f.check(writer.Create(f.ctx, "file", 0o644))
				f.check(prober.Stat(f.ctx, "file"))
				deposed := f.getPartition(client.RootInode).LeaderName
				f.GetNode(deposed).Clock.(*stoppableClock).stoppedAt.Store(time.Now().UnixNano())
				for _, node := range f.Nodes() {
					if node.Name != deposed {
						f.Network.Cut(deposed, node.Name)
					}
				}
				f.Network.Cut(deposed, writer.host)
				require.NoError(t, writer.Unlink(f.ctx, "file"))
				for _, server := range f.Servers() {
					if !isFollowerReachable && server.Name != deposed {
						f.Network.Stall(server.Name, prober.host, time.Second)
					}
				}
				require.ErrorIs(t, getError(prober.Stat(f.ctx, "file")), syscall.ENOENT)
			})
		})
	}
}
