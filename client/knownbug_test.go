package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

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
