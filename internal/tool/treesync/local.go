package treesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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
	directory := &localDirectory{descriptor, parent, new(localTree)}
	l := &Location{root: &entry{parent: directory, name: cmp.Or(name, ".")}, local: directory.tree}
	l.credentials = client.Credentials{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
	groups, _ := os.Getgroups() // Without them, fewer groups are kept.
	for _, group := range groups {
		l.credentials.Groups = append(l.credentials.Groups, uint32(group))
	}
	if err = directory.loadStatus(context.Background(), l.root); err == nil || errors.Is(err, fs.ErrNotExist) {
		l.lineage, err = directory.listLineage(l.root)
	}
	if err != nil {
		l.Close()
		return nil, treewalk.ReplacePath("stat", path, err)
	}
	return l, nil
}

// localDirectory addresses its entries by a descriptor, so only the path of a hard link has a limit.
type localDirectory struct {
	descriptor int
	path       string
	tree       *localTree
}

func (d *localDirectory) getPath(name string) string { return treewalk.JoinPath(d.path, name) }

func (d *localDirectory) close() { _ = unix.Close(d.descriptor) }

var hasProc = sync.OnceValue(func() bool { return unix.Access("/proc/self/fd", unix.X_OK) == nil })

// getShortPath is for the calls on extended attributes, which take no directory before Linux 6.13.
func (d *localDirectory) getShortPath(name string) string {
	if filepath.IsAbs(name) {
		return name
	} else if hasProc() {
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
	var status unix.Statx_t
	if err := unix.Statx(d.descriptor, e.name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status); err != nil {
		return err
	}
	convertTime := func(instant unix.StatxTimestamp) unix.Timespec {
		return unix.Timespec{Sec: instant.Sec, Nsec: int64(instant.Nsec)}
	}
	e.Stat_t = unix.Stat_t{
		Dev: unix.Mkdev(status.Dev_major, status.Dev_minor), Ino: status.Ino, Mode: uint32(status.Mode), Uid: status.Uid, Gid: status.Gid,
		Rdev: unix.Mkdev(status.Rdev_major, status.Rdev_minor), Size: int64(status.Size),
		Atim: convertTime(status.Atime), Mtim: convertTime(status.Mtime), Ctim: convertTime(status.Ctime),
	}
	e.linkCount, e.birthTime, e.isMountPoint = uint64(status.Nlink), status.Btime, status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
	return nil
}

func (d *localDirectory) openDirectory(_ context.Context, e *entry) (directory, error) {
	descriptor, err := unix.Openat(d.descriptor, e.name, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	opened := &localDirectory{descriptor, d.getPath(e.name), d.tree}
	var status unix.Stat_t
	if err = unix.Fstat(descriptor, &status); err == nil && (inodeKey{status.Dev, status.Ino}) != e.getKey() {
		err = errChanged
	}
	if err == nil {
		err = d.tree.recordDevice(opened, ".", e.Dev)
	}
	if err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

func (d *localDirectory) openFile(_ context.Context, e *entry) (readableFile, error) {
	// A FIFO that has replaced the file must not block the open.
	file, err := d.openName(e.name, unix.O_NONBLOCK|unix.O_NOATIME, 0)
	if errors.Is(err, unix.EPERM) {
		file, err = d.openName(e.name, unix.O_NONBLOCK, 0)
	}
	key := e.getKey()
	opened, err := wrapLocalFile(e, file, err)
	if err == nil && e.getKey() != key {
		opened.Release()
		return nil, errChanged
	}
	return opened, err
}

func (d *localDirectory) createFile(_ context.Context, e *entry) (writableFile, error) {
	file, err := d.openName(e.name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, e.Mode&^unix.S_IFMT)
	created, err := wrapLocalFile(e, file, err)
	if err != nil {
		return nil, err
	}
	if err := d.tree.recordDevice(d, e.name, e.Dev); err != nil {
		created.Release()
		return nil, err
	}
	return created, nil
}

// hasContents reads one byte of a file in a mount, which gives EIO without them.
func (d *localDirectory) hasContents(_ context.Context, e *entry) (bool, error) {
	if found, err := d.getVolume(e); err != nil || found.name == "" || e.Size == 0 {
		return true, err
	}
	file, err := d.openName(e.name, unix.O_NONBLOCK, 0)
	if err == nil {
		_, err = file.Read(make([]byte, 1))
		file.Close()
	}
	if errors.Is(err, unix.EIO) || errors.Is(err, io.EOF) {
		return false, nil
	}
	return true, err
}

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

func (d *localDirectory) readXattrs(ctx context.Context, e *entry) (map[string][]byte, error) {
	path, values := d.getShortPath(e.name), map[string][]byte{}
	names, err := readValue(func(buffer []byte) (int, error) { return unix.Llistxattr(path, buffer) })
	if errors.Is(err, unix.EOPNOTSUPP) {
		err = nil
	}
	for name := range strings.SplitSeq(string(names), "\x00") {
		if err == nil && name != "" {
			values[name], err = readValue(func(buffer []byte) (int, error) { return unix.Lgetxattr(path, name, buffer) })
		}
	}
	return values, cmp.Or(err, reloadStatus(ctx, new(*e)))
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

func (f *localFile) changesUnnoticed() bool { return false }

func (f *localFile) isUnchanged(context.Context) (bool, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(f.file.Fd()), &status)
	return status.Size == f.status.Size && status.Mtim == f.status.Mtim, err
}

func (f *localFile) finish(_ context.Context, size int64) error {
	return cmp.Or(f.file.Truncate(size), f.file.Sync())
}
