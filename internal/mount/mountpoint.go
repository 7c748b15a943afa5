package mount

import (
	"fmt"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/contents/storage"
)

// isMountedOn reports whether path is the root of a rangefs mount. It causes no request to that mount.
func isMountedOn(path string) bool {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status) != nil || status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return false
	}
	return hasMount("/proc/self", func(mount threadMount) bool { return mount.isRangeFS && mount.id == fmt.Sprint(status.Mnt_id) })
}

// checkMountPoint fails if a mount would hide another one, or one of the directories that its process uses.
func checkMountPoint(mountPoint string, directories ...string) error {
	if isMountedOn(mountPoint) {
		return fmt.Errorf("mount point %q already has a rangefs mount: unmount it first", mountPoint)
	}
	for _, directory := range directories {
		if directory == "" || storage.IsURL(directory) {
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
