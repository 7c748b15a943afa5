package mount

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func replaceFile(path, text string) error {
	return errors.Join(os.WriteFile(path+".new", []byte(text), 0o666), os.Rename(path+".new", path))
}

func TestReaderFinishesRemotelyReplacedFile(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	former := strings.Repeat("former", 50_000)
	writeFile(t, a.Path("file"), former)
	former += "\x00"
	require.NoError(t, os.Truncate(a.Path("file"), int64(len(former))))
	require.NoError(t, unix.Setxattr(a.Path("file"), "user.take", []byte("1"), 0))
	reader := openFile(t, b.Path("file"), os.O_RDONLY)
	require.NoError(t, errors.Join(replaceFile(a.Path("file"), "second"), replaceFile(a.Path("file"), "third")))
	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, former, string(data))
	require.Zero(t, getOpenStatus(t, reader).Nlink)
	requireText(t, "third", b.Path("file"))
	require.NoError(t, reader.Close())
	f.waitUntilCollected(1)

	defer startLoops(t, func() error { return replaceFile(a.Path("file"), "third") })()
	for range 300 {
		requireText(t, "third", b.Path("file"))
	}
}

// The servers delete a removed inode after 120 s, and its objects stay for the retention.
func TestReaderOutlivesRemovedInode(t *testing.T) {
	f := startFixture(t)
	a, b, root := f.mount(), f.mount(), f.openFileSystem().WithCredentials(client.Credentials{})
	writeFile(t, a.Path("program"), "text")
	reader := openFile(t, b.Path("program"), os.O_RDONLY)
	requireOpenText(t, "text", reader)
	number := getOpenStatus(t, reader).Ino
	require.NoError(t, os.Remove(a.Path("program")))
	harness.WaitUntil(t, "the inode is deleted", func() bool {
		// The mount retains the inode until its RELEASE, which a child of a parallel test can delay beyond the removal.
		require.NoError(t, root.PurgeTrash(t.Context()))
		require.NoError(t, root.ControlContents(t.Context(), number, client.ContentsControl{ExpireRemovedInodes: true}))
		_, err := root.WithRemovedInodes().LstatAt(t.Context(), number, "")
		return errors.Is(err, unix.ESTALE)
	})
	requireOpenText(t, "text", reader)
	require.Zero(t, getOpenStatus(t, reader).Nlink)
}

func TestReaderThatSawTruncationGetsNoFormerBytes(t *testing.T) {
	f := startFixture(t)
	path, fileSystem := f.mount().Path("file"), f.openFileSystem()
	writeFile(t, path, "former")
	reader := openFile(t, path, os.O_RDONLY)
	require.NoError(t, errors.Join(fileSystem.Truncate(t.Context(), "/file", 1), fileSystem.Truncate(t.Context(), "/file", 3)))
	require.EqualValues(t, 3, getOpenStatus(t, reader).Size)
	data := make([]byte, 6)
	count, _ := reader.ReadAt(data, 0)
	require.Equal(t, "f\x00\x00", string(data[:count]))
}

func TestRemotelyRemovedFileHasNoFalseEnd(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	create := func(name string) *os.File { return openFile(t, a.Path(name), os.O_CREATE|os.O_RDWR|os.O_SYNC) }
	empty, written, extended, moved := create("empty"), create("written"), create("extended"), create("former")
	writeFile(t, b.Path("written"), "unseen")
	writeAt(t, extended, "abc", 0)
	writeAt(t, moved, "data", 0)
	require.NoError(t, errors.Join(extended.Truncate(2), extended.Truncate(4), unix.Fsetxattr(int(moved.Fd()), "user.take", nil, 0), os.Rename(b.Path("former"), b.Path("moved"))))
	getOpenStatus(t, moved)
	for _, name := range []string{"empty", "written", "extended", "moved"} {
		require.NoError(t, os.Remove(b.Path(name)))
	}
	requireOpenText(t, "unseen", written)
	requireOpenText(t, "", empty)
	requireOpenText(t, "ab\x00\x00", extended)
	requireOpenText(t, "data", moved)
}
