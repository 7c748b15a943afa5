package server_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager/health"
	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/dump"
)

// quotaDelay is the documented time within which every partition learns the inode count of its file system.
const quotaDelay = 2 * time.Second

func startWithDirectories(t *testing.T, config testcluster.Config, options client.FileSystemOptions, directoryCount int) (*testcluster.Cluster, *client.FileSystem) {
	cluster := testcluster.Start(t, config)
	connection, _ := cluster.Dial(client.Config{})
	fileSystem, err := connection.CreateFileSystem(t.Context(), "show", options)
	require.NoError(t, err)
	for index := range directoryCount {
		require.NoError(t, getError(fileSystem.Mkdir(t.Context(), fmt.Sprint("/", index), 0o755)))
	}
	return cluster, fileSystem
}

func getError(_ client.FileInfo, err error) error { return err }

// fillUntilQuota creates entries in each directory, one per interval, until all have been refused.
func fillUntilQuota(t *testing.T, fileSystem *client.FileSystem, directoryCount int, interval time.Duration, mode uint32) (createdCount int) {
	var workers sync.WaitGroup
	var count atomic.Int64
	for directory := range directoryCount {
		workers.Go(func() {
			for index := 0; index < 10_000; index++ {
				_, err := fileSystem.Mknod(t.Context(), fmt.Sprintf("/%d/%d", directory, index), client.Node{Mode: mode})
				if errors.Is(err, syscall.EDQUOT) {
					return
				} else if err != nil {
					t.Errorf("create failed with another error than EDQUOT: %v", err)
					return
				}
				count.Add(1)
				time.Sleep(interval)
			}
		})
	}
	workers.Wait()
	return int(count.Load())
}

func TestQuotaIsExactInOnePartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster, fileSystem := startWithDirectories(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 1, InodeQuota: 500}, 4)
		require.Equal(t, 495, fillUntilQuota(t, fileSystem, 4, 0, syscall.S_IFREG))
		require.ErrorIs(t, getError(fileSystem.Mkdir(ctx, "/new", 0o755)), syscall.EDQUOT)
		require.ErrorIs(t, getError(fileSystem.Symlink(ctx, "target", "/new")), syscall.EDQUOT)
		require.ErrorIs(t, getError(fileSystem.Create(ctx, "/0/0", 0o644)), syscall.EEXIST)
		require.NoError(t, getError(fileSystem.Link(ctx, "/0/0", "/link")))
		require.NoError(t, fileSystem.Unlink(ctx, "/0/1"))
		require.NoError(t, getError(fileSystem.Create(ctx, "/new", 0o644)))
		time.Sleep(quotaDelay)
		usage, err := fileSystem.StatFS(ctx)
		require.NoError(t, err)
		require.Equal(t, []uint64{500, 500}, []uint64{usage.InodeCount, usage.InodeQuota})

		for _, quota := range []uint64{501, 0} {
			require.ErrorIs(t, getError(fileSystem.Create(ctx, fmt.Sprint("/more", quota), 0o644)), syscall.EDQUOT)
			_, err = cluster.Admin.SetFileSystem(ctx, "show", &pb.FileSystemSettings{InodeQuota: &quota}, false)
			require.NoError(t, err)
			time.Sleep(quotaDelay)
			require.NoError(t, getError(fileSystem.Create(ctx, fmt.Sprint("/more", quota), 0o644)))
		}
		cluster.RequireConsistent()
	})
}

func TestQuotaIsExactAcrossPartitions(t *testing.T) {
	const quota, directoryCount, interval = 4000, 16, 20 * time.Millisecond
	for name, mode := range map[string]uint32{"files": syscall.S_IFREG, "directories": syscall.S_IFDIR} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, options := t.Context(), client.FileSystemOptions{OpenPartitions: 8, InodeQuota: quota}
				cluster, fileSystem := startWithDirectories(t, testcluster.Config{ServerCount: 5}, options, directoryCount)
				require.Equal(t, quota, 1+directoryCount+fillUntilQuota(t, fileSystem, directoryCount, interval, mode))

				// The decision is replicated state: it outlives every leader, without a manager.
				for _, node := range cluster.Nodes() {
					node.Kill()
				}
				for _, node := range cluster.Servers() {
					node.Start()
				}
				require.ErrorIs(t, getError(fileSystem.Create(ctx, "/0/new", 0o644)), syscall.EDQUOT)
				for _, node := range cluster.Managers() {
					node.Start()
				}

				remove := map[uint32]func(string) error{
					syscall.S_IFREG: func(path string) error { return fileSystem.Unlink(ctx, path) },
					syscall.S_IFDIR: func(path string) error { return fileSystem.Rmdir(ctx, path) },
				}[mode]
				for index := range 2 * directoryCount {
					require.NoError(t, remove(fmt.Sprintf("/%d/%d", index%4, index/4)))
				}
				time.Sleep(10 * time.Second)
				for directory := range directoryCount {
					require.NoError(t, getError(fileSystem.Create(ctx, fmt.Sprintf("/%d/new", directory), 0o644)))
				}
				cluster.RequireConsistent()
			})
		})
	}
}

func TestBatchesStayWithinTheQuota(t *testing.T) {
	for name, mode := range map[string]uint32{"files": syscall.S_IFREG, "directories": syscall.S_IFDIR} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const quota, directoryCount = 1000, 8
				options := client.FileSystemOptions{OpenPartitions: 8, PartitionThreshold: 20, InodeQuota: quota}
				cluster, fileSystem := startWithDirectories(t, testcluster.Config{}, options, directoryCount)
				var workers sync.WaitGroup
				var createdCount atomic.Int64
				for directory := range directoryCount {
					requests := make([]client.CreateRequest, 300)
					for index := range requests {
						requests[index] = client.CreateRequest{Path: fmt.Sprintf("%d/%d", directory, index), Node: client.Node{Mode: mode}}
					}
					workers.Go(func() {
						for _, result := range fileSystem.CreateBatch(t.Context(), client.RootInode, requests) {
							if result.Err == nil {
								createdCount.Add(1)
							} else {
								assert.ErrorIs(t, result.Err, syscall.EDQUOT)
							}
						}
					})
				}
				workers.Wait()
				require.EqualValues(t, quota, 1+directoryCount+createdCount.Load())
				cluster.RequireConsistent()
			})
		})
	}
}

func TestQuotaHoldsAcrossFailovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quota, directoryCount = 1500, 8
		cluster, fileSystem := startWithDirectories(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 4}, directoryCount)
		_, err := cluster.Admin.SetFileSystem(t.Context(), "show", &pb.FileSystemSettings{InodeQuota: new(uint64(quota))}, false)
		require.NoError(t, err)
		var faults sync.WaitGroup
		faults.Go(func() {
			for index := range 6 {
				manager, server := cluster.Managers()[index%3], cluster.Servers()[index%3]
				manager.Kill()
				time.Sleep(700 * time.Millisecond)
				server.Kill()
				time.Sleep(1500 * time.Millisecond)
				manager.Start()
				server.Start()
				time.Sleep(time.Second)
			}
		})
		createdCount := fillUntilQuota(t, fileSystem, directoryCount, 50*time.Millisecond, syscall.S_IFREG)
		faults.Wait()
		require.Equal(t, quota, 1+directoryCount+createdCount)
	})
}

func TestPartitionsUseOnlyTheirGrantsWithoutManagers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quota, partitionCount, directoryCount = 200, 3, 12
		const remaining = quota - 1 - directoryCount
		options := client.FileSystemOptions{OpenPartitions: partitionCount, InodeQuota: quota}
		cluster, fileSystem := startWithDirectories(t, testcluster.Config{}, options, directoryCount)
		time.Sleep(quotaDelay)
		for _, node := range cluster.Managers() {
			node.Kill()
		}
		createdCount := 0
		for ; createdCount <= remaining; createdCount++ {
			if _, err := fileSystem.Create(t.Context(), fmt.Sprint("/root-", createdCount), 0o644); err != nil {
				require.ErrorIs(t, err, client.ErrUnavailable, "the file system is below its quota")
				break
			}
		}
		require.GreaterOrEqual(t, createdCount, remaining/(4*partitionCount))
		require.Less(t, createdCount, remaining)
		for _, node := range cluster.Managers() {
			node.Start()
		}
		require.Equal(t, remaining, createdCount+fillUntilQuota(t, fileSystem, directoryCount, 0, syscall.S_IFREG))
	})
}

func hasReplicaOn(info *pb.PartitionInfo, name string) bool {
	return slices.ContainsFunc(info.Replicas, func(replica *pb.ReplicaInfo) bool { return replica.ServerName == name })
}

func findOwner(t *testing.T, cluster *testcluster.Cluster, number uint64) *pb.PartitionInfo {
	list, err := cluster.Admin.ListPartitions(t.Context(), "show")
	require.NoError(t, err)
	return list.Partitions[slices.IndexFunc(list.Partitions, func(info *pb.PartitionInfo) bool { return info.End == 0 || number < info.End })]
}

func TestFollowerNearItsMemoryLimitStopsGrowth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, config := t.Context(), testcluster.Config{ServerCount: 4, Server: server.Config{MemoryLimit: 100 << 30}}
		config.Manager.DisableBalancing = true
		cluster, fileSystem := startWithDirectories(t, config, client.FileSystemOptions{OpenPartitions: 2}, 0)
		root := findOwner(t, cluster, client.RootInode)
		follower := cluster.GetNode(root.Replicas[slices.IndexFunc(root.Replicas, func(r *pb.ReplicaInfo) bool { return r.ServerName != root.LeaderName })].ServerName)
		setUsage := func(percent uint64, expected health.Level) {
			follower.MemoryUsage.Store(percent << 30)
			time.Sleep(time.Second)
			status, err := cluster.Admin.GetStatus(ctx)
			require.NoError(t, err)
			servers, err := cluster.Admin.ListServers(ctx)
			require.NoError(t, err)
			level, _ := health.Diagnose(status, servers.Servers, "")
			require.Equal(t, expected, level)
		}
		requireDirectoriesElsewhere := func(prefix string) {
			for index := range 10 {
				directory, err := fileSystem.Mkdir(ctx, fmt.Sprint(prefix, index), 0o755)
				require.NoError(t, err)
				require.False(t, hasReplicaOn(findOwner(t, cluster, directory.Inode), follower.Name))
				require.NoError(t, getError(fileSystem.CreateAt(ctx, directory.Inode, "file", 0o644)))
			}
		}

		setUsage(80, health.LevelDegraded)
		requireDirectoriesElsewhere("/high")
		require.NoError(t, getError(fileSystem.Create(ctx, "/file", 0o644)))

		setUsage(90, health.LevelUnavailable)
		requireDirectoriesElsewhere("/exhausted")
		require.ErrorIs(t, getError(fileSystem.Create(ctx, "/new", 0o644)), syscall.ENOSPC)
		require.ErrorIs(t, getError(fileSystem.Link(ctx, "/high0/file", "/new")), syscall.ENOSPC)
		require.ErrorIs(t, fileSystem.SetXattr(ctx, "/file", "user.a", []byte("b"), 0), syscall.ENOSPC)
		require.NoError(t, fileSystem.Chmod(ctx, "/file", 0o600))
		require.NoError(t, fileSystem.Rename(ctx, "/file", "/renamed"))
		require.NoError(t, getError(fileSystem.Stat(ctx, "/renamed")))
		require.NoError(t, fileSystem.Unlink(ctx, "/renamed"))
		setUsage(88, health.LevelUnavailable)

		setUsage(50, health.LevelHealthy)
		require.NoError(t, getError(fileSystem.Create(ctx, "/new", 0o644)))
		cluster.RequireConsistent()

		// The leader learns it from the follower, not from the managers.
		for _, node := range cluster.Managers() {
			node.Kill()
		}
		follower.MemoryUsage.Store(95 << 30)
		time.Sleep(time.Second)
		require.ErrorIs(t, getError(fileSystem.Create(ctx, "/another", 0o644)), syscall.ENOSPC)
	})
}

func TestAddedServersRelieveAFullCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, fileSystem := startWithDirectories(t, testcluster.Config{Server: server.Config{MemoryLimit: 100 << 30}}, client.FileSystemOptions{}, 0)
		for _, node := range cluster.Servers() {
			node.MemoryUsage.Store(95 << 30)
		}
		time.Sleep(time.Minute)
		require.ErrorIs(t, getError(fileSystem.Mkdir(t.Context(), "/new", 0o755)), syscall.ENOSPC)
		require.Equal(t, 3, cluster.RequireConsistent().PartitionCount, "no further partition is created")
		for range 3 {
			cluster.AddServer()
		}
		testcluster.WaitUntil(t, time.Minute, "a directory is created", func() bool { return getError(fileSystem.Mkdir(t.Context(), "/new", 0o755)) == nil })
		require.NoError(t, getError(fileSystem.Create(t.Context(), "/new/file", 0o644)))
	})
}

func TestNewReplicaThatDoesNotFitIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1 << 20
		ctx, config := t.Context(), testcluster.Config{Server: server.Config{MemoryLimit: limit}}
		config.Manager.DisableBalancing = true
		cluster, fileSystem := startWithDirectories(t, config, client.FileSystemOptions{OpenPartitions: 1}, 0)
		for index := range 8 {
			require.NoError(t, fileSystem.SetXattr(ctx, "/", fmt.Sprint("user.", index), make([]byte, limit/16), 0))
		}
		drained, added := cluster.Servers()[0], cluster.AddServer()
		added.MemoryUsage.Store(limit / 2)
		time.Sleep(time.Second)
		require.NoError(t, cluster.Admin.DrainServer(ctx, drained.Name))
		time.Sleep(time.Minute)
		require.True(t, hasReplicaOn(findOwner(t, cluster, client.RootInode), drained.Name))
		require.NoError(t, getError(fileSystem.Create(ctx, "/file", 0o644)))

		added.MemoryUsage.Store(limit / 4)
		time.Sleep(time.Minute)
		require.False(t, hasReplicaOn(findOwner(t, cluster, client.RootInode), drained.Name))
		cluster.RequireConsistent()
	})
}

// The test is not parallel, since btree.UsedBytes covers the process.
func TestDumpHoldsNoDeletedPagesAtTheMemoryLimit(t *testing.T) {
	const fileCount, valueSize = 200, 64 << 10
	for fullServerCount, expected := range map[int]error{2: nil, 3: client.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			ctx, config := t.Context(), testcluster.Config{Server: server.Config{MemoryLimit: 100 << 30, GetPageBytes: countPagesPerServer()}}
			cluster, fileSystem := startWithDirectories(t, config, client.FileSystemOptions{OpenPartitions: 1, TrashRetention: -1}, 0)
			node := client.Node{Initial: client.AttributeChange{Fields: client.FieldLayout, Layout: make([]byte, valueSize)}}
			var numbers []uint64
			for index := range fileCount {
				info, err := fileSystem.Mknod(ctx, fmt.Sprint(index), node)
				require.NoError(t, err)
				numbers = append(numbers, info.Inode)
			}
			setUsage := func(percent uint64) {
				for _, node := range cluster.Servers()[:fullServerCount] {
					node.MemoryUsage.Store(percent << 30)
				}
				time.Sleep(time.Second)
			}
			var freedBytes int
			deleteFiles := sync.OnceFunc(func() {
				for index, number := range numbers {
					require.NoError(t, fileSystem.Unlink(ctx, fmt.Sprint(index)))
					require.NoError(t, fileSystem.AcknowledgeDeleted(ctx, number))
				}
				setUsage(98)
				usedBytes := int(btree.UsedBytes())
				setUsage(99)
				freedBytes = usedBytes - int(btree.UsedBytes())
			})
			setUsage(90)
			_, err := dump.Write(ctx, cluster.ConnectAdministrator(), "show", io.Discard, dump.Options{OnProgress: func(dump.Summary) { deleteFiles() }})
			require.GreaterOrEqual(t, freedBytes, fullServerCount*fileCount*valueSize)
			require.ErrorIs(t, err, expected)
		})
	}
}

// dumpBesideGrowth takes all servers to 99% of their memory limit during a dump, whose cut keeps keptBytes of old pages.
func dumpBesideGrowth(t *testing.T, keptBytes int64) error {
	config := testcluster.Config{Server: server.Config{MemoryLimit: 100 << 30, GetPageBytes: func() (usedBytes, freeBytes int64) { return keptBytes, 0 }}}
	cluster, _ := startWithDirectories(t, config, client.FileSystemOptions{}, 1)
	raiseUsage := sync.OnceFunc(func() {
		for _, percent := range []uint64{90, 99} {
			for _, node := range cluster.Servers() {
				node.MemoryUsage.Store(percent << 30)
			}
			time.Sleep(time.Second)
		}
	})
	_, err := dump.Write(t.Context(), cluster.ConnectAdministrator(), "show", hookedWriter(raiseUsage), dump.Options{})
	return err
}

func TestDumpFailsAtTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := dumpBesideGrowth(t, 2<<20)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "memory limit")
	})
}

func TestKnownBugFullServersEndADump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knownbug.RequireFailure(t, "dump-fails-at-memory-limit", dumpBesideGrowth(t, 2<<20))
	})
}

func TestDumpThatKeepsNoPagesOutlastsTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.NoError(t, dumpBesideGrowth(t, 0)) })
}

// startWithFullFollower takes a follower of the root's partition to 90% of its memory limit, and returns its name.
func startWithFullFollower(t *testing.T) (cluster *testcluster.Cluster, fileSystem *client.FileSystem, name string) {
	cluster, fileSystem = startWithDirectories(t, testcluster.Config{Server: server.Config{MemoryLimit: 100 << 30}}, client.FileSystemOptions{}, 0)
	root := findOwner(t, cluster, client.RootInode)
	name = root.Replicas[slices.IndexFunc(root.Replicas, func(r *pb.ReplicaInfo) bool { return r.ServerName != root.LeaderName })].ServerName
	cluster.GetNode(name).MemoryUsage.Store(90 << 30)
	return cluster, fileSystem, name
}

func TestKnownBugFullFollowerStopsCreates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fileSystem, _ := startWithFullFollower(t)
		time.Sleep(time.Second)
		knownbug.RequireFailure(t, "full-follower-stops-creates", getError(fileSystem.Create(t.Context(), "/new", 0o644)))
	})
}

func TestFullFollowerStopsCreatesUntilAServerHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, fileSystem, name := startWithFullFollower(t)
		for _, delay := range []time.Duration{time.Second, time.Minute} {
			time.Sleep(delay)
			require.ErrorIs(t, getError(fileSystem.Create(t.Context(), "/new", 0o644)), syscall.ENOSPC)
		}
		cluster.AddServer()
		testcluster.WaitUntil(t, 15*time.Second, "a file is created", func() bool { return getError(fileSystem.Create(t.Context(), "/new", 0o644)) == nil })
		time.Sleep(10 * time.Millisecond) // The leader applies the change of members before it reports it to the managers.
		require.False(t, hasReplicaOn(findOwner(t, cluster, client.RootInode), name))
	})
}

// hookedWriter calls itself at each write, and discards the data. A dump first writes its header, just after the cut.
type hookedWriter func()

func (w hookedWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}
