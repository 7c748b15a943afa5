package mount

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

func TestKnownBugSendfileOfLogGetsZeros(t *testing.T) {
	f := startFixture(t)
	a, b := f.mount(), f.mount()
	log, output := openFile(t, a.Path("log"), os.O_CREATE|os.O_RDWR|os.O_APPEND), openFile(t, t.TempDir()+"/output", os.O_CREATE|os.O_WRONLY)
	defer startLoops(t, func() error {
		_, err := log.WriteString(strings.Repeat("x", 50))
		return err
	})()
	for range 100 {
		require.NoError(t, os.Truncate(b.Path("log"), 0))
		_, err := unix.Sendfile(int(output.Fd()), int(log.Fd()), new(int64), 1<<20)
		require.NoError(t, ignoreErrnos(err, syscall.EINTR))
	}
	data, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	if zeroCount := bytes.Count(data, []byte{0}); zeroCount > 0 {
		err = fmt.Errorf("%d of %d bytes are zeros", zeroCount, len(data))
	}
	knownbug.ExpectFailure(t, "reader-gets-zeros", err)
}
