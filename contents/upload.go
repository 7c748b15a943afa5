package contents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
)

// failedObjectTimeout bounds the deletion of what a failed attempt may have left.
const failedObjectTimeout = 3 * time.Second

// errStorageOutage is an EIO of the storage that a repetition may mend.
var errStorageOutage = fmt.Errorf("%w", syscall.EIO)

// upload stores sorted segments as one object. It fails only with an error that is object.IsFinal, or after cancel.
type upload struct {
	// epoch was read before the object was created. A sweep may delete the object once the partition has another.
	epoch uint64
	// start and end are those of segments.
	start, end uint64
	cancel     context.CancelFunc
	// done is closed once the other fields are final.
	done chan struct{}
	// segments is nil if the object has the only copy.
	segments []segment
	extents  []client.Extent
	err      error
}

// startUpload does not wait. Unless freedBytes is zero, the upload drops segments at its end, and releases that space.
func (s *inodeState) startUpload(segments []segment, epoch uint64, freedBytes int64) *upload {
	return s.launchUpload(segments, epoch, freedBytes, freedBytes > 0)
}

// launchUpload is startUpload. isSpilled says that the object will have the only copy of segments.
func (s *inodeState) launchUpload(segments []segment, epoch uint64, freedBytes int64, isSpilled bool) *upload {
	ctx, cancel := context.WithCancel(s.fileSystem.lifetime)
	u := &upload{epoch: epoch, cancel: cancel, done: make(chan struct{}), segments: segments, start: segments[0].offset, end: segments[len(segments)-1].getEnd()}
	go func() {
		defer close(u.done)
		defer cancel()
		if u.extents, u.err = s.writeObject(ctx, segments, isSpilled); freedBytes > 0 {
			u.segments = nil
			s.releaseSpace(freedBytes)
		}
	}()
	return u
}

func (s *inodeState) writeObject(ctx context.Context, segments []segment, isSpilled bool) (extents []client.Extent, err error) {
	fileSystem, parts := s.fileSystem, make([][]byte, len(segments))
	var length, id uint64
	write := object.Write
	if segments[0].isMerged {
		write = object.WriteMerged
	} else if isSpilled {
		write = object.WriteSpilled
	} else if segments[0].isAppended {
		write = object.WriteAppended
	}
	for index, part := range segments {
		if len(extents) == 0 || extents[len(extents)-1].End() != part.offset {
			extents = append(extents, client.Extent{Offset: part.offset, ObjectOffset: length})
		}
		extents[len(extents)-1].Length += uint64(len(part.data))
		parts[index], length = part.data, length+uint64(len(part.data))
	}
	if sources := segments[0].sources; sources != nil {
		length += object.GetTrailerSize(sources)
		write = func(ctx context.Context, store object.Store, number uint64, parts ...[]byte) (uint64, error) {
			return object.WriteCompacted(ctx, store, number, sources, parts[0])
		}
	}
	if err := fileSystem.uploadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer fileSystem.uploadSlots.Release(1)
	err = object.Repeat(ctx, object.IsFinal, func(ctx context.Context) (err error) {
		// Each attempt has a new id, since a failed one may have left a part of the object.
		id, err = write(ctx, fileSystem.config.Store, s.number, parts...)
		if err != nil && !object.IsFinal(err) && !errors.Is(err, fs.ErrExist) {
			go s.deleteFailedObject(id)
		}
		if ctx.Err() == nil {
			fileSystem.recordUploadResult(err)
		}
		return err
	})
	if err != nil {
		return nil, convertStorageError(cmp.Or(ctx.Err(), err))
	}
	fileSystem.counters.uploads.Add(1)
	fileSystem.counters.uploadedBytes.Add(length)
	for index := range extents {
		extents[index].ObjectID, extents[index].ObjectLength = id, length
	}
	return extents, nil
}

// recordUploadResult logs the start of an outage.
func (s *FileSystem) recordUploadResult(err error) {
	if err != nil && !object.IsFinal(err) && s.counters.storageError.Load() == nil {
		s.config.Logger.Warn("an upload has failed; its writes stay buffered, and it is repeated", "error", err)
	}
	s.counters.recordStorageResult(err)
}

// convertStorageError hides an errno that a caller would take for one of its file, such as ENOENT.
func convertStorageError(err error) error {
	for _, errno := range [...]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG} {
		if errors.Is(err, errno) {
			return err
		}
	}
	if isOutage(err) {
		return fmt.Errorf("%s: %w", err.Error(), errStorageOutage)
	}
	return fmt.Errorf("%s: %w", err.Error(), syscall.EIO)
}

// isOutage reports whether err, of an upload or a read, is neither final nor the store's statement that an object is lost.
func isOutage(err error) bool {
	return !object.IsFinal(err) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, object.ErrDamaged) && !errors.Is(err, context.Canceled)
}

// deleteFailedObject keeps a store that loses its replies from filling with the attempts of one upload.
func (s *inodeState) deleteFailedObject(id uint64) {
	ctx, cancel := context.WithTimeout(s.fileSystem.lifetime, failedObjectTimeout)
	defer cancel()
	_ = s.fileSystem.config.Store.DeleteObject(ctx, object.FormatKey(s.number, id)) // A sweep deletes what remains.
}

// waitForUploads returns the extents of uploads. It first repeats each upload that has another epoch.
func (s *inodeState) waitForUploads(ctx context.Context, uploads []*upload, epoch uint64) (extents []client.Extent, err error) {
	for index := 0; index < len(uploads); {
		u := uploads[index]
		if err := waitForSignal(ctx, u.done); err != nil {
			return nil, err
		} else if u.err != nil {
			return nil, u.err
		} else if u.epoch == epoch {
			extents, index = append(extents, u.extents...), index+1
			continue
		}
		segments := u.segments
		if segments == nil {
			if segments, err = s.readSpills(ctx, u); err != nil {
				return nil, err
			}
		}
		s.discardUploads(uploads[index : index+1])
		uploads[index] = s.launchUpload(segments, epoch, 0, u.segments == nil)
		if err := waitForSignal(ctx, uploads[index].done); err != nil {
			return nil, err
		}
		uploads[index].segments = u.segments
	}
	return extents, nil
}

// readSpills waits for consecutive uploads of one append, and returns their bytes as one segment.
func (s *inodeState) readSpills(ctx context.Context, spills ...*upload) ([]segment, error) {
	var extents extentList
	for _, u := range spills {
		if err := waitForSignal(ctx, u.done); err != nil {
			return nil, err
		} else if u.err != nil {
			return nil, u.err
		}
		extents = append(extents, u.extents...)
	}
	joined := segment{offset: spills[0].start, data: make([]byte, getSpan(extents))}
	err := object.Repeat(ctx, func(err error) bool { return !isOutage(err) }, func(ctx context.Context) error {
		return s.readExtents(ctx, extents, joined.data, joined.offset)
	})
	if err != nil {
		return nil, convertStorageError(err)
	}
	return []segment{joined}, nil
}

// joinSpills replaces each run of spills that fits into objectLength by one upload. Those run one at a time, since their
// bytes take no buffer space. It requires mutex.
func (s *inodeState) joinSpills(spills []*upload) (joined []*upload) {
	var previousDone <-chan struct{}
	for len(spills) > 0 {
		count := 1
		for count < len(spills) && spills[count].end-spills[0].start <= objectLength {
			count++
		}
		run, u, ready := spills[:count], spills[0], previousDone
		if spills = spills[count:]; count > 1 {
			ctx, cancel := context.WithCancel(s.fileSystem.lifetime)
			u = &upload{epoch: s.view.info.Contents.UploadEpoch, start: run[0].start, end: run[count-1].end, cancel: cancel, done: make(chan struct{})}
			previousDone = u.done
			go func() {
				defer close(u.done)
				defer cancel()
				defer s.discardUploads(run)
				var segments []segment
				if u.err = waitForSignal(ctx, ready); u.err == nil {
					segments, u.err = s.readSpills(ctx, run...)
				}
				if u.err == nil {
					u.extents, u.err = s.writeObject(ctx, segments, true)
				}
			}()
		}
		joined = append(joined, u)
	}
	return joined
}

// discardUploads ends uploads that no change has named or will, and deletes their objects in the background. A sweep deletes
// what remains.
func (s *inodeState) discardUploads(uploads []*upload) {
	for _, u := range uploads {
		u.cancel()
		go func() {
			if <-u.done; u.err == nil {
				_ = s.fileSystem.config.Store.DeleteObject(s.fileSystem.lifetime, object.FormatKey(s.number, u.extents[0].ObjectID))
			}
		}()
	}
}
