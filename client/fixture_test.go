package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

const (
	fileSystemName = "show"
	leaseDuration  = 5 * time.Second
)

// fixture is a cluster with one file system. Its time is virtual, so assertions on durations are exact.
type fixture struct {
	*testcluster.Cluster
	t   *testing.T
	ctx context.Context
}

// user is one client on its own host.
type user struct {
	*client.FileSystem
	client *client.Client
	host   string
}

func runWithCluster(t *testing.T, config testcluster.Config, options client.FileSystemOptions, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: testcluster.Start(t, config), t: t, ctx: t.Context()}
		creator, _ := f.Dial(client.Config{})
		_, err := creator.CreateFileSystem(f.ctx, fileSystemName, options)
		require.NoError(t, err)
		// Let the partitions open, and the wait that follows each election pass.
		time.Sleep(leaseDuration + time.Second)
		test(t, f)
	})
}

func runWithDefaults(t *testing.T, test func(t *testing.T, f *fixture)) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{}, test)
}

func (f *fixture) open(config client.Config) user {
	dialed, host := f.Dial(config)
	fileSystem, err := dialed.OpenFileSystem(f.ctx, fileSystemName)
	require.NoError(f.t, err)
	return user{FileSystem: fileSystem, client: dialed, host: host}
}

// check fails the test if the call whose results it receives has failed.
func (f *fixture) check(info client.FileInfo, err error) client.FileInfo {
	f.t.Helper()
	require.NoError(f.t, err)
	return info
}

func (f *fixture) listPartitions() []*pb.PartitionInfo {
	list, err := f.Admin.ListPartitions(f.ctx, fileSystemName)
	require.NoError(f.t, err)
	return list.Partitions
}

func (f *fixture) getPartition(number uint64) *pb.PartitionInfo {
	for _, partition := range f.listPartitions() {
		if number >= partition.Start && (partition.End == 0 || number < partition.End) {
			return partition
		}
	}
	require.FailNow(f.t, "no partition owns the inode", number)
	return nil
}

// createRemoteDirectory creates path as a directory outside the partition of its parent.
func (f *fixture) createRemoteDirectory(u user, path string) client.FileInfo {
	for index := range 200 {
		candidate := fmt.Sprint(path, "-candidate-", index)
		info := f.check(u.Mkdir(f.ctx, candidate, 0o777))
		if f.getPartition(info.Inode).Id != f.getPartition(info.Attributes.Parent).Id {
			require.NoError(f.t, u.Rename(f.ctx, candidate, path))
			return info
		}
		require.NoError(f.t, u.Rmdir(f.ctx, candidate))
	}
	require.FailNow(f.t, "every directory was placed with its parent")
	return client.FileInfo{}
}

func (u user) countRequests(action func()) uint64 {
	before := u.client.Statistics().RequestCount
	action()
	return u.client.Statistics().RequestCount - before
}

func measure(action func()) time.Duration {
	start := time.Now()
	action()
	return time.Since(start)
}

func getError[Value any](_ Value, err error) error { return err }

func getNames(entries []client.DirEntry) (names []string) {
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}
