package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/contents/bucket"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
)

// deletionParallelism bounds the requests of a deletion of all keys with one prefix.
const deletionParallelism = 64

// urlPattern also matches a mistyped URL, which must not become a local directory.
var urlPattern = regexp.MustCompile(`^\s*([A-Za-z][A-Za-z0-9]*:/|[sS]3:)`)

// IsURL reports whether a data directory is no path.
func IsURL(dataDirectory string) bool { return urlPattern.MatchString(dataDirectory) }

// ResolveDataDirectory returns the absolute path, or the canonical URL, of a data directory.
func ResolveDataDirectory(dataDirectory string) (string, error) {
	if !IsURL(dataDirectory) {
		return filepath.Abs(dataDirectory)
	}
	name, prefix, err := bucket.ParseURL(dataDirectory)
	return bucket.Scheme + path.Join(name, prefix), err
}

// dataDirectory has what differs between the two kinds of storage, apart from an [object.Store]. A name is that of a store,
// and a path is relative.
type dataDirectory interface {
	io.Closer
	formatLocation(name string) string
	// listNames returns the names directly below path, which need not exist.
	listNames(ctx context.Context, path string) ([]string, error)
	// createStore precedes the first openStore, and prepareWrites the first write after each.
	createStore(ctx context.Context, name string) error
	prepareWrites(ctx context.Context, name string) error
	openStore(name string) (closableStore, error)
	// checkStore fails if the store is absent.
	checkStore(ctx context.Context, name string) error
	// readFingerprint returns zero if the store lacks mountLockName.
	readFingerprint(ctx context.Context, name string) (fingerprint, error)
	// deleteAll deletes path, and everything below it.
	deleteAll(ctx context.Context, path string) error
}

type closableStore interface {
	object.Store
	io.Closer
}

// openDataDirectory takes a result of ResolveDataDirectory.
func openDataDirectory(ctx context.Context, location string) (dataDirectory, error) {
	if !IsURL(location) {
		return localDirectory(location), nil
	}
	objects, err := bucket.Open(ctx, location)
	if err != nil {
		return nil, err
	}
	return bucketDirectory{objects, location}, nil
}

// localDirectory is a path on this machine.
type localDirectory string

func (localDirectory) Close() error                        { return nil }
func (d localDirectory) formatLocation(name string) string { return filepath.Join(string(d), name) }

func (d localDirectory) listNames(_ context.Context, path string) (names []string, _ error) {
	entries, err := os.ReadDir(d.formatLocation(path))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (d localDirectory) createStore(_ context.Context, name string) error {
	if err := os.MkdirAll(d.formatLocation(name), directoryMode); err != nil {
		return err
	}
	return disk.System{}.SyncDirectory(string(d))
}

func (d localDirectory) prepareWrites(_ context.Context, name string) error {
	objects, err := object.OpenDirectory(d.formatLocation(name))
	if err != nil {
		return err
	}
	return errors.Join(objects.MarkExports(), objects.Close())
}

func (d localDirectory) openStore(name string) (closableStore, error) {
	return object.OpenDirectory(d.formatLocation(name))
}

func (d localDirectory) checkStore(_ context.Context, name string) error {
	_, err := os.Stat(d.formatLocation(name))
	return err
}

func (d localDirectory) readFingerprint(_ context.Context, name string) (fingerprint, error) {
	info, err := os.Stat(filepath.Join(d.formatLocation(name), mountLockName))
	if errors.Is(err, fs.ErrNotExist) {
		return fingerprint{}, nil
	} else if err != nil {
		return fingerprint{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	return fingerprint{status.Ino, status.Ctim.Nano()}, nil
}

func (d localDirectory) deleteAll(ctx context.Context, path string) error {
	return errors.Join(context.Cause(ctx), os.RemoveAll(d.formatLocation(path)))
}

// bucketDirectory is a prefix in a bucket.
type bucketDirectory struct {
	*bucket.Bucket
	url string
}

func (d bucketDirectory) formatLocation(name string) string { return d.url + "/" + name }

func (d bucketDirectory) listNames(ctx context.Context, path string) ([]string, error) {
	if path == "" {
		return d.ListNames(ctx)
	}
	return d.WithPrefix(path).ListNames(ctx)
}

func (d bucketDirectory) createStore(ctx context.Context, name string) error {
	return d.prepareWrites(ctx, name)
}

func (d bucketDirectory) prepareWrites(ctx context.Context, name string) error {
	return d.WithPrefix(name).CheckExclusiveCreation(ctx)
}

func (d bucketDirectory) openStore(name string) (closableStore, error) {
	return d.WithPrefix(name), nil
}

func (d bucketDirectory) checkStore(ctx context.Context, name string) error {
	names, err := d.listNames(ctx, name)
	if err == nil && len(names) == 0 {
		return &fs.PathError{Op: "list", Path: d.formatLocation(name), Err: syscall.ENOENT}
	}
	return err
}

// readFingerprint makes both fields differ after any change of the URL or the time.
func (d bucketDirectory) readFingerprint(ctx context.Context, name string) (fingerprint, error) {
	for info, err := range d.WithPrefix(name).ListObjects(ctx, mountLockName) {
		if err != nil || info.Key == mountLockName {
			hash := xxhash.Sum64String(fmt.Sprint(d.url, " ", info.ModifyTime.UnixNano()/int64(time.Second)))
			return fingerprint{hash, int64(hash)}, err
		}
	}
	return fingerprint{}, nil
}

func (d bucketDirectory) deleteAll(ctx context.Context, path string) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(deletionParallelism)
	for info, err := range d.ListObjects(groupContext, path+"/") {
		group.Go(func() error {
			if err != nil {
				return err
			}
			return d.DeleteObject(groupContext, info.Key)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return d.DeleteObject(ctx, path)
}
