package mount

import (
	"sync"
	"time"
)

// If a truncation begins before Linux 7.3 has handled the reply to a GETATTR, stat(2) reports no size above the kernel's
// own. So that size is raised before the reply. See journal/bugs/stat-races-truncation.md.

// raiseTimeout ends the wait for raiseSize, which sets the size first and may then wait for a page that a truncation blocks.
const raiseTimeout = time.Second

// sizeVersion identifies one state of a file.
type sizeVersion struct {
	size       uint64
	changeTime int64
}

// reportedSize is what the replies have told the kernel about an open file.
type reportedSize struct {
	mutex          sync.Mutex
	latest, raised sizeVersion
	// changeCount counts the changes of latest.
	changeCount uint64
}

func (r *reportedSize) recordReply(attributes *nodeAttributes) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if version := (sizeVersion{attributes.Size, attributes.ChangeTime}); version != r.latest {
		r.latest = version
		r.changeCount++
	}
}

func (r *reportedSize) getChangeCount() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.changeCount
}

func (r *reportedSize) getRaisedSize() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.raised.size
}

// getStatAttributes is getNodeAttributes, after which the kernel's size of an open file is at least that of the result, and none of
// its pages is older.
func (f *fileSystem) getStatAttributes(c call, number uint64) (nodeAttributes, error) {
	file := f.files.find(number)
	if file == nil {
		return f.getNodeAttributes(c, number)
	}
	if isRefresh := file.permissions.waitForRefresh(c); isRefresh {
		return f.getNodeAttributes(c, number)
	}
	r := &file.reportedSize
	changeCount := r.getChangeCount()
	attributes, err := f.getNodeAttributes(c, number)
	if err == nil {
		err = f.storePermissions(c, &attributes)
	}
	if err == nil {
		err = f.waitForSizeLimit(c, file, &attributes, true)
	}
	if file.hasPaddingBelow(attributes.Size) {
		f.waitForPaddedReads(c, file, false)
	}
	if err == nil && file.wasWritable.Load() && r.getRaisedSize() < attributes.Size {
		err = f.waitForAttributeChanges(c, file, attributes.Size, true)
	}
	if err != nil {
		return attributes, err
	}
	f.raiseReportedSize(c.nodeID, file, &attributes, changeCount)
	return attributes, f.adoptVersion(c, file, &attributes)
}

// getHandleAttributes is getNodeAttributes for lseek(2) or a cached read, which then uses the kernel's size. A drop of the pages makes
// the kernel discard this reply, so a larger size takes a notification. That would in turn discard a smaller one.
func (f *fileSystem) getHandleAttributes(c call, number uint64) (nodeAttributes, error) {
	file := f.files.find(number)
	if file == nil || !file.pageVersion.mayHavePages.Load() {
		return f.getNodeAttributes(c, number)
	}
	changeCount := file.reportedSize.getChangeCount()
	attributes, err := f.getNodeAttributes(c, number)
	if err != nil || attributes.Size == file.reportedSize.getRaisedSize() || attributes.Size < file.kernelSizes.getCurrent() {
		return attributes, err
	}
	if err = f.waitForSizeLimit(c, file, &attributes, true); err == nil {
		if file.hasPaddingBelow(attributes.Size) {
			f.waitForPaddedReads(c, file, false)
		}
		f.raiseReportedSize(c.nodeID, file, &attributes, changeCount)
	}
	return attributes, err
}

// raiseReportedSize takes attributes whose read has begun at changeCount.
func (f *fileSystem) raiseReportedSize(nodeID uint64, file *openFile, attributes *nodeAttributes, changeCount uint64) {
	r, version := &file.reportedSize, sizeVersion{attributes.Size, attributes.ChangeTime}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// Any other reply during the read may have had a later, smaller size.
	isLatest := r.changeCount == changeCount || r.changeCount == changeCount+1 && r.latest == version
	if !isLatest {
		version.size = min(version.size, file.sizeLimit.getNewestSize())
	}
	if r.raised != version {
		r.raised = version
		f.raiseKernelSize(nodeID, version.size)
	}
}

func (f *fileSystem) raiseKernelSize(nodeID, size uint64) {
	raised := make(chan struct{})
	go func() {
		defer close(raised)
		f.loop.raiseSize(nodeID, size)
	}()
	select {
	case <-raised:
	case <-time.After(raiseTimeout):
	}
}
