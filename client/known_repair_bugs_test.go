package client_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
)

func TestKnownBugChangingOrphanIsNotLinked(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		info := f.check(u.Create(f.ctx, "frame", 0o644))
		orphan := fsck.Orphan{FileSystem: fileSystemName, FileSystemID: u.ID(), Inode: info.Inode, ChangeTime: info.Attributes.ChangeTime, MissingLinkCount: 1}
		time.Sleep(time.Second)
		require.NoError(t, u.Chmod(f.ctx, "frame", 0o600)) // It changes neither the links nor the names.
		_, violation := fsck.LinkOrphan(f.ctx, u.client, orphan)
		knownbug.ExpectFailure(t, "changing-orphan-is-not-linked", violation)
	})
}

func TestKnownBugListingOfDanglingNamesFailsSlowly(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, healthy, lost uint64, _ func()) {
		u, names := f.open(client.Config{}), generateNames("frame", 20)
		for _, name := range names {
			f.check(u.LinkAt(f.ctx, f.check(u.CreateAt(f.ctx, lost, name, 0o644)).Inode, "", healthy, name))
		}
		time.Sleep(10 * time.Second)
		partition := f.getPartition(lost)
		for _, replica := range partition.Replicas {
			f.GetNode(replica.ServerName).Kill()
		}
		for index, replica := range partition.Replicas {
			node := f.GetNode(replica.ServerName)
			node.Disk = memorydisk.New(uint64(90 + index))
			node.Start()
		}
		time.Sleep(30 * time.Second)
		require.NoError(t, getError(f.RecoverPartition(f.ctx, fileSystemName, partition.Id)))
		requestCount := u.countRequests(func() { require.ErrorIs(t, getError(u.ReadDirAt(f.ctx, healthy, "")), syscall.ESTALE) })
		var violation error
		if requestCount > 50*uint64(len(names)) {
			violation = fmt.Errorf("the listing of %d dangling names failed after %d requests", len(names), requestCount)
		}
		knownbug.ExpectFailure(t, "listing-of-dangling-names-fails-slowly", violation)
	})
}
