package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestChownWithoutIDsClearsSetIDBits(t *testing.T) {
	path := startFixture(t).mount().Path("program")
	runScript(t, `touch "$1"; chmod 6755 "$1"`, path)
	require.NoError(t, unix.Chown(path, -1, -1))
	require.EqualValues(t, unix.S_IFREG|0o755, getStatus(t, path).Mode)
}
