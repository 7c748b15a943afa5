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

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestImportDumpAndLoadKeepACLs(t *testing.T) {
	t.Parallel()
	type aclEntry struct {
		Tag, Permissions uint16
		ID               uint32
	}
	source, otherUID := t.TempDir(), uint32(os.Geteuid()+1)
	setACL := func(name, kind string, userBits, groupBits, maskBits, otherBits uint16) {
		acl, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian,
			[]aclEntry{{1, 7, 0}, {2, userBits, otherUID}, {4, groupBits, 0}, {0x10, maskBits, 0}, {0x20, otherBits, 0}})
		require.NoError(t, err)
		if err = unix.Setxattr(filepath.Join(source, name), "system.posix_acl_"+kind, acl, 0); errors.Is(err, unix.EOPNOTSUPP) {
			t.Skipf("the file system of %s has no ACLs", source)
		}
		require.NoError(t, err)
	}
	for _, name := range []string{"directory", "default"} {
		require.NoError(t, os.Mkdir(filepath.Join(source, name), 0o755))
	}
	for _, name := range []string{"file", "denied", "plain", "default/earlier"} {
		require.NoError(t, os.WriteFile(filepath.Join(source, name), nil, 0o644))
	}
	for _, name := range []string{"", "directory", "file"} {
		setACL(name, "access", 6, 5, 6, 0)
	}
	setACL("denied", "access", 0, 4, 4, 4)
	setACL("default", "default", 0, 4, 4, 4)
	c := harness.StartCluster(t, localcluster.Config{})
	c.RequireSuccess("fs", "create", "show")
	connection := c.Dial(client.Config{})
	show, err := connection.OpenFileSystem(t.Context(), "show")
	require.NoError(t, err)
	require.NoError(t, show.SetACL(t.Context(), "/", client.DefaultACL, client.ACL{
		{Tag: client.TagOwner, Permissions: 7}, {Tag: client.TagOwningGroup}, {Tag: client.TagGroup, ID: 9, Permissions: 7}, {Tag: client.TagMask, Permissions: 7}, {Tag: client.TagOther},
	}))
	c.RequireSuccess("import", source, "show:/copy")
	dumpPath := filepath.Join(t.TempDir(), "dump")
	c.RequireSuccess("dump", "show", dumpPath)
	c.RequireSuccess("load", "loaded", dumpPath)
	loaded, err := connection.OpenFileSystem(t.Context(), "loaded")
	require.NoError(t, err)
	for _, fileSystem := range []*client.FileSystem{show, loaded} {
		for name, mode := range map[string]string{"": "0760", "directory": "0760", "file": "0760", "denied": "0744", "default": "0755", "default/earlier": "0644", "plain": "0644"} {
			require.Equal(t, mode, statEntry(c.CLI, fileSystem.Name()+":/copy/"+name).Mode, name)
			for _, kind := range []string{"system.posix_acl_access", "system.posix_acl_default"} {
				expected := make([]byte, 100)
				size, expectedError := unix.Getxattr(filepath.Join(source, name), kind, expected)
				value, err := fileSystem.GetXattr(t.Context(), "/copy/"+name, kind)
				require.ErrorIs(t, err, expectedError, name)
				require.Equal(t, string(expected[:max(size, 0)]), string(value), name)
			}
		}
	}
}

func TestImportSaysHowToCopyTheContents(t *testing.T) {
	t.Parallel()
	c, source := harness.StartCluster(t, localcluster.Config{}), t.TempDir()
	c.RequireSuccess("fs", "create", "show")
	require.NoError(t, os.WriteFile(filepath.Join(source, "empty"), nil, 0o644))
	require.NotContains(t, c.RequireFailure(0, "", "import", source, "show:/first").Stderr, "rsync")
	require.NoError(t, os.WriteFile(filepath.Join(source, "frame"), []byte("pixels"), 0o644))
	c.RequireFailure(0, "rsync -a --ignore-times", "import", source, "show:/second")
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
