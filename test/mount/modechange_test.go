package mount

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

const modeChangeCount = 200

// countFormerModes returns how often access contradicts the preceding chmod(2) of path, beside the loops.
func countFormerModes(t *testing.T, path string, access func() error, loops ...func() error) (wrongCount int) {
	defer startLoops(t, loops...)()
	for index := range modeChangeCount {
		mode := []os.FileMode{0o700, 0o755}[index%2]
		require.NoError(t, os.Chmod(path, mode))
		runAs(t, otherID, otherID, nil, func() {
			err := access()
			require.NoError(t, ignoreErrnos(err, syscall.EACCES))
			if (err == nil) != (mode == 0o755) {
				wrongCount++
			}
		})
	}
	t.Logf("%d of %d checks used a former mode", wrongCount, modeChangeCount)
	return wrongCount
}

// A thread that is not scheduled in time can still lose the race, so the test bounds its rate.
func TestWritesDoNotHideModeChange(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	log := openFile(t, f.mount().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	require.Less(t, countFormerModes(t, f.mount().Path("log"), func() error {
		return unix.Faccessat2(unix.AT_FDCWD, log.Name(), unix.R_OK, unix.AT_EACCESS)
	}, func() error {
		_, err := log.WriteString("line\n")
		return err
	}), modeChangeCount/20)
}

func TestKnownBugBusyDirectoryKeepsFormerMode(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	m := f.mount()
	runScript(t, `mkdir "$1"; touch "$1/file"`, m.Path("shot"))
	directory := int(openFile(t, m.Path("shot"), os.O_RDONLY).Fd())
	stat := func() error { return unix.Fstatat(directory, "file", new(unix.Stat_t), 0) }
	var violation error
	if count := countFormerModes(t, f.mount().Path("shot"), stat, stat, stat, stat, stat); count > 0 {
		violation = fmt.Errorf("%d checks used a former mode", count)
	}
	knownbug.ExpectFailure(t, "permission-check-uses-former-mode", violation)
}
