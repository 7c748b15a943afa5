package client_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
)

func TestStatFSOfDeletedFileSystemIsStale(t *testing.T) {
	runWithDefaults(t, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		require.NoError(t, u.client.DeleteFileSystem(f.ctx, fileSystemName))
		require.ErrorIs(t, getError(u.StatFS(f.ctx)), syscall.ESTALE)
	})
}
