package mount

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// Other clients exchange a name faster than a lookup and a commit take, with files of which half are open on the mount.
func TestUnlinkOfContendedNameKeepsOpenFiles(t *testing.T) {
	const roundCount, fileCount = 16, 64
	f := startFixture(t)
	f.waitForClusterVersion2()
	m, other := f.mount(), f.openFileSystem()
	var exchanges []func() error
	for index := range fileCount {
		exchanges = append(exchanges, func() error {
			return ignoreErrnos(other.RenameAt(t.Context(), client.RootInode, fmt.Sprint(index), client.RootInode, "name", client.RenameOptions{Exchange: true}), syscall.ENOENT)
		})
		writeFile(t, m.Path(fmt.Sprint(index)), "")
	}
	var files []*os.File
	for index := range fileCount / 2 {
		files = append(files, openFile(t, m.Path(fmt.Sprint(index)), os.O_RDWR))
	}
	for range roundCount {
		writeFile(t, m.Path("name"), "")
		stop := startLoops(t, exchanges...)
		err := unix.Unlink(m.Path("name"))
		stop()
		require.NoError(t, err)
	}
	for _, file := range files {
		_, err := file.WriteString("text")
		require.NoError(t, errors.Join(err, file.Close()))
	}
}
