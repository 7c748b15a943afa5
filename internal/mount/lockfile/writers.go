package lockfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"syscall"

	"github.com/mulberry-render-works/rangefs/contents/object"
)

// The commit of a mount that has crashed can arrive after the next grant of its lock. So a mount that may commit under a lock
// holds a slot: a byte that it has locked and set. A byte that is set and not locked shows a crash.

// WriterSlot is such a byte.
type WriterSlot struct {
	file   *File
	offset int64
	// value is random and not zero, so that the holder notices another mount's use of the slot.
	value byte
}

// readSlots returns the bytes of the file, in which the slots are at their offsets.
func (f *File) readSlots() ([]byte, error) {
	slots := make([]byte, reservedLength-1)
	if _, err := f.file.ReadAt(slots, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return slots, nil
}

func (f *File) writeSlot(offset int64, value byte) error {
	_, err := f.file.WriteAt([]byte{value}, offset)
	return errors.Join(err, object.FlushWrites(f.file))
}

// AcquireSlot takes a free slot. The result owns f, which is closed after a failure.
func (f *File) AcquireSlot() (*WriterSlot, error) {
	err := error(syscall.EAGAIN)
	for offset := int64(firstSlot); offset < reservedLength-1 && errors.Is(err, syscall.EAGAIN); offset++ {
		if err = f.setLock(syscall.F_WRLCK, offset, 1); err != nil {
			continue
		}
		var slots []byte
		if slots, err = f.readSlots(); err == nil && slots[offset] != 0 {
			_, err = f.setLock(syscall.F_UNLCK, offset, 1), syscall.EAGAIN
		} else if err == nil {
			slot := &WriterSlot{f, offset, 1 + rand.N[byte](math.MaxUint8)}
			if err = f.writeSlot(offset, slot.value); err == nil {
				return slot, nil
			}
		}
	}
	f.Close()
	return nil, fmt.Errorf("acquire a writer's slot in %s: %w", f.file.Name(), err)
}

// Release follows the last commit under a lock. s may be nil.
func (s *WriterSlot) Release() {
	if s == nil {
		return
	}
	// After a loss, the slot may be that of another mount.
	if slots, err := s.file.readSlots(); err == nil && slots[s.offset] == s.value {
		_ = s.file.writeSlot(s.offset, 0) // A failure passes for a crash.
	}
	s.file.Close()
}

// RecoverCrashedWriters calls fence with whether a holder of a slot has crashed. If that succeeds, those slots become free.
// Only a [File] has slots.
func RecoverCrashedWriters(owner Owner, fence func(hasCrashed bool) error) error {
	f, isFile := owner.(*File)
	if !isFile {
		return fence(false)
	}
	slots, err := f.readSlots()
	if err != nil {
		return err
	}
	var crashed []int64
	for offset, value := range bytes.TrimRight(slots, "\x00") {
		if value == 0 {
			continue
		}
		// The shared lock keeps a writer from taking the slot, and lets other mounts find the crash too.
		if err := f.setLock(syscall.F_RDLCK, int64(offset), 1); err == nil {
			defer func() { _ = f.setLock(syscall.F_UNLCK, int64(offset), 1) }()
			crashed = append(crashed, int64(offset))
		} else if !errors.Is(err, syscall.EAGAIN) {
			return err
		}
	}
	if err := fence(len(crashed) > 0); err != nil {
		return err
	}
	for _, offset := range crashed {
		_ = f.writeSlot(offset, 0) // After a failure, the next holder repeats the fence.
	}
	return nil
}
