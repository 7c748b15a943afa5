package client_test

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestBatchOfOneDirectorySharesRequests(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, names := f.open(client.Config{}), generateNames("frame", 3*inode.MaxBatchLength)
		f.check(u.Create(f.ctx, "/"+names[7], 0o644))
		var results []client.Result
		require.EqualValues(t, 3, u.countRequests(func() { results = u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(names)) }))
		for index, result := range results {
			if index == 7 {
				require.ErrorIs(t, result.Err, syscall.EEXIST)
			} else {
				require.Equal(t, f.check(u.Stat(f.ctx, "/"+names[index])), result.Info)
			}
		}
	})
}

// Twenty batches exceed the window of the session.
func TestConcurrentBatchesShareTheWindow(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.Network.SetDelay(500*time.Microsecond, time.Millisecond)
		var calls sync.WaitGroup
		var results [20][]client.Result
		for index := range results {
			calls.Go(func() {
				results[index] = u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(generateNames(fmt.Sprint(index), 700)))
			})
		}
		calls.Wait()
		for _, batch := range results {
			f.requireCreated(batch)
		}
	})
}

// The range ends within a batch, so its first members apply and the others are deferred to transactions. A member
// that applied twice, in either way, would fail with EEXIST or ENOENT.
func TestPartlyDeferredBatchAppliesOnceWhileAServerLosesPower(t *testing.T) {
	for delay := range 16 {
		t.Run(fmt.Sprint(delay), func(t *testing.T) { runPartlyDeferredBatch(t, time.Duration(delay)*500*time.Microsecond) })
	}
}

func runPartlyDeferredBatch(t *testing.T, faultDelay time.Duration) {
	runWithCluster(t, testcluster.Config{}, client.FileSystemOptions{RangeSize: 100}, func(t *testing.T, f *fixture) {
		u, names := f.open(client.Config{}), generateNames("frame", 150)
		f.Network.SetDelay(500*time.Microsecond, time.Millisecond)
		runWithFault := func(action func()) {
			faultyNode := f.GetNode(f.getPartition(client.RootInode).LeaderName)
			var fault sync.WaitGroup
			fault.Go(func() {
				time.Sleep(faultDelay)
				faultyNode.LosePower()
			})
			action()
			fault.Wait()
			faultyNode.Start()
			time.Sleep(3 * time.Second)
		}
		var results []client.Result
		runWithFault(func() { results = f.requireCreated(u.CreateBatch(f.ctx, client.RootInode, getCreateRequests(names))) })
		f.requireListed(u, names, results)
		runWithFault(func() { require.NoError(t, errors.Join(u.UnlinkBatch(f.ctx, client.RootInode, names)...)) })
		f.RequireConsistent()
	})
}
