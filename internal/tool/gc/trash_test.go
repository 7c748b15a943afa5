package gc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestCollectorsKeepTheObjectsOfTheTrash(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := f.Admin.SetFileSystem(t.Context(), fileSystemName, &pb.FileSystemSettings{TrashRetentionSeconds: new(uint64(600))}, false)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		numbers := f.createFiles(t, 2, "first")
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "0/file"))
		require.NoError(t, f.fileSystem.Unlink(t.Context(), "1/file"))
		for range 9 {
			time.Sleep(time.Minute)
			require.Zero(t, f.collect(t, withSweep(withExpiry(immediately))).DeletedObjectCount)
		}
		require.NoError(t, f.fileSystem.RestoreTrash(t.Context(), "0/file", client.RestoreOptions{}))
		time.Sleep(2 * time.Minute)
		f.collect(t, withExpiry(immediately))
		require.Equal(t, 1, f.countKeys(t, object.Prefix))
		f.requireData(t, "first", numbers[0])
	})
}
