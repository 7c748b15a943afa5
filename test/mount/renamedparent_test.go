package mount

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDotDotAfterFailedMoveDoesNotReachFormerParent(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m, other := f.mount(), f.openFileSystem()
	runScript(t, `cd "$1"; mkdir old new a b; touch old/x a/x`, m.Directory)
	defer startLoops(t, func() error {
		return errors.Join(unix.Rename(m.Path("a/x"), m.Path("b/y")), unix.Rename(m.Path("b/y"), m.Path("a/x")))
	})()
	var violation error
	for index := 0; index < 10 && violation == nil; index++ {
		source, target := fmt.Sprintf("old/%d", index), fmt.Sprintf("new/%d", index)
		require.NoError(t, os.Mkdir(m.Path(source), 0o755))
		directory := openFile(t, m.Path(source), os.O_RDONLY)
		require.NoError(t, other.Rename(t.Context(), source, target))
		if unix.Stat(m.Path(target), &unix.Stat_t{}) == nil && unix.Fstatat(int(directory.Fd()), "../x", &unix.Stat_t{}, 0) == nil {
			violation = fmt.Errorf("../x in %s resolves to old/x", target)
		}
	}
	require.NoError(t, violation)
}
