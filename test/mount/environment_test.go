package mount

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestMountWithoutShellIsRefused(t *testing.T) {
	skipUnlessRoot(t)
	harness.SkipWithoutNamespace(t, "--mount")
	f := startSerialFixture(t) // The new namespace would keep the mounts of other tests alive.
	// The file system does not exist, so the command ends even without the refusal.
	output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", `mount --bind /dev/null /bin/sh; exec "$@"`, "sh",
		harness.GetBinary(t), "mount", "absent", harness.CreateMountPoint(t), "--managers", f.Managers()[0]).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the mount needs /bin/sh")
}
