package top_test

import (
	"fmt"
	"io/fs"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/top"
)

func TestFindsTheBusiestClientAndDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyPath, busyRate = "/shots/\x1b[31m010/comp", 2000
		ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Config{ServerCount: 5})
		administrator, _ := cluster.Dial(client.Config{})
		var load sync.WaitGroup
		startLoad := func(name string, uid uint32, rate int) (root *client.FileSystem, host string) {
			root, err := administrator.CreateFileSystem(ctx, name, client.FileSystemOptions{})
			require.NoError(t, err)
			_, err = root.MkdirAll(ctx, busyPath, 0o755)
			require.NoError(t, err)
			connection, host := cluster.Dial(client.Config{Credentials: &client.Credentials{UID: uid}})
			fileSystem, err := connection.OpenFileSystem(ctx, name)
			require.NoError(t, err)
			const workerCount = 4 // One would miss the rate if followers answer, which takes longer.
			for range workerCount {
				load.Go(func() {
					ticker := time.NewTicker(workerCount * time.Second / time.Duration(rate))
					defer ticker.Stop()
					for index := range 11 * rate / workerCount {
						_, err := fileSystem.Stat(ctx, fmt.Sprint(busyPath, "/", index))
						assert.ErrorIs(t, err, fs.ErrNotExist)
						<-ticker.C
					}
				})
			}
			return root, host
		}
		startLoad("quiet", 1000, busyRate/20)
		busy, busyHost := startLoad("busy", 4242, busyRate)
		load.Wait()

		collector := top.NewCollector(administrator)
		report, err := collector.Collect(ctx, 1)
		require.NoError(t, err)
		require.Empty(t, report.MissingServers)
		require.Len(t, report.FileSystems, 1)
		require.Equal(t, "busy", report.FileSystems[0].Name)
		require.Equal(t, "busy", report.Partitions[0].FileSystem)
		require.InEpsilon(t, busyRate, report.Partitions[0].RequestsPerSecond, 0.1)
		require.Equal(t, top.Client{FileSystem: "busy", Host: busyHost, UID: 4242, RequestsPerSecond: report.Clients[0].RequestsPerSecond}, report.Clients[0])
		require.Equal(t, busyPath, report.Directories[0].Path)
		// At least 150 samples, so the tolerance is 6 standard deviations.
		require.InEpsilon(t, busyRate, report.Clients[0].RequestsPerSecond, 0.5)
		require.InEpsilon(t, busyRate, report.Directories[0].RequestsPerSecond, 0.5)

		require.NoError(t, busy.Rename(ctx, "/shots", "/renamed"))
		report, err = collector.Collect(ctx, 1)
		require.NoError(t, err)
		require.Equal(t, "/renamed/\x1b[31m010/comp", report.Directories[0].Path)

		cluster.Servers()[0].Kill()
		report, err = collector.Collect(ctx, 1)
		require.NoError(t, err)
		require.Equal(t, []string{"server-0"}, report.MissingServers)
	})
}
