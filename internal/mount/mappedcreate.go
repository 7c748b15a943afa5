package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel adopts the size in the reply to a CREATE even after a later write, and discards the mapped bytes past it. It holds
// no lock of the inode then, so the mount keeps the size constant. See journal/bugs/create-of-relinked-name-is-stale.md.

// mayOpenMappedFile reports whether ESTALE would reach the program, and /proc shows when its thread has handled the reply.
func (c call) mayOpenMappedFile() bool {
	if !c.thread.isRetrying() {
		return false
	}
	_, err := c.readSystemCall()
	return err == nil
}

// fillMappedEntry is fillCreatedEntry for an open file that may be mapped. After a success, the file stays locked until the
// thread of c has handled the reply to the request requestID.
func (f *fileSystem) fillMappedEntry(c call, name string, requestID uint64, file *openFile, out *fuse.EntryOut) error {
	creation := newResize(file.number, c.threadID)
	result := make(chan error, 2)
	go func() {
		result <- f.lockFile(c.ctx, file.number, func(file *openFile) error {
			attributes, err := f.fetchAttributes(c.ctx, file.number)
			if err != nil {
				return err
			}
			defer close(creation.expired)
			defer file.sizeLimit.endCreation()
			attributes.Size = file.sizeLimit.beginCreation(creation, &attributes)
			f.raiseSizeBesideRead(file.number, attributes.Size)
			f.fillCreatedEntry(c, name, out, file.number, &attributes)
			f.loop.creations.put(requestID, creation)
			result <- nil
			<-creation.replied
			for range 2 { // The first tick of processor time can end just after the thread wakes.
				waitUntilScheduled(creation.threadID, nil)
			}
			return nil
		})
	}()
	return <-result
}

// endCreation follows the reply to the CREATE requestID.
func (l *requestLoop) endCreation(requestID uint64) {
	if creation, found := l.creations.get(requestID); found {
		l.creations.remove(requestID)
		close(creation.replied)
	}
}

// beginCreation is beginLimit for a CREATE, which can overlap a change.
func (l *sizeLimit) beginCreation(creation *resize, attributes *nodeAttributes) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	size := attributes.Size
	if l.newest.changeTime > attributes.ChangeTime {
		size = l.newest.size
	}
	l.creationSize, _ = l.limitLocked(size)
	l.creation = creation
	return l.creationSize
}

func (l *sizeLimit) endCreation() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.creation = nil
}

// waitForCreation returns once the kernel has applied the reply to any CREATE that has begun.
func (l *sizeLimit) waitForCreation() {
	l.mutex.Lock()
	creation := l.creation
	l.mutex.Unlock()
	if creation != nil {
		<-creation.expired
	}
}
