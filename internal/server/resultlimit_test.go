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
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

const resultTestMemoryLimit = 256 << 20

// storeResults leaves results of new clients in the root partition, until it has 140,000 or a mutation is refused.
func storeResults(t *testing.T, cluster *testcluster.Cluster, closesClients bool) (storedCount int, err error) {
	// Each mutation fails with EEXIST, and each client leaves the results of its only batch.
	requests := slices.Repeat([]client.CreateRequest{{Path: "0"}}, 512)
	for err = syscall.EEXIST; errors.Is(err, syscall.EEXIST) && storedCount < 140_000; storedCount += len(requests) {
		connection, _ := cluster.Dial(client.Config{Timeout: 2 * time.Second})
		fileSystem, openError := connection.OpenFileSystem(t.Context(), "show")
		require.NoError(t, openError)
		err = fileSystem.CreateBatch(t.Context(), client.RootInode, requests)[0].Err
		if closesClients {
			require.NoError(t, connection.Close())
		}
	}
	return storedCount, err
}

func TestStoredResultsStayWithinTheirBudgetNearTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, existing := startWithDirectories(t, testcluster.Config{Server: server.Config{MemoryLimit: resultTestMemoryLimit}}, client.FileSystemOptions{}, 1)
		for _, node := range cluster.Servers() {
			node.MemoryUsage.Store(resultTestMemoryLimit * 89 / 100)
		}
		time.Sleep(time.Second)
		storedCount, err := storeResults(t, cluster, false)
		require.NoError(t, getError(existing.Create(t.Context(), "file", 0o644)))
		require.ErrorIs(t, err, client.ErrUnavailable, "%d results were stored", storedCount)
		time.Sleep(2 * time.Minute) // The sessions expire.
		connection, _ := cluster.Dial(client.Config{})
		fileSystem, err := connection.OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		require.NoError(t, getError(fileSystem.Create(t.Context(), "later", 0o644)))
	})
}

func TestStoredResultsRefuseNoMutationWhileMemoryIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startWithDirectories(t, testcluster.Config{Server: server.Config{MemoryLimit: resultTestMemoryLimit}}, client.FileSystemOptions{}, 1)
		_, err := storeResults(t, cluster, false)
		require.ErrorIs(t, err, syscall.EEXIST)
	})
}

// A partition at the memory limit refuses the creates of a new client if it holds 65,536 results.
func TestClosedClientsLeaveNoResultsOfTheirBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := startWithDirectories(t, testcluster.Config{Server: server.Config{MemoryLimit: resultTestMemoryLimit}}, client.FileSystemOptions{}, 1)
		for _, node := range cluster.Servers() {
			node.MemoryUsage.Store(resultTestMemoryLimit)
		}
		time.Sleep(time.Second)
		_, err := storeResults(t, cluster, true)
		require.ErrorIs(t, err, syscall.EEXIST)
	})
}
