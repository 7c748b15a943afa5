package treesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

// OpenLocal follows a symbolic link at path. Only the parent of path must exist.
func OpenLocal(path string) (*Location, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) && path != "" {
		parent, name := filepath.Split(strings.TrimRight(path, "/"))
		resolved, err = filepath.EvalSymlinks(cmp.Or(parent, "."))
		resolved = filepath.Join(resolved, name)
	}
	if err == nil && !filepath.IsAbs(resolved) {
		var workingDirectory string
		workingDirectory, err = unix.Getwd() // Unlike that of package os, it has no symbolic link.
		resolved = filepath.Join(workingDirectory, resolved)
	}
	if err != nil {
		return nil, treewalk.ReplacePath("open", path, err)
	}
	parent, name := filepath.Split(resolved)
	descriptor, err := unix.Open(parent, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, treewalk.ReplacePath("open", path, err)
	}
	l := &Location{root: &entry{parent: &localDirectory{descriptor, parent}, name: cmp.Or(name, ".")}, path: resolved}
	l.credentials = client.Credentials{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
	groups, _ := os.Getgroups() // Without them, fewer groups are kept.
	for _, group := range groups {
		l.credentials.Groups = append(l.credentials.Groups, uint32(group))
	}
	if err := l.root.parent.loadStatus(context.Background(), l.root); err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.Close()
		return nil, treewalk.ReplacePath("stat", path, err)
	}
	return l, nil
}

// localDirectory addresses its entries by a descriptor, so only the path of a hard link has a limit.
type localDirectory struct {
	descriptor int
	path       string
}

func (d *localDirectory) getPath(name string) string { return treewalk.JoinPath(d.path, name) }

func (d *localDirectory) close() { _ = unix.Close(d.descriptor) }

func (d *localDirectory) getFileSystemName(e *entry) string {
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(mounts)) {
		_, source, isRangefs := strings.Cut(line, " - fuse.rangefs ")
		if isRangefs && strings.Fields(line)[2] == fmt.Sprintf("%d:%d", unix.Major(e.Dev), unix.Minor(e.Dev)) {
			name, _, _ := strings.Cut(strings.Fields(source)[0], ":")
			return name
		}
	}
	return ""
}

var hasProc = sync.OnceValue(func() bool { return unix.Access("/proc/self/fd", unix.X_OK) == nil })

// getShortPath is for the calls on extended attributes, which take no directory before Linux 6.13.
func (d *localDirectory) getShortPath(name string) string {
	if hasProc() {
		return fmt.Sprintf("/proc/self/fd/%d/%s", d.descriptor, name)
	}
	return d.getPath(name)
}

func (d *localDirectory) openName(name string, flags int, mode uint32) (*os.File, error) {
	descriptor, err := unix.Openat(d.descriptor, name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, mode)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

func (d *localDirectory) listEntries(context.Context) iter.Seq2[*entry, error] {
	return func(yield func(*entry, error) bool) {
		var names []string
		file, err := d.openName(".", unix.O_DIRECTORY, 0)
		if err == nil {
			names, err = file.Readdirnames(0)
			file.Close()
		}
		if err != nil {
			yield(nil, err)
			return
		}
		slices.Sort(names)
		for _, name := range names {
			if !yield(&entry{parent: d, name: name}, nil) {
				return
			}
		}
	}
}

func (d *localDirectory) loadStatus(_ context.Context, e *entry) error {
	err := unix.Fstatat(d.descriptor, e.name, &e.Stat_t, unix.AT_SYMLINK_NOFOLLOW)
	e.linkCount = uint64(e.Nlink) //nolint:unconvert // Nlink has 32 bits on arm64.
	return err
}

func (d *localDirectory) openDirectory(_ context.Context, e *entry) (directory, error) {
	descriptor, err := unix.Openat(d.descriptor, e.name, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	return &localDirectory{descriptor, d.getPath(e.name)}, err
}

func (d *localDirectory) openFile(_ context.Context, e *entry) (readableFile, error) {
	// A FIFO that has replaced the file must not block the open.
	file, err := d.openName(e.name, unix.O_NONBLOCK|unix.O_NOATIME, 0)
	if errors.Is(err, unix.EPERM) {
		file, err = d.openName(e.name, unix.O_NONBLOCK, 0)
	}
	return wrapLocalFile(e, file, err)
}

func (d *localDirectory) createFile(_ context.Context, e *entry) (writableFile, error) {
	file, err := d.openName(e.name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, e.Mode&^unix.S_IFMT)
	return wrapLocalFile(e, file, err)
}

func (d *localDirectory) hasContents(context.Context, *entry) (bool, error) { return true, nil }

func (d *localDirectory) readLink(_ context.Context, e *entry) (string, error) {
	var target [unix.PathMax]byte
	length, err := unix.Readlinkat(d.descriptor, e.name, target[:])
	return string(target[:max(length, 0)]), err
}

// readValue calls read, which is getxattr(2) or listxattr(2), with a buffer that suffices.
func readValue(read func(buffer []byte) (int, error)) ([]byte, error) {
	const usualSize, maxSize = 256, 64 << 10
	buffer := make([]byte, usualSize)
	size, err := read(buffer)
	if errors.Is(err, unix.ERANGE) {
		buffer = make([]byte, maxSize)
		size, err = read(buffer)
	}
	return buffer[:max(size, 0)], err
}

func (d *localDirectory) readXattrs(_ context.Context, e *entry) (map[string][]byte, error) {
	path, values := d.getShortPath(e.name), map[string][]byte{}
	names, err := readValue(func(buffer []byte) (int, error) { return unix.Llistxattr(path, buffer) })
	if errors.Is(err, unix.EOPNOTSUPP) {
		return values, nil
	}
	for name := range strings.SplitSeq(string(names), "\x00") {
		if err == nil && name != "" {
			values[name], err = readValue(func(buffer []byte) (int, error) { return unix.Lgetxattr(path, name, buffer) })
		}
	}
	return values, err
}

func (d *localDirectory) createNode(ctx context.Context, e *entry, linkTarget string) (err error) {
	switch e.getType() {
	case unix.S_IFDIR:
		err = unix.Mkdirat(d.descriptor, e.name, e.Mode&^unix.S_IFMT)
	case unix.S_IFLNK:
		err = unix.Symlinkat(linkTarget, d.descriptor, e.name)
	default:
		err = unix.Mknodat(d.descriptor, e.name, e.Mode, int(e.Rdev))
	}
	if err != nil {
		return err
	}
	return d.loadStatus(ctx, e)
}

func (d *localDirectory) createLink(_ context.Context, name string, existing *entry) error {
	return unix.Linkat(unix.AT_FDCWD, existing.getPath(), d.descriptor, name, 0)
}

func (d *localDirectory) setAttributes(_ context.Context, e *entry, change client.AttributeChange) (err error) {
	uid, gid := -1, -1
	if change.Fields&client.FieldUID != 0 {
		uid = int(change.UID)
	}
	if change.Fields&client.FieldGID != 0 {
		gid = int(change.GID)
	}
	if uid != -1 || gid != -1 {
		err = unix.Fchownat(d.descriptor, e.name, uid, gid, unix.AT_SYMLINK_NOFOLLOW)
	}
	if err == nil && change.Fields&client.FieldMode != 0 {
		err = d.setMode(e, change.Mode)
	}
	if err == nil && change.Fields&client.FieldModifyTime != 0 {
		times := []unix.Timespec{toTimespec(change.AccessTime), toTimespec(change.ModifyTime)}
		err = unix.UtimesNanoAt(d.descriptor, e.name, times, unix.AT_SYMLINK_NOFOLLOW)
	}
	return err
}

// setMode follows a symbolic link that has replaced e only before Linux 6.6, which has no call that does not.
func (d *localDirectory) setMode(e *entry, mode uint32) error {
	err := unix.Fchmodat(d.descriptor, e.name, mode, unix.AT_SYMLINK_NOFOLLOW)
	var status unix.Stat_t
	if errors.Is(err, unix.EOPNOTSUPP) && unix.Fstatat(d.descriptor, e.name, &status, unix.AT_SYMLINK_NOFOLLOW) == nil && status.Mode&unix.S_IFMT != unix.S_IFLNK {
		return unix.Fchmodat(d.descriptor, e.name, mode, 0)
	}
	return err
}

func (d *localDirectory) setXattr(_ context.Context, e *entry, name string, value []byte) error {
	if value == nil {
		return unix.Lremovexattr(d.getShortPath(e.name), name)
	}
	return unix.Lsetxattr(d.getShortPath(e.name), name, value, 0)
}

func (d *localDirectory) renameEntry(_ context.Context, name, newName string) error {
	return unix.Renameat(d.descriptor, name, d.descriptor, newName)
}

func (d *localDirectory) removeEntry(_ context.Context, e *entry) error {
	if e.isDirectory() {
		return unix.Unlinkat(d.descriptor, e.name, unix.AT_REMOVEDIR)
	}
	return unix.Unlinkat(d.descriptor, e.name, 0)
}

// localFile has the status of its open.
type localFile struct {
	file   *os.File
	status unix.Stat_t
}

// wrapLocalFile takes the results of an open, and loads the status of e.
func wrapLocalFile(e *entry, file *os.File, err error) (*localFile, error) {
	if err != nil {
		return nil, err
	}
	if err = unix.Fstat(int(file.Fd()), &e.Stat_t); err != nil || e.getType() != unix.S_IFREG {
		file.Close()
		return nil, cmp.Or(err, errChanged)
	}
	return &localFile{file, e.Stat_t}, nil
}

func (f *localFile) ReadAt(_ context.Context, buffer []byte, offset int64) (int, error) {
	return f.file.ReadAt(buffer, offset)
}

func (f *localFile) SeekData(_ context.Context, offset int64) (int64, error) {
	return f.file.Seek(offset, unix.SEEK_DATA)
}

func (f *localFile) SeekHole(_ context.Context, offset int64) (int64, error) {
	return f.file.Seek(offset, unix.SEEK_HOLE)
}

func (f *localFile) WriteAt(_ context.Context, data []byte, offset int64) error {
	_, err := f.file.WriteAt(data, offset)
	return err
}

func (f *localFile) Release() { f.file.Close() }

func (f *localFile) hasHoles() bool { return f.status.Blocks*512 < f.status.Size }

func (f *localFile) isUnchanged(context.Context) (bool, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(f.file.Fd()), &status)
	return status.Size == f.status.Size && status.Mtim == f.status.Mtim, err
}

func (f *localFile) finish(_ context.Context, size int64) error {
	return cmp.Or(f.file.Truncate(size), f.file.Sync())
}
