package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestStalledMutationWithALostReplyDoesNotBlockItsClient(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture, healthy, lost uint64, killMajority func()) {
		u := f.open(client.Config{Timeout: time.Minute})
		source := f.check(u.CreateAt(f.ctx, healthy, "source", 0o644)).Inode
		killMajority()
		result := make(chan error, 1)
		go func() { result <- u.RenameAt(f.ctx, healthy, "source", lost, "target", client.RenameOptions{}) }()
		f.Network.SetDelay(5*time.Millisecond, 5*time.Millisecond)
		for range 40 {
			time.Sleep(100 * time.Millisecond)
			for _, server := range f.Servers() {
				f.Network.ResetConnections(u.host, server.Name)
			}
		}
		require.Less(t, measure(func() {
			f.requireCreated(u.CreateBatch(f.ctx, healthy, getCreateRequests(generateNames("frame", 9000))))
		}), 10*time.Second)
		for _, server := range f.Servers() {
			if !server.IsRunning() {
				server.Start()
			}
		}
		require.NoError(t, <-result)
		require.Equal(t, source, f.check(u.StatAt(f.ctx, lost, "target")).Inode)
		f.RequireConsistent()
	})
}
