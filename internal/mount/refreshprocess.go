package mount

import (
	"context"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// A child process sends the GETATTR for storePermissions, since a process that is killed while it waits for its own reply never exits.

// refreshProcessTable holds the node id of each such process, by process id.
type refreshProcessTable struct{ nodeMap[uint64] }

// runRefreshProcess runs a process that calls stat(2) on path, once admit has accepted its id.
//
// It holds no mutex: the execve(2) flushes the inherited descriptors of uploads, and so waits for a stalled storage.
func runRefreshProcess(path string, admit func(processID uint32) bool) {
	command := newHelperCommand(context.Background(), refreshName, path)
	input, err := command.StdinPipe()
	if err != nil || command.Start() != nil {
		return
	}
	if admit(uint32(command.Process.Pid)) {
		_, _ = input.Write([]byte{1})
	}
	input.Close()
	_ = command.Wait() // A failure leaves the reply of the caller, which the kernel usually stores.
}

// findNodePath returns a path by which a child process reaches the node of c. It makes no FUSE request.
func (f *fileSystem) findNodePath(c call, attributes *nodeAttributes) (path string) {
	number := f.nodes.getNumber(c.nodeID)
	workingDirectory := getProcDirectory(c.threadID) + "/cwd"
	if f.isPathOf(workingDirectory, number) {
		return workingDirectory
	}
	if path = f.findDescriptorPath(c.threadID, number); path != "" {
		return path
	}
	if !attributes.IsDirectory() {
		return f.getPrivatePath(number)
	}
	for _, step := range f.nodes.listStepsToRoot(c.nodeID) {
		path = filepath.Join(step.name, path)
	}
	return filepath.Join(f.mountPoint, path)
}

// listStepsToRoot returns the lookups that lead to a directory and to its ancestors. Racing moves can make them a cycle.
func (t *nodeTable) listStepsToRoot(nodeID uint64) (steps []walkStep) {
	for step, found := t.getStep(nodeID); found && len(steps) < inode.MaxPathLength; step, found = t.getStep(nodeID) {
		step.nodeID, nodeID = nodeID, step.parentID
		steps = append(steps, step)
	}
	return steps
}

// lookUpForRefresh serves the process that refreshes nodeID. It follows the kernel's dentries, even if another client has moved them.
func (f *fileSystem) lookUpForRefresh(c call, nodeID uint64, name string, out *fuse.EntryOut) error {
	steps := f.nodes.listStepsToRoot(nodeID)
	index := slices.IndexFunc(steps, func(step walkStep) bool { return step.parentID == c.nodeID && step.name == name })
	if index < 0 {
		return syscall.EINTR // The kernel keeps its dentry after this error.
	}
	step := steps[index]
	attributes, _, err := f.peekDirectory(c, step.number)
	if attributes, err = f.recoverAttributes(c, step.number, attributes, err); err != nil ||
		f.nodes.acquireAgain(step.nodeID, nodeRequest{parent: c.nodeID, name: name}).id == 0 {
		return syscall.EINTR
	}
	f.fillEntry(out, step.nodeID, &attributes)
	return nil
}
