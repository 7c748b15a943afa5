package mount

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// maxLinkCount is MAXSYMLINKS.
const maxLinkCount = 40

// pathArgument is a path of a system call, or the rest of one after a symbolic link.
type pathArgument struct {
	// descriptor is the directory of a relative path, or AT_FDCWD.
	descriptor int32
	text       string
}

// getStartLink returns the link in /proc to the directory at which the path starts.
func (p pathArgument) getStartLink(threadID uint32) string {
	switch {
	case path.IsAbs(p.text):
		return getProcDirectory(threadID) + "/root"
	case p.descriptor == unix.AT_FDCWD:
		return getProcDirectory(threadID) + "/cwd"
	}
	return fmt.Sprintf("%s/fd/%d", getProcDirectory(threadID), p.descriptor)
}

func splitPath(text string) []string {
	return slices.DeleteFunc(strings.Split(text, "/"), func(name string) bool { return name == "" })
}

// mountEntry is where a path enters the mount. Its number is zero if the path stays outside.
type mountEntry struct {
	number uint64
	names  []string
	// mayEndEarly is set if the kernel's walk ends at an earlier one of names when a link outside the mount has just changed.
	mayEndEarly bool
	hasLink     bool
}

// findEntry follows a path of a thread until it enters the mount. It uses only the kernel's caches, so it never waits for a file system.
func (f *fileSystem) findEntry(threadID uint32, argument pathArgument) (entry mountEntry, err error) {
	resolved, names, isAbsolute, link := ".", splitPath(argument.text), path.IsAbs(argument.text), argument.getStartLink(threadID)
	if !isAbsolute {
		if status := readCachedStatus(link); f.isInside(&status) {
			return mountEntry{number: status.Ino, names: names}, nil
		}
	}
	start, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return entry, err
	}
	defer unix.Close(start)
	if rest, hasPrefix := strings.CutPrefix(argument.text, f.mountPoint); hasPrefix && path.IsAbs(rest) {
		if status, _, err := inspectCachedPath(start, "."+f.mountPoint); err == nil && f.isInside(&status) {
			return mountEntry{number: status.Ino, names: names[strings.Count(f.mountPoint, "/"):]}, nil
		}
	}
	// resolved leads from start to the next name, and has no symbolic link.
	for linkCount := 0; linkCount <= maxLinkCount && !strings.HasPrefix(resolved, "proc/"); { // A link in /proc depends on its reader.
		status, target, err := inspectCachedPath(start, resolved)
		switch {
		case errors.Is(err, unix.ENOENT), errors.Is(err, unix.ENOTDIR):
			return entry, nil
		case err != nil:
			return entry, err
		case f.isInside(&status):
			return mountEntry{status.Ino, names, entry.mayEndEarly, linkCount > 0}, nil
		case target != "":
			targetNames := splitPath(target)
			entry.mayEndEarly = entry.mayEndEarly || len(names) == 0 || slices.Contains(targetNames, names[len(names)-1])
			resolved, names, linkCount = path.Dir(resolved), append(targetNames, names...), linkCount+1
		}
		if path.IsAbs(target) {
			if resolved = "."; !isAbsolute {
				rest, err := f.findEntry(threadID, pathArgument{text: "/" + strings.Join(names, "/")})
				rest.mayEndEarly, rest.hasLink = rest.mayEndEarly || entry.mayEndEarly, true
				return rest, err
			}
		}
		if len(names) == 0 {
			return entry, nil
		}
		if resolved, names = path.Join(resolved, names[0]), names[1:]; isAbsolute && resolved == ".." {
			resolved = "."
		}
	}
	return entry, unix.ELOOP
}

func (f *fileSystem) isInside(status *unix.Statx_t) bool {
	return unix.Mkdev(status.Dev_major, status.Dev_minor) == f.device.Load()
}

// inspectCachedPath returns the status of a path below start, and its target if it is a symbolic link.
func inspectCachedPath(start int, relativePath string) (status unix.Statx_t, target string, err error) {
	const resolveCached = 0x20 // RESOLVE_CACHED of Linux 5.12
	const maxAttempts = 8      // Any mount or unmount on the machine fails a concurrent attempt.
	descriptor := start
	if relativePath != "." {
		how := unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | resolveCached}
		for range maxAttempts {
			if descriptor, err = unix.Openat2(start, relativePath, &how); !errors.Is(err, unix.EAGAIN) {
				break
			}
		}
		if err != nil {
			return status, "", err
		}
		defer unix.Close(descriptor)
	}
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_TYPE, &status)
	if err != nil || relativePath == "." || status.Mode&unix.S_IFMT != unix.S_IFLNK {
		return status, "", err
	}
	buffer := make([]byte, inode.MaxPathLength)
	length, err := unix.Readlinkat(descriptor, "", buffer)
	return status, string(buffer[:max(length, 0)]), err
}
