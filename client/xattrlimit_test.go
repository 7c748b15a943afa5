package client_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestXattrValuesOfAnInodeAreBounded(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u, value := f.open(client.Config{}), make([]byte, 64<<10)
		for index := range 16 {
			require.NoError(t, u.SetXattr(f.ctx, "/", fmt.Sprint("user.", index), value, 0))
		}
		require.ErrorIs(t, u.SetXattr(f.ctx, "/", "user.new", value[:1], 0), syscall.ENOSPC)
		require.NoError(t, u.SetXattr(f.ctx, "/", "user.0", value, 0))
		require.NoError(t, u.SetXattr(f.ctx, "/", "user.0", value[1:], 0))
		require.NoError(t, u.SetXattr(f.ctx, "/", "user.new", value[:1], 0))
	})
}
