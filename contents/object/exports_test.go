package object

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyMountPointTakesNoObject(t *testing.T) {
	const key = "objects/ab/cd/object"
	for _, exportKey := range []string{"objects", "objects/ab"} {
		writer, ctx, exportPath := openTestDirectory(t), t.Context(), t.TempDir()+"/export"
		require.NoError(t, writer.PutObject(ctx, key, []byte("data")))
		require.NoError(t, os.Rename(writer.getPath(exportKey), exportPath))
		require.NoError(t, os.Mkdir(writer.getPath(exportKey), directoryMode))
		later, err := OpenDirectory(writer.root)
		require.NoError(t, err)
		for _, directory := range []*Directory{writer, later} {
			_, readError := directory.ReadObject(ctx, key, 0, nil)
			for _, err := range []error{directory.MarkExports(), directory.PutObject(ctx, key+"2"), directory.DeleteObject(ctx, key), readError} {
				require.ErrorIs(t, err, ErrNoRoot)
				require.NotErrorIs(t, err, fs.ErrNotExist)
			}
		}
		require.NoError(t, os.Remove(writer.getPath(exportKey)), "the mount point is still empty")
		require.NoError(t, os.Symlink(exportPath, writer.getPath(exportKey)))
		require.NoError(t, writer.PutObject(ctx, key+"2"))
		require.Equal(t, map[string]int64{key: 4, key + "2": 0}, listSizes(t, later, Prefix))
	}
}

func TestExportThatEndsDuringAPutFailsIt(t *testing.T) {
	directory, exportPath := openTestDirectory(t), t.TempDir()+"/export"
	require.NoError(t, directory.PutObject(t.Context(), "objects/ab/cd/first"))
	directory.syncFile = func(*os.File) error {
		directory.syncFile = (*os.File).Sync
		require.NoError(t, os.Rename(directory.getPath("objects/ab"), exportPath))
		return os.MkdirAll(directory.getPath("objects/ab/cd"), directoryMode)
	}
	require.ErrorIs(t, directory.PutObject(t.Context(), "objects/ab/cd/second"), ErrNoRoot)
}

func TestRemovedDirectoryIsCreatedAgain(t *testing.T) {
	directory := openTestDirectory(t)
	for range 2 {
		require.NoError(t, directory.MarkExports())
		require.NoError(t, directory.PutObject(t.Context(), "objects/ab/cd/object"))
		require.NoError(t, os.RemoveAll(directory.getPath("objects")))
		_, err := directory.ReadObject(t.Context(), "objects/ab/cd/object", 0, nil)
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestDirectoriesOfAnEarlierReleaseAreMarked(t *testing.T) {
	directory := openTestDirectory(t)
	require.NoError(t, os.MkdirAll(directory.getPath("objects/ab/cd"), directoryMode))
	require.NoError(t, os.Mkdir(directory.getPath("objects/ef"), directoryMode))
	require.NoError(t, directory.MarkExports())
	require.NoError(t, os.Remove(directory.getPath("objects/ef")), "an empty directory may be a mount point, and gets no marker")
	require.NoError(t, os.Rename(directory.getPath("objects/ab"), t.TempDir()+"/export"))
	require.NoError(t, os.Mkdir(directory.getPath("objects/ab"), directoryMode))
	require.ErrorIs(t, directory.MarkExports(), ErrNoRoot)
}
