package memorydisk

import (
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
)

func splitPath(path string) []string {
	return strings.FieldsFunc(filepath.Clean("/"+path), func(r rune) bool { return r == '/' })
}

// findLink returns the directory entry of path, whose target is nil if only the parent exists.
func (d *Disk) findLink(path string) (link, error) {
	result := link{target: d.root}
	for _, name := range splitPath(path) {
		if result.target == nil {
			return link{}, syscall.ENOENT
		}
		if result.target.entries == nil {
			return link{}, syscall.ENOTDIR
		}
		result = link{directory: result.target, name: name, target: result.target.entries[name]}
	}
	return result, nil
}

func (d *Disk) findInode(path string) (*inode, error) {
	entry, err := d.findLink(path)
	if err == nil && entry.target == nil {
		err = syscall.ENOENT
	}
	return entry.target, err
}

func (d *Disk) changeDirectories(change ...link) {
	for _, link := range change {
		link.applyTo(link.directory.entries)
	}
	d.unsynced = append(d.unsynced, change)
}

// Create implements disk.FileSystem.
func (d *Disk) Create(path string) (disk.File, error) {
	result := &file{disk: d, path: path, inode: &inode{}}
	err := d.perform(OperationCreate, path, func() error {
		entry, err := d.findLink(path)
		if err != nil {
			return err
		}
		if entry.target != nil && entry.target.entries != nil {
			return syscall.EISDIR
		}
		d.changeDirectories(link{entry.directory, entry.name, result.inode})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

// Open implements disk.FileSystem. The file also accepts writes, which lets a test damage it.
func (d *Disk) Open(path string) (disk.File, error) {
	result := &file{disk: d, path: path}
	err := d.perform(OperationOpen, path, func() (err error) {
		result.inode, err = d.findInode(path)
		return err
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

// OpenLog implements disk.FileSystem.
func (d *Disk) OpenLog(path string) (disk.LogFile, error) {
	opened, err := d.Open(path)
	if err != nil {
		return nil, err
	}
	return opened.(*file), nil
}

// Rename implements disk.FileSystem.
func (d *Disk) Rename(oldPath, newPath string) error {
	return d.perform(OperationRename, oldPath, func() error {
		source, err := d.findLink(oldPath)
		if err != nil {
			return err
		}
		destination, err := d.findLink(newPath)
		switch {
		case err != nil:
			return err
		case source.target == nil:
			return syscall.ENOENT
		case destination.target != nil && destination.target.entries != nil:
			return syscall.EEXIST
		}
		d.changeDirectories(link{source.directory, source.name, nil}, link{destination.directory, destination.name, source.target})
		return nil
	})
}

// RemoveAll implements disk.FileSystem.
func (d *Disk) RemoveAll(path string) error {
	return d.perform(OperationRemove, path, func() error {
		if entry, err := d.findLink(path); err == nil && entry.target != nil && entry.directory != nil {
			d.changeDirectories(link{entry.directory, entry.name, nil})
		}
		return nil
	})
}

// MakeDirectory implements disk.FileSystem.
func (d *Disk) MakeDirectory(path string) error {
	return d.perform(OperationMakeDirectory, path, func() error {
		directory := d.root
		for _, name := range splitPath(path) {
			if directory.entries[name] == nil {
				d.changeDirectories(link{directory, name, newDirectory()})
				d.syncDirectoryLocked(directory)
			}
			if directory = directory.entries[name]; directory.entries == nil {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// SyncDirectory implements disk.FileSystem.
func (d *Disk) SyncDirectory(path string) error {
	return d.perform(OperationSyncDirectory, path, func() error {
		directory, err := d.findInode(path)
		if err == nil {
			d.syncDirectoryLocked(directory)
		}
		return err
	})
}

func (d *Disk) syncDirectoryLocked(directory *inode) {
	var remaining []directoryChange
	for _, change := range d.unsynced {
		if slices.ContainsFunc(change, func(l link) bool { return l.directory == directory }) {
			change.persist()
		} else {
			remaining = append(remaining, change)
		}
	}
	d.unsynced = remaining
}

// List implements disk.FileSystem.
func (d *Disk) List(path string) (names []string, err error) {
	err = d.perform(OperationList, path, func() error {
		directory, err := d.findInode(path)
		if err == nil {
			names = slices.Sorted(maps.Keys(directory.entries))
		}
		return err
	})
	return names, err
}

type lock struct {
	disk      *Disk
	directory *inode
}

// Lock implements disk.FileSystem.
func (d *Disk) Lock(path string) (io.Closer, error) {
	result := &lock{disk: d}
	err := d.perform(OperationOpen, path, func() (err error) {
		if result.directory, err = d.findInode(path); err != nil {
			return err
		}
		if d.locks[result.directory] {
			return disk.ErrLocked
		}
		d.locks[result.directory] = true
		return nil
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

func (l *lock) Close() error {
	l.disk.mutex.Lock()
	defer l.disk.mutex.Unlock()
	delete(l.disk.locks, l.directory)
	return nil
}

type file struct {
	disk     *Disk
	path     string
	inode    *inode
	isClosed bool
}

func (f *file) perform(operation Operation, action func() error) error {
	return f.disk.perform(operation, f.path, func() error {
		if f.isClosed {
			return syscall.EBADF
		}
		return action()
	})
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.perform(OperationRead, func() error {
		count = copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):])
		return nil
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.perform(OperationWrite, func() error {
		growth := offset + int64(len(data)-len(f.inode.data))
		if capacity := f.disk.capacity; capacity > 0 && growth > 0 && f.disk.root.getTotalSize()+growth > capacity {
			return syscall.ENOSPC
		}
		f.inode.write(data, int(offset))
		count = len(data)
		return nil
	})
	return count, err
}

func (f *file) Sync() error {
	return f.perform(OperationSync, func() error {
		f.inode.sync()
		f.disk.syncCount++
		return nil
	})
}

func (f *file) WriteDurably(data []byte, offset int64) error {
	if len(data)%disk.BlockSize != 0 || offset%disk.BlockSize != 0 {
		return syscall.EINVAL
	}
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}

func (f *file) Size() (size int64, err error) {
	err = f.perform(OperationRead, func() error {
		size = int64(len(f.inode.data))
		return nil
	})
	return size, err
}

func (f *file) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.isClosed = true
	return nil
}
