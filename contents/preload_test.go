package contents_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/contents"
)

func TestCachedReaderOutlivesTheDeletedInode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.commit(f.open(f.observer), "data", 0)
		reader, err := f.addMachine(contents.Config{}).OpenFile(f.ctx, filePath, os.O_RDONLY, 0)
		require.NoError(t, err)
		reader.GetCheckpoint()
		require.NoError(t, f.observer.metadata.Unlink(f.ctx, filePath))
		require.NoError(t, f.observer.metadata.PurgeTrash(f.ctx))
		time.Sleep(200 * time.Second)
		require.ErrorIs(t, reader.Refresh(f.ctx), syscall.ESTALE)
		require.Equal(t, "data", f.read(reader, 0, 4))
	})
}
