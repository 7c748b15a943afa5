package treesync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"
)

const bufferSize = 1 << 20

var (
	bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

	errChanged   = fmt.Errorf("the file has changed during the copy: %w", syscall.EBUSY)
	errDifferent = fmt.Errorf("the copy differs from its source: %w", syscall.EIO)
)

// visitData calls visit with the bytes of file that are below size and in no hole.
func visitData(ctx context.Context, file readableFile, size int64, visit func(data []byte, offset int64) error) (err error) {
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	for offset, end := int64(0), size; offset < size && err == nil; {
		if file.hasHoles() {
			if offset, err = file.SeekData(ctx, offset); errors.Is(err, syscall.ENXIO) {
				return nil
			} else if err == nil {
				end, err = file.SeekHole(ctx, offset)
			}
		}
		for end = min(end, size); offset < end && err == nil; {
			data := buffer[:min(end-offset, bufferSize)]
			if _, err = file.ReadAt(ctx, data, offset); err == nil {
				err = cmp.Or(visit(data, offset), context.Cause(ctx))
			}
			offset += int64(len(data))
		}
	}
	if errors.Is(err, io.EOF) {
		return errChanged
	}
	return err
}

// compareData fails with errDifferent unless the regular file copied has the bytes of source, which has size.
func compareData(ctx context.Context, source readableFile, size int64, copied *entry) error {
	file, err := copied.parent.openFile(ctx, copied)
	if err != nil {
		return err
	}
	defer file.Release()
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	compareWith := func(other readableFile) func([]byte, int64) error {
		return func(data []byte, offset int64) error {
			if _, err := other.ReadAt(ctx, buffer[:len(data)], offset); err != nil || bytes.Equal(data, buffer[:len(data)]) {
				return err
			}
			return errDifferent
		}
	}
	if copied.Size != size {
		return errDifferent
	}
	if err = visitData(ctx, source, size, compareWith(file)); err != nil || !source.hasHoles() {
		return err
	}
	return visitData(ctx, file, size, compareWith(source))
}

// copyData creates the regular file created with the bytes of source. It loads the status of both.
func (s *syncer) copyData(ctx context.Context, source, created *entry) error {
	input, err := source.parent.openFile(ctx, source)
	if err != nil {
		return err
	}
	defer input.Release()
	output, err := created.parent.createFile(ctx, created)
	if err != nil {
		return err
	}
	defer output.Release()
	err = visitData(ctx, input, source.Size, func(data []byte, offset int64) error {
		s.statistics.CopiedBytes.Add(uint64(len(data)))
		return output.WriteAt(ctx, data, offset)
	})
	if err == nil {
		err = output.finish(ctx, source.Size)
	}
	if err == nil && (s.Verifies || input.changesUnnoticed()) {
		if err = compareData(ctx, input, source.Size, created); errors.Is(err, errDifferent) && input.changesUnnoticed() {
			return errChanged
		}
	}
	if isUnchanged, statusError := input.isUnchanged(ctx); !isUnchanged {
		return cmp.Or(statusError, errChanged)
	}
	return err
}

// hasSameData takes two inodes of one type, other than directories.
func (s *syncer) hasSameData(ctx context.Context, source, existing *entry) (bool, error) {
	switch source.getType() {
	case syscall.S_IFLNK:
		sourceTarget, sourceError := source.parent.readLink(ctx, source)
		target, err := existing.parent.readLink(ctx, existing)
		return sourceTarget == target, cmp.Or(sourceError, err)
	case syscall.S_IFREG:
	default:
		return source.Rdev == existing.Rdev, nil
	}
	if source.Size != existing.Size || source.Mtim != existing.Mtim {
		return false, nil
	}
	if !s.Verifies {
		return existing.parent.hasContents(ctx, existing)
	}
	input, err := source.parent.openFile(ctx, source)
	if err != nil {
		return false, err
	}
	defer input.Release()
	// If it is the source that cannot be read, the copy fails too.
	if err = compareData(ctx, input, source.Size, existing); errors.Is(err, syscall.EIO) {
		return false, nil
	}
	return true, err
}
