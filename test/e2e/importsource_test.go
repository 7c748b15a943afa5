package e2e

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/localcluster"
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
