package client_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestWithCredentialsKeepsProtectedInodes(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		protected := u.WithProtectedInodes([]uint64{f.check(u.Create(f.ctx, "file", 0o644)).Inode})
		require.ErrorIs(t, protected.WithCredentials(client.Credentials{}).Unlink(f.ctx, "file"), syscall.EUCLEAN)
		require.NoError(t, u.Unlink(f.ctx, "file"))
	})
}
