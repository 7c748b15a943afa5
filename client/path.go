package client

import (
	"path"
	"strings"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// parsedPath is a path without its redundant slashes. Its "." and ".." remain, since each needs search
// permission and may follow a symbolic link.
type parsedPath struct {
	// directory is the inode at which components start.
	directory uint64
	// components are separated by single slashes. They are empty for the root.
	components       string
	hasTrailingSlash bool
}

// checkPath applies the limits of a path and of the target of a symbolic link.
func checkPath(text string) error {
	switch {
	case text == "":
		return syscall.ENOENT
	case len(text) > inode.MaxPathLength:
		return syscall.ENAMETOOLONG
	case strings.IndexByte(text, 0) >= 0:
		return syscall.EINVAL
	}
	return nil
}

func parsePath(directory uint64, text string) (parsedPath, error) {
	if err := checkPath(text); err != nil {
		return parsedPath{}, err
	}
	if text[0] == '/' {
		directory = RootInode
	}
	components := strings.Trim(text, "/")
	if strings.Contains(components, "//") {
		components = strings.Join(strings.FieldsFunc(components, func(character rune) bool { return character == '/' }), "/")
	}
	return parsedPath{directory: directory, components: components, hasTrailingSlash: text[len(text)-1] == '/'}, nil
}

// getStart returns the directory from which a method without a directory argument resolves text. An
// empty path starts at inode number 0, which never exists, so it gives ENOENT and does not mean the root.
func getStart(text string) uint64 {
	if text == "" {
		return 0
	}
	return RootInode
}

// splitLast separates the last component from those before it.
func splitLast(components string) (parent, name string) {
	slash := strings.LastIndexByte(components, '/')
	return components[:max(slash, 0)], components[slash+1:]
}

// splitAfter separates the first count components, or all if there are fewer, from the rest.
func splitAfter(components string, count uint32) (first, rest string) {
	rest = components
	for ; count > 0 && rest != ""; count-- {
		_, rest, _ = strings.Cut(rest, "/")
	}
	return strings.TrimSuffix(components[:len(components)-len(rest)], "/"), rest
}

// trimAtLongName returns the components before the first whose name is too long.
func trimAtLongName(components string) string {
	for rest := components; len(rest) > inode.MaxNameLength; {
		name, next, _ := strings.Cut(rest, "/")
		if len(name) > inode.MaxNameLength {
			return strings.TrimSuffix(components[:len(components)-len(rest)], "/")
		}
		rest = next
	}
	return components
}

// newFileInfo completes the result of a call on text.
func newFileInfo(text string, entry DirEntry, err error) FileInfo {
	if err != nil {
		return FileInfo{}
	}
	entry.name = path.Base(text)
	return entry.getFileInfo()
}
