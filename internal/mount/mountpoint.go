package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// readOnlyXattr exists on a mount that has started with the option ro, whose data directory is not open for writing.
const readOnlyXattr = "system.rangefs.started_read_only"

// isMountedOn reports whether path is the root of a rangefs mount. It causes no request to that mount.
func isMountedOn(path string) bool {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status) != nil || status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return false
	}
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	return slices.ContainsFunc(strings.Split(string(mounts), "\n"), func(line string) bool {
		return strings.HasPrefix(line, fmt.Sprint(status.Mnt_id, " ")) && strings.Contains(line, " - fuse.rangefs ")
	})
}

// checkMountPoint fails if a mount would hide another one, or one of the directories that its process uses.
func checkMountPoint(mountPoint string, directories ...string) error {
	if isMountedOn(mountPoint) {
		return fmt.Errorf("mount point %q already has a rangefs mount: unmount it first", mountPoint)
	}
	for _, directory := range directories {
		if directory == "" {
			continue
		}
		ancestor, err := filepath.Abs(directory)
		if err != nil {
			return err
		}
		for ; ancestor != "/"; ancestor = filepath.Dir(ancestor) {
			if resolved, err := filepath.EvalSymlinks(ancestor); err == nil && strings.HasPrefix(resolved+"/", mountPoint+"/") {
				return fmt.Errorf("directory %q is inside the mount point %q, which would hide it", directory, mountPoint)
			}
		}
	}
	return nil
}

// Remount replaces the options ro, noexec, suid and dev of a running mount.
func Remount(mountPoint string, kernelOptions []string) error {
	if !isMountedOn(mountPoint) {
		return fmt.Errorf("mount point %q has no rangefs mount", mountPoint)
	}
	flags, _ := convertOptions(kernelOptions)
	if flags&unix.MS_RDONLY == 0 {
		if _, err := unix.Getxattr(mountPoint, readOnlyXattr, nil); err == nil {
			return fmt.Errorf("the mount on %q has started read-only: unmount it and mount it again", mountPoint)
		} else if !errors.Is(err, unix.EOPNOTSUPP) {
			return fmt.Errorf("remount %q: %w", mountPoint, err)
		}
	}
	if err := unix.Mount("", mountPoint, "", flags|unix.MS_REMOUNT, ""); err != nil {
		return fmt.Errorf("remount %q: %w", mountPoint, err)
	}
	return nil
}
