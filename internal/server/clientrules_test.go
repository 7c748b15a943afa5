package server_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/platform/version"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	ruledHost           = "10.0.0.7"
	ruledDirectoryCount = 8
)

// ruledCluster has a file system whose directories are spread over partitions. ruled is its client on ruledHost.
type ruledCluster struct {
	*testcluster.Cluster
	t                *testing.T
	ruled, bystander *client.FileSystem
}

func runRuledCluster(t *testing.T, config testcluster.Config, test func(t *testing.T, c *ruledCluster)) {
	synctest.Test(t, func(t *testing.T) {
		config.Manager = manager.Config{DisableBalancing: true}
		cluster, bystander := startWithDirectories(t, config, client.FileSystemOptions{OpenPartitions: 6}, 0)
		time.Sleep(5 * time.Second)
		for index := range ruledDirectoryCount {
			require.NoError(t, getError(bystander.Mkdir(t.Context(), fmt.Sprint("/", index), 0o755)))
		}
		c := &ruledCluster{Cluster: cluster, t: t, bystander: bystander}
		c.ruled = c.openFrom(ruledHost, client.Config{})
		test(t, c)
	})
}

func (c *ruledCluster) openFrom(host string, config client.Config) *client.FileSystem {
	fileSystem, err := c.DialFrom(host, config).OpenFileSystem(c.t.Context(), "show")
	require.NoError(c.t, err)
	return fileSystem
}

func (c *ruledCluster) listPartitions() *pb.PartitionList {
	list, err := c.Admin.ListPartitions(c.t.Context(), "show")
	require.NoError(c.t, err)
	return list
}

func (c *ruledCluster) blockWithin(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	return c.Admin.BlockClient(ctx, ruledHost)
}

// requireRefused checks a read and a mutation in each directory.
func (c *ruledCluster) requireRefused() {
	for index := range ruledDirectoryCount {
		path := fmt.Sprintf("/%d/refused", index)
		require.ErrorIs(c.t, getError(c.ruled.Stat(c.t.Context(), path)), client.ErrBlocked)
		require.ErrorIs(c.t, getError(c.ruled.Create(c.t.Context(), path, 0o644)), client.ErrBlocked)
		require.ErrorIs(c.t, getError(c.bystander.Stat(c.t.Context(), path)), syscall.ENOENT)
	}
}

// startCallers calls call in a loop on count goroutines, until stop is called.
func startCallers(count int, call func(caller, iteration int)) (stop func()) {
	var isStopped atomic.Bool
	var callers sync.WaitGroup
	for caller := range count {
		callers.Go(func() {
			for iteration := 0; !isStopped.Load(); iteration++ {
				call(caller, iteration)
			}
		})
	}
	return func() {
		isStopped.Store(true)
		callers.Wait()
	}
}

func TestBlockRefusesOneHostUntilItIsUnblocked(t *testing.T) {
	runRuledCluster(t, testcluster.Config{Server: server.Config{SpreadsAllReads: true}}, func(t *testing.T, c *ruledCluster) {
		ctx := t.Context()
		root, err := c.ruled.Stat(ctx, "/")
		require.NoError(t, err)
		require.NoError(t, c.blockWithin(time.Second))
		require.NoError(t, c.blockWithin(time.Second))
		c.requireRefused()
		err = c.ruled.CreateBatch(ctx, root.Inode, []client.CreateRequest{{Path: "a"}, {Path: "b"}})[1].Err
		require.ErrorIs(t, err, client.ErrBlocked)
		require.ErrorContains(t, err, "host 10.0.0.7 is blocked by an administrator")
		require.NotErrorIs(t, err, client.ErrUnknownOutcome)

		later, err := c.DialFrom(ruledHost, client.Config{}).CreateFileSystem(ctx, "later", client.FileSystemOptions{})
		require.NoError(t, err)
		require.ErrorIs(t, getError(later.Mkdir(ctx, "/a", 0o755)), client.ErrBlocked)

		require.NoError(t, c.DialFrom(ruledHost, client.Config{}).Admin().UnblockClient(ctx, "::ffff:"+ruledHost))
		require.NoError(t, getError(c.ruled.Mkdir(ctx, "/0/directory", 0o755)))
		require.NoError(t, getError(later.Mkdir(ctx, "/a", 0o755)))
		require.ErrorIs(t, c.Admin.UnblockClient(ctx, ruledHost), syscall.ENOENT)
		require.ErrorIs(t, c.Admin.LimitClient(ctx, 0, ruledHost), syscall.ENOENT)
		for _, hosts := range [][]string{nil, {""}, {"render07"}, {"0.0.0.0"}, {ruledHost, "10.0.0.0/8"}} {
			require.ErrorIs(t, c.Admin.BlockClient(ctx, hosts...), syscall.EINVAL, "%q", hosts)
		}
		require.NoError(t, getError(c.ruled.Stat(ctx, "/0/directory")))
	})
}

// The mkdirs have passed the check of their host, and wait for their participants while every partition commits the block.
func TestBlockFencesTransactionsInFlight(t *testing.T) {
	runRuledCluster(t, testcluster.Config{}, func(t *testing.T, c *ruledCluster) {
		const callCount, stall = 32, 200 * time.Millisecond
		require.NoError(t, getError(c.ruled.Create(t.Context(), "/file", 0o644)))
		root := c.listPartitions().Partitions[0]
		for _, node := range c.Servers() {
			if node.Name != root.LeaderName {
				c.Network.Stall(root.LeaderName, node.Name, stall)
				break
			}
		}
		var calls sync.WaitGroup
		var blockedCount atomic.Int64
		for index := range callCount {
			calls.Go(func() {
				if err := getError(c.ruled.Mkdir(t.Context(), fmt.Sprint("/ruled", index), 0o755)); err != nil && assert.ErrorIs(t, err, client.ErrBlocked) {
					blockedCount.Add(1)
				}
			})
			calls.Go(func() {
				assert.NoError(t, getError(c.bystander.Mkdir(t.Context(), fmt.Sprint("/other", index), 0o755)))
			})
		}
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, c.blockWithin(stall-20*time.Millisecond))
		calls.Wait()
		require.Positive(t, blockedCount.Load(), "the calls that waited for the stalled link have committed after the block")
		entries, err := c.bystander.ReadDir(t.Context(), "/")
		require.NoError(t, err)
		require.Len(t, entries, 1+ruledDirectoryCount+2*callCount-int(blockedCount.Load()))
		c.RequireConsistent()
	})
}

func TestNothingCommitsAfterABlockDuringFaults(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRuledCluster(t, testcluster.Config{Seed: seed, ServerCount: 4}, func(t *testing.T, c *ruledCluster) {
				ctx, random := t.Context(), rand.New(rand.NewPCG(seed, 1))
				stop := startCallers(12, func(caller, iteration int) {
					path := fmt.Sprintf("/%d/%d-%d", caller%ruledDirectoryCount, caller, iteration)
					_, err := c.ruled.Mknod(ctx, path, client.Node{Mode: []uint32{syscall.S_IFREG, syscall.S_IFDIR}[iteration%2] | 0o755})
					if err == nil {
						_ = c.ruled.Rename(ctx, path, fmt.Sprintf("/%d/moved-%d-%d", iteration%ruledDirectoryCount, caller, iteration))
					}
					time.Sleep(20 * time.Millisecond)
				})
				defer stop()
				time.Sleep(100 * time.Millisecond)
				victim, other := c.Servers()[seed%4], c.Servers()[(seed+1)%4]
				c.Network.Stall(ruledHost, other.Name, 4*time.Second)
				c.Network.Stall(other.Name, c.Servers()[(seed+2)%4].Name, 600*time.Millisecond)
				var faults sync.WaitGroup
				for _, inject := range []func(){
					[]func(){victim.Kill, victim.LosePower, func() { c.Network.Isolate(victim.Name) }}[seed%3],
					c.Managers()[seed/2%3].Kill,
				} {
					delay := time.Duration(random.Int64N(int64(30 * time.Millisecond)))
					faults.Go(func() {
						time.Sleep(delay)
						inject()
					})
				}
				time.Sleep(20 * time.Millisecond)
				testcluster.WaitUntil(t, time.Minute, "a repetition has completed the block", func() bool { return c.blockWithin(time.Second) == nil })
				expected := testcluster.DescribeContent(t, c.bystander)
				faults.Wait()
				c.Network.HealAll()
				for _, node := range c.Nodes() {
					if !node.IsRunning() {
						node.Start()
					}
				}
				time.Sleep(6 * time.Second)
				stop()
				require.Equal(t, expected, testcluster.DescribeContent(t, c.bystander))
				c.requireRefused()
				c.RequireConsistent()
			})
		})
	}
}

func TestBlockNamesThePartitionsThatItCannotFence(t *testing.T) {
	runRuledCluster(t, testcluster.Config{}, func(t *testing.T, c *ruledCluster) {
		root := c.listPartitions().Partitions[0]
		for _, node := range c.Managers() {
			c.Network.Cut(node.Name, root.LeaderName)
		}
		err := c.blockWithin(time.Second)
		require.ErrorIs(t, err, admin.ErrUnavailable)
		require.ErrorContains(t, err, fmt.Sprintf("the fence is missing in partition %d of show", root.Id))
		c.Network.HealAll()
		require.NoError(t, c.blockWithin(5*time.Second))
		c.requireRefused()
	})
}

func TestServerThatMissedABlockDoesNotServeTheHost(t *testing.T) {
	runRuledCluster(t, testcluster.Config{Server: server.Config{SpreadsAllReads: true}}, func(t *testing.T, c *ruledCluster) {
		list, missing := c.listPartitions(), c.Servers()[0]
		missing.Kill()
		require.NoError(t, c.blockWithin(10*time.Second))
		for _, node := range c.Managers() {
			node.Kill()
		}
		missing.Start()
		pool, blockedCount := c.NewPool(ruledHost, rpc.RoleClient), atomic.Int64{}
		stop := startCallers(len(list.Partitions), func(index, _ int) {
			response := new(pb.Response)
			request := &pb.Request{FileSystemId: list.FileSystemId, PartitionId: list.Partitions[index].Id, AcceptsFollower: true, OriginHost: "10.0.0.8",
				Read: &pb.Read{Kind: pb.ReadKind_READ_KIND_LIST, Inode: list.Partitions[index].Start}}
			if pool.Call(t.Context(), missing.Address, rpc.Method(pb.Method_METHOD_READ), request, response) == nil {
				if assert.NotEqual(t, pb.Status_STATUS_OK, response.Status); response.ClientRule.GetIsBlocked() {
					blockedCount.Add(1)
				}
			}
			time.Sleep(time.Millisecond)
		})
		time.Sleep(2 * time.Second)
		stop()
		require.Positive(t, blockedCount.Load())
		for _, node := range c.Servers() {
			node.Kill()
			node.Start()
		}
		c.requireRefused()
	})
}

func TestBlockFollowsAClientThroughAForwardingServer(t *testing.T) {
	runRuledCluster(t, testcluster.Config{}, func(t *testing.T, c *ruledCluster) {
		c.Network.Cut(ruledHost, c.listPartitions().Partitions[0].LeaderName)
		require.NoError(t, c.Admin.BlockClient(t.Context(), "10.0.0.8"))
		require.NoError(t, getError(c.ruled.Create(t.Context(), "/file", 0o644)))
		require.NoError(t, c.blockWithin(time.Second))
		require.ErrorIs(t, getError(c.ruled.Stat(t.Context(), "/file")), client.ErrBlocked)
		require.ErrorIs(t, c.ruled.Chmod(t.Context(), "/file", 0o600), client.ErrBlocked)
	})
}

func TestLimitHoldsForAllServersTogether(t *testing.T) {
	runRuledCluster(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, c *ruledCluster) {
		const limit, duration = 200, 5 * time.Second
		ctx, second := t.Context(), c.openFrom(ruledHost, client.Config{})
		var directories []uint64
		for index := range ruledDirectoryCount {
			info, err := c.bystander.Stat(ctx, fmt.Sprint("/", index))
			require.NoError(t, err)
			directories = append(directories, info.Inode)
		}
		require.NoError(t, c.Admin.LimitClient(ctx, limit, ruledHost))
		var count atomic.Int64
		stop := startCallers(64, func(caller, iteration int) {
			fileSystem, directory := []*client.FileSystem{c.ruled, second}[caller/32], directories[caller%ruledDirectoryCount]
			if caller%3 == 0 {
				assert.NoError(t, getError(fileSystem.CreateAt(ctx, directory, fmt.Sprint(caller, "-", iteration), 0o644)))
			} else {
				assert.NoError(t, getError(fileSystem.StatAt(ctx, directory, "")))
			}
			count.Add(1)
		})
		defer stop()
		requireRate := func() {
			time.Sleep(5 * time.Second)
			count.Store(0)
			time.Sleep(duration)
			require.InEpsilon(t, limit, float64(count.Load())/duration.Seconds(), 0.1)
		}
		requireRate()
		start := time.Now()
		require.NoError(t, getError(c.bystander.Create(ctx, "/0/bystander", 0o644)))
		require.Less(t, time.Since(start), 20*time.Millisecond)

		hosts, silentServers, err := c.Admin.ListClients(ctx)
		require.NoError(t, err)
		require.Empty(t, silentServers)
		require.Len(t, hosts, 2)
		require.Positive(t, hosts[0].RequestsPerSecond)
		require.Equal(t, admin.ClientHost{Host: ruledHost, Versions: []string{version.Get()}, RequestsPerSecond: hosts[0].RequestsPerSecond, Limit: limit}, hosts[0])

		for _, node := range append(c.Managers(), c.Servers()[0]) {
			node.Kill()
			node.Start()
		}
		time.Sleep(5 * time.Second) // The managers elect a leader, which collects reports.
		requireRate()
		stop()

		require.NoError(t, c.Admin.LimitClient(ctx, 0, ruledHost))
		start = time.Now()
		for range limit {
			require.NoError(t, getError(c.ruled.StatAt(ctx, directories[0], "")))
		}
		require.Less(t, time.Since(start), 500*time.Millisecond)
	})
}

func TestCallThatTimesOutUnderALimitNamesIt(t *testing.T) {
	runRuledCluster(t, testcluster.Config{}, func(t *testing.T, c *ruledCluster) {
		ctx, fileSystem := t.Context(), c.openFrom(ruledHost, client.Config{Timeout: 3 * time.Second})
		root, err := fileSystem.Stat(ctx, "/")
		require.NoError(t, err)
		require.NoError(t, c.Admin.LimitClient(ctx, 2, ruledHost))
		time.Sleep(time.Second)
		var requests []client.CreateRequest
		for index := range 100 {
			requests = append(requests, client.CreateRequest{Path: fmt.Sprint("file", index), Node: client.Node{Mode: syscall.S_IFREG}})
		}
		for _, result := range fileSystem.CreateBatch(ctx, root.Inode, requests) {
			require.NoError(t, result.Err)
		}
		err = getError(fileSystem.Create(ctx, "/late", 0o644))
		require.True(t, errors.Is(err, client.ErrUnavailable) && errors.Is(err, client.ErrRateLimited), "%v", err)
		require.ErrorContains(t, err, "host 10.0.0.7 is limited by an administrator to 2 requests per second")
		time.Sleep(time.Minute)
		require.NoError(t, getError(fileSystem.Create(ctx, "/late", 0o644)))
	})
}

// One batch takes the tokens of more than the timeout.
func TestBulkJobUnderALowLimitOutlastsItsOwnDebt(t *testing.T) {
	runRuledCluster(t, testcluster.Config{}, func(t *testing.T, c *ruledCluster) {
		require.NoError(t, c.Admin.LimitClient(t.Context(), 10, ruledHost))
		time.Sleep(time.Second)
		requests := make([]client.CreateRequest, 1200)
		for index := range requests {
			requests[index].Path = fmt.Sprint("file", index)
		}
		for _, result := range c.ruled.CreateBatch(t.Context(), client.RootInode, requests) {
			require.NoError(t, result.Err)
		}
	})
}

func TestBulkJobUnderALimitOutlastsTheTimeout(t *testing.T) {
	runRuledCluster(t, testcluster.Config{}, func(t *testing.T, c *ruledCluster) {
		const limit, callerCount, timeout = 500, 40, 10 * time.Second
		ctx, fileSystem := t.Context(), c.openFrom(ruledHost, client.Config{Timeout: timeout})
		root, err := fileSystem.Stat(ctx, "/")
		require.NoError(t, err)
		require.NoError(t, c.Admin.LimitClient(ctx, limit, ruledHost))
		start := time.Now()
		var callers sync.WaitGroup
		for caller := range callerCount {
			callers.Go(func() {
				var requests []client.CreateRequest
				for index := range limit {
					requests = append(requests, client.CreateRequest{Path: fmt.Sprint(caller, "-", index), Node: client.Node{Mode: syscall.S_IFREG}})
				}
				for _, result := range fileSystem.CreateBatch(ctx, root.Inode, requests) {
					if !assert.NoError(t, result.Err) {
						return
					}
				}
			})
		}
		callers.Wait()
		require.Greater(t, time.Since(start), 3*timeout)
	})
}
