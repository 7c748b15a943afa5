package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestUnissuedInodeNumberIsStale(t *testing.T) {
	const unissuedNumber = 1 << 59
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, startTime := f.open(client.Config{}), time.Now()
		_, err := u.StatAt(f.ctx, unissuedNumber, "")
		require.ErrorIs(t, err, syscall.ESTALE)
		for _, nameCount := range []int{1, 3} {
			for _, result := range u.CreateBatch(f.ctx, unissuedNumber, getCreateRequests(generateNames("frame", nameCount))) {
				require.ErrorIs(t, result.Err, syscall.ESTALE)
			}
		}
		require.Less(t, time.Since(startTime), 2*time.Second)

		// A confirmation from before the call does not rule out a successor of the tail.
		for _, manager := range f.Managers() {
			manager.Kill()
		}
		_, err = u.StatAt(f.ctx, unissuedNumber, "")
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestUnissuedOperandOfRenameOrLinkIsStale(t *testing.T) {
	const unissuedNumber, root = 1 << 59, client.RootInode
	for name, call := range map[string]func(f *fixture, u user) error{
		"rename": func(f *fixture, u user) error {
			return u.RenameAt(f.ctx, root, "file", unissuedNumber, "new", client.RenameOptions{})
		},
		"link source": func(f *fixture, u user) error { return getError(u.LinkAt(f.ctx, unissuedNumber, "", root, "new")) },
		"link parent": func(f *fixture, u user) error { return getError(u.LinkAt(f.ctx, root, "file", unissuedNumber, "new")) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(t *testing.T, f *fixture) {
				u := f.open(client.Config{})
				f.check(u.Create(f.ctx, "file", 0o644))
				f.Network.SetDelay(0, 30*time.Millisecond)
				require.Less(t, measure(func() { require.ErrorIs(t, call(f, u), syscall.ESTALE) }), 15*time.Second)
			})
		})
	}
}
