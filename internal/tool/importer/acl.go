package importer

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// The format of linux/posix_acl_xattr.h: a version, then entries of a 16-bit tag, 16 permission bits and a 32-bit id.
const (
	aclAttributeName  = "system.posix_acl_access"
	aclHeaderSize     = 4
	aclEntrySize      = 8
	aclTagOwningGroup = 0x04
	maxAttributeSize  = 64 << 10
)

// readStatus is fstatat without following a symbolic link, except that the group bits of the mode are the effective
// permissions of the owning group. If the entry has an ACL, fstatat returns its mask there, which may be wider.
func (d *directory) readStatus(source, name string, status *unix.Stat_t) error {
	descriptor := int(d.file.Fd())
	if err := unix.Fstatat(descriptor, name, status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	if status.Mode&unix.S_IRWXG == 0 || status.Mode&unix.S_IFMT == unix.S_IFLNK {
		return nil
	}
	path := fmt.Sprintf("/proc/self/fd/%d/%s", descriptor, name) // getxattrat needs Linux 6.13.
	acl, err := readACL(path)
	if errors.Is(err, unix.ENOENT) { // A chroot may lack /proc.
		path = d.getPath(source, name)
		acl, err = readACL(path)
	}
	if err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.EOPNOTSUPP) {
		return fmt.Errorf("read the ACL of %s: %w", path, err)
	}
	for offset := aclHeaderSize; offset+aclEntrySize <= len(acl); offset += aclEntrySize {
		if binary.LittleEndian.Uint16(acl[offset:]) == aclTagOwningGroup {
			groupBits := uint32(binary.LittleEndian.Uint16(acl[offset+2:])) << 3
			status.Mode &^= unix.S_IRWXG &^ groupBits
		}
	}
	return nil
}

func readACL(path string) ([]byte, error) {
	// Most entries have no ACL, and need no buffer.
	if _, err := unix.Lgetxattr(path, aclAttributeName, nil); err != nil {
		return nil, err
	}
	buffer := make([]byte, maxAttributeSize)
	size, err := unix.Lgetxattr(path, aclAttributeName, buffer)
	return buffer[:max(size, 0)], err
}
