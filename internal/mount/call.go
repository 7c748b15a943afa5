package mount

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// interruptInterval is the age at which a call becomes interruptible, and the period of the later checks.
const interruptInterval = 100 * time.Millisecond

// unknownSignalDelay is the age at which any signal interrupts the call of a thread outside the PID namespace. It outlasts a
// failover, also during a rolling upgrade.
const unknownSignalDelay = 10 * time.Second

// exitTimeout bounds each FLUSH of a process that exits because of a signal, since the kernel discards even SIGKILL for
// it. It outlasts a failover. The commit follows later.
const exitTimeout = 3 * time.Second

// The opcodes of fuse(4), which go-fuse does not export.
const (
	opcodeLookup      = 1
	opcodeForget      = 2
	opcodeGetAttr     = 3
	opcodeSetAttr     = 4
	opcodeReadlink    = 5
	opcodeSymlink     = 6
	opcodeMknod       = 8
	opcodeMkdir       = 9
	opcodeUnlink      = 10
	opcodeRmdir       = 11
	opcodeRename      = 12
	opcodeLink        = 13
	opcodeOpen        = 14
	opcodeRead        = 15
	opcodeWrite       = 16
	opcodeRelease     = 18
	opcodeSetXattr    = 21
	opcodeGetXattr    = 22
	opcodeRemoveXattr = 24
	opcodeFlush       = 25
	opcodeInit        = 26
	opcodeOpenDir     = 27
	opcodeReadDir     = 28
	opcodeReleaseDir  = 29
	opcodeFsyncDir    = 30
	opcodeCreate      = 35
	opcodeInterrupt   = 36
	opcodeBatchForget = 42
	opcodeReadDirPlus = 44
	opcodeRename2     = 45
	opcodeSyncFS      = 50
)

// call is one FUSE request in progress.
type call struct {
	ctx    context.Context
	caller *caller
	// threadID identifies the calling thread. It is zero if the kernel itself made the request.
	threadID uint32
	// nodeID is the node id of the request, which may be an alias.
	nodeID uint64
	// thread is what the earlier requests of the system call have left.
	thread     *threadState
	systemCall *systemCallCache
	role       *readerRole
	// startedAt is set if threadID is zero.
	startedAt time.Time
}

// isWalkRequest reports whether a plan can answer a request. Such a request has the readerRole of its call, and begins its own waits.
func isWalkRequest(opcode uint32) bool {
	return opcode == opcodeLookup || opcode == opcodeGetAttr
}

// isMutation reports whether a request changes the attributes or the entries of its node. Writes are tracked by fileTable.
func isMutation(opcode uint32) bool {
	switch opcode {
	case opcodeSetAttr, opcodeSymlink, opcodeMknod, opcodeMkdir, opcodeUnlink, opcodeRmdir, opcodeRename, opcodeRename2, opcodeLink, opcodeCreate,
		opcodeSetXattr, opcodeRemoveXattr:
		return true
	}
	return false
}

// interruptWatcher provides the context of a call. The kernel asks to interrupt a request for every
// signal, timers and SIGCHLD included, and few programs expect EINTR from stat(2). So the context ends only
// if the call is slow and a termination signal is pending. A watcher whose timer has not fired is reused.
type interruptWatcher struct {
	ctx    context.Context
	cancel context.CancelFunc
	timer  *time.Timer
	// request passes the request to the goroutine of the timer.
	request chan watchedRequest
	// thread and systemCall are the storage of those fields of call.
	thread     threadState
	systemCall systemCallCache
	role       *readerRole
}

type watchedRequest struct {
	interrupt <-chan struct{}
	threadID  uint32
	isFlush   bool
}

// mayWait predicts whether a request waits for a server or for the data layer. A wrong result costs only time.
func (f *fileSystem) mayWait(header *fuse.InHeader) bool {
	switch header.Opcode {
	case opcodeForget, opcodeBatchForget, opcodeInterrupt, opcodeReleaseDir:
		return false
	case opcodeRead, opcodeWrite:
		return !f.files.find(header.NodeId &^ aliasMask).hasFastTransfers()
	case opcodeGetXattr:
		return !f.hasRequestedACL(header)
	case opcodeFlush, opcodeRelease:
		file := f.files.find(header.NodeId &^ aliasMask)
		return file == nil || file.hadWriter.Load() || file.isRetained.Load() || len(file.lock) > 0 || len(f.locks.listLocks(file.number)) > 0
	}
	return true
}

// serve runs an operation and converts its error. It reduces header.NodeId to the inode number.
func (f *fileSystem) serve(interrupt <-chan struct{}, header *fuse.InHeader, operation func(c call) error) fuse.Status {
	w, isReused := f.idleWatchers.Get().(*interruptWatcher)
	if isReused {
		w.timer.Reset(interruptInterval)
	} else {
		w = &interruptWatcher{request: make(chan watchedRequest, 1), role: f.loop.newReaderRole()}
		w.ctx, w.cancel = context.WithCancel(context.Background())
		w.timer = time.AfterFunc(interruptInterval, w.watchRequest)
	}
	w.request <- watchedRequest{interrupt, header.Pid, header.Opcode == opcodeFlush}
	c := call{
		ctx: w.ctx, caller: f.callers.getCaller(f.root, header.Caller), threadID: header.Pid, nodeID: header.NodeId &^ reservedNameAlias,
		thread: &w.thread, systemCall: &w.systemCall, role: w.role,
	}
	if c.threadID == 0 {
		c.startedAt = time.Now()
	}
	isWalk := isWalkRequest(header.Opcode)
	if isWalk {
		c.role.beginRequest(false)
	}
	w.systemCall = systemCallCache{reader: &f.systemCalls}
	f.loadThread(c, header.Opcode)
	if p := c.thread.plan; p != nil && header.Opcode == opcodeLookup { // No system call starts with a lookup.
		c.assumeSystemCall(p.systemCall)
	}
	header.NodeId = f.nodes.getNumber(c.nodeID)
	if header.Opcode != opcodeGetAttr && header.Opcode != opcodeRead && header.Opcode != opcodeWrite && header.Opcode != opcodeFlush {
		c.caller = f.inferGroups(c, inodeAccess{header.NodeId, getRequiredPermission(header)})
		c.caller = f.bindGeneration(c, c.nodeID, header.NodeId)
	}
	err := operation(c)
	if isMutation(header.Opcode) {
		f.recordOwnChange(c.nodeID, header.Opcode == opcodeSetAttr)
	}
	if isWalk {
		c.role.endRequest()
	}
	f.threads.endRequest(c.thread)
	status := f.convertError(err)
	if p := c.thread.plan; err != nil && p != nil && (header.Opcode != opcodeLookup || status != fuse.ENOENT) {
		if p.steps = p.steps[:0]; !errors.Is(err, errFormerParent) || !p.rewindSecondPath(c) {
			f.setPlan(c, nil)
		}
	}
	if status == fuse.Status(syscall.ESTALE) {
		f.threads.recordStale(header.Pid, c.nodeID)
	}
	if w.timer.Stop() {
		<-w.request
		f.idleWatchers.Put(w)
	} else {
		w.cancel()
	}
	return status
}

// loadThread fills c.thread, and starts a retry if the kernel may have failed the thread's last lookup.
func (f *fileSystem) loadThread(c call, opcode uint32) {
	isWalk := opcode == opcodeLookup || opcode == opcodeReadlink || opcode == opcodeGetAttr
	*c.thread = f.threads.beginRequest(c.threadID, opcode, !isWalk)
	lookup := &c.thread.lookup
	if !lookup.attributes.IsDirectory() || lookup.isHandled {
		return
	}
	if lookup.isGranted {
		f.nodes.confirmGrant(c.threadID, nil)
	}
	nextNodeID := c.nodeID
	if lookup.node.isMove && c.mayStartIn(lookup.number) {
		nextNodeID = 0
	}
	// A retry starts with the GETATTR of its first directory. A lookup that is only repeated, after the kernel has
	// discarded another dentry, has none.
	if f.nodes.confirmReply(lookup.node, nextNodeID) && opcode == opcodeGetAttr {
		f.threads.recordStale(c.threadID, c.nodeID)
		c.thread.staleAt, c.thread.retryLookupCount = time.Now(), 0
	}
}

// mayStartIn reports whether a path of the system call leaves the directory number through "..".
func (c call) mayStartIn(number uint64) bool {
	current, _ := c.readSystemCall()
	for index, descriptor := range [...]int32{unix.AT_FDCWD, int32(current.arguments[0])} {
		path := parseWalkPath(c.threadID, descriptor, readPath(c.threadID, current.arguments[index]))
		if slices.Contains(path.directories, "..") && !path.isAbsolute && path.readStart() == number {
			return true
		}
	}
	return false
}

func (w *interruptWatcher) watchRequest() {
	request, startedAt := <-w.request, time.Now()
	if request.isFlush {
		go func() { // During an execve(2), this read of /proc waits for the FLUSH.
			if isExitingAfterSignal(request.threadID) {
				time.AfterFunc(exitTimeout, w.cancel)
			}
		}()
	}
	select {
	case <-request.interrupt:
	case <-w.ctx.Done():
	}
	for w.ctx.Err() == nil && !hasTerminationSignal(request.threadID, time.Since(startedAt) > unknownSignalDelay) {
		time.Sleep(interruptInterval)
	}
	w.cancel()
}

func ignoreStale(err error) error {
	if errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}

// convertError returns the errno for the calling program, and logs what an errno cannot explain.
func (f *fileSystem) convertError(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	// These have a meaning only between the data path and the servers.
	internal := []syscall.Errno{syscall.EIO, syscall.EMEDIUMTYPE, syscall.EKEYEXPIRED, syscall.EKEYREVOKED, syscall.ETOOMANYREFS}
	if errno, found := errors.AsType[syscall.Errno](err); found && !slices.Contains(internal, errno) {
		if errno == syscall.ENOLCK && len(err.Error()) > len(errno.Error()) {
			f.logger.Warn("cannot take a lock", "error", err)
		}
		return fuse.Status(errno)
	}
	if errors.Is(err, context.Canceled) {
		return fuse.EINTR
	}
	if errors.Is(err, client.ErrBlocked) && !errors.Is(err, client.ErrUnknownOutcome) {
		return fuse.EACCES // The client logs the block.
	}
	f.logger.Warn("operation failed", "error", err)
	if errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, client.ErrUnknownOutcome) {
		// EAGAIN would make a program poll the file, which is always ready.
		return fuse.Status(syscall.ETIMEDOUT)
	}
	return fuse.EIO
}
