package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestKnownBugClaimOfALostClientDelaysReplacements(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		const linkDelay = 250 * time.Millisecond
		writer, distant := f.open(client.Config{}), f.open(client.Config{})
		directory := f.createRemoteDirectory(writer, "remote").Inode
		replaceLink := func() error {
			return errors.Join(getError(writer.SymlinkAt(f.ctx, "/target", directory, "new")),
				writer.RenameAt(f.ctx, directory, "new", client.RootInode, "latest", client.RenameOptions{}))
		}
		require.NoError(t, replaceLink())
		for _, server := range f.Servers() {
			f.Network.SetLinkDelay(distant.host, server.Name, linkDelay, linkDelay)
			f.Network.SetLinkDelay(server.Name, distant.host, linkDelay, linkDelay)
		}
		ctx, cancel := context.WithCancel(f.ctx)
		var caller errgroup.Group
		caller.Go(func() error {
			return getError(distant.LsetAttr(ctx, "latest", client.AttributeChange{Fields: client.FieldUID, UID: 1000}))
		})
		// The first replacement that waits shows that the claim has arrived.
		var wait time.Duration
		for deadline := time.Now().Add(20 * time.Second); wait < linkDelay/2 && time.Now().Before(deadline); time.Sleep(linkDelay / 4) {
			cut := time.AfterFunc(linkDelay/2, func() {
				for _, server := range f.Servers() {
					f.Network.CutOneWay(distant.host, server.Name)
				}
			})
			wait = measure(func() { require.NoError(t, replaceLink()) })
			cut.Stop()
		}
		require.Less(t, wait, 2500*time.Millisecond)
		require.Less(t, measure(func() { require.NoError(t, replaceLink()) }), linkDelay, "a second replacement has waited")
		cancel()
		_ = caller.Wait() // Its result depends on the cut.
		var violation error
		if wait > 1500*time.Millisecond {
			violation = fmt.Errorf("a replacement has waited %v for a client that is cut off", wait)
		}
		knownbug.RequireFailure(t, "lost-client-keeps-its-claim", violation)
	})
}

// The removal, which takes one commit, completes within the same timeout.
func TestKnownBugCreateAfterARemovalBelowAQuotaTimesOut(t *testing.T) {
	runBelowQuota(t, func(t *testing.T, f *fixture, u user, deepest string) {
		const syncLatency = 5 * time.Second
		f.createSized(u, "show/other", 450)
		f.waitForRefusal(u, deepest, usageDelay)
		time.Sleep(usageDelay)
		for _, server := range f.Servers() {
			server.Disk.SetSyncLatency(syncLatency)
			defer server.Disk.SetSyncLatency(0)
		}
		require.NoError(t, u.Unlink(f.ctx, deepest+"/large"))
		_, err := u.Create(f.ctx, "show/new", 0o644)
		if !errors.Is(err, client.ErrUnknownOutcome) && !errors.Is(err, client.ErrUnavailable) {
			require.NoError(t, err)
		}
		knownbug.RequireFailure(t, "room-below-quota-takes-many-commits", err)
	})
}

// The scan of the partition of a/b reaches the link on its second page, after the other partition has charged the file, and
// a/b/sized on its third.
func TestKnownBugRenamedLinkDelaysTheScanAfterALoad(t *testing.T) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{OpenPartitions: 3}, func(t *testing.T, f *fixture) {
		const size, scanPageLength, serverDelay, renameDuration = 5000, 4096, 20 * time.Millisecond, 10 * time.Second
		source := f.open(client.Config{})
		f.check(source.Mkdir(f.ctx, "a", 0o777))
		f.createRemoteDirectory(source, "a/b")
		f.check(source.Create(f.ctx, "a/0", 0o644))
		f.check(source.Link(f.ctx, "a/0", "a/b/link"))
		for index := range scanPageLength {
			f.check(source.Create(f.ctx, fmt.Sprint("a/b/earlier-", index), 0o644))
			f.check(source.Create(f.ctx, fmt.Sprint("a/b/next-", index), 0o644))
		}
		f.createSized(source, "a/b/sized", size)
		// A rename then takes less time than the repetition of a disputed claim.
		for _, sender := range f.Servers() {
			for _, recipient := range f.Servers() {
				f.Network.SetLinkDelay(sender.Name, recipient.Name, serverDelay, serverDelay)
			}
		}
		loaded := f.loadCopy(source, fileSystemName, "loaded")
		for index, deadline := 0, time.Now().Add(renameDuration); time.Now().Before(deadline); index++ {
			require.NoError(t, loaded.Rename(f.ctx, fmt.Sprint("a/", index%2), fmt.Sprint("a/", 1-index%2)))
		}
		usage, err := loaded.GetUsage(f.ctx, "/")
		require.NoError(t, err)
		var violation error
		if usage.Bytes != size {
			violation = fmt.Errorf("the total is %d bytes %v after the load; expected %d", usage.Bytes, renameDuration, size)
		}
		time.Sleep(usageDelay)
		usage, err = loaded.GetUsage(f.ctx, "/")
		require.NoError(t, err)
		require.EqualValues(t, size, usage.Bytes, "the total after the last rename")
		knownbug.ExpectFailure(t, "renamed-link-delays-usage-scan", violation)
	})
}
