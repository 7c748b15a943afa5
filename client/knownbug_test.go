package client_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

func TestKnownBugXattrsBypassQuota(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{InodeQuota: 2}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		violation := errors.New("a file system with a quota of 2 inodes stored 4 MiB of extended attributes")
		for index := range 64 {
			if u.SetXattrAt(f.ctx, client.RootInode, "", fmt.Sprint("user.", index), make([]byte, 64<<10), 0) != nil {
				violation = nil
			}
		}
		knownbug.ExpectFailure(t, "unbounded-metadata", violation)
	})
}

func TestKnownBugQuotaIsExceeded(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{InodeQuota: 100}, func(t *testing.T, f *fixture) {
		u, createdCount := f.open(client.Config{}), 0
		for _, directory := range []uint64{client.RootInode, f.createRemoteDirectory(u, "remote").Inode} {
			for _, result := range u.CreateBatch(f.ctx, directory, getCreateRequests(generateNames("frame", 90))) {
				if result.Err == nil {
					createdCount++
				}
			}
		}
		var violation error
		if createdCount > 100 {
			violation = fmt.Errorf("%d files were created under a quota of 100", createdCount)
		}
		knownbug.ExpectFailure(t, "quota-exceeded", violation)
	})
}

func TestKnownBugFailoverDelaysDirectoryChange(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{DisablePathCache: true, Timeout: 2 * time.Second})
		f.GetNode(f.getPartition(client.RootInode).LeaderName).Kill()
		knownbug.ExpectFailure(t, "failover-delays-directory-changes", u.Chmod(f.ctx, "/", 0o700))
	})
}

func TestKnownBugRenamesOntoOneNameTimeOut(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, names := f.open(client.Config{Timeout: 3 * time.Second}), generateNames("frame", 150)
		target := f.createRemoteDirectory(u, "remote").Inode
		f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(names)))
		f.Network.SetDelay(time.Millisecond, 2*time.Millisecond)
		var renames sync.WaitGroup
		var failureCount atomic.Int64
		for _, name := range names {
			renames.Go(func() {
				if u.RenameAt(f.ctx, client.RootInode, name, target, "latest", client.RenameOptions{}) != nil {
					failureCount.Add(1)
				}
			})
		}
		renames.Wait()
		var violation error
		if failureCount.Load() > 0 {
			violation = fmt.Errorf("%d of %d renames timed out", failureCount.Load(), len(names))
		}
		knownbug.ExpectFailure(t, "contended-name", violation)
	})
}
