package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

// The servers see a paused mount as a silent client.
func TestKnownBugSilentClientLosesRetainedInode(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, observer := f.open(client.Config{}), f.open(client.Config{})
		number := f.check(u.Create(f.ctx, "scratch", 0o644)).Inode
		require.NoError(t, u.UnlinkAndRetain(f.ctx, client.RootInode, "scratch", number))
		f.Network.Isolate(u.host)
		time.Sleep(100 * time.Second)
		knownbug.ExpectFailure(t, "paused-mount-loses-unlinked-file", getError(observer.StatAt(f.ctx, number, "")))
	})
}
