package contents

import (
	"errors"
	"math"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// minMergedExtents is the count of extents that is worth one rewrite.
	minMergedExtents = 8
	// A file may have baseExtentLimit extents, and one more for each bytesPerExtent of its size.
	baseExtentLimit = 64
	bytesPerExtent  = 256 << 10
	// minFreedBytes is the space that the rewrite of one extent of a mostly unreferenced object must free.
	minFreedBytes = 64 << 10
	// maxCompactionConflicts bounds the refusals after one commit. The client that has caused them compacts too.
	maxCompactionConflicts = 3
)

func getExtentLimit(size uint64) int {
	return int(min(baseExtentLimit+size/bytesPerExtent, inode.MaxFileExtents-4*inode.MaxChangedExtents))
}

// isExtension reports whether change writes only past the end of previous.
func isExtension(previous *view, change *client.ExtentChange) bool {
	return change != nil && len(change.Extents) > 0 && (change.Kind == client.ExtentAppend || change.Extents[0].Offset >= previous.getSize())
}

// mayNeedCompaction reports whether the extents must be examined after a change.
func mayNeedCompaction(change *client.ExtentChange, isExtension bool, result client.FileInfo) bool {
	count := uint64(result.Contents.ExtentCount)
	if count == 0 || change == nil || change.Kind == client.ExtentPunchHole || int(count) > getExtentLimit(result.Attributes.Size) {
		return count > 0
	}
	// An examination takes time for each extent, so a large file gets one for a sample of its changes. The version is random.
	return (count >= minMergedExtents || !isExtension) && result.Contents.Version%(count/baseExtentLimit+1) < uint64(len(change.Extents))
}

// compact rewrites ranges of the file until none qualifies. A failure loses nothing, and the next commit tries again. Only
// an extension sets mergesTail: overwrites would fragment the tail again and again.
func (s *inodeState) compact(mergesTail bool) {
	for conflictCount := 0; conflictCount < maxCompactionConflicts; {
		isDone, err := s.compactOneRange(mergesTail)
		if errors.Is(err, errRepeat) {
			conflictCount++
		} else if isDone || err != nil {
			return
		}
	}
}

func (s *inodeState) compactOneRange(mergesTail bool) (isDone bool, err error) {
	lifetime := s.fileSystem.lifetime
	v, err := s.loadAllExtents()
	if err != nil {
		return false, err
	}
	replaced := chooseCompaction(v.extents, v.getSize(), mergesTail)
	if len(replaced) == 0 {
		return true, nil
	}
	change := client.ExtentChange{
		Kind: client.ExtentReplace, Start: replaced[0].Offset, End: replaced[len(replaced)-1].End(), ExpectedExtents: replaced,
		UploadEpoch: v.info.Contents.UploadEpoch, Attributes: client.AttributeChange{Fields: client.FieldOpenForWrite},
	}
	if err := s.fileSystem.compactionSpace.Acquire(lifetime, int64(getSpan(replaced))); err != nil {
		return false, err
	}
	defer s.fileSystem.compactionSpace.Release(int64(getSpan(replaced)))
	data := make([]byte, change.End-change.Start)
	if isRead, err := s.readView(lifetime, v, data, change.Start); err != nil {
		return false, err
	} else if !isRead {
		return false, errRepeat
	}
	uploads := []*upload{s.startUpload([]segment{{offset: change.Start, data: data}}, change.UploadEpoch, 0)}
	if change.Extents, err = s.waitForUploads(uploads, change.UploadEpoch); err != nil {
		return false, err
	}
	if err := s.lockRequests(lifetime); err != nil {
		return false, err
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
		return false, err
	}
	s.fileSystem.counters.compactions.Add(1)
	s.fileSystem.counters.compactedBytes.Add(uint64(len(data)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceDepartures(&change, result)
	s.setView(r, s.view.withChange(&change, result), result.Contents.PreviousVersion)
	return false, nil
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

// chooseCompaction returns adjacent extents that one new object is to replace, with the holes between them, or none.
func chooseCompaction(extents extentList, size uint64, mergesTail bool) extentList {
	if tail := findFragmentedTail(extents); mergesTail && len(tail) > 0 {
		return tail
	}
	if excess := len(extents) - getExtentLimit(size); excess > 0 {
		// One rewrite of many extents saves requests, and has as many bytes per extent as several smaller ones.
		for count := min(excess+1, inode.MaxChangedExtents); ; count /= 2 {
			densest := findDensestExtents(extents, max(count, minMergedExtents))
			if span := getSpan(densest); span <= objectLength || count <= minMergedExtents && span <= object.MaxLength {
				return densest
			} else if count <= minMergedExtents {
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

func findDensestExtents(extents extentList, count int) extentList {
	densest := extents[:count]
	for first := range len(extents) - count + 1 {
		if candidate := extents[first : first+count]; getSpan(candidate) < getSpan(densest) {
			densest = candidate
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
