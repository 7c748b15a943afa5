package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// task is the state of one goroutine that makes calls. Its methods time a call, check the answer and
// update the model; they report whether the call succeeded.
type task struct {
	*generator
	ctx    context.Context
	random *rand.Rand
	// isScheduled is set until the first call of an open-loop task, which is timed from scheduledStart.
	isScheduled    bool
	scheduledStart time.Duration
	// isUntimed excludes the calls from the histograms.
	isUntimed bool
	// lastError is the most recent error or wrong answer.
	lastError error
}

func (g *generator) newTask(ctx context.Context) *task {
	stream := uint64(g.Clients.First)<<40 | g.randomStreamCount.Add(1)
	return &task{generator: g, ctx: ctx, random: rand.New(rand.NewPCG(g.Seed, mixBits(stream)))}
}

func (t *task) getHandle(d *directory, clientIndex int) fileSystem {
	return t.fileSystems[d.fileSystem].handles[clientIndex]
}

func (t *task) beginCall() time.Duration {
	if t.isScheduled {
		t.isScheduled = false
		return t.scheduledStart
	}
	return t.getTime()
}

func (t *task) endCall(o operation, start time.Duration) {
	if !t.isUntimed {
		t.recorder.recordCall(o, start, t.getTime())
	}
}

func (t *task) setLastError(o operation, fileSystem int, path string, cause error) {
	t.lastError = fmt.Errorf("%s %s:%s: %w", o, t.getFileSystemName(fileSystem), path, cause)
}

// expectNoViolation records violation, unless it is nil, as a wrong answer.
func (t *task) expectNoViolation(o operation, fileSystem int, path string, violation error) bool {
	if violation != nil {
		t.setLastError(o, fileSystem, path, violation)
		t.recorder.recordWrongAnswer(t.getTime(), t.lastError.Error())
	}
	return violation == nil
}

// expectSuccess records the error of a call that must succeed. An errno is a wrong answer.
func (t *task) expectSuccess(o operation, fileSystem int, path string, err error) bool {
	if err == nil {
		return true
	}
	if errno := getErrno(err); errno != 0 {
		return t.expectNoViolation(o, fileSystem, path, errno)
	}
	t.lastError = fmt.Errorf("file system %s: %w", t.getFileSystemName(fileSystem), err)
	t.recorder.recordError(t.getTime(), t.lastError.Error())
	return false
}

// getErrno returns the errno with which the file system answered, or zero if err is no answer.
func getErrno(err error) syscall.Errno {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	if !isErrno || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome) {
		return 0
	}
	return errno
}

// registerInode checks that a newly allocated inode number has not been issued before.
func (t *task) registerInode(o operation, fileSystem int, path string, number uint64) bool {
	if number > inode.Root && number <= inode.MaxNumber && t.recorder.inodes.add(fileSystem, number) {
		return true
	}
	return t.expectNoViolation(o, fileSystem, path, fmt.Errorf("inode number %d is a duplicate or invalid", number))
}

// frameMutation is a request to advance a frame.
type frameMutation struct {
	operation operation
	directory *directory
	frame     int
	from, to  stage
	path      string
}

// beginMutation raises the frame's upper bound. It must precede the request.
func (t *task) beginMutation(o operation, d *directory, frame int, from, to stage, path string) frameMutation {
	d.frames.getElement(frame).setUpper(to)
	return frameMutation{operation: o, directory: d, frame: frame, from: from, to: to, path: path}
}

// endMutation updates the frame's bounds with the outcome.
func (t *task) endMutation(m *frameMutation, err error) bool {
	state := m.directory.frames.getElement(m.frame)
	if err == nil {
		return state.observe(m.to, 0)
	}
	if errors.Is(err, client.ErrUnavailable) && !state.setUpper(m.from) {
		t.expectNoViolation(m.operation, m.directory.fileSystem, m.path, errors.New("a read showed the effect of a mutation that failed as not applied"))
	}
	return t.expectSuccess(m.operation, m.directory.fileSystem, m.path, err)
}

// endCreation is endMutation for a call that allocates the frame's inode and returns its attributes.
func (t *task) endCreation(m *frameMutation, kind nameKind, created *entry, err error) bool {
	d := m.directory
	if !t.endMutation(m, err) {
		return false
	}
	t.recorder.createdCount.Add(1)
	return t.registerInode(m.operation, d.fileSystem, m.path, created.inode) &&
		t.expectNoViolation(m.operation, d.fileSystem, m.path, d.checkPresence(m.frame, kind, m.to, created))
}

// writeFrame takes a frame from stageAbsent to stageFinal.
func (t *task) writeFrame(d *directory, frame, clientIndex int) bool {
	handle := t.getHandle(d, clientIndex)
	finalPath := d.formatPath(frame, nameFinal)
	if !d.usesTemporaryName(frame) {
		return t.createEntry(handle, d, frame, nameFinal, finalPath)
	}
	temporaryPath := d.formatPath(frame, nameTemporary)
	if !t.createEntry(handle, d, frame, nameTemporary, temporaryPath) {
		return false
	}

	mutation := t.beginMutation(operationSetSize, d, frame, stageTemporary, stageSized, temporaryPath)
	start := t.beginCall()
	resized, err := handle.SetSize(t.ctx, temporaryPath, d.getFinalSize(frame))
	t.endCall(operationSetSize, start)
	if !t.endMutation(&mutation, err) ||
		!t.expectNoViolation(operationSetSize, d.fileSystem, temporaryPath, d.checkPresence(frame, nameTemporary, stageSized, &resized)) {
		return false
	}

	mutation = t.beginMutation(operationRename, d, frame, stageSized, stageFinal, temporaryPath)
	start = t.beginCall()
	err = handle.Rename(t.ctx, temporaryPath, finalPath)
	t.endCall(operationRename, start)
	return t.endMutation(&mutation, err)
}

func (t *task) createEntry(handle fileSystem, d *directory, frame int, kind nameKind, path string) bool {
	o := operationCreate
	if d.content == contentDirectories {
		o = operationMkdir
	}
	mutation := t.beginMutation(o, d, frame, stageAbsent, getStagesWithName(kind).getLowest(), path)
	var created entry
	var err error
	start := t.beginCall()
	if o == operationMkdir {
		created, err = handle.Mkdir(t.ctx, path)
	} else {
		created, err = handle.Create(t.ctx, path)
	}
	t.endCall(o, start)
	return t.endCreation(&mutation, kind, &created, err)
}

func (t *task) unlinkFrame(d *directory, frame, clientIndex int) bool {
	mutation := t.beginMutation(operationUnlink, d, frame, stageFinal, stageUnlinked, d.formatPath(frame, nameFinal))
	start := t.beginCall()
	err := t.getHandle(d, clientIndex).Unlink(t.ctx, mutation.path)
	t.endCall(operationUnlink, start)
	return t.endMutation(&mutation, err)
}

// statFrame stats one name of a frame, which may or may not exist.
func (t *task) statFrame(d *directory, frame int, kind nameKind, clientIndex int) bool {
	path := d.formatPath(frame, kind)
	lowerBefore := d.frames.getElement(frame).load().lower
	start := t.beginCall()
	found, err := t.getHandle(d, clientIndex).Stat(t.ctx, path)
	t.endCall(operationStat, start)
	switch {
	case err == nil:
		return t.expectNoViolation(operationStat, d.fileSystem, path, d.checkPresence(frame, kind, lowerBefore, &found))
	case getErrno(err) == syscall.ENOENT:
		return t.expectNoViolation(operationStat, d.fileSystem, path, d.checkAbsence(frame, kind, lowerBefore))
	default:
		return t.expectSuccess(operationStat, d.fileSystem, path, err)
	}
}

// listingBuffers are the reusable buffers of one listing.
type listingBuffers struct {
	check   listingCheck
	entries []entry
}

func newListingPool() *sync.Pool {
	return &sync.Pool{New: func() any { return new(listingBuffers) }}
}

// listDirectory reads the first page, and further pages while shouldContinue, if not nil, returns true.
func (t *task) listDirectory(d *directory, clientIndex int, shouldContinue func() bool) bool {
	buffers := t.listingPool.Get().(*listingBuffers)
	defer t.listingPool.Put(buffers)
	check := &buffers.check
	check.begin(d)
	for {
		start := t.beginCall()
		entries, hasMore, err := t.getHandle(d, clientIndex).ReadPage(t.ctx, d.path, check.lastName, buffers.entries[:0])
		t.endCall(operationList, start)
		buffers.entries = entries
		if !t.expectSuccess(operationList, d.fileSystem, d.path, err) ||
			!t.expectNoViolation(operationList, d.fileSystem, d.path, check.addPage(entries, hasMore)) {
			return false
		}
		if !hasMore || shouldContinue == nil || !shouldContinue() {
			return t.expectNoViolation(operationList, d.fileSystem, d.path, check.finish())
		}
	}
}

// makeDirectory creates a directory and returns its inode number, or zero after a failure. If mayExist
// is set, another generator or an attempt with an unknown outcome may have created it.
func (t *task) makeDirectory(fileSystem, clientIndex int, path string, mayExist bool) uint64 {
	handle := t.fileSystems[fileSystem].handles[clientIndex]
	start := t.beginCall()
	created, err := handle.Mkdir(t.ctx, path)
	t.endCall(operationMkdir, start)
	isNew := !mayExist || getErrno(err) != syscall.EEXIST
	if !isNew {
		created, err = handle.Stat(t.ctx, path)
	}
	if !t.expectSuccess(operationMkdir, fileSystem, path, err) {
		return 0
	}
	if isNew {
		t.registerInode(operationMkdir, fileSystem, path, created.inode)
	}
	if created.mode != syscall.S_IFDIR|directoryPermissions {
		t.expectNoViolation(operationMkdir, fileSystem, path, fmt.Errorf("mode is %#o", created.mode))
	}
	return created.inode
}

// checkDirectoryPath checks, with an untimed stat, that path has the inode number expected, or does not
// exist if expected is zero.
func (t *task) checkDirectoryPath(d *directory, clientIndex int, path string, expected uint64) {
	found, err := t.getHandle(d, clientIndex).Stat(t.ctx, path)
	if (expected == 0 && getErrno(err) == syscall.ENOENT) || !t.expectSuccess(operationStat, d.fileSystem, path, err) {
		return
	}
	if found.inode != expected {
		t.expectNoViolation(operationStat, d.fileSystem, path, fmt.Errorf("inode number is %d, expected %d (0: no such directory)", found.inode, expected))
	}
}
