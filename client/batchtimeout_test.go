package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestBatchWaitsOnceForALostParticipant(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("isPaused=", isPaused), func(t *testing.T) {
			runWithTwoPartitions(t, func(t *testing.T, f *fixture, healthy, lost uint64, killMajority func()) {
				const timeout = 15 * time.Second
				u, names := f.open(client.Config{Timeout: timeout}), generateNames("frame", 3000)
				number := f.check(u.CreateAt(f.ctx, lost, "file", 0o644)).Inode
				for _, name := range names {
					f.check(u.LinkAt(f.ctx, number, "", healthy, name))
				}
				f.check(u.CreateAt(f.ctx, healthy, "local", 0o644))
				time.Sleep(time.Second)
				if killMajority(); isPaused {
					f.restartServersPaused()
				}
				var results []error
				duration := measure(func() { results = u.UnlinkBatch(f.ctx, healthy, append(names, "local")) })
				require.Less(t, duration, 2*timeout)
				require.NoError(t, results[len(names)])
				require.ErrorIs(t, results[len(names)-1], client.ErrUnavailable)
			})
		})
	}
}

func (f *fixture) restartServersPaused() {
	for _, server := range f.Servers() {
		if !server.IsRunning() {
			server.Start()
			f.Network.Pause(server.Name)
			f.t.Cleanup(func() { f.Network.Resume(server.Name) })
		}
	}
}

func TestStalledParticipantFailsOnlyItsBatchElementsWithAShortTimeout(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, healthy, lost uint64, _ func()) {
		u, names := f.open(client.Config{Timeout: 5 * time.Second}), generateNames("frame", 1000)
		f.check(u.LinkAt(f.ctx, f.check(u.CreateAt(f.ctx, lost, "file", 0o644)).Inode, "", healthy, "remote"))
		f.requireCreated(u.CreateBatch(f.ctx, healthy, getCreateRequests(names)))
		time.Sleep(time.Second)
		isRequired := map[string]bool{}
		for _, replica := range f.getPartition(healthy).Replicas {
			isRequired[replica.ServerName] = true
		}
		for _, replica := range f.getPartition(lost).Replicas {
			device := f.GetNode(replica.ServerName).Disk
			device.SetStalled(!isRequired[replica.ServerName])
			defer device.SetStalled(false)
		}
		require.Error(t, u.UnlinkAt(f.ctx, healthy, "remote"))
		results := u.UnlinkBatch(f.ctx, healthy, append([]string{"remote"}, names...))
		require.Error(t, results[0])
		for _, err := range results[1:] {
			require.NoError(t, err)
		}
	})
}
