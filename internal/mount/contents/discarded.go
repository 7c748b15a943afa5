package contents

import (
	"context"
	"errors"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// EraseDiscarded completes the truncations whose size is committed but whose bytes are still stored. The caller
// holds the size lock exclusively. No write starts while a range is recorded, so every byte from its start on is older
// than the truncation.
func (s *Store) EraseDiscarded(ctx context.Context, fileSystem *client.FileSystem, number uint64) error {
	for {
		discarded, err := fileSystem.GetDiscarded(ctx, number)
		if err != nil || discarded.IsEmpty() {
			return err
		}
		if err := s.PrepareShrink(ctx, fileSystem, number); err != nil {
			return err
		}
		if err := s.LogTruncation(number, discarded.Start); err != nil {
			return err
		}
		if err := s.Shrink(number, discarded.Start); err != nil {
			return err
		}
		if err := s.commitTruncatedLayout(ctx, fileSystem, number, discarded.Start); err != nil {
			return err
		}
		if err := fileSystem.AcknowledgeDiscarded(ctx, number, discarded); !errors.Is(err, syscall.ENODATA) {
			return err
		}
	}
}
