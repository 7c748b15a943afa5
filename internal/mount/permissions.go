package mount

import (
	"slices"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// Before each permission check the kernel sends the same GETATTR as for stat(2). A stat of a directory must wait for
// the transactions that change its entries. A path through it must not, or one lost partition would stop the whole
// mount. See journal/bug-mount-misses-permission-checks.md.

// fetchDirectory returns the attributes of a directory for GETATTR.
func (f *fileSystem) fetchDirectory(c call, number uint64) (nodeAttributes, error) {
	attributes, isPending, err := f.peekDirectory(c, number)
	if isPending && !f.isPermissionCheck(c) {
		attributes, err = f.fetchAttributes(c.ctx, number)
	}
	if attributes, err = f.checkGeneration(c, attributes, err); err == nil {
		err = f.storePermissions(c, &attributes)
	}
	return attributes, err
}

// isPermissionCheck reports whether it is certain that no program receives the reply to the GETATTR of a directory.
func (f *fileSystem) isPermissionCheck(c call) bool {
	if _, isRefresh := f.refreshProcesses.get(uint64(c.threadID)); isRefresh {
		return true
	}
	current, _ := c.readSystemCall()
	if current.kind != callStat {
		return current.kind != callOther
	}
	// A path that only descends in this mount ends at the directory that has its last name.
	text := readPath(c.threadID, current.arguments[1])
	path := parseWalkPath(c.threadID, int32(current.arguments[0]), text)
	lastNames := f.listLastNames(c, path)
	own, _ := f.nodes.getStep(c.nodeID)
	if lastNames == nil || slices.Contains(lastNames, "") || slices.Contains(lastNames, own.name) || slices.ContainsFunc(c.thread.steps, func(step walkStep) bool {
		return step.nodeID == c.nodeID && slices.Contains(lastNames, step.name)
	}) {
		return false
	}
	if path.isAbsolute {
		return strings.HasPrefix(strings.TrimRight(text, "/."), f.mountPoint+"/")
	}
	device, err := getDevice(path.getStartLink())
	return err == nil && device == f.device.Load()
}

// listLastNames returns each name with which path can end, given the symbolic links that the thread has looked up. It returns
// nil if the path may leave the mount.
func (f *fileSystem) listLastNames(c call, path walkPath) []string {
	names, lastNames := append(slices.Clone(path.directories), path.name), []string{path.name}
	for _, step := range c.thread.steps {
		if inode.TypeOf(step.mode) != inode.TypeSymlink || !slices.Contains(names, step.name) {
			continue
		}
		text, found := f.linkTargets.get(step.number)
		target := parseWalkPath(c.threadID, 0, text)
		if !found || target.isAbsolute {
			return nil
		}
		if names = append(append(names, target.directories...), target.name); slices.Contains(lastNames, step.name) {
			lastNames = append(lastNames, target.name)
		}
	}
	if slices.Contains(names, "..") {
		return nil
	}
	return lastNames
}
