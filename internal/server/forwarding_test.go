package server_test

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/server"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestClientReachesLeaderThroughFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRootPartition(t)
		connection, host := p.cluster.Dial(client.Config{})
		fileSystem, err := connection.OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		require.NoError(t, getError(fileSystem.Create(t.Context(), "/file", 0o644)))
		p.cluster.Network.Cut(host, p.info.LeaderName)
		start := time.Now()
		require.NoError(t, getError(fileSystem.Mkdir(t.Context(), "/old", 0o755)))
		t.Log("stall:", time.Since(start))
		require.NoError(t, getError(fileSystem.Create(t.Context(), "/old/file", 0o644)))
		require.NoError(t, getError(fileSystem.Stat(t.Context(), "/old/file")))

		start = time.Now()
		require.NoError(t, fileSystem.Rename(t.Context(), "/old", "/new"))
		require.ErrorIs(t, getError(fileSystem.Stat(t.Context(), "/old/file")), syscall.ENOENT)
		require.Less(t, time.Since(start), time.Second)

		p.cluster.Network.HealAll()
		for _, node := range p.cluster.Servers() {
			if node.Name != p.info.LeaderName {
				p.cluster.Network.SetLinkDelay(host, node.Name, 50*time.Millisecond, 50*time.Millisecond)
			}
		}
		testcluster.WaitUntil(t, time.Minute, "the client uses the direct link", func() bool {
			start := time.Now()
			require.NoError(t, getError(fileSystem.Stat(t.Context(), "/file")))
			return time.Since(start) < 50*time.Millisecond
		})
	})
}

func TestRenamesCrossACutLinkBetweenServers(t *testing.T) {
	const directoryCount = 12
	synctest.Test(t, func(t *testing.T) {
		cluster, fileSystem := startWithDirectories(t, testcluster.Config{Server: server.Config{SpreadDirectories: true}},
			client.FileSystemOptions{OpenPartitions: 6}, directoryCount)
		cluster.Network.Cut(cluster.Servers()[0].Name, cluster.Servers()[1].Name)
		for source := range directoryCount {
			for destination := range directoryCount {
				path := fmt.Sprintf("/%d/file", source)
				require.NoError(t, getError(fileSystem.Create(t.Context(), path, 0o644)))
				start := time.Now()
				require.NoError(t, fileSystem.Rename(t.Context(), path, fmt.Sprintf("/%d/%d", destination, source)))
				if stall := time.Since(start); stall > time.Second {
					t.Log("stall:", stall)
				}
			}
		}
	})
}

func TestClientThatStartsDuringACutWaitsForNoDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startRootPartition(t)
		connection, host := p.cluster.Dial(client.Config{})
		p.cluster.Network.Cut(host, p.info.LeaderName)
		fileSystem, err := connection.OpenFileSystem(t.Context(), "show")
		require.NoError(t, err)
		require.NoError(t, getError(fileSystem.Create(t.Context(), "/file", 0o644)))
		for range 10 {
			time.Sleep(150 * time.Millisecond)
			start := time.Now()
			require.NoError(t, getError(fileSystem.Stat(t.Context(), "/file")))
			require.Less(t, time.Since(start), 100*time.Millisecond)
		}
	})
}
