package importer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// NFS4ACLXattr is the extended attribute in which an NFSv4 mount shows an ACL.
	NFS4ACLXattr     = "system.nfs4_acl"
	maxAttributeSize = 64 << 10
)

var (
	errMalformedACL = errors.New("the ACL is malformed")
	errNFS4ACL      = errors.New("rangefs has no NFSv4 ACLs")
)

// sourceStatus is the result of lstat, with a mode that gives no user more access than the entry's ACL does. The
// copy has that mode until it gets a POSIX ACL, and keeps it if it cannot.
type sourceStatus struct {
	unix.Stat_t
	// sourceMode is the mode before that.
	sourceMode uint32
	// hasAccessACL is false for an ACL that the mode expresses.
	hasAccessACL, hasDefaultACL bool
	// accessACL and defaultACL are the values of the POSIX ACLs, or nil.
	accessACL, defaultACL []byte
}

// copyACLs follows every other change of the mode of the inode number, which is the copy of the entry name of d.
func (i *importer) copyACLs(ctx context.Context, d *directory, name string, number uint64, status *sourceStatus) (err error) {
	if status.accessACL != nil {
		err = i.FileSystem.SetXattrAt(ctx, number, "", inode.AccessACLXattr, status.accessACL, 0)
	}
	if status.defaultACL != nil && err == nil {
		err = i.FileSystem.SetXattrAt(ctx, number, "", inode.DefaultACLXattr, status.defaultACL, 0)
	}
	errno, _ := errors.AsType[unix.Errno](err)
	var cause error = errno
	switch {
	case status.accessACL == nil && status.defaultACL == nil:
		cause = errNFS4ACL
	case errno != unix.E2BIG && errno != unix.EOPNOTSUPP && errno != unix.EINVAL:
		return i.wrapDestinationError("set the ACL of", d, name, err)
	}
	if loss := status.describeLoss(); loss != "" {
		i.reportSourceError("copy the ACL of", d, name, fmt.Errorf("%w, so %s", cause, loss))
	}
	return nil
}

// NarrowMode returns a mode that gives nobody more access than an NFSv4 ACL does. The error says what that loses, if anything.
func NarrowMode(mode uint32, acl []byte) (uint32, error) {
	status := sourceStatus{Stat_t: unix.Stat_t{Mode: mode}, sourceMode: mode}
	if err := status.applyNFS4ACL(acl); err != nil {
		return mode &^ 0o77, err
	}
	if loss := status.describeLoss(); loss != "" {
		return status.Mode, fmt.Errorf("%w, so %s", errNFS4ACL, loss)
	}
	return mode, nil
}

// describeLoss says what a copy without the ACLs lacks, if anything.
func (s *sourceStatus) describeLoss() string {
	switch {
	case s.Mode != s.sourceMode:
		return fmt.Sprintf("the mode is narrowed from %04o to %04o", s.sourceMode&permissionBits, s.Mode&permissionBits)
	case s.hasAccessACL:
		return fmt.Sprintf("only the mode %04o applies to the users and groups that it names", s.Mode&permissionBits)
	case s.hasDefaultACL:
		return "new entries do not inherit the default ACL"
	}
	return ""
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
	acl, err := readAttribute(path, inode.AccessACLXattr)
	apply := s.applyPOSIXACL
	if s.accessACL = acl; errors.Is(err, unix.EOPNOTSUPP) {
		acl, err = readAttribute(path, NFS4ACLXattr)
		apply = s.applyNFS4ACL
	} else if err == nil && isDirectory(&s.Stat_t) {
		s.defaultACL, err = readAttribute(path, inode.DefaultACLXattr)
		s.hasDefaultACL = s.defaultACL != nil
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
	if errors.Is(err, unix.ENODATA) || err == nil && size == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return buffer[:min(size, len(buffer))], nil
}

// narrowMode keeps only these rwx bits of the group and of the others.
func (s *sourceStatus) narrowMode(groupBits, otherBits uint32) {
	s.Mode &^= (7&^groupBits)<<3 | 7&^otherBits
}

func (s *sourceStatus) applyPOSIXACL(value []byte) error {
	acl, errno := inode.DecodeACL(value)
	if errno == unix.E2BIG {
		s.hasAccessACL = true
		s.narrowMode(0, 0)
	} else if errno != 0 {
		return errMalformedACL
	}
	for _, entry := range acl {
		switch bits := uint32(entry.Permissions) & (s.sourceMode >> 3 & 7); {
		case entry.Tag == inode.TagOwningGroup:
			s.narrowMode(bits, 7)
		case entry.Tag == inode.TagUser && entry.ID != s.Uid: // In the copy, this user is in the group or among the others.
			s.narrowMode(bits, bits)
			s.hasAccessACL = true
		case entry.Tag == inode.TagGroup && entry.ID != s.Gid: // A member of the owning group also has the permissions of that one.
			s.narrowMode(7, bits)
			s.hasAccessACL = true
		case entry.Tag == inode.TagGroup:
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
