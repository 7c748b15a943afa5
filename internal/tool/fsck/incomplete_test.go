package fsck_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
	"github.com/mulberry-render-works/rangefs/internal/tool/fsck"
)

func TestCheckContinuesAfterUnavailableFileSystem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{ServerCount: 3})
		connection, _ := cluster.Dial(client.Config{})
		_, err := connection.CreateFileSystem(t.Context(), "first", client.FileSystemOptions{OpenPartitions: 1})
		require.NoError(t, err)
		for _, server := range cluster.Servers() {
			server.Kill()
		}
		for range 4 { // Placement needs a majority of the servers.
			cluster.AddServer()
		}
		_, err = connection.CreateFileSystem(t.Context(), "second", client.FileSystemOptions{OpenPartitions: 1})
		require.NoError(t, err)

		report, err := fsck.Check(t.Context(), cluster.ConnectAdministrator(), fsck.Options{})
		require.ErrorContains(t, err, `"first"`)
		require.NotNil(t, report)
		require.Equal(t, 1, report.FileSystemCount)
		require.EqualValues(t, 1, report.InodeCount)
		require.Equal(t, []string{err.Error()}, report.Errors)
	})
}
