package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// Only the user of the process may reach contents without the file system's permission checks.
	directoryMode = 0o700
	fileMode      = 0o600
	// maxPartsPerWrite is IOV_MAX.
	maxPartsPerWrite = 1024
	listingPageSize  = 1024
	// temporaryMask has bits of an id that are random, and mean nothing.
	temporaryMask = 0xffff << 16
)

// ErrNoRoot means that the root of a [Directory], or an export below it, is absent, as when it is not mounted. It does not match
// fs.ErrNotExist, since it says nothing about an object.
var ErrNoRoot = errors.New("the directory of the store is absent")

// Directory is a [Store] whose objects are files below a directory. It never creates that root, and never removes a
// subdirectory, so other machines can cache those. A subdirectory may be a mount point or a symbolic link.
//
// On NFS the export must have the option sync, since the fsync of a directory sends no request.
type Directory struct {
	root string
	// durableDirectories has the keys of the subdirectories whose names this process has synced. Another process may have
	// created one without syncing it yet.
	durableDirectories sync.Map
	// markerKeys maps each objects/XX that this process has used to the key of its marker.
	markerKeys  sync.Map
	descriptors descriptorCache
	syncFile    func(*os.File) error
}

// OpenDirectory returns the store in root, which must exist. The caller must call Close.
func OpenDirectory(root string) (*Directory, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(root + "/."); err != nil {
		return nil, err
	}
	return &Directory{root: root, syncFile: (*os.File).Sync}, nil
}

// Close closes the cached descriptors.
func (d *Directory) Close() error {
	d.descriptors.evictAll()
	return nil
}

func (d *Directory) getPath(key string) string { return d.root + "/" + key }

func checkKey(ctx context.Context, key string) error {
	if !fs.ValidPath(key) || key == "." {
		return fmt.Errorf("object key %q is not a relative path: %w", key, syscall.EINVAL)
	}
	return ctx.Err()
}

// checkAbsence returns err, unless that reports an absent key because the root or its export is absent.
func (d *Directory) checkAbsence(key string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		if _, rootError := os.Stat(d.root); rootError != nil {
			return fmt.Errorf("%w: %s", ErrNoRoot, rootError.Error())
		}
		return cmp.Or(d.checkExport(key), err)
	}
	return err
}

// openFile is os.OpenFile without its five system calls that try to poll the file.
func openFile(name string, flags int) (*os.File, error) {
	for {
		descriptor, err := unix.Open(name, flags|unix.O_CLOEXEC, fileMode)
		if err == nil {
			return os.NewFile(uintptr(descriptor), name), nil
		}
		if !errors.Is(err, syscall.EINTR) {
			return nil, &fs.PathError{Op: "open", Path: name, Err: err}
		}
	}
}

// PutObject implements [Store].
func (d *Directory) PutObject(ctx context.Context, key string, parts ...[]byte) error {
	if err := checkKey(ctx, key); err != nil {
		return err
	}
	exportKey := findExportKey(key)
	if exportKey == "" {
		return d.createObject(key, parts)
	}
	markerKey, err := d.prepareExport(exportKey)
	if err != nil {
		return d.checkAbsence(key, err)
	}
	if err := d.createObject(key, parts); err != nil {
		return err
	}
	if isMarked, err := d.hasKey(markerKey); !isMarked {
		return cmp.Or(err, fmt.Errorf("%w: %s was unmounted during a write", ErrNoRoot, d.getPath(exportKey)))
	}
	return nil
}

func (d *Directory) createObject(key string, parts [][]byte) error {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	name, finalName := d.getPath(getTemporaryKey(key)), d.getPath(key)
	file, err := openFile(name, flags)
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.createDirectories(path.Dir(key)); err == nil {
			file, err = openFile(name, flags)
		}
	}
	if err != nil {
		return d.checkAbsence(key, err)
	}
	// The rename precedes the sync, so that one commit of a local journal covers both.
	if err = writeParts(file, parts); err == nil && name != finalName {
		if err = publishFile(file, finalName); err == nil {
			name = finalName
		}
	}
	if err == nil {
		err = d.syncFile(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		_ = os.Remove(name) // A sweep deletes what remains.
		return err
	}
	return d.syncName(key)
}

// getTemporaryKey returns the name under which key is written, so that no copy of the directory has a part of an object under
// its final name. It is the key of another object, which nothing references, so a sweep finds what a crash has left.
func getTemporaryKey(key string) string {
	if number, id, isObject := ParseKey(key); isObject && id != temporaryMask {
		return FormatKey(number, id^temporaryMask)
	}
	return key
}

// publishFile renames file once other machines can read its bytes.
func publishFile(file *os.File, name string) error {
	err := FlushWrites(file)
	if err == nil {
		err = unix.Renameat2(unix.AT_FDCWD, file.Name(), unix.AT_FDCWD, name, unix.RENAME_NOREPLACE)
	}
	if errors.Is(err, syscall.EINVAL) { // NFS lacks that flag. No other writer draws the same id at the same time.
		if _, err = os.Lstat(name); err == nil {
			err = syscall.EEXIST
		} else if errors.Is(err, fs.ErrNotExist) {
			err = unix.Rename(file.Name(), name)
		}
	}
	if err != nil {
		return &fs.PathError{Op: "create", Path: name, Err: err}
	}
	return nil
}

// FlushWrites makes the writes to file visible to other machines. Close-to-open storage does that in each close(2).
func FlushWrites(file *os.File) error {
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(duplicate)
}

func writeParts(file *os.File, parts [][]byte) error {
	for len(parts) > 0 {
		count, err := unix.Writev(int(file.Fd()), parts[:min(len(parts), maxPartsPerWrite)])
		if errors.Is(err, syscall.EINTR) {
			continue
		}
		if err != nil {
			return &fs.PathError{Op: "write", Path: file.Name(), Err: err}
		}
		for ; len(parts) > 0 && count >= len(parts[0]); parts = parts[1:] {
			count -= len(parts[0])
		}
		if count > 0 {
			if _, err := file.Write(parts[0][count:]); err != nil {
				return err
			}
			parts = parts[1:]
		}
	}
	return nil
}

func (d *Directory) createDirectories(key string) error {
	if key == "." {
		return nil
	}
	d.durableDirectories.Delete(key)
	err := os.Mkdir(d.getPath(key), directoryMode)
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.createDirectories(path.Dir(key)); err == nil {
			err = os.Mkdir(d.getPath(key), directoryMode)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// syncName makes the name of key durable, and those of its ancestors.
func (d *Directory) syncName(key string) error {
	parentKey := path.Dir(key)
	parent, err := openFile(d.getPath(parentKey), os.O_RDONLY)
	if err != nil {
		return err
	}
	if err := errors.Join(d.syncFile(parent), parent.Close()); err != nil {
		return err
	}
	if _, isDurable := d.durableDirectories.Load(parentKey); isDurable || parentKey == "." {
		return nil
	}
	if err = d.syncName(parentKey); err == nil {
		d.durableDirectories.Store(parentKey, nil)
	}
	return err
}

// ReadObject implements [Store]. It keeps the descriptors of keys below [Prefix] for a few seconds.
func (d *Directory) ReadObject(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	if err := checkKey(ctx, key); err != nil {
		return 0, err
	}
	if file := d.descriptors.find(key); file != nil {
		// An eviction may have closed the file, or a restore may have replaced it.
		if count, err := file.ReadAt(buffer, offset); err == nil {
			return count, nil
		}
		d.descriptors.evict(key, file)
	}
	file, err := openFile(d.getPath(key), os.O_RDONLY)
	if err != nil {
		return 0, d.checkAbsence(key, err)
	}
	count, err := file.ReadAt(buffer, offset)
	if err != nil || !strings.HasPrefix(key, Prefix) || !d.descriptors.add(key, file) {
		file.Close()
	}
	return count, err
}

// DeleteObject implements [Store].
func (d *Directory) DeleteObject(ctx context.Context, key string) error {
	if err := checkKey(ctx, key); err != nil {
		return err
	}
	if file := d.descriptors.find(key); file != nil {
		d.descriptors.evict(key, file) // NFS would rename an open file, and not delete it.
	}
	if err := d.checkAbsence(key, unix.Unlink(d.getPath(key))); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return &fs.PathError{Op: "delete", Path: d.getPath(key), Err: err}
	}
	return nil
}

// ListObjects implements [Store]. It ends after the first error.
func (d *Directory) ListObjects(ctx context.Context, prefix string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		err := checkKey(ctx, strings.TrimSuffix(prefix, "/"))
		if err == nil {
			_, err = d.listDirectory(ctx, strings.TrimSuffix(prefix, "/"), yield)
		}
		if err != nil {
			yield(Info{}, err)
		}
	}
}

func (d *Directory) listDirectory(ctx context.Context, key string, yield func(Info, error) bool) (continues bool, err error) {
	directory, err := openFile(d.getPath(key), os.O_RDONLY)
	if err = d.checkAbsence(key, err); errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer directory.Close()
	for ctx.Err() == nil {
		names, err := directory.Readdirnames(listingPageSize)
		if errors.Is(err, io.EOF) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		for _, name := range names {
			child := key + "/" + name
			switch info, err := os.Stat(d.getPath(child)); {
			case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESTALE):
			case err != nil:
				return false, err
			case info.IsDir():
				if continues, err = d.listDirectory(ctx, child, yield); !continues {
					return false, err
				}
			case !yield(Info{Key: child, Size: info.Size(), ModifyTime: info.ModTime()}, nil):
				return false, nil
			}
		}
	}
	return false, ctx.Err()
}
