package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// With a buffer, the kernel sends its probe of security.capability and then the program's request.
func TestInvisibleFaultAfterCapabilityReadWithBufferKeepsOtherWrites(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	file, otherPath := openFile(t, f.mountInPIDNamespace().Path("log"), os.O_CREATE|os.O_WRONLY), f.mount().Path("log")
	writeFile(t, otherPath, "synced")
	_, err := unix.Fgetxattr(int(file.Fd()), "security.capability", make([]byte, 24))
	require.ErrorIs(t, err, syscall.EOPNOTSUPP)
	submitUnreadableAppend(t, file)
	requireText(t, "synced", otherPath)
}
