package mount

import (
	"fmt"
	"os"
	"testing"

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
		mount -o remount,rw "$2" 2>&1 | grep -o 'started read-only'`)
	require.Equal(t, "rw nodev\nro nodev\nrw nodev noexec\nrw nosuid\nro nosuid nodev\nstarted read-only\n",
		runScript(t, `exec unshare --mount sh -e "$1/script" "$@"`, helpers, directory, options, fileSystemName))
}
