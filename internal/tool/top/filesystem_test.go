package top_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/top"
)

func TestFileSystemReportIsCurrentAndOmitsItsOwnReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directoryCount = 300
		ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Config{})
		administrator, _ := cluster.Dial(client.Config{})
		fileSystem, err := administrator.CreateFileSystem(ctx, "show", client.FileSystemOptions{})
		require.NoError(t, err)
		for index := range directoryCount {
			_, err := fileSystem.Mkdir(ctx, fmt.Sprint("/", index), 0o700)
			require.NoError(t, err)
		}
		_, err = cluster.Admin.SetFileSystem(ctx, "show", &pb.FileSystemSettings{InodeQuota: new(uint64(1000))}, false)
		require.NoError(t, err)
		require.NoError(t, cluster.Admin.LimitClient(ctx, 50, "10.0.0.7"))
		time.Sleep(3 * time.Second)

		monitor, monitorHost := cluster.Dial(client.Config{})
		collector := top.NewCollector(monitor)
		for range 5 {
			report, err := collector.CollectFileSystem(ctx, "show", "/")
			require.NoError(t, err)
			require.Len(t, report.Usage, directoryCount+1)
			require.Equal(t, []uint64{directoryCount + 1, 1000}, []uint64{report.InodeCount, report.InodeQuota})
			require.Equal(t, "10.0.0.7", report.ClientRules[0].Host)
			for _, row := range report.Clients {
				require.NotEqual(t, monitorHost, row.Host)
			}
			time.Sleep(time.Second)
		}

		// The managers learn of this outage while the report waits for the partitions.
		for _, server := range cluster.Servers() {
			cluster.Network.Pause(server.Name)
			defer cluster.Network.Resume(server.Name)
		}
		report, err := collector.CollectFileSystem(ctx, "show", "/")
		require.NoError(t, err)
		require.NotEmpty(t, report.Errors["usage"])
		require.Equal(t, len(report.Partitions), report.UnavailablePartitionCount)
	})
}
