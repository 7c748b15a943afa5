package manager_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// startReaders reads directoryCount directories in 20 partitions until the returned function is called.
func startReaders(t *testing.T, c cluster, directoryCount int) (stopReaders func()) {
	c.waitForCurrentVersion()
	fileSystem := c.createFileSystem("show", client.FileSystemOptions{OpenPartitions: 20})
	c.waitUntilSettled(time.Minute)
	time.Sleep(10 * time.Second)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for _, inode := range makeDirectories(t, fileSystem, "read", directoryCount) {
		readers.Go(func() {
			for clock.Sleep(ctx, 200*time.Millisecond) == nil {
				if _, err := fileSystem.StatAt(t.Context(), inode, ""); !assert.NoError(t, err) {
					return
				}
			}
		})
	}
	time.Sleep(2 * time.Second)
	return func() { cancel(); readers.Wait() }
}

func (c cluster) setRoundTrip(node *testcluster.Node, roundTrip time.Duration, peers ...*testcluster.Node) {
	for _, peer := range peers {
		c.Network.SetLinkDelay(node.Name, peer.Name, roundTrip/2, roundTrip/2)
		c.Network.SetLinkDelay(peer.Name, node.Name, roundTrip/2, roundTrip/2)
	}
}

func TestSlowNetworkLosesItsLeadersAndRegainsThem(t *testing.T) {
	// At 400 ms, every confirmation of a read times out.
	for _, roundTrip := range []time.Duration{80 * time.Millisecond, 400 * time.Millisecond} {
		for _, serverCount := range []int{3, 6} {
			t.Run(fmt.Sprint(roundTrip, "-", serverCount), func(t *testing.T) {
				runCluster(t, testcluster.Config{ServerCount: serverCount}, func(t *testing.T, c cluster) {
					defer startReaders(t, c, 60)()
					slow := c.Servers()[0]
					c.setRoundTrip(slow, roundTrip, c.Servers()[1:]...)
					c.waitUntil(10*time.Second, "the slow server leads nothing", func() bool { return c.getServerInfo(slow).LeaderCount == 0 })
					_, problems := health.Diagnose(c.getStatus(), c.listServers().Servers, "")
					require.Contains(t, problems[0].Summary, "round trips to their peers are much slower than the others': 1 ("+slow.Name+")")

					c.setRoundTrip(slow, 0, c.Servers()[1:]...)
					c.waitUntil(2*time.Minute, "the server has its share", func() bool { return c.getServerInfo(slow).LeaderCount >= uint64(20/serverCount) })
				})
			})
		}
	}
}

func TestNetworkDelaysThatNameNoServer(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	for name, injectDelay := range map[string]func(c cluster, servers []*testcluster.Node){
		"uniform": func(c cluster, servers []*testcluster.Node) {
			for index, server := range servers {
				c.setRoundTrip(server, roundTrip, servers[:index]...)
			}
		},
		"one link": func(c cluster, servers []*testcluster.Node) { c.setRoundTrip(servers[0], roundTrip, servers[1]) },
		"one link beside a lost server": func(c cluster, servers []*testcluster.Node) {
			c.Network.Isolate(servers[2].Name)
			c.setRoundTrip(servers[0], roundTrip, servers[1])
		},
		"transient": func(c cluster, servers []*testcluster.Node) {
			c.setRoundTrip(servers[0], roundTrip, servers[1:]...)
			time.Sleep(time.Second)
			c.setRoundTrip(servers[0], 0, servers[1:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, c cluster) {
				defer c.Network.HealAll()
				defer startReaders(t, c, 60)()
				injectDelay(c, c.Servers())
				for range 20 {
					time.Sleep(time.Second)
					require.False(t, slices.ContainsFunc(c.listServers().Servers, func(s *pb.ServerInfo) bool { return s.SlowCause != pb.SlowCause_SLOW_CAUSE_NONE }))
				}
			})
		})
	}
}

func TestKnownBugOnlyReadServerKeepsItsSlowNetwork(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, c cluster) {
		defer startReaders(t, c, 1)()
		time.Sleep(15 * time.Second) // The delays of the set-up expire.
		partitions := c.listPartitions("show")
		index := slices.IndexFunc(partitions[1:], func(p *pb.PartitionInfo) bool { return p.Report.InodeCount > 0 }) + 1
		slow := c.GetNode(partitions[index].LeaderName)
		c.setRoundTrip(slow, 200*time.Millisecond, slices.DeleteFunc(c.Servers(), func(node *testcluster.Node) bool { return node == slow })...)
		time.Sleep(15 * time.Second)
		var violation error
		if c.listPartitions("show")[index].LeaderName == slow.Name {
			violation = errors.New("the slow server still leads the only partition that is read")
		}
		knownbug.RequireFailure(t, "only-read-server-keeps-its-slow-network", violation)
	})
}
