package contents

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// EraseDiscarded zeroes what a client without this store has cut off a file, except for the ranges in written,
// which the caller has yet to commit. Until then readers treat the range as zeros, so a writer calls this before
// it writes. The lock keeps a slow caller from erasing what another one has written after its own call.
func (s *Store) EraseDiscarded(ctx context.Context, fileSystem *client.FileSystem, number uint64, written []client.ByteRange) error {
	lock, err := s.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	slices.SortFunc(written, func(a, b client.ByteRange) int { return cmp.Compare(a.Start, b.Start) })
	for {
		discarded, err := fileSystem.GetDiscarded(ctx, number)
		if err != nil || discarded.IsEmpty() {
			return err
		}
		if err := s.eraseRange(number, discarded, written); err != nil {
			return err
		}
		if err := fileSystem.AcknowledgeDiscarded(ctx, number, discarded); !errors.Is(err, syscall.ENODATA) {
			return err
		}
	}
}

// eraseRange durably zeroes the part of erased that is outside the sorted ranges of kept.
func (s *Store) eraseRange(number uint64, erased client.ByteRange, kept []client.ByteRange) error {
	file, err := s.Open(number)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.file.Stat()
	if err != nil {
		return err
	}
	erased.End = min(erased.End, uint64(info.Size()))
	for _, next := range kept {
		if err := file.zeroRange(client.ByteRange{Start: erased.Start, End: min(erased.End, next.Start)}); err != nil {
			return err
		}
		erased.Start = max(erased.Start, next.End)
	}
	return errors.Join(file.zeroRange(erased), file.file.Sync())
}

// zeroRange writes zeros if the storage cannot punch a hole, as NFS before version 4.2.
func (f *File) zeroRange(zeroed client.ByteRange) error {
	const chunkSize = 1 << 20
	if zeroed.IsEmpty() {
		return nil
	}
	err := f.Allocate(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, zeroed.Start, zeroed.End-zeroed.Start)
	if !errors.Is(err, syscall.EOPNOTSUPP) {
		return err
	}
	zeros := make([]byte, min(chunkSize, zeroed.End-zeroed.Start))
	for offset := zeroed.Start; offset < zeroed.End; offset += chunkSize {
		if err := f.WriteAt(zeros[:min(chunkSize, zeroed.End-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}
