package mount

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/test/harness"
)

func TestMountRefusesToHideItsOwnFilesOrAnotherMount(t *testing.T) {
	f := startFixture(t)
	directory, link := harness.CreateMountPoint(t), t.TempDir()+"/link"
	require.NoError(t, os.Symlink(directory, link))
	requireRefusal := func(cause, directory string, flags ...string) {
		f.RequireFailure(1, cause, append([]string{"mount", fileSystemName, directory, "--background", "--log-file", os.DevNull}, flags...)...)
	}
	for _, path := range []string{directory, directory + "/a/data", link + "/data"} {
		requireRefusal("inside the mount point", directory, "--data-dir", path)
		requireRefusal("inside the mount point", directory, "--tls-dir", path)
	}
	requireRefusal("already has a rangefs mount", f.mount().Directory)
	requireRefusal("has no rangefs mount", directory, "-o", "remount")
}

func TestMountCommandAppliesOptionsAndRemounts(t *testing.T) {
	skipUnlessRoot(t)
	harness.SkipWithoutNamespace(t, "--mount")
	f := startFixture(t)
	directory, helpers := harness.CreateMountPoint(t), t.TempDir()
	for _, name := range []string{"/mount.rangefs", "/mount.fuse.rangefs"} {
		require.NoError(t, os.Symlink(harness.GetBinary(t), helpers+name))
	}
	options := "log-file=/dev/null,managers=" + f.Managers()[0]
	writeFile(t, helpers+"/fstab", fmt.Sprintf("%s %s rangefs suid,%s 0 0\n", fileSystemName, directory, options))
	writeFile(t, helpers+"/script", `
		directory=$2
		mount --bind "$1" /sbin
		trap 'umount "$directory"' EXIT
		print_flags() { echo $(findmnt -n -o VFS-OPTIONS "$directory" | tr , '\n' | grep -v atime); }
		mount --fstab "$1/fstab" "$2"; print_flags
		mount --fstab "$1/fstab" -o remount,ro "$2"; print_flags
		if touch "$2/file" 2>/dev/null; then exit 1; fi
		mount -o remount,rw,noexec "$2"; print_flags
		touch "$2/file"
		umount "$2"
		mount -t rangefs -o "dev,$3" "$4" "$2"; print_flags
		umount "$2"
		mount -t rangefs -o "ro,defaults,$3" "$4" "$2"; print_flags
		mount -o remount,rw "$2"; print_flags`)
	require.Equal(t, "rw nodev\nro nodev\nrw nodev noexec\nrw nosuid\nro nosuid nodev\nrw nosuid nodev\n",
		runScript(t, `exec unshare --mount sh -e "$1/script" "$@"`, helpers, directory, options, fileSystemName))
}

func TestMountOfSubdirectoryKeepsItsInode(t *testing.T) {
	f := startFixture(t)
	whole := f.mount()
	runScript(t, `cd "$1"; mkdir -p shots/010/a; touch file; ln -s shots/010 current`, whole.Directory)
	m := f.StartMount(fileSystemName+":/current", "--data-dir", f.dataDirectory)
	require.Equal(t, getStatus(t, whole.Path("shots/010")).Ino, getStatus(t, m.Directory).Ino)
	require.Equal(t, fileSystemName+":/current\n", runScript(t, `findmnt -n -o SOURCE "$1"`, m.Directory))
	require.NoError(t, os.Rename(whole.Path("shots/010"), whole.Path("moved")))
	runScript(t, `cd "$1/a"; echo text >frame; mv frame ../frame; ln ../frame link; mkdir b; mv b "$1"; cd ../b; chmod 750 ..`, m.Directory)
	requireText(t, "text\n", whole.Path("moved/a/link"))
	require.Equal(t, []string{"a", "b", "frame"}, listNames(t, m.Directory))
	require.Equal(t, getStatus(t, whole.Path("moved")).Mode, getStatus(t, m.Directory).Mode)
	require.NoError(t, os.RemoveAll(whole.Path("moved")))
	require.Error(t, os.Mkdir(m.Path("new"), 0o755))

	require.Contains(t, f.RequireMountFailure(fileSystemName+":/absent"), "no such file")
	require.Contains(t, f.RequireMountFailure(fileSystemName+":/file"), "not a directory")
}

func TestMountWaitsForTheCluster(t *testing.T) {
	f := startFixture(t)
	directory, logPath := harness.CreateMountPoint(t), t.TempDir()+"/log"
	require.NoError(t, f.Kill("manager-1"))
	command := f.NewCommand("mount", fileSystemName, directory, "--wait", "--timeout", "1s", "--log-file", logPath)
	require.NoError(t, command.Start())
	defer func() { assert.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait())) }()
	waitForMessage := func(message string) {
		harness.WaitUntil(t, "the log has "+message, func() bool {
			text, _ := os.ReadFile(logPath)
			return strings.Contains(string(text), message)
		})
	}
	waitForMessage("waiting for the cluster")
	require.NoError(t, f.Restart("manager-1"))
	waitForMessage("msg=mounted")
	require.True(t, harness.IsMounted(t, directory))
}

func TestPackageKeepsUpdatedbOutOfMounts(t *testing.T) {
	for before, expected := range map[string]string{
		"# PRUNEFS=\"\"\nPRUNEFS = \"NFS afs\"\n": "# PRUNEFS=\"\"\nPRUNEFS = \"fuse.rangefs NFS afs\"\n",
		"PRUNEPATHS=\"/tmp\"":                     "PRUNEPATHS=\"/tmp\"\nPRUNEFS=\"fuse.rangefs\"\n",
	} {
		require.Equal(t, expected, runScript(t, `export DPKG_ROOT="$1"; mkdir "$1/etc"; printf %s "$2" >"$1/etc/updatedb.conf"
			for _ in 1 2; do sh ../../packaging/postinstall.sh triggered; done; cat "$1/etc/updatedb.conf"`, t.TempDir(), before))
	}
}

func TestBenchWritesFramesThroughMounts(t *testing.T) {
	f := startFixture(t)
	arguments := []string{"bench", "--clients", "2", "--duration", "500ms", "--mount", f.mount().Directory, "--mount"}
	require.Contains(t, f.RequireSuccess(append(arguments, f.mount().Directory)...), "frames/s; every answer")
	f.RequireFailure(1, "does not show the directory", append(arguments, t.TempDir())...)
	f.RequireFailure(2, "--local cannot be combined", append(arguments, t.TempDir(), "--local")...)
}

func TestReadOnlyMountBecomesWritable(t *testing.T) {
	skipUnlessRoot(t)
	f := startFixture(t)
	other := f.mount()
	writeFile(t, other.Path("file"), "former")
	m, movedPath := f.mount("-o", "ro"), t.TempDir()+"/moved"
	reader := openFile(t, m.Path("file"), os.O_RDONLY)
	requireOpenText(t, "former", reader)
	require.NoError(t, os.Rename(f.dataDirectory, movedPath))
	f.RequireFailure(1, "does not hold the contents", "mount", fileSystemName, m.Directory, "-o", "remount,rw")
	require.ErrorIs(t, tryOpen(m.Path("file"), os.O_WRONLY), syscall.EROFS)
	require.NoError(t, os.Rename(movedPath, f.dataDirectory))
	f.RequireSuccess("mount", fileSystemName, m.Directory, "-o", "remount,rw")
	writeFile(t, m.Path("file"), "the later text")
	requireOpenText(t, "the later text", reader)
	requireText(t, "the later text", other.Path("file"))
}
