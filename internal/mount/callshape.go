package mount

import (
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// callKind groups the system calls that the kernel's requests do not tell apart.
type callKind uint8

const (
	callOther callKind = iota
	// callWalk resolves a path, returns no attributes, and has none of the following kinds.
	callWalk
	// callCreate adds a name other than by open(2) and link(2).
	callCreate
	callLink
	callUnlink
	callRename
	// callStat sends GETATTR after its last lookup.
	callStat
)

// The system calls of amd64 that newer architectures do not have.
const (
	amd64Open, amd64Rename, amd64Mkdir, amd64Creat, amd64Link    = 2, 82, 83, 85, 86
	amd64Unlink, amd64Symlink, amd64Readlink, amd64Mknod         = 87, 88, 89, 133
	amd64Access, amd64Rmdir, amd64Chmod, amd64Chown, amd64Lchown = 21, 84, 90, 92, 94
	amd64Stat, amd64Lstat, amd64Utime, amd64Utimes               = 4, 6, 132, 235
)

// callShape describes a system call that resolves paths.
type callShape struct {
	kind callKind
	// pathIndexes are the arguments that are paths. With hasDescriptors, a directory precedes each.
	pathIndexes    []int
	hasDescriptors bool
	// checksResult is set if a GETATTR follows the lookup of the last name, unless the flags of the call prevent that.
	checksResult bool
}

var callShapes = func() map[int]callShape {
	shapes := map[int]callShape{unix.SYS_FCHDIR: {kind: callWalk}, unix.SYS_CONNECT: {kind: callWalk}, unix.SYS_BIND: {kind: callCreate}}
	add := func(shape callShape, numbers ...int) {
		for _, number := range numbers {
			shapes[number] = shape
		}
	}
	add(callShape{callStat, []int{1}, true, true}, unix.SYS_NEWFSTATAT, unix.SYS_STATX)
	add(callShape{callWalk, []int{1}, true, true}, unix.SYS_OPENAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_EXECVEAT)
	add(callShape{callWalk, []int{1}, true, false},
		unix.SYS_OPENAT2, unix.SYS_READLINKAT, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT)
	add(callShape{callWalk, []int{0}, false, true}, unix.SYS_CHDIR, unix.SYS_CHROOT, unix.SYS_EXECVE, unix.SYS_TRUNCATE)
	add(callShape{callWalk, []int{0}, false, false}, unix.SYS_STATFS, unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_SETXATTR, unix.SYS_LSETXATTR,
		unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR)
	add(callShape{callWalk, []int{1}, false, true}, unix.SYS_INOTIFY_ADD_WATCH)
	add(callShape{callCreate, []int{1}, true, false}, unix.SYS_MKDIRAT, unix.SYS_MKNODAT)
	add(callShape{callCreate, []int{2}, true, false}, unix.SYS_SYMLINKAT)
	add(callShape{callUnlink, []int{1}, true, false}, unix.SYS_UNLINKAT)
	add(callShape{callLink, []int{1, 3}, true, false}, unix.SYS_LINKAT)
	add(callShape{callRename, []int{1, 3}, true, false}, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2)
	if runtime.GOARCH == "amd64" {
		add(callShape{callStat, []int{0}, false, true}, amd64Stat, amd64Lstat)
		add(callShape{callWalk, []int{0}, false, true}, amd64Open, amd64Creat, amd64Access)
		add(callShape{callWalk, []int{0}, false, false}, amd64Readlink, amd64Chmod, amd64Chown, amd64Lchown, amd64Utime, amd64Utimes)
		add(callShape{callCreate, []int{0}, false, false}, amd64Mkdir, amd64Mknod)
		add(callShape{callCreate, []int{1}, false, false}, amd64Symlink)
		add(callShape{callUnlink, []int{0}, false, false}, amd64Unlink, amd64Rmdir)
		add(callShape{callLink, []int{0, 1}, false, false}, amd64Link)
		add(callShape{callRename, []int{0, 1}, false, false}, amd64Rename)
	}
	return shapes
}()

func (s *systemCall) classify() callKind {
	if s.number == unix.SYS_STATX && (s.arguments[2]&unix.AT_STATX_DONT_SYNC != 0 || s.arguments[3]&unix.STATX_BASIC_STATS == 0) {
		return callOther
	}
	return callShapes[s.number].kind
}

// isOneOf reports whether the call is number, or on amd64 one of amd64Numbers.
func (s *systemCall) isOneOf(number int, amd64Numbers ...int) bool {
	return s.number == number || runtime.GOARCH == "amd64" && slices.Contains(amd64Numbers, s.number)
}

func (s *systemCall) isChown() bool {
	return s.number == unix.SYS_FCHOWN || s.isOneOf(unix.SYS_FCHOWNAT, amd64Chown, amd64Lchown)
}

func (s *systemCall) isReadlink() bool { return s.isOneOf(unix.SYS_READLINKAT, amd64Readlink) }

// getOpenFlags returns zero for any call but open(2), openat(2) and creat(2).
func (s *systemCall) getOpenFlags() uint64 {
	switch {
	case s.isOneOf(unix.SYS_OPENAT, amd64Open):
		return s.arguments[callShapes[s.number].pathIndexes[0]+1]
	case s.isOneOf(unix.SYS_OPENAT, amd64Creat):
		return unix.O_CREAT
	}
	return 0
}

// getTestedPermission returns the rights that a call tests with no request other than GETATTR, or zero.
func (s *systemCall) getTestedPermission() inode.Permission {
	switch {
	case s.number == unix.SYS_FACCESSAT2 || s.isOneOf(unix.SYS_FACCESSAT, amd64Access):
		return inode.Permission(s.arguments[callShapes[s.number].pathIndexes[0]+1] & (unix.R_OK | unix.W_OK | unix.X_OK))
	case s.number == unix.SYS_CHDIR || s.number == unix.SYS_FCHDIR:
		return inode.PermissionExecute
	}
	return 0
}

func (s *systemCall) getRenameFlags() uint64 {
	if s.number == unix.SYS_RENAMEAT2 {
		return s.arguments[4]
	}
	return 0
}

// checksResult reports whether a GETATTR follows the lookup of the last name, if that exists.
func (s *systemCall) checksResult() bool {
	const exclusiveFlags = unix.O_CREAT | unix.O_EXCL
	flags := s.getOpenFlags()
	return s.kind != callOther && callShapes[s.number].checksResult && flags&unix.O_PATH == 0 && flags&exclusiveFlags != exclusiveFlags
}

// mayKeepReference reports whether the call can give the program a descriptor of a directory without a GETATTR of that.
func (s *systemCall) mayKeepReference() bool {
	return s.getOpenFlags()&unix.O_PATH != 0 || s.number == unix.SYS_OPENAT2
}

// hasCertainWalk reports whether the kernel resolves the paths of the call as they are written, and no other.
func (s *systemCall) hasCertainWalk() bool {
	return s.number != unix.SYS_OPENAT2 && s.number != unix.SYS_EXECVE && s.number != unix.SYS_EXECVEAT
}

func (s *systemCall) changesName() bool {
	return s.kind != callStat && s.kind != callWalk || s.getOpenFlags()&unix.O_CREAT != 0
}

func (s *systemCall) readPaths(threadID uint32) (paths []pathArgument) {
	shape := callShapes[s.number]
	for _, index := range shape.pathIndexes {
		descriptor := int32(unix.AT_FDCWD)
		if shape.hasDescriptors {
			descriptor = int32(s.arguments[index-1])
		}
		paths = append(paths, pathArgument{descriptor, readPath(threadID, s.arguments[index])})
	}
	return paths
}

// readRename returns nil unless the system call is a rename.
func (s *systemCall) readRename(threadID uint32) *renameCall {
	if s.kind != callRename {
		return nil
	}
	paths := s.readPaths(threadID)
	parseOperand := func(argument pathArgument) walkPath {
		parsed := parseWalkPath(threadID, argument.descriptor, argument.text)
		if strings.HasSuffix(strings.TrimRight(argument.text, "/"), "/.") {
			parsed.name = "." // The kernel refuses the call without a lookup of either operand.
		}
		return parsed
	}
	return &renameCall{source: parseOperand(paths[0]), target: parseOperand(paths[1]), flags: s.getRenameFlags()}
}
