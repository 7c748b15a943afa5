package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openMovedDirectoryWithLinks returns the descriptor of a directory that another client has moved. Only its former parent contains x.
func openMovedDirectoryWithLinks(t *testing.T) int {
	skipUnlessRoot(t)
	f := startFixture(t)
	m := f.mount()
	runScript(t, `cd "$1"; mkdir -p old/work/a/b/c new; touch old/x; cd old/work; touch x a/x
		ln -s a/b/c deep; ln -s . self; ln -s ../.. a/b/top; ln -s top/../x a/b/chain`, m.Directory)
	work := int(openFile(t, m.Path("old/work"), os.O_RDONLY).Fd())
	require.NoError(t, f.openFileSystem().Rename(t.Context(), "old/work", "new/work"))
	return work
}

func TestDotDotAfterSymlinkInMovedDirectory(t *testing.T) {
	work := openMovedDirectoryWithLinks(t)
	for path, expected := range map[string]error{
		"deep/../../x": nil, "deep/../../../x": nil, "a/b/top/x": nil,
		"deep/../../../../x": syscall.ESTALE, "a/b/top/../x": syscall.ESTALE, "self/../x": syscall.ESTALE, "self/..": syscall.ESTALE,
		"a/b/chain": syscall.ESTALE,
	} {
		require.ErrorIs(t, unix.Fstatat(work, path, &unix.Stat_t{}, 0), expected, path)
	}
}
