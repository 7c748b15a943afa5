package gc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
	"github.com/mulberry-render-works/rangefs/snapshots"
)

func TestCollectorsKeepTheObjectsOfSnapshots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		config := client.Config{Managers: f.ManagerAddresses, Network: f.Network.Host("admin"), Clock: clock.Virtual{}, Credentials: &client.Credentials{}}
		takeSnapshot := func(name string) volume {
			_, err := snapshots.Create(t.Context(), config, fileSystemName, name)
			require.NoError(t, err)
			opened := f.volume
			opened.fileSystem, err = f.fileSystem.OpenSnapshot(t.Context(), name)
			require.NoError(t, err)
			return opened
		}
		requireObjectCount := func(expected int, options Options) {
			t.Helper()
			time.Sleep(time.Second)
			f.collect(t, withExpiry(options))
			require.Equal(t, expected, f.countKeys(t, object.Prefix))
		}
		numbers := f.createFiles(t, 3, "first")
		first := takeSnapshot("first")
		f.overwrite(t, "other", numbers[0])
		second := takeSnapshot("second")
		f.overwrite(t, "third", numbers[0])
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "1/file"))
		requireObjectCount(5, withSweep(immediately))
		first.requireData(t, "first", numbers...)
		second.requireData(t, "other", numbers[0])

		require.NoError(t, f.fileSystem.DeleteSnapshot(t.Context(), "second"))
		requireObjectCount(4, immediately)
		time.Sleep(2 * time.Minute) // The servers build the snapshot again.
		first.requireData(t, "first", numbers...)
		require.NoError(t, f.fileSystem.DeleteSnapshot(t.Context(), "first"))
		requireObjectCount(2, immediately)
	})
}

func TestInterruptedSnapshotExpires(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		numbers := f.createFiles(t, 2, "first")
		taken, err := cut.TakeForSnapshot(t.Context(), f.ConnectAdministrator(), f.fileSystem.ID())
		require.NoError(t, err)
		taken.Close()
		f.overwrite(t, "other", numbers...)
		f.collect(t, immediately)
		require.Equal(t, 4, f.countKeys(t, object.Prefix))
		time.Sleep(6 * time.Minute)
		f.collect(t, immediately)
		require.Equal(t, 2, f.countKeys(t, object.Prefix))
	})
}
