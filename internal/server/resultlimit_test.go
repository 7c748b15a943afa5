package server_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testcluster"
)

func TestStoredResultsAreBoundedBelowTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, existing := startWithDirectories(t, testcluster.Config{Server: server.Config{MemoryLimit: 256 << 20}}, client.FileSystemOptions{}, 1)
		// Each mutation fails with EEXIST, and each client leaves the results of its only batch.
		requests := slices.Repeat([]client.CreateRequest{{Path: "0"}}, 512)
		storedCount, err := 0, error(syscall.EEXIST)
		for ; errors.Is(err, syscall.EEXIST); storedCount += len(requests) {
			require.Less(t, storedCount, 140_000)
			connection, _ := cluster.Dial(client.Config{Timeout: 2 * time.Second})
			fileSystem, openError := connection.OpenFileSystem(t.Context(), "show")
			require.NoError(t, openError)
			err = fileSystem.CreateBatch(t.Context(), client.RootInode, requests)[0].Err
		}
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Greater(t, storedCount, 130_000)
		require.NoError(t, getError(existing.Create(t.Context(), "file", 0o644)))
	})
}
