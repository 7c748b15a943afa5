package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
)

const (
	// firstSegmentSize keeps a new store small and quick to create. Each segment is four times as
	// large as its predecessor, up to Config.SegmentBytes.
	firstSegmentSize = 128 << 10
	// zeroingChunkSize bounds the time for which zeroing delays a commit.
	zeroingChunkSize  = 512 << 10
	maxSpareSegments  = 2
	segmentNameFormat = "%010d.wal"
)

// segmentSet manages the files of the segments first to last. Those above active are spares.
type segmentSet struct {
	config   Config
	wakeUp   chan struct{}
	prepared chan struct{}
	log      *Log

	mutex    sync.Mutex
	first    uint32
	released uint32 // segments below it await recycling or deletion
	active   uint32
	needed   uint32
	last     uint32
	readers  map[uint32]disk.File
}

func (s *segmentSet) getPath(segment uint32) string {
	return filepath.Join(s.config.Directory, fmt.Sprintf(segmentNameFormat, segment))
}

func (s *segmentSet) getSize(segment uint32) int {
	return int(min(s.config.SegmentBytes, firstSegmentSize<<(2*min(segment-1, 8))))
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// waitForSegment waits until the file of segment exists. It requests the next file once endOffset has
// passed the middle of this one.
func (s *segmentSet) waitForSegment(segment uint32, endOffset int) error {
	needed := segment
	if endOffset > s.getSize(segment)/2 {
		needed++
	}
	for {
		s.mutex.Lock()
		s.active = segment
		if needed > s.needed {
			s.needed = needed
			signal(s.wakeUp)
		}
		exists := segment <= s.last
		s.mutex.Unlock()
		if exists {
			return nil
		}
		select {
		case <-s.prepared:
		case <-s.log.failed:
			return s.log.Err()
		}
	}
}

func (s *segmentSet) release(firstSegment uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.released = firstSegment
	signal(s.wakeUp)
}

// run creates, recycles and deletes files, off the commit path.
func (s *segmentSet) run() {
	for {
		select {
		case <-s.wakeUp:
		case <-s.log.failed:
			return
		}
		if err := s.log.retryWhileExhausted(s.updateFiles); err != nil {
			s.log.Fail(fmt.Errorf("prepare a WAL segment: %w", err))
		}
	}
}

func (s *segmentSet) updateFiles() error {
	for {
		s.mutex.Lock()
		first, next := s.first, s.last+1
		hasReleased, needsNext, wantsSpare := first < s.released, next <= s.needed, next <= s.active+maxSpareSegments
		s.mutex.Unlock()

		var err error
		addsNext := true
		switch {
		case hasReleased && wantsSpare && s.getSize(first) == s.getSize(next):
			err = s.config.FileSystem.Rename(s.getPath(first), s.getPath(next))
		case hasReleased:
			addsNext = false
			err = s.config.FileSystem.RemoveAll(s.getPath(first))
		case needsNext:
			if err = s.createFile(next); disk.IsFull(err) && s.config.OnDiskFull != nil {
				s.config.OnDiskFull()
			}
		default:
			return nil
		}
		if err != nil {
			return err
		}
		// One sync for each change keeps the numbers of the files consecutive after a crash.
		if err := s.log.retryWhileExhausted(func() error { return s.config.FileSystem.SyncDirectory(s.config.Directory) }); err != nil {
			return err
		}

		var reader disk.File
		s.mutex.Lock()
		if hasReleased {
			reader = s.readers[first]
			delete(s.readers, first)
			s.first++
		}
		if addsNext {
			s.last = next
			signal(s.prepared)
		}
		s.mutex.Unlock()
		if reader != nil {
			reader.Close()
		}
	}
}

// createFile writes a segment full of zeros, so that commits to it change no file system metadata.
func (s *segmentSet) createFile(segment uint32) error {
	fileSystem, temporary := s.config.FileSystem, s.getPath(segment)+disk.TemporarySuffix
	if err := writeZeros(fileSystem, temporary, s.getSize(segment)); err != nil {
		return errors.Join(err, fileSystem.RemoveAll(temporary))
	}
	return fileSystem.Rename(temporary, s.getPath(segment))
}

func writeZeros(fileSystem disk.FileSystem, path string, size int) error {
	created, err := fileSystem.Create(path)
	if err != nil {
		return err
	}
	defer created.Close()
	file, err := fileSystem.OpenLog(path)
	if err != nil {
		return err
	}
	defer file.Close()
	zeros := disk.NewAlignedBuffer(min(size, zeroingChunkSize))
	for offset := 0; offset < size; offset += len(zeros) {
		if err := file.WriteDurably(zeros[:min(len(zeros), size-offset)], int64(offset)); err != nil {
			return err
		}
	}
	return nil
}

func (s *segmentSet) openForReading(segment uint32) (disk.File, error) {
	s.mutex.Lock()
	file := s.readers[segment]
	s.mutex.Unlock()
	if file != nil {
		return file, nil
	}
	file, err := s.config.FileSystem.Open(s.getPath(segment))
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if segment < s.first || s.readers == nil {
		file.Close()
		return nil, fmt.Errorf("WAL segment %d is released or closed: %w", segment, fs.ErrNotExist)
	}
	if existing := s.readers[segment]; existing != nil {
		file.Close()
		return existing, nil
	}
	s.readers[segment] = file
	return file, nil
}

func (s *segmentSet) close() (err error) {
	s.mutex.Lock()
	readers := s.readers
	s.readers = nil
	s.mutex.Unlock()
	for _, file := range readers {
		err = errors.Join(err, file.Close())
	}
	return err
}
