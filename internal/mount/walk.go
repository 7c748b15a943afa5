package mount

import (
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// maxWalkSteps bounds the lookups that are kept for a thread.
const maxWalkSteps = 64

// walkStep is one lookup of a thread. Its nodeID is zero if the kernel has received no node, or has followed the link.
type walkStep struct {
	// parent is an inode number, and parentID its node id.
	parent, parentID uint64
	name             string
	number, nodeID   uint64
	mode             uint32
	// isNewNode is set if no earlier reply had nodeID.
	isNewNode bool
}

func (s *walkStep) isDirectory() bool {
	return s.nodeID != 0 && inode.TypeOf(s.mode) == inode.TypeDirectory
}

func (s *walkStep) hasNameOf(other walkStep) bool {
	return s.parent == other.parent && s.name == other.name
}

// walkPath is a path argument of a system call.
type walkPath struct {
	threadID uint32
	// descriptor is the directory of a relative path, or AT_FDCWD.
	descriptor int32
	isAbsolute bool
	// needsDirectory is set if the path ends with "/" or "/.".
	needsDirectory bool
	// directories holds the components before name, without ".".
	directories []string
	name        string
}

func parseWalkPath(threadID uint32, descriptor int32, path string) walkPath {
	parsed := walkPath{threadID: threadID, descriptor: descriptor, isAbsolute: strings.HasPrefix(path, "/"), needsDirectory: strings.HasSuffix(strings.TrimSuffix(path, "."), "/")}
	components := slices.DeleteFunc(splitPath(path), func(component string) bool { return component == "." })
	if last := len(components) - 1; last >= 0 {
		parsed.directories, parsed.name = components[:last], components[last]
	}
	return parsed
}

// readStart returns the inode number of the directory of a relative path. It causes no FUSE request.
func (p *walkPath) readStart() uint64 {
	return readCachedStatus(pathArgument{descriptor: p.descriptor}.getStartLink(p.threadID)).Ino
}

// mayStartWith reports whether step is in the directory of the path's first lookup.
func (p *walkPath) mayStartWith(step walkStep) bool {
	if p.isAbsolute {
		return step.parentID == fuse.FUSE_ROOT_ID
	}
	return step.parent == p.readStart()
}

// matchDirectories reports whether steps can have resolved the directories of the path to the parent of last. It follows
// them backwards, up to a component whose result they do not show: "..", a symbolic link, or one outside the mount.
// The first lookup of the path has one of firstNames.
func (p *walkPath) matchDirectories(steps []walkStep, last walkStep) (firstNames []string, isMatch bool) {
	// A directory that has moved is the result of steps with different parents.
	reached := []walkStep{last}
	for index, name := range slices.Backward(p.directories) {
		results := slices.DeleteFunc(slices.Clone(steps), func(step walkStep) bool {
			return !slices.ContainsFunc(reached, func(next walkStep) bool { return next.parentID == step.nodeID })
		})
		// A walk enters the mount in a directory that no step has found, and then has no lookup of name there.
		entry := reached[0]
		isOutside := len(results) == 0 && (p.isAbsolute || entry.parentID == fuse.FUSE_ROOT_ID) &&
			!slices.ContainsFunc(steps, func(step walkStep) bool { return step.parentID == entry.parentID && step.name == name })
		if reached = slices.DeleteFunc(results, func(step walkStep) bool { return step.name != name }); len(reached) == 0 {
			return p.directories[:min(index+2, len(p.directories))], isOutside || name == ".." ||
				slices.ContainsFunc(steps, func(step walkStep) bool { return inode.TypeOf(step.mode) == inode.TypeSymlink && step.name == name })
		}
	}
	return p.directories[:min(1, len(p.directories))], slices.ContainsFunc(reached, p.mayStartWith)
}

// matchLookup reports whether last can be the lookup of the path's name, after steps.
func (p *walkPath) matchLookup(steps []walkStep, last walkStep) bool {
	_, isMatch := p.matchDirectories(steps, last)
	return isMatch && p.name == last.name
}

// renameCall holds the arguments of a rename.
type renameCall struct {
	source, target walkPath
	flags          uint64
}

// isOntoItself reports whether both paths have the same components.
func (r *renameCall) isOntoItself() bool {
	return r.source.name == r.target.name && slices.Equal(r.source.directories, r.target.directories)
}

// matchLookups reports whether source and target can be the last two lookups of the rename. The mount does not see the
// end of a system call that fails in the kernel, so steps and source can belong to an earlier one. mayBeFirst is set if
// target can then be the first lookup of the source's path.
func (r *renameCall) matchLookups(steps []walkStep, source, target walkStep) (isMatch, mayBeFirst bool) {
	if source.name != r.source.name || target.name != r.target.name {
		return false, false
	}
	if target.name != source.name && !slices.Contains(r.source.directories, target.name) && !slices.Contains(r.target.directories, target.name) {
		return true, false
	}
	matchPath := func(path *walkPath, last walkStep) (isMatch, mayBeFirst bool) {
		firstNames, isMatch := path.matchDirectories(steps, last)
		return isMatch, slices.Contains(firstNames, target.name) && path.mayStartWith(target)
	}
	if isMatch, mayBeFirst := matchPath(&r.target, target); !isMatch || mayBeFirst {
		return false, false
	}
	return matchPath(&r.source, source)
}

// listNamesFromTarget returns the components of the source from the target on, if its path continues that of the target.
func (r *renameCall) listNamesFromTarget() []string {
	depth := len(r.target.directories)
	if r.source.isAbsolute != r.target.isAbsolute || len(r.source.directories) <= depth ||
		!slices.Equal(r.source.directories[:depth+1], append(slices.Clone(r.target.directories), r.target.name)) {
		return nil
	}
	return append(slices.Clone(r.source.directories[depth:]), r.source.name)
}
