package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestRenameBetweenLinksOfOneFileNeedsNoWritePermission(t *testing.T) {
	skipUnlessRoot(t)
	m := startFixture(t).mount()
	runScript(t, `cd "$1"; touch file other; for mode in 755 777 1777; do mkdir -m $mode $mode; ln file $mode/a; ln file $mode/b; done; mv other 755`, m.Path(""))
	requireRenamesBetweenLinks(t, m)
	// The lookups of another name give the source an alias.
	defer startLoops(t, func() error { return unix.Access(m.Path("file"), unix.F_OK) })()
	requireRenamesBetweenLinks(t, m)
}

func requireRenamesBetweenLinks(t *testing.T, m *harness.Mount) {
	for _, paths := range [][2]string{{"755/a", "755/b"}, {"1777/a", "1777/b"}, {"777/a", "755/b"}, {"755/a", "777/b"}, {"777/a", "777/b"}} {
		source, target := m.Path(paths[0]), m.Path(paths[1])
		runAs(t, ownerID, ownerID, nil, func() {
			for flags, expected := range map[uint]error{0: nil, unix.RENAME_EXCHANGE: nil, unix.RENAME_NOREPLACE: unix.EEXIST} {
				require.ErrorIs(t, unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, target, flags), expected, "%v, flags %d", paths, flags)
			}
			require.Error(t, unix.Rename(source, m.Path("755/other")))
		})
		require.Equal(t, getStatus(t, source).Ino, getStatus(t, target).Ino)
	}
}
