package server_test

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// slowLinkDelay holds a registration or a barrier open, below every timeout.
	slowLinkDelay = 80 * time.Millisecond
	statusOK      = pb.Status_STATUS_OK
	statusRefused = pb.Status_STATUS_PATH_REFUSED
)

// edgeFixture has /top/middle/leaf/file. The root partition is the grantor of the edges "top" and "middle", and the
// partition of leaf, which shares no server with it, is their holder.
type edgeFixture struct {
	t       *testing.T
	ctx     context.Context
	cluster *testcluster.Cluster
	// admin uses no hints.
	admin             *client.FileSystem
	grantor, holder   *rootPartition
	top, middle, leaf uint64
	// spares are directories in other partitions than those two, by their paths.
	spares map[string]uint64
}

func runWithEdges(t *testing.T, test func(t *testing.T, f *edgeFixture)) {
	var config testcluster.Config
	config.Manager.DisableBalancing = true
	runWithEdgesIn(t, config, test)
}

func runWithEdgesIn(t *testing.T, config testcluster.Config, test func(t *testing.T, f *edgeFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		config.ServerCount, config.Server.SpreadDirectories, config.Manager.RepairDelay = 9, true, time.Hour
		cluster, _ := startWithDirectories(t, config, client.FileSystemOptions{OpenPartitions: 14}, 0)
		time.Sleep(5 * time.Second)
		f := &edgeFixture{t: t, ctx: t.Context(), cluster: cluster, spares: map[string]uint64{}}
		f.admin, _ = f.open(client.Config{DisablePathCache: true, Timeout: 5 * time.Second})
		pool := cluster.NewPool("requester", rpc.RoleServer)
		f.grantor = &rootPartition{t, cluster, pool, f.admin.ID(), f.getPartition(inode.Root)}
		var local []string
		var remote string
		for index := 0; len(local) < 2 || remote == "" || index < 60; index++ {
			require.Less(t, index, 1000, "no suitable placement")
			path := fmt.Sprint("/", index)
			number := f.check(f.admin.Mkdir(f.ctx, path, 0o755)).Inode
			switch info := f.getPartition(number); {
			case info.Id == f.grantor.info.Id:
				local = append(local, path)
			case remote == "" && !slices.ContainsFunc(listServers(info), func(name string) bool { return slices.Contains(listServers(f.grantor.info), name) }):
				remote, f.holder = path, &rootPartition{t, cluster, pool, f.admin.ID(), info}
			case f.holder == nil || info.Id != f.holder.info.Id:
				f.spares[path] = number
			}
		}
		move := func(source, destination string) uint64 {
			require.NoError(t, f.admin.Rename(f.ctx, source, destination))
			return f.check(f.admin.Stat(f.ctx, destination)).Inode
		}
		f.top, f.middle, f.leaf = move(local[0], "/top"), move(local[1], "/top/middle"), move(remote, "/top/middle/leaf")
		f.check(f.admin.Create(f.ctx, "/top/middle/leaf/file", 0o644))
		test(t, f)
	})
}

func (f *edgeFixture) open(config client.Config) (*client.FileSystem, string) {
	connection, host := f.cluster.Dial(config)
	fileSystem, err := connection.OpenFileSystem(f.ctx, "show")
	require.NoError(f.t, err)
	return fileSystem, host
}

// openWarm returns a client whose path to the file needs only the holder.
func (f *edgeFixture) openWarm(config client.Config) *client.FileSystem {
	fileSystem, _ := f.open(config)
	for range 2 {
		f.check(fileSystem.Stat(f.ctx, "/top/middle/leaf/file"))
	}
	return fileSystem
}

func (f *edgeFixture) check(info client.FileInfo, err error) client.FileInfo {
	f.t.Helper()
	require.NoError(f.t, err)
	return info
}

func (f *edgeFixture) getPartition(number uint64) *pb.PartitionInfo {
	list, err := f.cluster.Admin.ListPartitions(f.ctx, "show")
	require.NoError(f.t, err)
	return list.Partitions[slices.IndexFunc(list.Partitions, func(info *pb.PartitionInfo) bool {
		return number >= info.Start && (info.End == 0 || number < info.End)
	})]
}

func listServers(info *pb.PartitionInfo) (names []string) {
	for _, replica := range info.Replicas {
		names = append(names, replica.ServerName)
	}
	return names
}

func listFollowers(info *pb.PartitionInfo) []string {
	return slices.DeleteFunc(listServers(info), func(name string) bool { return name == info.LeaderName })
}

func (f *edgeFixture) killFollowers(p *rootPartition) {
	for _, name := range listFollowers(p.info) {
		f.cluster.GetNode(name).Kill()
	}
}

func (f *edgeFixture) delayLink(from, to string) {
	f.cluster.Network.SetLinkDelay(from, to, slowLinkDelay, slowLinkDelay)
}

func (f *edgeFixture) getTopEdge() []byte { return edge.Append(nil, inode.Root, "top", f.top) }

// startRead sends a read with edges to the first leader of the holder.
func (f *edgeFixture) startRead(edges []byte) (waitForResponse func() *pb.Response) {
	read := &pb.Read{Kind: pb.ReadKind_READ_KIND_LOOKUP, Inode: f.leaf, Path: []byte("file")}
	return f.holder.startRequest(f.holder.info.LeaderAddress, &pb.Request{Read: read, Edges: edges})
}

func (f *edgeFixture) readThroughTop() pb.Status { return f.startRead(f.getTopEdge())().Status }

func (f *edgeFixture) createThroughTop(name string, sequence uint64) *pb.Response {
	request := newRootCreate(name)
	request.Mutation.Inode, request.Session.Sequence, request.Edges = f.leaf, sequence, f.getTopEdge()
	return f.holder.startRequest(f.holder.info.LeaderAddress, request)()
}

func (f *edgeFixture) getGrantorIndex() uint64 {
	return f.grantor.startRequest(f.grantor.info.LeaderAddress, newRootRead(pb.ReadKind_READ_KIND_GET_INDEX, ""))().AppliedIndex
}

func TestEveryChangeOfAnAncestorRevokesItsCopies(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(f *edgeFixture) error
		expected error
	}{
		"rename":   {func(f *edgeFixture) error { return f.admin.Rename(f.ctx, "/top", "/moved") }, syscall.ENOENT},
		"chmod":    {func(f *edgeFixture) error { return f.admin.Chmod(f.ctx, "/top", 0o700) }, syscall.EACCES},
		"chown":    {func(f *edgeFixture) error { return f.admin.Chown(f.ctx, "/top/middle", 7, -1) }, syscall.EACCES},
		"chgrp":    {func(f *edgeFixture) error { return f.admin.Chown(f.ctx, "/top/middle", -1, 7) }, syscall.EACCES},
		"exchange": {func(f *edgeFixture) error { return f.exchangeWithSpare("/top/middle") }, syscall.ENOENT},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEdges(t, func(t *testing.T, f *edgeFixture) {
				require.NoError(t, f.admin.Chmod(f.ctx, "/top/middle", 0o005))
				require.NoError(t, f.admin.Chmod(f.ctx, "/top/middle/leaf", 0o777))
				config := client.Config{Credentials: &client.Credentials{UID: 7, GID: 7}}
				reader, writer := f.openWarm(config), f.openWarm(config)
				require.NoError(t, test.change(f))
				require.ErrorIs(t, getError(reader.Stat(f.ctx, "/top/middle/leaf/file")), test.expected)
				require.ErrorIs(t, writer.Unlink(f.ctx, "/top/middle/leaf/file"), test.expected)
				f.check(f.admin.StatAt(f.ctx, f.leaf, "file"))
			})
		})
	}
}

// exchangeWithSpare makes the grantor a participant of the transaction.
func (f *edgeFixture) exchangeWithSpare(path string) error {
	for parent, number := range f.spares {
		f.check(f.admin.Mkdir(f.ctx, parent+"/other", 0o755))
		return f.admin.RenameAt(f.ctx, number, "other", inode.Root, path, client.RenameOptions{Exchange: true})
	}
	return syscall.EINVAL
}

func TestRmdirAndUnlinkOfALinkRevokeTheirCopies(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		f.check(f.admin.Symlink(f.ctx, "top/middle/leaf", "/link"))
		reader := f.openWarm(client.Config{})
		for range 2 {
			f.check(reader.Stat(f.ctx, "/link/file"))
		}
		require.NoError(t, f.admin.Unlink(f.ctx, "/link"))
		require.ErrorIs(t, getError(reader.Stat(f.ctx, "/link/file")), syscall.ENOENT)

		require.NoError(t, f.admin.Unlink(f.ctx, "/top/middle/leaf/file"))
		require.NoError(t, f.admin.Rmdir(f.ctx, "/top/middle/leaf"))
		f.check(f.admin.Mkdir(f.ctx, "/top/middle/leaf", 0o755))
		f.check(f.admin.Create(f.ctx, "/top/middle/leaf/file", 0o644))
		f.check(reader.Stat(f.ctx, "/top/middle/leaf/file"))
	})
}

func TestDeposedHolderNeitherReadsNorAcknowledges(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		require.Equal(t, statusOK, f.readThroughTop())
		f.holder.cutOffLeader()
		revocation := &pb.Request{Transaction: &pb.TransactionRequest{Edges: &pb.EdgeRequest{Revocation: &pb.EdgeRevocation{}}}}
		read := f.startRead(f.getTopEdge())
		require.NotEqual(t, statusOK, f.holder.startRequest(f.holder.info.LeaderAddress, revocation)().Status)
		require.NotEqual(t, statusOK, read().Status)
	})
}

func TestGrantIsUsableOnlyAfterALaterBarrier(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		f.delayLink(f.grantor.info.LeaderName, f.holder.info.LeaderName)
		read := f.startRead(f.getTopEdge())
		time.Sleep(slowLinkDelay / 2) // The read has passed its own barrier.
		for _, follower := range listFollowers(f.holder.info) {
			f.cluster.Network.Cut(f.holder.info.LeaderName, follower)
		}
		require.NotEqual(t, statusOK, read().Status)
	})
}

func TestRevocationCancelsAPendingCopy(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		for _, follower := range listFollowers(f.holder.info) {
			f.delayLink(follower, f.holder.info.LeaderName)
		}
		read := f.startRead(f.getTopEdge())
		time.Sleep(slowLinkDelay * 3 / 2) // The read has passed its own barrier, and the grant waits for the next.
		startTime := time.Now()
		require.NoError(t, f.admin.Rename(f.ctx, "/top", "/moved"))
		require.GreaterOrEqual(t, time.Since(startTime), slowLinkDelay, "the rename has waited for no revocation")
		require.Equal(t, statusRefused, read().Status)
		require.Equal(t, statusRefused, f.readThroughTop())
	})
}

func TestLeaderDropsItsCopiesWithItsTerm(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		require.Equal(t, statusOK, f.readThroughTop())
		f.holder.cutOffLeader()
		require.NoError(t, f.admin.Rename(f.ctx, "/top", "/moved")) // A successor acknowledges the revocation.
		f.cluster.Network.HealAll()
		testcluster.WaitUntil(t, 10*time.Minute, "the first leader leads again", func() bool {
			time.Sleep(3 * time.Second)
			leader := f.getPartition(f.leaf).LeaderName
			if leader != f.holder.info.LeaderName && leader != "" {
				require.NoError(t, f.cluster.GetNode(leader).Stop())
				f.cluster.GetNode(leader).Start()
			}
			return leader == f.holder.info.LeaderName
		})
		require.Equal(t, statusRefused, f.readThroughTop())
	})
}

func TestEdgesAreCheckedAtOneInstant(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		inner := f.check(f.admin.SymlinkAt(f.ctx, "target", f.leaf, "inner")).Inode
		f.delayLink(f.holder.info.LeaderName, f.grantor.info.LeaderName)
		read := f.startRead(edge.Append(edge.Append(nil, f.leaf, "inner", inner), inode.Root, "later", f.top))
		time.Sleep(slowLinkDelay / 4)
		// The two edges never exist together.
		require.NoError(t, f.admin.UnlinkAt(f.ctx, f.leaf, "inner"))
		require.NoError(t, f.admin.Rename(f.ctx, "/top", "/later"))
		response := read()
		require.Equal(t, statusRefused, response.Status)
		require.EqualValues(t, 1, response.FailedEdge)
	})
}

func TestLocalEdgeWaitsForItsIntent(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		abort := f.grantor.lockName("top")
		read := newRootRead(pb.ReadKind_READ_KIND_GET_INDEX, "")
		read.Edges = f.getTopEdge()
		require.Equal(t, pb.Status_STATUS_RETRY, f.grantor.startRequest(f.grantor.info.LeaderAddress, read)().Status)
		require.Equal(t, statusRefused, f.readThroughTop())
		waitForRead := f.grantor.startRequest(f.grantor.info.LeaderAddress, read)
		time.Sleep(10 * time.Millisecond)
		f.grantor.startRequest(f.grantor.info.LeaderAddress, abort)()
		require.Equal(t, statusOK, waitForRead().Status)
	})
}

// Each case first lets the partition cache the path.
func TestCachedPathEndsWithItsLocalEdges(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(f *edgeFixture)
		expected pb.Status
	}{
		"rename": {func(f *edgeFixture) { require.NoError(f.t, f.admin.Rename(f.ctx, "/top/middle", "/top/moved")) }, statusRefused},
		"chmod":  {func(f *edgeFixture) { require.NoError(f.t, f.admin.Chmod(f.ctx, "/top", 0o700)) }, statusRefused},
		"intent": {func(f *edgeFixture) { f.grantor.lockName("top") }, pb.Status_STATUS_RETRY},
		"file":   {func(f *edgeFixture) { f.check(f.admin.Create(f.ctx, "/top/file", 0o644)) }, statusOK},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEdges(t, func(t *testing.T, f *edgeFixture) {
				read := func(uid uint32) pb.Status {
					request := newRootRead(pb.ReadKind_READ_KIND_GET_INDEX, "")
					request.Edges, request.Credentials = edge.Append(f.getTopEdge(), f.top, "middle", f.middle), &pb.Credentials{Uid: uid, Gid: uid}
					return f.grantor.startRequest(f.grantor.info.LeaderAddress, request)().Status
				}
				require.Equal(t, statusOK, read(7))
				test.change(f)
				require.Equal(t, test.expected, read(7))
				read(0) // The path that root has verified is no permission for others.
				require.Equal(t, test.expected, read(7))
			})
		})
	}
}

func TestEveryAttemptOfAMutationGetsOneResult(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		applied := f.createThroughTop("applied", 1).Inode
		require.NotZero(t, applied)
		require.NoError(t, f.admin.Rename(f.ctx, "/top", "/moved"))
		require.Equal(t, applied, f.createThroughTop("applied", 1).Inode)
		refusal := f.createThroughTop("refused", 2)
		require.EqualValues(t, []uint32{uint32(syscall.ECANCELED), 1}, []uint32{refusal.Errno, refusal.FailedEdge})
		require.NoError(t, f.admin.Rename(f.ctx, "/moved", "/top"))
		require.EqualValues(t, syscall.ECANCELED, f.createThroughTop("refused", 2).Errno)
		require.ErrorIs(t, getError(f.admin.StatAt(f.ctx, f.leaf, "refused")), syscall.ENOENT)
	})
}

// startReaders reads the path of each spare directory continuously, which makes their partitions holders.
func (f *edgeFixture) startReaders(readInterval time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var readers sync.WaitGroup
	for path := range f.spares {
		reader, _ := f.open(client.Config{})
		readers.Go(func() {
			for ctx.Err() == nil {
				assert.NoError(f.t, getError(reader.Stat(context.WithoutCancel(ctx), path)))
				time.Sleep(readInterval)
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	return func() {
		cancel()
		readers.Wait()
	}
}

func TestChmodFinishesUnderContinuousReads(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		f.cluster.Network.SetDelay(time.Millisecond, 8*time.Millisecond)
		defer f.startReaders(time.Millisecond)()
		for index := range 6 {
			start := time.Now()
			require.NoError(t, f.admin.Chmod(f.ctx, "/", []fs.FileMode{0o775, 0o755}[index%2]))
			require.Less(t, time.Since(start), 250*time.Millisecond)
		}
	})
}

func TestDirectoryChangesFinishOnSlowDisksUnderContinuousReads(t *testing.T) {
	for _, syncLatency := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(syncLatency.String(), func(t *testing.T) {
			runWithEdges(t, func(t *testing.T, f *edgeFixture) {
				f.cluster.Network.SetDelay(time.Millisecond, time.Millisecond)
				changer, _ := f.open(client.Config{})
				ctx, cancel := context.WithCancel(f.ctx)
				var readers sync.WaitGroup
				defer readers.Wait()
				defer cancel()
				for range 4 {
					reader := f.openWarm(client.Config{})
					readers.Go(func() {
						for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
							if _, err := reader.Stat(f.ctx, "/top/middle/leaf/file"); err != nil {
								assert.ErrorIs(t, err, syscall.ENOENT)
							}
						}
					})
					time.Sleep(130 * time.Millisecond)
				}
				for _, name := range append(listServers(f.grantor.info), listServers(f.holder.info)...) {
					f.cluster.GetNode(name).Disk.SetSyncLatency(syncLatency)
					defer f.cluster.GetNode(name).Disk.SetSyncLatency(0)
				}
				for _, mode := range []fs.FileMode{0o775, 0o755} {
					require.NoError(t, changer.Chmod(f.ctx, "/top", mode))
					time.Sleep(3 * time.Second)
				}
				require.NoError(t, changer.Rename(f.ctx, "/top/middle/leaf", "/top/middle/renamed"))
			})
		})
	}
}

func TestSlowSyncsOfAGrantorDoNotDelayPathsThroughIt(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		for _, name := range listServers(f.grantor.info) {
			f.cluster.GetNode(name).Disk.SetSyncLatency(time.Second)
			defer f.cluster.GetNode(name).Disk.SetSyncLatency(0)
		}
		reader, _ := f.open(client.Config{})
		var waited time.Duration
		for range 30 {
			start := time.Now()
			f.check(reader.Stat(f.ctx, "/top/middle/leaf/file"))
			waited += time.Since(start)
			time.Sleep(100 * time.Millisecond)
		}
		require.Less(t, waited, 500*time.Millisecond)
		require.Equal(t, statusOK, f.readThroughTop(), "the registration has outlasted its request")
	})
}

// A walk would be as slow as the registration, and would add its lookups to the load of the slow server.
func TestReadWaitsForARegistrationAtAGrantorWithSlowReads(t *testing.T) {
	const linkDelay = 120 * time.Millisecond // The registration takes two round trips.
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		require.Equal(t, statusOK, f.startRead(edge.Append(nil, f.top, "middle", f.middle))().Status) // The holder connects to the grantor.
		for _, server := range f.cluster.Servers() {
			f.cluster.Network.SetLinkDelay(f.grantor.info.LeaderName, server.Name, linkDelay, linkDelay)
			f.cluster.Network.SetLinkDelay(server.Name, f.grantor.info.LeaderName, linkDelay, linkDelay)
		}
		start := time.Now()
		require.Equal(t, statusOK, f.readThroughTop())
		require.GreaterOrEqual(t, time.Since(start), 4*linkDelay)
	})
}

// A client drops the hint of the failed edge, and all its calls through that edge then go to the grantor.
func TestStalledRegistrationFailsNoEdge(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		for _, name := range listServers(f.grantor.info) {
			f.cluster.GetNode(name).Disk.SetSyncLatency(time.Second)
			defer f.cluster.GetNode(name).Disk.SetSyncLatency(0)
		}
		response := f.startRead(f.getTopEdge())()
		require.Equal(t, statusRefused, response.Status)
		require.Greater(t, response.FailedEdge, uint32(1))
	})
}

// statConcurrently returns once count calls have ended.
func (f *edgeFixture) statConcurrently(reader *client.FileSystem, path string, count int, check func(error)) {
	var calls sync.WaitGroup
	for range count {
		calls.Go(func() {
			_, err := reader.Stat(f.ctx, path)
			check(err)
		})
	}
	calls.Wait()
}

func (f *edgeFixture) getGrantorRequestCount() uint64 {
	usage := new(pb.ProcessUsage)
	require.NoError(f.t, f.cluster.NewPool("observer", rpc.RoleAdmin).Call(f.ctx, f.grantor.info.LeaderAddress, rpc.Method(pb.Method_METHOD_GET_USAGE), &pb.Empty{}, usage))
	return usage.RequestCount
}

func TestConcurrentCallsShareTheLookupOfAMissingHint(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		reader, host := f.open(client.Config{})
		f.delayLink(host, f.grantor.info.LeaderName)
		initialCount := f.getGrantorRequestCount()
		f.statConcurrently(reader, "/top/middle/leaf/file", 200, func(err error) { assert.NoError(t, err) })
		require.Less(t, f.getGrantorRequestCount()-initialCount, uint64(20))
		f.statConcurrently(reader, "/top/absent/leaf/file", 20, func(err error) { assert.ErrorIs(t, err, syscall.ENOENT) })
		f.statConcurrently(reader, "/top/middle/leaf/file/name", 20, func(err error) { assert.ErrorIs(t, err, syscall.ENOTDIR) })
	})
}

func TestCallsThatShareALookupTimeOutTogether(t *testing.T) {
	const timeout = 4 * time.Second
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		reader, _ := f.open(client.Config{Timeout: timeout})
		f.killFollowers(f.grantor)
		start := time.Now()
		f.statConcurrently(reader, "/top/middle/leaf/file", 20, func(err error) { assert.ErrorIs(t, err, client.ErrUnavailable) })
		require.Less(t, time.Since(start), timeout+time.Second)
	})
}

// The sender's context and credentials are not those of the calls that wait for it.
func TestSharedLookupPassesNoCancellationOrDenialOn(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		require.NoError(t, f.admin.Chmod(f.ctx, "/", 0o700))
		for _, isCancelled := range []bool{false, true} {
			reader, host := f.open(client.Config{})
			f.delayLink(host, f.grantor.info.LeaderName)
			ctx, cancel := context.WithCancel(f.ctx)
			var calls sync.WaitGroup
			for range 2 {
				calls.Go(func() {
					_, err := reader.WithCredentials(client.Credentials{UID: 7, GID: 7}).Stat(ctx, "/top/middle/leaf/file")
					assert.ErrorIs(t, err, map[bool]error{false: syscall.EACCES, true: context.Canceled}[isCancelled])
				})
			}
			synctest.Wait()
			if isCancelled {
				time.AfterFunc(slowLinkDelay/2, cancel)
			}
			f.check(reader.WithCredentials(client.Credentials{}).Stat(f.ctx, "/top/middle/leaf/file"))
			calls.Wait()
			cancel()
		}
	})
}

// Without the hint of the top directory, every call of the client would go to the partition that does not answer.
func TestCallsThatNeedALostGrantorCostNoHint(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		for path, number := range f.spares {
			if !slices.ContainsFunc(listServers(f.getPartition(number)), func(name string) bool { return slices.Contains(listServers(f.grantor.info), name) }) {
				require.NoError(t, f.admin.Rename(f.ctx, path, "/top/unregistered"))
				break
			}
		}
		reader := f.openWarm(client.Config{Timeout: 3 * time.Second})
		_, _ = reader.Stat(f.ctx, "/top/unregistered/file") // It gives the hint, if some placement has allowed that directory.
		f.killFollowers(f.grantor)
		for _, path := range []string{"/top/middle/absent", "/top/unregistered/file"} {
			_, err := reader.Stat(f.ctx, path)
			require.ErrorIs(t, err, client.ErrUnavailable, path)
			f.check(reader.Stat(f.ctx, "/top/middle/leaf/file"))
		}
	})
}

func TestOneCallAtATimeWalksPastAStalledRegistration(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		reader, host := f.open(client.Config{})
		f.check(reader.Stat(f.ctx, "/top/middle/leaf/file"))
		f.delayLink(host, f.grantor.info.LeaderName)
		f.cluster.GetNode(f.holder.info.LeaderName).Kill() // Its successor has no copies.
		for _, name := range listServers(f.grantor.info) {
			f.cluster.GetNode(name).Disk.SetSyncLatency(2 * time.Second)
			defer f.cluster.GetNode(name).Disk.SetSyncLatency(0)
		}
		initialCount := f.getGrantorRequestCount()
		f.statConcurrently(reader, "/top/middle/leaf/file", 200, func(err error) { assert.NoError(t, err) })
		require.Less(t, f.getGrantorRequestCount()-initialCount, uint64(100))
	})
}

func TestLostHolderBlocksOnlyChangesOfItsPaths(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		require.Equal(t, statusOK, f.readThroughTop())
		lost := listFollowers(f.holder.info)
		for path, number := range f.spares {
			if slices.ContainsFunc(listServers(f.getPartition(number)), func(name string) bool { return slices.Contains(lost, name) }) {
				delete(f.spares, path)
			}
		}
		require.NotEmpty(t, f.spares)
		defer f.startReaders(100 * time.Millisecond)()
		f.killFollowers(f.holder)
		blockedChmod := func() {
			err := f.admin.Chmod(f.ctx, "/", 0o711)
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.ErrorContains(t, err, fmt.Sprintf("partition %d may serve paths", f.holder.info.Id))
		}
		blockedChmod()
		index := f.getGrantorIndex()
		blockedChmod()
		require.LessOrEqual(t, f.getGrantorIndex(), index+20, "the other holders had to register again")

		require.ErrorIs(t, f.admin.Rename(f.ctx, "/top", "/moved"), client.ErrUnavailable)
		f.check(f.admin.Create(f.ctx, "/top/other", 0o644))
		require.NoError(t, f.admin.Rename(f.ctx, "/top/other", "/other"))
		require.NoError(t, f.admin.Chmod(f.ctx, "/top", 0o711))
		f.cluster.GetNode(lost[0]).Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.admin.Rename(f.ctx, "/top", "/moved"))
	})
}

func TestUnusedRecordsAreReleased(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		f.openWarm(client.Config{})
		time.Sleep(2*time.Minute + time.Second)
		f.killFollowers(f.holder)
		require.NoError(t, f.admin.Rename(f.ctx, "/top", "/moved"))
	})
}

func TestUnusedRecordsAreReleasedAcrossChangesOfTheLeader(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		f.openWarm(client.Config{})
		deadline := time.Now().Add(2 * time.Minute)
		for range 5 {
			time.Sleep(20 * time.Second)
			leader := f.cluster.GetNode(f.getPartition(inode.Root).LeaderName)
			require.NoError(t, leader.Stop())
			leader.Start()
		}
		time.Sleep(time.Until(deadline))
		f.killFollowers(f.holder)
		require.NoError(t, f.admin.Rename(f.ctx, "/top", "/moved"))
	})
}

func TestCopyOutlivesItsLastUseByAMinute(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		reader := f.openWarm(client.Config{Timeout: time.Second})
		time.Sleep(59 * time.Second)
		f.killFollowers(f.grantor)
		f.check(reader.Stat(f.ctx, "/top/middle/leaf/file"))
	})
}

func TestDeniedCallKeepsThePathOfOtherUsers(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		require.NoError(t, f.admin.Chmod(f.ctx, "/top", 0o700))
		owner := f.openWarm(client.Config{Timeout: 3 * time.Second})
		other := owner.WithCredentials(client.Credentials{UID: 1000, GID: 1000})
		for _, expected := range []error{syscall.EACCES, client.ErrUnavailable} {
			require.ErrorIs(t, getError(other.Stat(f.ctx, "/top/middle/leaf/file")), expected)
			require.ErrorIs(t, getError(other.Create(f.ctx, "/top/middle/leaf/denied", 0o644)), expected)
			require.ErrorIs(t, other.UnlinkBatch(f.ctx, inode.Root, []string{"top/middle/leaf/file", "top/middle/leaf/absent"})[0], expected)
			f.check(owner.Stat(f.ctx, "/top/middle/leaf/file"))
			f.killFollowers(f.grantor)
		}
	})
}

func TestKnownBugStaleHintTiesMutationToSilentPartition(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		writer := f.openWarm(client.Config{Timeout: 5 * time.Second})
		require.NoError(t, f.admin.Rename(f.ctx, "/top/middle/leaf", "/former"))
		f.check(f.admin.Symlink(f.ctx, ".", "/top/middle/leaf"))
		for _, name := range listServers(f.holder.info) {
			f.cluster.Network.Isolate(name)
		}
		_, err := writer.Create(f.ctx, "/top/middle/leaf/file", 0o644)
		knownbug.RequireFailure(t, "stale-hint-ties-mutation-to-silent-partition", err)
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		f.check(writer.Create(f.ctx, "/top/middle/leaf/file", 0o644))
	})
}

func TestPathInUseSurvivesTheLossOfTheRootPartition(t *testing.T) {
	runWithEdgesIn(t, testcluster.Config{}, func(t *testing.T, f *edgeFixture) {
		user := f.openWarm(client.Config{Timeout: time.Second})
		for second := range 300 {
			if second == 151 { // Sweeps have kept the copies.
				f.grantor.info = f.getPartition(inode.Root)
				f.killFollowers(f.grantor)
			}
			time.Sleep(time.Second)
			if second%30 == 0 {
				f.check(user.Create(f.ctx, "/top/middle/leaf/temporary", 0o644))
				require.NoError(t, user.Rename(f.ctx, "/top/middle/leaf/temporary", "/top/middle/leaf/file"))
				f.check(user.Stat(f.ctx, "/top/middle/leaf/file"))
			}
		}
		require.ErrorIs(t, getError(user.Stat(f.ctx, "/")), client.ErrUnavailable)
	})
}

func TestStaleHintDoesNotTieAPathToALostPartition(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		reader, writer := f.openWarm(client.Config{}), f.openWarm(client.Config{})
		require.NoError(t, f.admin.Rename(f.ctx, "/top/middle/leaf", "/former"))
		f.check(f.admin.Symlink(f.ctx, ".", "/top/middle/leaf"))
		for _, name := range listServers(f.holder.info) {
			f.cluster.GetNode(name).Kill()
		}
		time.Sleep(time.Millisecond) // A mutation on a connection whose reset is still in flight may have applied.
		f.check(writer.Create(f.ctx, "/top/middle/leaf/file", 0o644))
		f.check(reader.Stat(f.ctx, "/top/middle/leaf/file"))
	})
}

func TestDirectoryChangeFollowsAFailoverPromptly(t *testing.T) {
	for name, change := range map[string]struct {
		apply    func(f *edgeFixture) error
		expected syscall.Errno
	}{
		"rename": {func(f *edgeFixture) error { return f.admin.Rename(f.ctx, "/top", "/moved") }, syscall.ENOENT},
		"rmdir":  {func(f *edgeFixture) error { return f.admin.Rmdir(f.ctx, "/top/middle/leaf") }, syscall.ENOENT},
		"chmod":  {func(f *edgeFixture) error { return f.admin.Chmod(f.ctx, "/top", 0o700) }, syscall.EACCES},
	} {
		for _, role := range []string{"grantor", "holder"} {
			t.Run(name+"/"+role, func(t *testing.T) {
				runWithEdges(t, func(t *testing.T, f *edgeFixture) {
					reader := f.openWarm(client.Config{}).WithCredentials(client.Credentials{UID: 1000, GID: 1000})
					require.NoError(t, f.admin.Unlink(f.ctx, "/top/middle/leaf/file"))
					f.check(reader.Stat(f.ctx, "/top/middle/leaf"))
					f.cluster.Network.Pause(map[string]*rootPartition{"grantor": f.grantor, "holder": f.holder}[role].info.LeaderName)
					start := time.Now()
					require.NoError(t, change.apply(f))
					require.Less(t, time.Since(start), 1500*time.Millisecond)
					require.ErrorIs(t, getError(reader.Stat(f.ctx, "/top/middle/leaf")), change.expected)
				})
			})
		}
	}
}

// The roles are reversed here, since the root partition has five replicas.
func TestRecoveryThatLosesARecordRevokesEveryCopy(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		recovered, root := f.holder, f.grantor
		var link uint64
		readThroughLink := func() pb.Status {
			read := newRootRead(pb.ReadKind_READ_KIND_GET_INDEX, "")
			read.Edges, read.Credentials = edge.Append(nil, f.leaf, "link", link), &pb.Credentials{Uid: 7}
			return root.startRequest(root.info.LeaderAddress, read)().Status
		}
		time.Sleep(time.Second)
		followers := listFollowers(recovered.info)
		survivor, lost := followers[0], []string{recovered.info.LeaderName, followers[1]}
		f.cluster.Network.Cut(survivor, lost[0])
		link = f.check(f.admin.SymlinkAt(f.ctx, "target", f.leaf, "link")).Inode
		require.Equal(t, statusOK, readThroughLink())
		f.cluster.GetNode(lost[0]).LosePower()
		f.cluster.GetNode(lost[1]).LosePower()
		// The survivor must reach neither the holder nor a server that could become its follower and forward to the holder.
		for _, other := range f.cluster.Servers() {
			if other.Name != survivor {
				f.cluster.Network.Cut(survivor, other.Name)
			}
		}
		time.Sleep(30 * time.Second)
		list, err := f.cluster.Admin.ListPartitions(f.ctx, "show")
		require.NoError(t, err)
		for _, info := range list.Partitions {
			if servers := listServers(info); slices.Contains(servers, lost[0]) && slices.Contains(servers, lost[1]) {
				_, err := f.cluster.RecoverPartition(f.ctx, "show", info.Id)
				require.NoError(t, err)
			}
		}
		time.Sleep(5 * time.Second)
		chmod := func() error {
			return getError(f.admin.SetAttrAt(f.ctx, f.leaf, "", client.AttributeChange{Fields: client.FieldMode, Mode: 0o700}))
		}
		require.ErrorContains(t, chmod(), "has dropped the paths through it")
		require.ErrorIs(t, getError(f.admin.LstatAt(f.ctx, f.leaf, "link")), client.ErrUnavailable, "no answer may contradict the copy")
		require.Equal(t, statusOK, readThroughLink(), "the holder still has its copy")
		f.cluster.Network.HealAll()
		testcluster.WaitUntil(t, time.Minute, "the chmod succeeds", func() bool { return chmod() == nil })
		require.ErrorIs(t, getError(f.admin.LstatAt(f.ctx, f.leaf, "link")), syscall.ENOENT)
		require.Equal(t, statusRefused, readThroughLink())
	})
}

func TestReplyHasThePermissionsOfEachParent(t *testing.T) {
	runWithEdges(t, func(t *testing.T, f *edgeFixture) {
		link := f.check(f.admin.SymlinkAt(f.ctx, "target", f.leaf, "link")).Inode
		f.check(f.admin.SetAttrAt(f.ctx, f.top, "", client.AttributeChange{Fields: client.FieldMode | client.FieldUID, Mode: 0o750, UID: 7}))
		request := &pb.Request{Read: &pb.Read{Kind: pb.ReadKind_READ_KIND_GET_INDEX, Inode: f.leaf}, RequestsEdgePermissions: true}
		request.Edges = edge.Append(edge.Append(nil, f.top, "middle", f.middle), f.leaf, "link", link)
		require.Equal(t, []uint32{syscall.S_IFDIR | 0o750, 7, 0, syscall.S_IFDIR | 0o755, 0, 0},
			f.holder.startRequest(f.holder.info.LeaderAddress, request)().EdgePermissions)
	})
}
