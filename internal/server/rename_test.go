package server_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestRenameWithATrailingSlashNeverMovesAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fileSystem := startWithDirectories(t, testcluster.Config{}, client.FileSystemOptions{}, 1)
		require.NoError(t, getError(fileSystem.Create(t.Context(), "/file", 0o644)))
		ctx, cancel := context.WithCancel(t.Context())
		var exchanger sync.WaitGroup
		defer exchanger.Wait()
		defer cancel()
		exchanger.Go(func() {
			for ctx.Err() == nil {
				_ = fileSystem.RenameAt(ctx, client.RootInode, "0", client.RootInode, "file", client.RenameOptions{Exchange: true})
				time.Sleep(time.Millisecond)
			}
		})
		random := rand.New(rand.NewPCG(1, 1))
		for movedCount := 0; movedCount < 50; {
			time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
			if err := fileSystem.Rename(ctx, "/0/", "/moved"); err != nil {
				require.ErrorIs(t, err, syscall.ENOTDIR)
				continue
			}
			movedCount++
			info, err := fileSystem.Lstat(ctx, "/moved")
			require.NoError(t, err)
			require.True(t, info.IsDir())
			require.NoError(t, fileSystem.Rename(ctx, "/moved", "/0"))
		}
	})
}
