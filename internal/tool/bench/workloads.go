package bench

import (
	"errors"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

const (
	workloadFrames             = "frames"
	workloadCreateOneDirectory = "create-one-dir"
	workloadUnlink             = "unlink"

	// minPrefillRatio is the least number of prefilled files per frame of the run.
	minPrefillRatio = 0.25
)

// workload describes the start state and the task of one workload.
type workload struct {
	name    string
	runTask func(*task)
	// operation is the first call of a task.
	operation operation
	// content is that of the directories in which the tasks work.
	content contentKind
	// hasActiveDirectories is set if tasks add entries to directories that are replaced when finished.
	hasActiveDirectories bool
	// hasFixedDirectories is set if tasks work on one prefilled directory per client.
	hasFixedDirectories bool
	// prefillPerTask is the number of files to prefill for each task of the run.
	prefillPerTask float64
}

func getWorkloads() []workload {
	return []workload{
		{name: workloadFrames, runTask: (*task).runFrameTask, operation: operationCreate, content: contentFrames, hasActiveDirectories: true, prefillPerTask: minPrefillRatio},
		{name: "create", runTask: (*task).runCreateTask, operation: operationCreate, hasActiveDirectories: true},
		{name: workloadCreateOneDirectory, runTask: (*task).runSharedCreateTask, operation: operationCreate},
		{name: "stat", runTask: (*task).runStatTask, operation: operationStat, hasFixedDirectories: true},
		{name: workloadProbe, runTask: (*task).runProbeTask, operation: operationStat},
		{name: "list", runTask: (*task).runListTask, operation: operationList, hasFixedDirectories: true},
		{name: "mkdir", runTask: (*task).runCreateTask, operation: operationMkdir, content: contentDirectories, hasActiveDirectories: true},
		{name: "rename", runTask: (*task).runRenameTask, operation: operationRename, content: contentRenamedFiles, hasFixedDirectories: true},
		{name: workloadUnlink, runTask: (*task).runUnlinkTask, operation: operationUnlink, hasActiveDirectories: true, prefillPerTask: 1},
	}
}

// GetWorkloadNames returns the valid values of Settings.Workload.
func GetWorkloadNames() []string {
	var names []string
	for _, w := range getWorkloads() {
		names = append(names, w.name)
	}
	return names
}

func findWorkload(name string) *workload {
	for _, w := range getWorkloads() {
		if w.name == name {
			return &w
		}
	}
	return nil
}

func (t *task) endTask(isSuccessful bool) {
	if isSuccessful {
		t.recorder.recordTask(t.getTime())
	}
}

func (t *task) runCreateTask() {
	if d, frame := t.claimFrame(); d != nil {
		t.endTask(t.writeFrame(d, frame, d.selectWriter(t.random)))
	}
}

func (t *task) runSharedCreateTask() {
	d := t.sharedDirectory
	t.endTask(t.writeFrame(d, int(d.claimedCount.Add(1))-1, t.random.IntN(t.Clients.Count)))
}

// listSharedDirectory pages through the shared directory, again and again, until the load ends.
func (t *task) listSharedDirectory() {
	// The pause keeps an empty or unreachable directory from being polled in a tight loop.
	const passInterval = time.Millisecond
	for t.isLoadRunning() && sleepUntil(t.ctx, time.Now().Add(passInterval)) == nil {
		t.listDirectory(t.sharedDirectory, 0, t.isLoadRunning)
	}
}

func (t *task) selectFixedDirectory() *directory {
	return selectRandom(t.random, t.selectFileSystem().prefilled)
}

func (t *task) runStatTask() {
	d := t.selectFixedDirectory()
	t.endTask(t.statFrame(d, t.random.IntN(d.frameCount), nameFinal, d.selectReader(t.random)))
}

func (t *task) runListTask() {
	d := t.selectFixedDirectory()
	t.endTask(t.listDirectory(d, d.selectReader(t.random), nil))
}

// runRenameTask renames a file to its other name. Bounds that are apart give the task exclusive use of it.
func (t *task) runRenameTask() {
	for range 1000 {
		d := t.selectFixedDirectory()
		frame := t.random.IntN(d.frameCount)
		state := d.frames.getElement(frame)
		before := state.load()
		during := frameBounds{lower: stageSized, upper: stageFinal, inode: before.inode}
		if before == during || !state.replace(before, during) {
			continue
		}
		oldPath, newPath := d.formatPath(frame, nameFinal), d.formatPath(frame, nameTemporary)
		after := frameBounds{lower: stageSized, upper: stageSized, inode: before.inode}
		if before.lower == stageSized {
			oldPath, newPath = newPath, oldPath
			after.lower, after.upper = stageFinal, stageFinal
		}
		start := t.beginCall()
		err := t.getHandle(d, d.selectWriter(t.random)).Rename(t.ctx, oldPath, newPath)
		t.endCall(operationRename, start)
		if err == nil {
			state.replace(during, after)
		} else if errors.Is(err, client.ErrUnavailable) {
			state.replace(during, before)
		}
		t.endTask(t.expectSuccess(operationRename, d.fileSystem, oldPath, err))
		return
	}
	t.recorder.skippedTaskCount.Add(1)
}

// runUnlinkTask unlinks a prefilled file. If none is left it first creates one, which the report notes.
func (t *task) runUnlinkTask() {
	if file, isFound := t.oldestFiles.pop(t.random); isFound {
		d := t.getDirectory(file.directory)
		t.endTask(t.unlinkFrame(d, int(file.frame), d.selectWriter(t.random)))
		return
	}
	t.recorder.refillCount.Add(1)
	if d, frame := t.claimFrame(); d != nil {
		writer := d.selectWriter(t.random)
		t.endTask(t.writeFrame(d, frame, writer) && t.unlinkFrame(d, frame, writer))
	}
}
