package contents

import (
	"math"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// The servers forget the extents of a deleted file after 120 s, but a File that has read it must go on reading. So its view
// gets all extents before then. See journal/bugs/removed-file-forgets-extents.md.

// preloadDelay spares a short reader the load, and bounds its rate for a file that keeps changing.
const preloadDelay = 30 * time.Second

// schedulePreload follows the first read, and each later change of the view. It requires mutex.
func (s *inodeState) schedulePreload() {
	isDeleted := s.view.info.Attributes.LinkCount == 0
	if !s.hasRead || s.isPreloadPending && !isDeleted || s.isPreloading {
		return
	}
	if _, isUnknown := s.view.extents.findUnknown(0, math.MaxUint64); !isUnknown {
		return
	}
	if s.isPreloadPending = true; isDeleted {
		time.AfterFunc(0, s.preloadExtents)
	} else {
		time.AfterFunc(preloadDelay, s.preloadExtents)
	}
}

func (s *inodeState) preloadExtents() {
	s.mutex.Lock()
	if s.isPreloading || len(s.handles) == 0 {
		s.isPreloadPending = false
		s.mutex.Unlock()
		return
	}
	s.isPreloading = true
	maxPageCount := s.view.info.Contents.ExtentCount/inode.MaxListingEntries + 2
	s.mutex.Unlock()
	var err error
	for ; maxPageCount > 0 && err == nil; maxPageCount-- {
		offset, isUnknown := s.getView().extents.findUnknown(0, math.MaxUint64)
		if !isUnknown {
			break
		}
		err = s.fetchExtents(s.fileSystem.lifetime, offset)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isPreloading, s.isPreloadPending = false, false; err == nil || isTemporary(err) {
		if _, s.isPreloadPending = s.view.extents.findUnknown(0, math.MaxUint64); s.isPreloadPending {
			time.AfterFunc(preloadDelay, s.preloadExtents)
		}
	}
}

func (s *inodeState) recordFirstRead() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasRead = true
	s.schedulePreload()
}
