package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/tool/localcluster"
	"github.com/mulberry-render-works/rangefs/test/harness"
)

// mountTemporaryVolume mounts a tmpfs on a new directory until the test ends.
func mountTemporaryVolume(t *testing.T, path string) {
	require.NoError(t, os.MkdirAll(path, 0o755))
	if err := unix.Mount("tmpfs", path, "tmpfs", 0, ""); err != nil {
		harness.SkipOutsideCI(t, "the test needs to mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) })
}

func TestSyncKeepsItsDataDirectory(t *testing.T) {
	t.Parallel()
	c, storage, source := harness.StartCluster(t, localcluster.Config{}), t.TempDir(), createSyncSource(t)
	dataDirectory := filepath.Join(storage, "rangefs")
	require.NoError(t, os.Mkdir(dataDirectory, 0o755))
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("sync", source, "show:/", "--data-dir", dataDirectory)
	objects, err := filepath.Glob(dataDirectory + "/*/objects")
	require.NoError(t, err)
	for _, root := range []string{"show:/", c.StartMount("show", "--data-dir", dataDirectory).Directory} {
		for _, destination := range []string{storage, dataDirectory, objects[0]} {
			c.RequireFailure(1, "data directory", "sync", "--delete", root, destination)
		}
	}
	shows := t.TempDir()
	require.NoError(t, os.Mkdir(shows+"/a show", 0o755))
	c.StartMountOn(shows+"/a show", "show", "--data-dir", dataDirectory)
	c.RequireFailure(1, "data directory", "sync", "--delete", shows, storage)
	requireExportEquals(t, c.CLI, describeContents(t, source), "show:/")
}

func TestSyncNeedsNoAccessToTheDataDirectoryOrToTheParent(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutNamespace(t, "--user")
	c, storage, dropBox := harness.StartCluster(t, localcluster.Config{}), t.TempDir(), t.TempDir()
	require.NoError(t, os.Mkdir(storage+"/rangefs", 0o755))
	c.RequireSuccess("fs", "create", "show")
	c.RequireSuccess("mkdir", "show:/shot")
	m := c.StartMount("show", "--data-dir", storage+"/rangefs")
	require.NoError(t, errors.Join(os.WriteFile(m.Path("file"), nil, 0o644), os.Chmod(storage, 0), os.Chmod(dropBox, 0o300)))
	defer func() { assert.NoError(t, errors.Join(os.Chmod(storage, 0o700), os.Chmod(dropBox, 0o700))) }()
	for _, name := range []string{"shot", "file"} {
		command := c.NewCommand("sync", m.Path(name), filepath.Join(dropBox, name))
		command.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: 1000, HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{ContainerID: 1000, HostID: os.Getegid(), Size: 1}}
		result := c.RunCommand(command)
		require.Zero(t, result.ExitCode, result.Stderr)
	}
}

func TestSyncWithOneFileSystemKeepsAMountedVolume(t *testing.T) {
	t.Parallel()
	cli, source, destination := harness.CLI{T: t}, t.TempDir(), t.TempDir()
	require.NoError(t, os.Mkdir(source+"/both", 0o755))
	for _, name := range []string{"/both", "/surplus/inner"} {
		mountTemporaryVolume(t, destination+name)
		require.NoError(t, os.WriteFile(destination+name+"/texture", nil, 0o644))
	}
	cli.RequireFailure(1, "mount point", "sync", "--delete", "-x", source, destination)
	require.FileExists(t, destination+"/both/texture")
	require.FileExists(t, destination+"/surplus/inner/texture")
}

func TestSyncTellsDirectoriesApartByClusterAndNumber(t *testing.T) {
	t.Parallel()
	c, dataDirectory := startSyncCluster(t)
	source, dumpPath := createSyncSource(t), filepath.Join(t.TempDir(), "dump")
	c.RequireSuccess("sync", source, "show:/copy")

	// The cached mount shows a former change time of the source.
	cached := c.StartMount("show:/copy/shot", "--data-dir", dataDirectory, "--cache-timeout", "1h")
	require.DirExists(t, cached.Path("layer"))
	c.RequireSuccess("touch", "show:/copy/shot/layer/later")
	c.RequireFailure(1, "overlap", "sync", "--dry-run", "--delete", cached.Path("layer"), "show:/copy")
	c.RequireFailure(1, "overlap", "sync", "--delete", cached.Path("layer"), "show:/copy")
	c.RequireSuccess("stat", "show:/copy/shot/layer/frame")

	// A load keeps the name, the numbers and the times.
	c.RequireSuccess("mkdir", "-p", "show:/shots/010")
	c.RequireSuccess("dump", "show", dumpPath)
	other := harness.StartCluster(t, localcluster.Config{})
	other.RequireSuccess("load", "show", dumpPath)
	c.RequireSuccess("mkdir", "show:/shots/010/later")
	other.RequireSuccess("sync", c.StartMount("show").Path("shots"), other.StartMount("show").Path("shots"))
	other.RequireSuccess("stat", "show:/shots/010/later")
}

func TestSyncBelowAnUnreadableDirectory(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutNamespace(t, "--user")
	c, _ := startSyncCluster(t)
	tree := t.TempDir()
	require.NoError(t, errors.Join(os.MkdirAll(tree+"/home/user", 0o755), os.Chmod(tree+"/home", 0o711), os.Chmod(tree, 0o777)))
	c.RequireSuccess("sync", tree, "show:/")
	command := c.NewCommand("sync", "show:/home/user", "show:/copy")
	command.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER
	command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: 1 + os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
	result := c.RunCommand(command)
	require.Zero(t, result.ExitCode, result.Stderr)
}

func TestSyncIntoAMountAddsTheContentsOfAnImport(t *testing.T) {
	t.Parallel()
	c, dataDirectory := startSyncCluster(t)
	source := createSyncSource(t)
	c.RequireSuccess("import", source, "show:/copy")
	c.RequireSuccess("sync", source, c.StartMount("show", "--data-dir", dataDirectory).Path("copy"))
	requireExportEquals(t, c.CLI, describeContents(t, source), "show:/copy")
}

func TestSyncFromABackupReplacesFilesWhoseObjectsAreLost(t *testing.T) {
	t.Parallel()
	c, dataDirectory := startSyncCluster(t)
	source, dumpPath, backup := createSyncSource(t), filepath.Join(t.TempDir(), "dump"), chooseCopyPath(t)
	c.RequireSuccess("sync", source, "show:/copy")
	c.RequireSuccess("dump", "show", dumpPath)
	c.RequireSuccess("sync", dataDirectory, backup)
	objects, err := filepath.Glob(dataDirectory + "/*/objects/*/*/*")
	require.NoError(t, err)
	require.NotEmpty(t, objects)
	for _, path := range objects {
		require.NoError(t, os.Remove(path))
	}
	c.RequireSuccess("load", "restored", dumpPath)
	c.RequireSuccess("sync", "restored:/copy", "show:/copy", "--source-data-dir", backup)
	requireExportEquals(t, c.CLI, describeContents(t, source), "show:/copy")
}

func TestSyncOfOneFileDeletesItsFormerTemporaryFile(t *testing.T) {
	t.Parallel()
	source, destination := filepath.Join(t.TempDir(), "movie"), t.TempDir()
	getTemporaryPath := func(name string) string {
		return fmt.Sprintf("%s/.rangefs-sync.%s.%d", destination, rand.Text(), inode.HashName([]byte(name)))
	}
	own, foreign := getTemporaryPath("movie"), getTemporaryPath("other")
	require.NoError(t, errors.Join(os.WriteFile(source, nil, 0o644), os.WriteFile(own, nil, 0o644), os.WriteFile(foreign, nil, 0o644)))
	harness.CLI{T: t}.RequireSuccess("sync", source, destination+"/movie")
	require.NoFileExists(t, own)
	require.FileExists(t, foreign)
}
