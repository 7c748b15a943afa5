package mount

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/storage"
)

func TestSnapshotKeepsOverwrittenAndRemovedFiles(t *testing.T) {
	f := startFixture(t)
	live := f.mount()
	runScript(t, `cd "$1"; mkdir shot; printf first >shot/overwritten; printf second >shot/removed; ln -s removed shot/link`, live.Directory)
	f.RequireSuccess("snapshot", "create", fileSystemName, "before")
	runScript(t, `cd "$1/shot"; printf later >overwritten; rm removed link; touch added`, live.Directory)
	f.RequireSuccess("gc", fileSystemName, "--data-dir", f.dataDirectory, "--retention", "0", "--sweep")

	m := f.StartMount(fileSystemName+"@before:/shot", "--data-dir", f.dataDirectory)
	require.NoError(t, tryFlock(openFile(t, live.Path("shot/overwritten"), os.O_RDWR), syscall.LOCK_EX))
	for range 2 {
		require.Equal(t, []string{"link", "overwritten", "removed"}, listNames(t, m.Directory))
		requireText(t, "first", m.Path("overwritten"))
		requireText(t, "second", m.Path("link"))
		require.NoError(t, tryFlock(openFile(t, m.Path("overwritten"), os.O_RDONLY), syscall.LOCK_SH))
	}
	require.ErrorIs(t, os.Remove(m.Path("removed")), syscall.EROFS)
	if os.Geteuid() == 0 {
		f.RequireFailure(1, "a snapshot cannot be changed", "mount", fileSystemName, m.Directory, "-o", "remount,rw")
	}

	cluster := f.Dial(client.Config{})
	snapshot, err := cluster.OpenFileSystem(t.Context(), fileSystemName+"@before")
	require.NoError(t, err)
	store, err := storage.Open(t.Context(), cluster, snapshot.WithoutSnapshot(), storage.Config{DataDirectory: f.dataDirectory, IsReadOnly: true})
	require.NoError(t, err)
	files := contents.New(snapshot, contents.Config{Store: store, IsReadOnly: true})
	defer func() { require.NoError(t, errors.Join(files.Close(t.Context()), store.Close(t.Context()))) }()
	data, err := files.ReadFile(t.Context(), "shot/removed")
	require.NoError(t, err)
	require.Equal(t, "second", string(data))
}
