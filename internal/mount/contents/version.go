package contents

import (
	"time"

	"golang.org/x/sys/unix"
)

// Version changes when a content file is written. It is zero for one that is empty, absent or unreadable.
type Version struct {
	Size       uint64
	ModifyTime int64
}

// GetVersion returns the version on the storage, and not one that this host has cached.
func (f *File) GetVersion() Version {
	var status unix.Statx_t
	if unix.Statx(f.descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE|unix.STATX_MTIME, &status) != nil || status.Size == 0 {
		return Version{}
	}
	return Version{status.Size, time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec)).UnixNano()}
}

// GetVersion returns the version of the content file of an inode.
func (s *Store) GetVersion(number uint64) Version {
	content, err := s.Open(number)
	if err != nil {
		return Version{}
	}
	defer content.Close()
	return content.GetVersion()
}
