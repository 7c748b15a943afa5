package contents

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

// flushRefreshDelay is the wait after which a Flush refreshes the view. Most end earlier, and so save that request.
const flushRefreshDelay = 500 * time.Millisecond

// File is an open regular file. It has no position; the caller must call Close or Release.
type File struct {
	*handle
	// metadata has the credentials of the caller.
	metadata *client.FileSystem
}

// handle is one open of an inode. state.mutex guards its variable fields.
type handle struct {
	state                *inodeState
	name                 string
	flag                 int
	isReleased, isLocked bool
	// A failed commit sets both errors. The next write reports writeError, and the next Sync or Flush reports syncError.
	writeError, syncError error
	job                   Job
	// jobEnd is set once another client's change has followed the end of job. jobEndChangeCount is the externalChangeCount of its base.
	jobEnd            *departure
	jobEndChangeCount uint64
}

func (h *handle) isWritable() bool { return h.flag&syscall.O_ACCMODE != os.O_RDONLY }

func (s *inodeState) addHandle(name string, options OpenOptions) *File {
	file := &File{&handle{state: s, name: name, flag: options.Flag, job: options.Job}, s.metadata}
	if options.Credentials != nil {
		file.metadata = s.metadata.WithCredentials(*options.Credentials)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handles[file.handle] = struct{}{}
	return file
}

// WithCredentials returns the same open file for another caller. The servers check its changes of attributes, and the commit
// of its write clears the set-user-ID bit unless it is root.
func (f *File) WithCredentials(credentials client.Credentials) *File {
	return &File{f.handle, f.metadata.WithCredentials(credentials)}
}

// Info returns the last known attributes, with Contents, and with the size after the buffered writes. It sends no request.
func (f *File) Info() client.FileInfo { return f.state.getInfo() }

// GetExternalChangeCount returns a count that increases whenever the bytes of the file change other than by a call of this
// FileSystem: the view has found another client's commit, or buffered writes were lost.
func (f *File) GetExternalChangeCount() uint64 {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.state.externalChangeCount
}

// Refresh makes later calls see every commit that has ended before.
func (f *File) Refresh(ctx context.Context) error {
	return wrapError("refresh", f.name, f.state.refresh(ctx, f.state.getNextTicket()))
}

// Stat commits the buffered writes, refreshes the view and returns [File.Info]. It works for at least two minutes after the
// deletion of the file.
func (f *File) Stat(ctx context.Context) (client.FileInfo, error) {
	if err := f.state.commitAndRefresh(ctx); err != nil {
		return client.FileInfo{}, wrapError("stat", f.name, err)
	}
	return f.Info(), nil
}

func (s *inodeState) commitAndRefresh(ctx context.Context) error {
	ticket := s.getNextTicket()
	if err := waitForSignal(ctx, s.startCommit()); err != nil {
		return err
	}
	return s.refresh(ctx, ticket)
}

// Sync waits until the buffered writes of the inode are committed, except for an append that has not ended. It reports, once,
// that writes to the inode were lost while f was open.
func (f *File) Sync(ctx context.Context) error { return wrapError("sync", f.name, f.sync(ctx)) }

func (f *File) sync(ctx context.Context) error {
	err := f.waitForWrites(ctx)
	if err != nil && ctx.Err() == nil {
		_ = f.state.fileSystem.TakeLoss(f.state.number) // err reports it.
	}
	return err
}

func (f *File) waitForWrites(ctx context.Context) error {
	if err := waitForSignal(ctx, f.state.startCommit()); err != nil {
		return err
	}
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	err := f.syncError
	f.writeError, f.syncError = nil, nil
	return err
}

// Flush is Sync for a caller that is about to end. It does nothing for a read-only File.
//
// If ctx ends first, the writes of f are abandoned: the caller's job may be run again elsewhere, and they must not undo that run.
// They are committed later, except where another client has truncated the file or written the same range in the meantime.
func (f *File) Flush(ctx context.Context) error {
	if !f.isWritable() {
		return nil
	}
	// An earlier write of another client must not be taken for that of a retry, and a stalled upload would never find it.
	s, ticket := f.state, f.state.getNextTicket()
	defer time.AfterFunc(flushRefreshDelay, func() {
		if s.refresh(ctx, ticket) == nil {
			_ = s.fetchUnknownExtents(ctx)
		}
	}).Stop()
	err := f.waitForWrites(ctx)
	if err != nil && ctx.Err() != nil {
		s.mutex.Lock()
		s.abandonWrites(f.handle, true, func(*batch) bool { return true })
		s.mutex.Unlock()
	}
	return wrapError("close", f.name, err)
}

// Close is [File.EndAppend], Flush and Release.
func (f *File) Close(ctx context.Context) error {
	defer f.Release()
	f.EndAppend()
	return f.Flush(ctx)
}

// Release closes the file without waiting. It abandons its buffered writes, as a Flush that gives up does. It may be called again.
func (f *File) Release() {
	f.EndAppend()
	s := f.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f.isReleased {
		return
	}
	if f.isReleased = true; f.isWritable() {
		s.abandonWrites(f.handle, f.job == nil, func(b *batch) bool { return b.isOverdue })
	}
	f.setLocked(false)
	delete(s.handles, f.handle)
	s.limitStreams()
	s.fileSystem.addReferences(s, -1)
}

// SetAttr changes attributes atomically, after the buffered writes. client.FieldSize truncates the file, which needs no
// write permission if f is writable. The result has Contents only with that field.
func (f *File) SetAttr(ctx context.Context, change client.AttributeChange) (client.FileInfo, error) {
	if change.Fields&client.FieldSize != 0 {
		if change.Fields |= client.FieldExtents; f.isWritable() {
			change.Fields |= client.FieldOpenForWrite
		}
	}
	info, err := f.execute(ctx, &batch{kind: kindAttributes, change: client.ExtentChange{Attributes: change}})
	if err == nil && change.Fields&(client.FieldSize|client.FieldGrowOnly) == client.FieldSize && change.Size == 0 {
		_ = f.state.fileSystem.TakeLoss(f.state.number) // An empty file lacks no write.
	}
	return info, wrapError("setattr", f.name, err)
}

// CommitWithTimes saves a commit if change has only explicit times, and writes of the same user are buffered: it commits both at once.
// Unless isApplied is set or ctx has ended, the times are unchanged, and the caller must use SetAttr.
func (f *File) CommitWithTimes(ctx context.Context, change client.AttributeChange) (info client.FileInfo, isApplied bool, err error) {
	s, times := f.state, client.AttributeChange{Fields: change.Fields, AccessTime: change.AccessTime, ModifyTime: change.ModifyTime}
	s.mutex.Lock()
	b := s.getUnsealedBatch()
	if b == nil || b.kind == kindMerge || s.record != nil || b.metadata.Credentials().UID != f.metadata.Credentials().UID ||
		change.Fields&^client.FieldAccessTime != client.FieldModifyTime || change.ExpectedChangeTime != 0 || change.ExpectedModifyTime != 0 {
		s.mutex.Unlock()
		return info, false, nil
	}
	b.change.Attributes = times
	s.sealQueue()
	s.mutex.Unlock()
	if err := waitForSignal(ctx, b.done); err != nil {
		return info, false, wrapError("setattr", f.name, fmt.Errorf("%w: %w", client.ErrUnknownOutcome, err))
	}
	return b.result, b.err == nil && b.change.Attributes.Fields != 0, nil
}

// PunchHole makes length bytes from offset on read as zeros, after the buffered writes. The size stays.
func (f *File) PunchHole(ctx context.Context, offset, length int64) (err error) {
	switch {
	case !f.isWritable():
		err = syscall.EBADF
	case offset < 0 || length <= 0:
		err = fmt.Errorf("offset %d must not be negative, and length %d must be positive: %w", offset, length, syscall.EINVAL)
	default:
		_, err = f.execute(ctx, &batch{kind: kindExtents, change: client.ExtentChange{
			Kind: client.ExtentPunchHole, Start: uint64(offset), End: min(uint64(offset)+uint64(length), math.MaxInt64+1),
		}})
	}
	return wrapError("punch hole", f.name, err)
}

// BeginLock follows the grant of a lock on the file, which the caller keeps elsewhere. It commits and refreshes. Until EndLock,
// each change of the inode applies only to the version that it follows.
//
// A change of a holder that has crashed can still be in transit. With followsCrash, BeginLock first replaces the version, so
// that no such change applies afterwards. A read-only FileSystem does not.
func (f *File) BeginLock(ctx context.Context, followsCrash bool) (err error) {
	if followsCrash && !f.state.fileSystem.isReadOnly.Load() {
		_, err = f.execute(ctx, &batch{kind: kindExtents, change: client.NewVersionChange()})
	}
	// Nobody can change a file for which that has failed in one of these ways.
	if !followsCrash || f.state.fileSystem.isReadOnly.Load() || errors.Is(err, errForeignLayout) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.ESTALE) {
		err = ignoreStale(f.state.commitAndRefresh(ctx))
	}
	if err != nil {
		return wrapError("lock", f.name, err)
	}
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	f.setLocked(!f.isReleased)
	return nil
}

// SetLockVerifier makes verify precede each attempt to commit a change of the inode under a lock. It must fail if a lock was lost,
// and the change is then lost with that error, unless that matches client.ErrUnavailable.
func (f *File) SetLockVerifier(verify func(context.Context) error) {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	f.state.verifyLocks = verify
}

// EndLock undoes all calls of BeginLock on f. The caller must not release its lock before a Sync or a Commit has succeeded.
func (f *File) EndLock() {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	f.setLocked(false)
}

// setLocked requires state.mutex.
func (h *handle) setLocked(isLocked bool) {
	if h.isLocked {
		h.state.lockCount--
	}
	if h.isLocked = isLocked; isLocked {
		h.state.lockCount++
	}
}

// execute commits b after the buffered writes, and returns its result. If ctx ends first, it cancels b.
func (f *File) execute(ctx context.Context, b *batch) (client.FileInfo, error) {
	s := f.state
	s.mutex.Lock()
	var err error
	if f.isReleased {
		err = fs.ErrClosed
	} else if s.fileSystem.isReadOnly.Load() {
		err = syscall.EROFS
	}
	if err != nil {
		s.mutex.Unlock()
		s.releaseSpace(b.reservedBytes)
		return client.FileInfo{}, err
	}
	b.isSynchronous, b.isLocked, b.metadata = true, s.lockCount > 0, f.metadata
	s.enqueue(b)
	s.sealQueue()
	s.mutex.Unlock()
	if err := waitForSignal(ctx, b.done); err != nil {
		return client.FileInfo{}, fmt.Errorf("%w: %w", s.abandon(b), err)
	}
	return b.result, b.err
}
