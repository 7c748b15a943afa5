package lockfile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
)

// ErrLost means that the store has released a lock while its owner still runs.
var ErrLost = errors.New("the lock was lost")

// isOnLocalDisk reports whether the page cache of a file is known to be current. O_DIRECT would first write a slot to the disk.
func isOnLocalDisk(descriptor int) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(descriptor, &status) == nil && slices.Contains([]int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC}, status.Type)
}

// readUncachedSlots is readSlots past the page cache, which an NFS client would use without asking its server.
func (f *File) readUncachedSlots() (slots [reservedLength]byte, err error) {
	aligned, err := unix.Mmap(-1, 0, reservedLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return slots, err
	}
	defer unix.Munmap(aligned) //nolint:errcheck // The mapping is valid.
	connection, err := f.file.SyscallConn()
	if err != nil {
		return slots, err
	}
	controlError := connection.Control(func(descriptor uintptr) {
		if !isOnLocalDisk(int(descriptor)) {
			_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT) // Storage that refuses it has no cache to bypass.
		}
		_, err = unix.Pread(int(descriptor), aligned, 0)
		if _, _ = unix.FcntlInt(descriptor, unix.F_SETFL, 0); errors.Is(err, syscall.EINVAL) { // The alignment is too small.
			_, err = unix.Pread(int(descriptor), aligned, 0)
		}
	})
	return [reservedLength]byte(aligned), errors.Join(controlError, err)
}

// readLockedSlots fails with ErrLost or client.ErrUnavailable. NFS reports a lost lock only as a failure of all I/O through its
// descriptor; see "Lost locks" in fcntl(2). Unlike an outage, that does not affect a new descriptor.
func (f *File) readLockedSlots() (slots [reservedLength]byte, err error) {
	if slots, err = f.readUncachedSlots(); err == nil {
		return slots, nil
	}
	other, err := openFile(f.file.Name(), os.O_RDONLY)
	if err == nil {
		defer other.file.Close()
		_, err = other.readUncachedSlots()
	}
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return slots, fmt.Errorf("cannot read %s: %s: %w", f.file.Name(), err.Error(), client.ErrUnavailable)
	}
	if slots, err = f.readUncachedSlots(); err != nil {
		return slots, fmt.Errorf("%w: the storage refuses to read %s: %s", ErrLost, f.file.Name(), err.Error())
	}
	return slots, nil
}

// Verify implements [Owner].
func (f *File) Verify(context.Context) error {
	_, err := f.readLockedSlots()
	return err
}

// Verify is that of an [Owner]. It also fails once another mount has taken this one for crashed, on storage that reports no loss.
func (s *WriterSlot) Verify() error {
	slots, err := s.file.readLockedSlots()
	if err == nil && slots[s.offset] != s.value {
		return fmt.Errorf("%w: another mount has freed slot %d of %s", ErrLost, s.offset, s.file.file.Name())
	}
	return err
}
