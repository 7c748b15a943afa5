package contents_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/manager"
	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
	"github.com/mulberry-render-works/rangefs/internal/testing/testcluster"
)

func TestRestoreIsRecordedBeforeTheWaitForOtherFileSystems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Config{Manager: manager.Config{DisableBalancing: true}})
		connection, _ := cluster.Dial(client.Config{Credentials: &client.Credentials{}})
		_, err := connection.CreateFileSystem(t.Context(), "unavailable", client.FileSystemOptions{OpenPartitions: 1})
		require.NoError(t, err)
		for _, server := range slices.Clone(cluster.Servers()) {
			server.Kill()
		}
		for range 3 {
			cluster.AddServer()
		}
		time.Sleep(10 * time.Second)
		restored, err := connection.CreateFileSystem(t.Context(), "restored", client.FileSystemOptions{OpenPartitions: 1})
		require.NoError(t, err)
		require.NoError(t, restored.SetXattr(t.Context(), "/", contents.StoreIDXattr, []byte(strings.Repeat("A", 26)), 0))

		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		require.Error(t, contents.RecordRestore(ctx, connection, restored, contents.LoadedDump{}))
		_, err = restored.GetXattr(t.Context(), "/", contents.RestoresXattr)
		require.NoError(t, err)
	})
}
