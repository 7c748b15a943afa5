package namespace

import (
	"bytes"
	"maps"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// XattrSet applies the rules of extended attributes to an inode that is in no partition.
type XattrSet struct {
	Values     map[string][]byte
	Attributes inode.Attributes
	Caller     *pb.Credentials
}

// ListNames implements listxattr(2).
func (s *XattrSet) ListNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Values)), func(name string) bool { return !isXattrListed(s.Caller, []byte(name)) })
}

// GetValue implements getxattr(2).
func (s *XattrSet) GetValue(name string) ([]byte, syscall.Errno) {
	value, exists := s.Values[name]
	return value, getFirstErrno(s.checkAccess(name, inode.PermissionRead), errnoUnless(exists, syscall.ENODATA))
}

// SetValue implements setxattr(2).
func (s *XattrSet) SetValue(name string, value []byte, flags uint32) syscall.Errno {
	former, exists := s.Values[name]
	usage := XattrUsage{Exists: exists, ValueSize: len(former)}
	for name, value := range s.Values {
		usage.ListSize += len(name) + 1
		usage.TotalSize += len(value)
	}
	operation := Operation{Mutation: &pb.Mutation{Name: []byte(name), Value: value, Flags: flags}, Rules: Rules{MaxXattrBytes: inode.MaxXattrBytes}}
	errno := getFirstErrno(s.checkAccess(name, inode.PermissionWrite), checkXattrValue(&operation, usage))
	if errno == 0 {
		s.Values[name] = bytes.Clone(value)
	}
	return errno
}

// RemoveValue implements removexattr(2).
func (s *XattrSet) RemoveValue(name string) syscall.Errno {
	_, exists := s.Values[name]
	errno := getFirstErrno(s.checkAccess(name, inode.PermissionWrite), errnoUnless(exists, syscall.ENODATA))
	if errno == 0 {
		delete(s.Values, name)
	}
	return errno
}

func (s *XattrSet) checkAccess(name string, required inode.Permission) syscall.Errno {
	return checkXattrAccess(&s.Attributes, s.Caller, []byte(name), required)
}
