package contents

import (
	"errors"
	"math"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// minMergedExtents is the count of extents that is worth one rewrite.
	minMergedExtents = 8
	// A file may have baseExtentLimit extents, and one more for each bytesPerExtent of its data. A write adds at most two
	// extents, so it causes the rewrite of at most about twice bytesPerExtent.
	baseExtentLimit = 64
	bytesPerExtent  = 32 << 10
	// Above hardExtentLimit a commit could soon be refused. So it waits for a compaction, which may then fill holes.
	hardExtentLimit = inode.MaxFileExtents - 4*inode.MaxChangedExtents
	// minHoleLength is the block of a local disk. A shorter hole saves no space there, and costs a request for each read here.
	minHoleLength = 4096
	// minFreedBytes is the space that the rewrite of one extent of a mostly unreferenced object must free.
	minFreedBytes = 64 << 10
	// maxCompactionConflicts bounds the refusals after one commit. The client that has caused them compacts too.
	maxCompactionConflicts = 3
	// After a refusal, a compaction waits until this FileSystem has written a multiple of its bytes, or nothing for idlePeriod.
	maxRefusedBytesPerByte = 2
	idlePeriod             = 100 * time.Millisecond
	// maxLostObjects bounds lostObjects.
	maxLostObjects = 4096
)

// compactionState belongs to the goroutine that compacts an inode beside its commits. inodeState.mutex guards it.
type compactionState struct {
	// done is closed when the goroutine ends. It is nil without one.
	done chan struct{}
	// isRequested is set by a commit since the start of the last pass, and mergesTail if that was an extension.
	isRequested, mergesTail bool
	committedBytes          int64
}

// lostObjects has the ids of objects that a compaction has found absent or damaged, which later ones leave in place.
type lostObjects struct {
	mutex sync.Mutex
	ids   map[uint64]bool
}

func (l *lostObjects) add(id uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ids == nil || len(l.ids) == maxLostObjects {
		l.ids = map[uint64]bool{}
	}
	l.ids[id] = true
}

// separate returns the extents of the other objects, and those of the lost ones.
func (l *lostObjects) separate(extents extentList) (readable, lost extentList) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.ids) == 0 {
		return extents, nil
	}
	for _, extent := range extents {
		if l.ids[extent.ObjectID] {
			lost = append(lost, extent)
		} else {
			readable = append(readable, extent)
		}
	}
	return readable, lost
}

func getExtentLimit(allocatedBytes uint64) int {
	return int(min(baseExtentLimit+allocatedBytes/bytesPerExtent, hardExtentLimit))
}

// isExtension reports whether change writes only past the end of previous.
func isExtension(previous *view, change *client.ExtentChange) bool {
	return change != nil && len(change.Extents) > 0 && (change.Kind == client.ExtentAppend || change.Extents[0].Offset >= previous.getSize())
}

// mayNeedCompaction reports whether the extents must be examined after a change.
func mayNeedCompaction(change *client.ExtentChange, isExtension bool, result client.FileInfo) bool {
	count := uint64(result.Contents.ExtentCount)
	if count == 0 || count > hardExtentLimit || change == nil || change.Kind == client.ExtentPunchHole {
		return count > 0
	}
	// An examination takes time for each extent, so a large file gets one for a sample of its changes. The version is random.
	extentsPerSample := uint64(baseExtentLimit)
	if int(count) > getExtentLimit(result.Contents.AllocatedBytes) {
		extentsPerSample = inode.MaxChangedExtents
	}
	return (count >= minMergedExtents || !isExtension) && result.Contents.Version%(count/extentsPerSample+1) < uint64(len(change.Extents))
}

// startCompaction requires mutex. Only an extension sets mergesTail: overwrites would fragment the tail again and again.
func (s *inodeState) startCompaction(mergesTail bool) {
	c := &s.compaction
	if c.isRequested, c.mergesTail = true, c.mergesTail || mergesTail; c.done == nil {
		c.done = make(chan struct{})
		s.fileSystem.addReferences(s, 1)
		go s.runCompactor()
	}
}

func (s *inodeState) runCompactor() {
	c := &s.compaction
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c.isRequested {
		mergesTail := c.mergesTail
		c.isRequested, c.mergesTail = false, false
		s.mutex.Unlock()
		s.compact(mergesTail)
		s.mutex.Lock()
	}
	close(c.done)
	c.done = nil
	s.fileSystem.addReferences(s, -1)
}

func (s *inodeState) getCompactorDone() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.compaction.done
}

// waitForExtentSpace precedes a commit, so that a writer cannot outrun the compaction up to the limit of the servers.
func (s *inodeState) waitForExtentSpace() {
	if s.getView().info.Contents.ExtentCount > hardExtentLimit {
		_ = waitForSignal(s.fileSystem.lifetime, s.getCompactorDone()) // The commit reports the end of the lifetime.
	}
}

// waitAfterRefusal keeps a writer that hits each range during its rewrite from causing uploads without a bound.
func (s *inodeState) waitAfterRefusal(refusedBytes int64) {
	getCommittedBytes := func() int64 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.compaction.committedBytes
	}
	for first, last := getCommittedBytes(), int64(-1); ; {
		current := getCommittedBytes()
		if current == last || (current-first)*maxRefusedBytesPerByte >= refusedBytes || clock.Sleep(s.fileSystem.lifetime, idlePeriod) != nil {
			return
		}
		last = current
	}
}

// compact rewrites ranges of the file until none qualifies. A failure loses nothing, and the next commit tries again.
func (s *inodeState) compact(mergesTail bool) {
	for conflictCount := 0; conflictCount < maxCompactionConflicts; {
		v, err := s.loadAllExtents()
		var replaced extentList
		if err == nil {
			readable, lost := s.fileSystem.lostObjects.separate(v.extents)
			if replaced = chooseCompaction(readable, lost, v.info.Contents, mergesTail); len(replaced) == 0 {
				return
			}
			if err = s.replaceExtents(v, replaced); errors.Is(err, errRepeat) {
				s.waitAfterRefusal(int64(getSpan(replaced)))
			}
		}
		if errors.Is(err, errRepeat) {
			conflictCount++
		} else if err != nil {
			return
		}
	}
}

// findLostObjects follows a failed read of extents.
func (s *inodeState) findLostObjects(extents extentList, buffer []byte) {
	for _, extent := range extents {
		err := object.Read(s.fileSystem.lifetime, s.fileSystem.config.Store, s.number, extent, buffer[:extent.Length])
		if err != nil && !isOutage(err) {
			s.fileSystem.lostObjects.add(extent.ObjectID)
		}
	}
}

// replaceExtents rewrites adjacent extents of v as one object.
func (s *inodeState) replaceExtents(v *view, replaced extentList) (err error) {
	lifetime := s.fileSystem.lifetime
	change := client.ExtentChange{
		Kind: client.ExtentReplace, Start: replaced[0].Offset, End: replaced[len(replaced)-1].End(), ExpectedExtents: replaced,
		UploadEpoch: v.info.Contents.UploadEpoch, Attributes: client.AttributeChange{Fields: client.FieldOpenForWrite},
	}
	if err := s.fileSystem.compactionSpace.Acquire(lifetime, int64(getSpan(replaced))); err != nil {
		return err
	}
	defer s.fileSystem.compactionSpace.Release(int64(getSpan(replaced)))
	data := make([]byte, change.End-change.Start)
	if isRead, err := s.readView(lifetime, v, data, change.Start); err != nil {
		if !errors.Is(err, errStorageOutage) && !isTemporary(err) {
			s.findLostObjects(replaced, data)
		}
		return err
	} else if !isRead {
		return errRepeat
	}
	uploads := []*upload{s.startUpload([]segment{{offset: change.Start, data: data, sources: replaced}}, change.UploadEpoch, 0)}
	if change.Extents, err = s.waitForUploads(lifetime, uploads, change.UploadEpoch); err != nil {
		return err
	}
	if err := s.lockRequests(lifetime); err != nil {
		return err
	}
	defer s.unlockRequests()
	r := s.beginRequest()
	// An attempt that applies late changes no byte, so an unknown outcome needs no repetition.
	result, err := s.metadata.ChangeExtents(lifetime, s.number, change)
	if errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.EKEYEXPIRED) {
		s.discardUploads(uploads)
		if err = s.fetchPage(lifetime, s.getPageStart(change.Start)); err == nil {
			err = errRepeat
		}
	}
	if err != nil {
		return err
	}
	s.fileSystem.counters.compactions.Add(1)
	s.fileSystem.counters.compactedBytes.Add(uint64(len(data)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setView(r, s.view.withChange(&change, result), result.Contents.PreviousVersion)
	return nil
}

// loadAllExtents fails with errRepeat if other clients change the file faster than its extents are read.
func (s *inodeState) loadAllExtents() (*view, error) {
	for range 2 * inode.MaxFileExtents / inode.MaxListingEntries {
		v := s.getView()
		offset, found := v.extents.findUnknown(0, math.MaxUint64)
		if !found {
			return v, nil
		}
		if err := s.fetchExtents(s.fileSystem.lifetime, offset); err != nil {
			return nil, err
		}
		if offset > 0 && s.getView().getVersion() != v.getVersion() {
			break
		}
	}
	return nil, errRepeat
}

// chooseCompaction returns adjacent extents that one new object is to replace, or none.
func chooseCompaction(extents, lost extentList, contents *client.ContentsView, mergesTail bool) extentList {
	if tail := findFragmentedTail(extents); mergesTail && len(tail) > 0 {
		return tail
	}
	if excess := len(extents) - getExtentLimit(contents.AllocatedBytes); excess > 0 {
		isUrgent := len(extents) > hardExtentLimit
		// One rewrite of many extents saves requests, and has as many bytes per extent as several smaller ones.
		for count := min(max(excess+1, minMergedExtents), inode.MaxChangedExtents); ; count = max(count/2, minMergedExtents) {
			maxSpan := uint64(min(count*bytesPerExtent, objectLength))
			if isUrgent && count == minMergedExtents {
				maxSpan = object.MaxLength - object.MaxTrailerSize
			}
			if densest := findDensestExtents(extents, lost, count, isUrgent); len(densest) > 0 && getSpan(densest) <= maxSpan {
				return densest
			} else if count == minMergedExtents {
				break
			}
		}
	}
	return findWastefulExtent(extents)
}

func getSpan(extents extentList) uint64 { return extents[len(extents)-1].End() - extents[0].Offset }

// findFragmentedTail returns the longest run of extents at the end, without a hole, of which none has more than half of the
// bytes. So each rewrite at least doubles the extent of a byte.
func findFragmentedTail(extents extentList) (tail extentList) {
	var maxLength uint64
	for first := len(extents) - 1; first >= max(len(extents)-inode.MaxChangedExtents, 0); first-- {
		candidate := extents[first:]
		if getSpan(candidate) > objectLength || len(candidate) > 1 && candidate[0].End() != candidate[1].Offset {
			break
		}
		if maxLength = max(maxLength, candidate[0].Length); len(candidate) >= minMergedExtents && 2*maxLength <= getSpan(candidate) {
			tail = candidate
		}
	}
	return tail
}

// findDensestExtents returns the count adjacent extents with the smallest span, or none. They enclose none of lost, and a hole of
// minHoleLength only with allowsHoles.
func findDensestExtents(extents, lost extentList, count int, allowsHoles bool) (densest extentList) {
	var runLength int
	for last := range extents {
		if runLength++; last > 0 {
			start, end := extents[last-1].End(), extents[last].Offset
			if !allowsHoles && end-start >= minHoleLength || len(lost) > 0 && len(lost.intersect(start, end)) > 0 {
				runLength = 1
			}
		}
		if runLength >= count && (densest == nil || getSpan(extents[last+1-count:last+1]) < getSpan(densest)) {
			densest = extents[last+1-count : last+1]
		}
	}
	return densest
}

// findWastefulExtent returns an extent of an object of which less than a quarter is referenced.
func findWastefulExtent(extents extentList) extentList {
	type usage struct{ length, extentCount uint64 }
	usages := map[uint64]usage{}
	for _, extent := range extents {
		if extent.ObjectLength > max(extent.Length, minFreedBytes) {
			usages[extent.ObjectID] = usage{usages[extent.ObjectID].length + extent.Length, usages[extent.ObjectID].extentCount + 1}
		}
	}
	for index, extent := range extents {
		if used, found := usages[extent.ObjectID]; found && 4*used.length < extent.ObjectLength && extent.ObjectLength-used.length >= minFreedBytes*used.extentCount {
			return extents[index : index+1]
		}
	}
	return nil
}
