package e2e

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestImportDoesNotGrantACLMask(t *testing.T) {
	t.Parallel()
	type aclEntry struct {
		Tag, Permissions uint16
		ID               uint32
	}
	// user::rwx, user:UID:rw-, group::r-x, mask::rw-, other::---
	acl, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, []aclEntry{{1, 7, 0}, {2, 6, uint32(os.Geteuid())}, {4, 5, 0}, {0x10, 6, 0}, {0x20, 0, 0}})
	require.NoError(t, err)
	source, names := t.TempDir(), []string{"", "directory", "file"}
	require.NoError(t, os.Mkdir(filepath.Join(source, "directory"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), nil, 0o600))
	for _, name := range names {
		err := unix.Setxattr(filepath.Join(source, name), "system.posix_acl_access", acl, 0)
		if errors.Is(err, unix.EOPNOTSUPP) {
			t.Skipf("the file system of %s has no ACLs", source)
		}
		require.NoError(t, err)
	}
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("import", source, "show:/copy")
	for _, name := range names {
		require.Equal(t, "0740", statEntry(c.CLI, "show:/copy/"+name).Mode, name)
	}
}

func TestImportSkipsItsDestination(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show", "--inode-quota", "200", "--open-partitions", "1") // The quota ends an endless import.
	c.RequireSuccess("mkdir", "-p", "show:/project/shot")
	c.RequireSuccess("touch", "show:/project/shot/frame")
	mount := c.StartMount("show")

	// An equal inode number in another file system is not the destination.
	c.RequireSuccess("fs", "create", "other", "--open-partitions", "1")
	c.RequireSuccess("import", mount.Directory, "other:/copy")
	require.Equal(t, statEntry(c.CLI, "show:/project").Inode, statEntry(c.CLI, "other:/copy").Inode)

	c.RequireFailure(1, "into itself", "import", mount.Path("project"), "show:/project/shot/backup")
	require.Equal(t, "show:/project/shot/backup/shot\nshow:/project/shot/backup/shot/frame\n", c.RequireSuccess("find", "show:/project/shot/backup"))
}

func TestImportNeedsNoProc(t *testing.T) {
	t.Parallel()
	if err := exec.Command("unshare", "--map-root-user", "--mount", "true").Run(); err != nil {
		t.Skipf("cannot create a mount namespace: %v", err)
	}
	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), nil, 0o640))
	c := harness.StartCluster(t, localcluster.Config{})
	output, err := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-ec",
		`mount -t tmpfs none /proc; export RANGEFS_MANAGERS="$1"; "$0" fs create show; "$0" import "$2" show:/copy`,
		harness.GetBinary(t), strings.Join(c.Managers(), ","), source).CombinedOutput()
	require.NoError(t, err, string(output))
}
