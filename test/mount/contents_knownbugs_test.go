package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/testing/knownbug"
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

func TestKnownBugCrashErasesWritesOfFirstRelease(t *testing.T) {
	f := startSerialFixture(t)
	path, victim := f.mount().Path("file"), f.mount()
	writeAt(t, openFile(t, victim.Path("file"), os.O_CREATE|os.O_WRONLY), "x", 0)
	victim.Stop(syscall.SIGKILL)
	contentPath := f.listContentFiles()[0]
	writeAt(t, openFile(t, contentPath, os.O_WRONLY), "released", 1) // A mount of the first release does only this.
	require.NoError(t, writeDurably(path, 0, "a"))
	knownbug.ExpectFailure(t, "erased-writes-of-first-release", compareText(t, "areleased", contentPath))
}

// TestKnownBugSendfileBesideSizeChanges usually gets ESTALE. Zeros need a preemption of the reader.
func TestKnownBugSendfileBesideSizeChanges(t *testing.T) {
	f := startFixture(t)
	log, otherPath := openFile(t, f.mount().Path("log"), os.O_CREATE|os.O_RDWR|os.O_APPEND), f.mount().Path("log")
	defer startLoops(t, func() error {
		_, err := log.WriteString("record")
		return err
	})()
	var violation error
	for index := 0; index < 100 && violation == nil; index++ {
		require.NoError(t, os.Truncate(otherPath, 0))
		var text string
		if text, violation = readWithSendfile(t, log); strings.Contains(text, "\x00") {
			violation = errors.New("sendfile returned zeros")
		}
	}
	knownbug.ExpectFailure(t, "sendfile-gets-zeros", violation)
}
