package mount

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func TestKnownBugAPIExtensionShowsAbandonedWrites(t *testing.T) {
	f := startSerialFixture(t)
	victim, path := f.mount(), f.mount().Path("frame")
	writeAt(t, openFile(t, victim.Path("frame"), os.O_CREATE|os.O_WRONLY), "former", 0)
	victim.Stop(syscall.SIGKILL)
	committed, err := os.ReadFile(path) // It is empty unless the kill took 3 s.
	require.NoError(t, err)
	require.NoError(t, f.openFileSystem().Truncate(t.Context(), "/frame", 8))
	expected := string(committed) + strings.Repeat("\x00", 8-len(committed))
	knownbug.ExpectFailure(t, "api-extension-shows-abandoned-writes", compareText(t, expected, path))
}
