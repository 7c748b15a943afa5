package mount

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// TestKnownBugSendfileBesideSizeChanges usually gets ESTALE, since an append is in progress. Zeros need a preemption of the reader.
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

func TestKnownBugSyncfsCommitsNothing(t *testing.T) {
	f := startFixture(t)
	file, otherPath := openFile(t, f.mount().Path("file"), os.O_CREATE|os.O_WRONLY), f.mount().Path("file")
	writeAt(t, file, "synced", 0)
	require.NoError(t, unix.Syncfs(int(file.Fd())))
	knownbug.ExpectFailure(t, "syncfs-commits-nothing", compareText(t, "synced", otherPath))
}
