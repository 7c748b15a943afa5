package contents

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

const pinLockName = "open.lock"

// openPins opens the file of Pin. A read-only store has none until a writable mount has created it.
func (s *Store) openPins() {
	flags := os.O_RDWR | os.O_CREATE
	if s.isReadOnly {
		flags = os.O_RDONLY
	}
	s.pins, _ = openFile(filepath.Join(s.directory, pinLockName), flags)
}

// Pin keeps the reclaimer from the content file of an inode until Unpin, since NFS does not keep a file that another
// host removes. If the pin fails, such a removal gives the reader ESTALE.
func (s *Store) Pin(number uint64) { s.setPin(number, syscall.F_RDLCK) }

// Unpin ends every Pin of an inode by this process.
func (s *Store) Unpin(number uint64) { s.setPin(number, syscall.F_UNLCK) }

func (s *Store) setPin(number uint64, lockType int16) {
	if s.pins != nil {
		_ = s.pins.SetRangeLock(getInodeLock(number, lockType))
	}
}

// IsUnwritten reports whether a pinned inode certainly has no stored bytes.
func (s *Store) IsUnwritten(number uint64) bool {
	file, err := s.Open(number)
	if err != nil {
		return errors.Is(err, syscall.ENOENT) && s.pins != nil
	}
	defer file.Close()
	size, err := file.GetSize()
	return err == nil && size == 0
}
