package simulation

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

// These tests fix the interleavings of bugs that random seeds found. See journal/fault-testing.md.

func runCluster(t *testing.T, config testcluster.Config, test func(t *testing.T, cluster *testcluster.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, testcluster.Start(t, config)) })
}

func createFileSystem(t *testing.T, cluster *testcluster.Cluster, options client.FileSystemOptions) *client.FileSystem {
	dialed, _ := cluster.Dial(client.Config{})
	fileSystem, err := dialed.CreateFileSystem(t.Context(), fileSystemName, options)
	require.NoError(t, err)
	return fileSystem
}

func openFileSystem(t *testing.T, cluster *testcluster.Cluster) *client.FileSystem {
	dialed, _ := cluster.Dial(client.Config{})
	fileSystem, err := dialed.OpenFileSystem(t.Context(), fileSystemName)
	require.NoError(t, err)
	return fileSystem
}

// makeDirectories returns the inode numbers of the new directories.
func makeDirectories(t *testing.T, fileSystem *client.FileSystem, count int) (inodes []uint64) {
	for index := range count {
		info, err := fileSystem.Mkdir(t.Context(), fmt.Sprintf("/d%d", index), 0o755)
		require.NoError(t, err)
		inodes = append(inodes, info.Inode)
		time.Sleep(50 * time.Millisecond)
	}
	return inodes
}

func TestFormerTailDoesNotCoordinateMkdirInAnotherRange(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		current := createFileSystem(t, cluster, client.FileSystemOptions{PartitionThreshold: 4, RangeSize: 100, OpenPartitions: 1})
		stale := openFileSystem(t, cluster)
		// The parent is in neither the former tail nor the open partition.
		parent := makeDirectories(t, current, 20)[9]
		created, err := stale.MkdirAt(t.Context(), parent, "child", 0o755)
		require.NoError(t, err)
		found, err := current.LookupAt(t.Context(), parent, "child")
		require.NoError(t, err)
		require.Equal(t, created.Inode, found.Inode)
		cluster.RequireConsistent()
	})
}

func TestPartitionCreatedWithoutOneReplicaSurvivesLossOfAnother(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		absent, wiped := cluster.Servers()[0], cluster.Servers()[1]
		fileSystem := createFileSystem(t, cluster, client.FileSystemOptions{PartitionThreshold: 4, RangeSize: 100, OpenPartitions: 1})
		absent.Kill()
		last := makeDirectories(t, fileSystem, 20)[19]
		require.Greater(t, last, uint64(100))
		wiped.Kill()
		wiped.Disk = memorydisk.New(1)
		wiped.Start()
		absent.Start()
		_, err := fileSystem.CreateAt(t.Context(), last, "file", 0o644)
		require.NoError(t, err)
	})
}

func TestRenameFromRemovedDirectoryReportsErrorOfDestinationWalk(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		fileSystem := createFileSystem(t, cluster, client.FileSystemOptions{})
		removed := makeDirectories(t, fileSystem, 1)[0]
		require.NoError(t, fileSystem.Rmdir(t.Context(), "/d0"))
		_, err := fileSystem.Create(t.Context(), "/file", 0o644)
		require.NoError(t, err)
		err = fileSystem.RenameAt(t.Context(), removed, "old", client.RootInode, "file/new", client.RenameOptions{})
		require.ErrorIs(t, err, syscall.ENOTDIR)
	})
}

func TestFailedUnlinkDoesNotEndRetentionOfConcurrentOne(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		fileSystem := createFileSystem(t, cluster, client.FileSystemOptions{})
		file, err := fileSystem.Create(t.Context(), "/file", 0o644)
		require.NoError(t, err)
		failure := make(chan error)
		go func() { failure <- fileSystem.UnlinkAndRetain(t.Context(), client.RootInode, "absent", file.Inode) }()
		synctest.Wait()
		require.NoError(t, fileSystem.UnlinkAndRetain(t.Context(), client.RootInode, "file", file.Inode))
		require.ErrorIs(t, <-failure, syscall.ENOENT)
		time.Sleep(2 * time.Minute)
		_, err = fileSystem.StatAt(t.Context(), file.Inode, "")
		require.NoError(t, err)
	})
}

func TestReleaseAndAcknowledgementWaitForTheIntentOfTheUnlink(t *testing.T) {
	runCluster(t, testcluster.Config{ServerCount: 5}, func(t *testing.T, cluster *testcluster.Cluster) {
		fileSystem, ctx := createFileSystem(t, cluster, client.FileSystemOptions{OpenPartitions: 5}), t.Context()
		// The client's next request then overtakes the resolve, which the coordinator sends after its reply.
		cluster.Network.SetDelay(100*time.Microsecond, 10*time.Millisecond)
		for _, directory := range slices.Repeat(makeDirectories(t, fileSystem, 10), 4) {
			for _, isRetained := range []bool{true, false} {
				file, err := fileSystem.MknodAt(ctx, directory, "f", client.Node{Initial: client.AttributeChange{Fields: client.FieldLayout, Layout: []byte("x")}})
				require.NoError(t, err)
				require.NoError(t, fileSystem.RenameAt(ctx, directory, "f", client.RootInode, "f", client.RenameOptions{}))
				if isRetained {
					require.NoError(t, fileSystem.UnlinkAndRetain(ctx, client.RootInode, "f", file.Inode))
					require.NoError(t, fileSystem.ReleaseInode(ctx, file.Inode))
				} else {
					require.NoError(t, fileSystem.Unlink(ctx, "/f"))
				}
				require.NoError(t, fileSystem.AcknowledgeDeleted(ctx, file.Inode))
				_, err = fileSystem.StatAt(ctx, file.Inode, "")
				require.ErrorIs(t, err, syscall.ESTALE)
			}
		}
		for deleted, err := range fileSystem.ListDeleted(ctx) {
			require.Failf(t, "the queue of deleted inodes is not empty", "%v, %v", deleted, err)
		}
	})
}

func TestReplicaCatchesUpAfterPowerLossWhileItStoresSnapshot(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		createFileSystem(t, cluster, client.FileSystemOptions{OpenPartitions: 1})
		follower := cluster.Servers()[0]
		follower.Kill()
		follower.Disk = memorydisk.New(1) // a new store joins as a learner, with a snapshot
		isStoring := make(chan struct{}, 1)
		follower.Disk.SetSyncLatency(10 * time.Millisecond)
		follower.Disk.SetFault(func(operation memorydisk.Operation, path string) error {
			if operation == memorydisk.OperationSync && strings.HasSuffix(path, ".checkpoint") && len(isStoring) == 0 {
				isStoring <- struct{}{}
			}
			return nil
		})
		follower.Start()
		<-isStoring
		follower.LosePower()
		follower.Start()
		time.Sleep(5 * time.Second)
		status, err := cluster.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		require.Zero(t, status.UnderReplicatedPartitionCount+status.MovingPartitionCount)
	})
}
