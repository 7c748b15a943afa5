package mount

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/inode"
)

// maxWalkSteps bounds the lookups that are kept for a thread.
const maxWalkSteps = 64

// walkStep is one lookup of a thread. Its nodeID is zero if the kernel has received no node.
type walkStep struct {
	// parent is an inode number, and parentID its node id.
	parent, parentID uint64
	name             string
	number, nodeID   uint64
	fileType         inode.Type
	// isNewNode is set if no earlier reply had nodeID.
	isNewNode bool
}

func (s *walkStep) isDirectory() bool { return s.nodeID != 0 && s.fileType == inode.TypeDirectory }

// walkPath is a path argument of a system call.
type walkPath struct {
	threadID uint32
	// descriptor is the directory of a relative path, or AT_FDCWD.
	descriptor int32
	isAbsolute bool
	// directories holds the components before name, without ".".
	directories []string
	name        string
}

func parseWalkPath(threadID uint32, descriptor int32, path string) walkPath {
	parsed := walkPath{threadID: threadID, descriptor: descriptor, isAbsolute: strings.HasPrefix(path, "/")}
	components := slices.DeleteFunc(strings.Split(path, "/"), func(component string) bool { return component == "" || component == "." })
	if last := len(components) - 1; last >= 0 {
		parsed.directories, parsed.name = components[:last], components[last]
	}
	return parsed
}

// readStart returns the inode number of the directory of the path's first lookup, or zero. It causes no FUSE request.
func (p *walkPath) readStart() uint64 {
	if p.isAbsolute {
		return inode.Root
	}
	link := fmt.Sprintf("/proc/%d/fd/%d", p.threadID, p.descriptor)
	if p.descriptor == unix.AT_FDCWD {
		link = fmt.Sprintf("/proc/%d/cwd", p.threadID)
	}
	var status unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	return status.Ino
}

// endsAt reports whether steps can have resolved the directories of the path to the parent of last. It follows them
// backwards, up to a component whose result they do not show: "..", a symbolic link, or one outside the mount.
func (p *walkPath) endsAt(steps []walkStep, last walkStep) bool {
	for _, name := range slices.Backward(p.directories) {
		isResult := func(step walkStep) bool { return step.nodeID == last.parentID }
		index := slices.IndexFunc(steps, func(step walkStep) bool { return isResult(step) && step.name == name })
		if index < 0 {
			return name == ".." || !slices.ContainsFunc(steps, isResult) ||
				slices.ContainsFunc(steps, func(step walkStep) bool { return step.fileType == inode.TypeSymlink && step.name == name })
		}
		last = steps[index]
	}
	return last.parent == p.readStart()
}

// mayStartWith reports whether step can be the first lookup of the path's directories.
func (p *walkPath) mayStartWith(step walkStep) bool {
	return slices.Contains(p.directories, step.name) && step.parent == p.readStart()
}

// isRenameOf reports whether source and target are the last two lookups of the rename current.
func (c call) isRenameOf(current *systemCall, source, target walkStep) bool {
	sourcePath, targetPath := current.readRenamePaths(c.threadID)
	return matchesRename(&sourcePath, &targetPath, c.thread.steps, source, target)
}

// matchesRename compares lookups with the paths of a rename. The mount does not see the end of a system call that fails
// in the kernel, so steps and source can belong to an earlier one. If target can be the first lookup, it does not match.
func matchesRename(sourcePath, targetPath *walkPath, steps []walkStep, source, target walkStep) bool {
	if source.name != sourcePath.name || target.name != targetPath.name {
		return false
	}
	if target.name != source.name && !slices.Contains(sourcePath.directories, target.name) && !slices.Contains(targetPath.directories, target.name) {
		return true
	}
	return sourcePath.endsAt(steps, source) && targetPath.endsAt(steps, target) && !sourcePath.mayStartWith(target) && !targetPath.mayStartWith(target)
}
