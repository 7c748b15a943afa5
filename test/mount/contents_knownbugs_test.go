package mount

import (
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

// compareText returns an error unless the file at path holds expected.
func compareText(t *testing.T, expected, path string) error {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	if string(data) != expected {
		return fmt.Errorf("the file holds %q; expected %q", data, expected)
	}
	return nil
}

func TestKnownBugRolledBackDataDirectory(t *testing.T) {
	f := startFixture(t)
	m := f.mount()
	writeFile(t, m.Path("frame"), "old")
	snapshot := f.copyDataDirectory(t)
	writeFile(t, m.Path("frame"), "new")
	m.Stop(syscall.SIGKILL)
	// On a slow machine the mount may have raised the generation. This case is a crash before that.
	runScript(t, `rm "$1"/*/owner.json`, snapshot.dataDirectory)
	runScript(t, `cp -a "$1/." "$2"`, snapshot.dataDirectory, f.dataDirectory)
	knownbug.ExpectFailure(t, "restored-copy-shares-contents", compareText(t, "new", f.mount().Path("frame")))
}

func TestKnownBugOffsetAfterAppend(t *testing.T) {
	f := startFixture(t)
	file := openFile(t, f.mount().Path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	require.NoError(t, writeDurably(f.mount().Path("log"), os.O_APPEND, "a"))
	_, err := file.WriteString("b")
	require.NoError(t, err)
	offset, err := file.Seek(0, io.SeekCurrent)
	require.NoError(t, err)
	if offset != 2 {
		err = fmt.Errorf("the offset is %d; expected 2", offset)
	}
	knownbug.ExpectFailure(t, "kernel-keeps-stale-size", err)
}
