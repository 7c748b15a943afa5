package contents

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// uploadDelays precede the attempts of an upload.
var uploadDelays = [...]time.Duration{0, 100 * time.Millisecond, time.Second}

// upload stores sorted segments as one object.
type upload struct {
	// epoch was read before the object was created. A sweep may delete the object once the partition has another.
	epoch uint64
	// done is closed once the other fields are final.
	done chan struct{}
	// segments is nil if the object has the only copy.
	segments []segment
	extents  []client.Extent
	err      error
}

// startUpload does not wait. Unless freedBytes is zero, the upload drops segments at its end, and releases that space.
func (s *inodeState) startUpload(segments []segment, epoch uint64, freedBytes int64) *upload {
	u := &upload{epoch: epoch, done: make(chan struct{}), segments: segments}
	go func() {
		defer close(u.done)
		if u.extents, u.err = s.writeObject(s.fileSystem.lifetime, segments); freedBytes > 0 {
			u.segments = nil
			s.fileSystem.releaseSpace(freedBytes)
		}
	}()
	return u
}

func (s *inodeState) writeObject(ctx context.Context, segments []segment) (extents []client.Extent, err error) {
	fileSystem, parts := s.fileSystem, make([][]byte, len(segments))
	var length, id uint64
	write := object.Write
	if segments[0].isMerged {
		write = object.WriteMerged
	}
	for index, part := range segments {
		if len(extents) == 0 || extents[len(extents)-1].End() != part.offset {
			extents = append(extents, client.Extent{Offset: part.offset, ObjectOffset: length})
		}
		extents[len(extents)-1].Length += uint64(len(part.data))
		parts[index], length = part.data, length+uint64(len(part.data))
	}
	if err := fileSystem.uploadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer fileSystem.uploadSlots.Release(1)
	for _, delay := range uploadDelays {
		if delay > 0 && clock.Sleep(ctx, delay) != nil {
			break
		}
		// Each attempt has a new id, since a failed one may have left a part of the object.
		id, err = write(ctx, fileSystem.config.Store, s.number, parts...)
		fileSystem.counters.recordStorageResult(err)
		if err == nil || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			break
		}
	}
	if err != nil {
		return nil, convertStorageError(err)
	}
	fileSystem.counters.uploads.Add(1)
	fileSystem.counters.uploadedBytes.Add(length)
	for index := range extents {
		extents[index].ObjectID, extents[index].ObjectLength = id, length
	}
	return extents, nil
}

// convertStorageError hides an errno that a caller would take for one of its file, such as ENOENT.
func convertStorageError(err error) error {
	for _, errno := range [...]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG} {
		if errors.Is(err, errno) {
			return err
		}
	}
	return fmt.Errorf("%s: %w", err.Error(), syscall.EIO)
}

// waitForUploads returns the extents of uploads. It first repeats each upload that has another epoch.
func (s *inodeState) waitForUploads(uploads []*upload, epoch uint64) (extents []client.Extent, err error) {
	ctx := s.fileSystem.lifetime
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
			segments = []segment{{offset: u.extents[0].Offset, data: make([]byte, u.extents[0].Length)}}
			if err := s.readExtents(ctx, u.extents, segments[0].data, segments[0].offset); err != nil {
				return nil, convertStorageError(err)
			}
		}
		s.discardUploads(uploads[index : index+1])
		uploads[index] = s.startUpload(segments, epoch, 0)
		if err := waitForSignal(ctx, uploads[index].done); err != nil {
			return nil, err
		}
		uploads[index].segments = u.segments
	}
	return extents, nil
}

// discardUploads deletes, in the background, objects that no change has named or will. A sweep deletes what remains.
func (s *inodeState) discardUploads(uploads []*upload) {
	for _, u := range uploads {
		go func() {
			if <-u.done; u.err == nil {
				_ = s.fileSystem.config.Store.DeleteObject(s.fileSystem.lifetime, object.FormatKey(s.number, u.extents[0].ObjectID))
			}
		}()
	}
}
