package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// MountTarget executes operations as system calls on a mounted file system. It needs root, a umask of at
// most 022, and Config.SystemCallsOnly.
type MountTarget struct {
	// Directory is the mount point.
	Directory string
}

// Execute implements [Target].
func (t MountTarget) Execute(_ context.Context, inputs []Input) (outputs []Output) {
	for _, input := range inputs {
		output := completeOutput(t.executeSystemCall(&input))
		switch output.Errno {
		case syscall.ETIMEDOUT:
			output.Outcome, output.Errno = OutcomeUnavailable, 0
		case syscall.EIO, syscall.EINTR, syscall.ENOTCONN:
			if output.Outcome, output.Errno = OutcomeUnavailable, 0; input.Kind.IsMutation() {
				output.Outcome = OutcomeUnknown
			}
		}
		outputs = append(outputs, output)
	}
	return outputs
}

func (t MountTarget) executeSystemCall(input *Input) (output Output, err error) {
	if input.Base != 0 || input.Destination.Base != 0 || input.IsUnprivileged {
		return output, errors.New("a mount needs Config.SystemCallsOnly")
	}
	path, destination := t.Directory+input.Path, t.Directory+input.Destination.Path
	readValue := func(read func(buffer []byte) (int, error)) (Output, error) {
		buffer := make([]byte, 256)
		length, err := read(buffer)
		return Output{Value: strings.TrimSuffix(string(buffer[:max(length, 0)]), "\x00")}, err
	}
	switch input.Kind {
	case KindCreate:
		return output, unix.Mknod(path, unix.S_IFREG|uint32(input.Number), 0)
	case KindMkdir:
		return output, unix.Mkdir(path, uint32(input.Number))
	case KindSymlink:
		return output, unix.Symlink(input.Value, path)
	case KindLink:
		return output, unix.Link(path, destination)
	case KindUnlink:
		return output, unix.Unlink(path)
	case KindRmdir:
		return output, unix.Rmdir(path)
	case KindRename:
		flags := map[Flag]uint{FlagExclusive: unix.RENAME_NOREPLACE, FlagExisting: unix.RENAME_EXCHANGE}[input.Flag]
		return output, unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, destination, flags)
	case KindChmod:
		return output, unix.Chmod(path, uint32(input.Number))
	case KindChown:
		return output, unix.Chown(path, int(input.Number), -1)
	case KindTruncate:
		return output, unix.Truncate(path, int64(input.Number))
	case KindSetXattr:
		return output, unix.Setxattr(path, XattrName, []byte(input.Value), int(getXattrFlags(input.Flag)))
	case KindRemoveXattr:
		return output, unix.Removexattr(path, XattrName)
	case KindLookup:
		output, err = statPath(path, unix.AT_SYMLINK_NOFOLLOW)
		return Output{Inode: output.Inode}, err
	case KindLstat:
		return statPath(path, unix.AT_SYMLINK_NOFOLLOW)
	case KindStat:
		return statPath(path, 0)
	case KindReadlink:
		return readValue(func(buffer []byte) (int, error) { return unix.Readlink(path, buffer) })
	case KindGetXattr:
		return readValue(func(buffer []byte) (int, error) { return unix.Getxattr(path, XattrName, buffer) })
	case KindListXattrs:
		return readValue(func(buffer []byte) (int, error) { return unix.Listxattr(path, buffer) })
	case KindList:
		return listPath(path)
	}
	return output, fmt.Errorf("kind %q is not a system call", input.Kind)
}

func statPath(path string, flags int) (Output, error) {
	var status unix.Stat_t
	err := unix.Fstatat(unix.AT_FDCWD, path, &status, flags)
	attributes := Attributes{Mode: status.Mode, UID: status.Uid, LinkCount: uint32(status.Nlink), Size: uint64(status.Size)}
	return Output{Inode: status.Ino, Attributes: attributes}, err
}

// listPath decodes struct linux_dirent64 itself, since package os does not expose d_ino.
func listPath(path string) (output Output, err error) {
	const lengthOffset, typeOffset, nameOffset, typeShift = 16, 18, 19, 12
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return output, err
	}
	defer unix.Close(descriptor)
	buffer := make([]byte, 4096)
	for {
		length, err := unix.Getdents(descriptor, buffer)
		if length <= 0 {
			slices.SortFunc(output.Entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
			return output, err
		}
		for record := buffer[:length]; len(record) > 0; record = record[binary.NativeEndian.Uint16(record[lengthOffset:]):] {
			if name, _, _ := bytes.Cut(record[nameOffset:], []byte{0}); string(name) != "." && string(name) != ".." {
				output.Entries = append(output.Entries, Entry{Name: string(name), Inode: binary.NativeEndian.Uint64(record), Type: uint32(record[typeOffset]) << typeShift})
			}
		}
	}
}
