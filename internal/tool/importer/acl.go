package importer

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	accessACLName    = "system.posix_acl_access"
	defaultACLName   = "system.posix_acl_default"
	nfs4ACLName      = "system.nfs4_acl"
	maxAttributeSize = 64 << 10
)

var errMalformedACL = errors.New("the ACL is malformed")

// sourceStatus is the result of lstat, with a mode that gives no user more access than the entry's ACL does.
type sourceStatus struct {
	unix.Stat_t
	// sourceMode is the mode before that.
	sourceMode uint32
	// hasAccessACL is false for an ACL that the mode expresses.
	hasAccessACL, hasDefaultACL bool
}

// getACLError describes what the copy lacks, or returns nil.
func (s *sourceStatus) getACLError() error {
	switch {
	case s.Mode != s.sourceMode:
		return fmt.Errorf("rangefs has no ACLs, so the mode is narrowed from %04o to %04o", s.sourceMode&permissionBits, s.Mode&permissionBits)
	case s.hasAccessACL:
		return fmt.Errorf("rangefs has no ACLs, so only the mode %04o applies to the users and groups that it names", s.Mode&permissionBits)
	case s.hasDefaultACL:
		return errors.New("rangefs has no ACLs, so new entries do not inherit the default ACL")
	}
	return nil
}

// readStatus does not follow a symbolic link.
func (d *directory) readStatus(source, name string, status *sourceStatus) error {
	descriptor := int(d.file.Fd())
	if err := unix.Fstatat(descriptor, name, &status.Stat_t, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	if status.sourceMode = status.Mode; status.Mode&unix.S_IFMT == unix.S_IFLNK {
		return nil
	}
	err := status.readACLs(fmt.Sprintf("/proc/self/fd/%d/%s", descriptor, name)) // getxattrat needs Linux 6.13.
	if errors.Is(err, unix.ENOENT) {                                             // A chroot may lack /proc.
		err = status.readACLs(d.getPath(source, name))
	}
	if err != nil {
		return fmt.Errorf("read the ACL: %w", err)
	}
	return nil
}

func (s *sourceStatus) readACLs(path string) error {
	acl, err := readAttribute(path, accessACLName)
	apply := s.applyPOSIXACL
	if errors.Is(err, unix.EOPNOTSUPP) {
		acl, err = readAttribute(path, nfs4ACLName)
		apply = s.applyNFS4ACL
	} else if err == nil && isDirectory(&s.Stat_t) {
		var defaultACL []byte
		defaultACL, err = readAttribute(path, defaultACLName)
		s.hasDefaultACL = len(defaultACL) > 0
	}
	if errors.Is(err, unix.EOPNOTSUPP) {
		return nil
	}
	if err != nil || len(acl) == 0 {
		return err
	}
	return apply(acl)
}

// readAttribute returns nil for an absent attribute.
func readAttribute(path, name string) ([]byte, error) {
	// Most entries have no ACL, and need no buffer.
	size, err := unix.Lgetxattr(path, name, nil)
	buffer := make([]byte, min(max(size, 0), maxAttributeSize))
	if len(buffer) > 0 {
		size, err = unix.Lgetxattr(path, name, buffer)
	}
	if errors.Is(err, unix.ENODATA) {
		return nil, nil
	}
	return buffer[:min(max(size, 0), len(buffer))], err
}

// narrowMode keeps only these rwx bits of the group and of the others.
func (s *sourceStatus) narrowMode(groupBits, otherBits uint32) {
	s.Mode &^= (7&^groupBits)<<3 | 7&^otherBits
}

// applyPOSIXACL reads the format of linux/posix_acl_xattr.h: a version, then entries of a 16-bit tag, 16 permission
// bits and a 32-bit id.
func (s *sourceStatus) applyPOSIXACL(acl []byte) error {
	const headerSize, entrySize = 4, 8
	const tagUser, tagOwningGroup, tagGroup = 0x02, 0x04, 0x08
	if len(acl)%entrySize != headerSize {
		return errMalformedACL
	}
	mask := s.sourceMode >> 3 & 7
	for entry := acl[headerSize:]; len(entry) > 0; entry = entry[entrySize:] {
		bits, id := uint32(binary.LittleEndian.Uint16(entry[2:]))&mask, binary.LittleEndian.Uint32(entry[4:])
		switch tag := binary.LittleEndian.Uint16(entry); {
		case tag == tagOwningGroup:
			s.narrowMode(bits, 7)
		case tag == tagUser && id != s.Uid: // In the copy, this user is in the group or among the others.
			s.narrowMode(bits, bits)
			s.hasAccessACL = true
		case tag == tagGroup && id != s.Gid: // A member of the owning group also has the permissions of that one.
			s.narrowMode(7, bits)
			s.hasAccessACL = true
		case tag == tagGroup:
			s.hasAccessACL = true
		}
	}
	return nil
}

// applyNFS4ACL reads the XDR of RFC 7530, section 6.2.1: a count, then entries of a type, flags, an access mask and a
// principal. The first entry that mentions a permission decides it.
func (s *sourceStatus) applyNFS4ACL(acl []byte) error {
	const countSize, fixedSize = 4, 16
	const typeAllow, typeDeny = 0, 1
	const flagsInherit, flagInheritOnly = 0x03, 0x08
	const readData, writeData, execute = 0x01, 0x02, 0x20
	if len(acl) < countSize {
		return errMalformedACL
	}
	var groupBits, everyoneBits, deniedBits uint32
	allowedBits := map[string]uint32{}
	entry := acl[countSize:]
	for range binary.BigEndian.Uint32(acl) {
		if len(entry) < fixedSize {
			return errMalformedACL
		}
		kind, flags, mask := binary.BigEndian.Uint32(entry), binary.BigEndian.Uint32(entry[4:]), binary.BigEndian.Uint32(entry[8:])
		principalSize := uint64(binary.BigEndian.Uint32(entry[12:]))
		size := fixedSize + (principalSize+3)&^3
		if size > uint64(len(entry)) {
			return errMalformedACL
		}
		principal := string(entry[fixedSize:][:principalSize])
		entry = entry[size:]
		isNamed := principal != "OWNER@" && principal != "GROUP@" && principal != "EVERYONE@"
		s.hasDefaultACL = s.hasDefaultACL || isNamed && flags&flagsInherit != 0
		if flags&flagInheritOnly != 0 || kind != typeAllow && kind != typeDeny {
			continue
		}
		s.hasAccessACL = s.hasAccessACL || isNamed
		bits := (mask&readData)<<2 | mask&writeData | (mask&execute)>>5
		switch {
		case kind == typeAllow && isNamed:
			allowedBits[principal] |= bits
		case kind == typeAllow && principal == "GROUP@":
			groupBits |= bits &^ deniedBits
		case kind == typeAllow && principal == "EVERYONE@":
			everyoneBits |= bits &^ deniedBits
		case kind == typeDeny && principal != "OWNER@":
			deniedBits |= bits &^ allowedBits[principal]
		}
	}
	if s.hasAccessACL {
		s.narrowMode(groupBits|everyoneBits, everyoneBits)
	}
	return nil
}
