package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestOpenFileGetsSmallLayoutAtTheMemoryLimit(t *testing.T) {
	const memoryLimit = 1 << 30
	runWithCluster(t, testcluster.Config{Server: server.Config{MemoryLimit: memoryLimit}}, client.FileSystemOptions{}, func(t *testing.T, f *fixture) {
		u := f.open(client.Config{})
		f.check(u.Create(f.ctx, "frame", 0o644))
		for _, node := range f.Servers() {
			node.MemoryUsage.Store(memoryLimit)
		}
		time.Sleep(time.Second)
		setLayout := func(fields client.Field, size int) error {
			_, err := u.SetAttr(f.ctx, "frame", client.AttributeChange{Fields: client.FieldLayout | fields, Layout: make([]byte, size)})
			return err
		}
		require.NoError(t, setLayout(client.FieldOpenForWrite, 32))
		require.ErrorIs(t, setLayout(client.FieldOpenForWrite, 33), syscall.ENOSPC)
		require.ErrorIs(t, setLayout(0, 32), syscall.ENOSPC)
	})
}
