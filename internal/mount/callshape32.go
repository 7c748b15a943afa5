package mount

import (
	"math"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

const i386Writev, i386Pread64, i386Pwritev = 146, 180, 334

// i386LargeFile is O_LARGEFILE, which the kernel sets for each open(2) of a 64-bit program.
const i386LargeFile = 0x8000

// i386Numbers maps system calls of i386 to those of amd64. It omits the calls with vectors, whose layout differs.
var i386Numbers = map[int]int{
	3: unix.SYS_READ, 4: unix.SYS_WRITE, i386Pread64: unix.SYS_PREAD64, 181: unix.SYS_PWRITE64,
	187: unix.SYS_SENDFILE, 239: unix.SYS_SENDFILE, 313: unix.SYS_SPLICE, 377: unix.SYS_COPY_FILE_RANGE,
	5: amd64Open, 8: amd64Creat, 295: unix.SYS_OPENAT, 437: unix.SYS_OPENAT2, 11: unix.SYS_EXECVE, 358: unix.SYS_EXECVEAT,
	106: amd64Stat, 195: amd64Stat, 107: amd64Lstat, 196: amd64Lstat, 108: unix.SYS_FSTAT, 197: unix.SYS_FSTAT,
	300: unix.SYS_NEWFSTATAT, 383: unix.SYS_STATX, 99: unix.SYS_STATFS, 268: unix.SYS_STATFS,
	33: amd64Access, 307: unix.SYS_FACCESSAT, 439: unix.SYS_FACCESSAT2, 12: unix.SYS_CHDIR, 133: unix.SYS_FCHDIR, 61: unix.SYS_CHROOT,
	15: amd64Chmod, 94: unix.SYS_FCHMOD, 306: unix.SYS_FCHMODAT, 452: unix.SYS_FCHMODAT2,
	182: amd64Chown, 212: amd64Chown, 16: amd64Lchown, 198: amd64Lchown, 95: unix.SYS_FCHOWN, 207: unix.SYS_FCHOWN, 298: unix.SYS_FCHOWNAT,
	30: amd64Utime, 271: amd64Utimes, 320: unix.SYS_UTIMENSAT, 412: unix.SYS_UTIMENSAT,
	92: unix.SYS_TRUNCATE, 193: unix.SYS_TRUNCATE, 93: unix.SYS_FTRUNCATE, 194: unix.SYS_FTRUNCATE, 55: unix.SYS_FCNTL, 221: unix.SYS_FCNTL,
	14: amd64Mknod, 297: unix.SYS_MKNODAT, 39: amd64Mkdir, 296: unix.SYS_MKDIRAT, 83: amd64Symlink, 304: unix.SYS_SYMLINKAT,
	9: amd64Link, 303: unix.SYS_LINKAT, 10: amd64Unlink, 40: amd64Rmdir, 301: unix.SYS_UNLINKAT,
	38: amd64Rename, 302: unix.SYS_RENAMEAT, 353: unix.SYS_RENAMEAT2, 85: amd64Readlink, 305: unix.SYS_READLINKAT,
	226: unix.SYS_SETXATTR, 227: unix.SYS_LSETXATTR, 229: unix.SYS_GETXATTR, 230: unix.SYS_LGETXATTR,
	232: unix.SYS_LISTXATTR, 233: unix.SYS_LLISTXATTR, 235: unix.SYS_REMOVEXATTR, 236: unix.SYS_LREMOVEXATTR,
	292: unix.SYS_INOTIFY_ADD_WATCH, 361: unix.SYS_BIND, 362: unix.SYS_CONNECT,
}

// is32Bit reports whether the call is that of a 32-bit program. A 64-bit one can have a coroutine's stack below 2^32, but not its first.
func (s *systemCall) is32Bit(threadID uint32) bool {
	const stackStartIndex = 25
	if s.isUnknown() || s.stackPointer > math.MaxUint32 {
		return false
	}
	fields := readStatFields(threadID)
	if len(fields) <= stackStartIndex {
		return true
	}
	_, err := strconv.ParseUint(fields[stackStartIndex], 10, 32)
	return err == nil
}

// convertFrom32Bit returns the native call for that of a 32-bit program, or an unknown one with a negative number.
func (s *systemCall) convertFrom32Bit() systemCall {
	number, found := i386Numbers[s.number]
	if !found || runtime.GOARCH != "amd64" {
		return systemCall{number: ^s.number, arguments: s.arguments}
	}
	native := systemCall{number: number, arguments: s.arguments, stackPointer: s.stackPointer}
	if s.number == i386Pread64 {
		native.arguments[3] |= s.arguments[4] << 32
	}
	native.kind = native.classify()
	return native
}
