package top

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// These bound the load that resolving adds to a cluster that is already busy.
const (
	resolveTimeout    = 2 * time.Second
	maxScannedEntries = 100_000
	maxCachedNames    = 10_000
)

var errUnresolved = errors.New("the path of the directory was not found")

type directoryKey struct {
	fileSystem string
	inode      uint64
}

// pathResolver finds the paths of directories. An inode stores its parent but not its name, so the first
// resolution lists each ancestor. Later ones only confirm the cached names.
type pathResolver struct {
	connection *client.Client
	mutex      sync.Mutex
	names      map[directoryKey]string
}

func newPathResolver(connection *client.Client) *pathResolver {
	return &pathResolver{connection: connection, names: map[directoryKey]string{}}
}

// resolvePaths sets the Path of each directory for which that succeeds within resolveTimeout.
func (r *pathResolver) resolvePaths(ctx context.Context, directories []Directory) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	r.mutex.Lock()
	if len(r.names) > maxCachedNames {
		clear(r.names)
	}
	r.mutex.Unlock()
	var resolutions sync.WaitGroup
	for index := range directories {
		resolutions.Go(func() { directories[index].Path, _ = r.resolvePath(ctx, directories[index]) })
	}
	resolutions.Wait()
}

func (r *pathResolver) resolvePath(ctx context.Context, directory Directory) (path string, err error) {
	if directory.Inode == inode.Root {
		return "/", nil
	}
	fileSystem, err := openForMonitoring(ctx, r.connection, directory.FileSystem)
	if err != nil {
		return "", err
	}
	for number := directory.Inode; number != inode.Root; {
		parent, err := fileSystem.LookupAt(ctx, number, "..")
		if err != nil {
			return "", err
		}
		name, err := r.findName(ctx, fileSystem, parent.Inode, number)
		if err != nil {
			return "", err
		}
		if path, number = "/"+name+path, parent.Inode; len(path) > inode.MaxPathLength {
			return "", errUnresolved
		}
	}
	return path, nil
}

func (r *pathResolver) findName(ctx context.Context, fileSystem *client.FileSystem, parent, number uint64) (string, error) {
	key := directoryKey{fileSystem.Name(), number}
	r.mutex.Lock()
	name, isCached := r.names[key]
	r.mutex.Unlock()
	if isCached {
		if entry, err := fileSystem.LookupAt(ctx, parent, name); err == nil && entry.Inode == number {
			return name, nil
		}
	}
	scannedCount := 0
	for entry, err := range fileSystem.ListAt(ctx, parent, "", client.ListOptions{NamesOnly: true}) {
		if err != nil {
			return "", err
		}
		if entry.Inode == number {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.names[key] = entry.Name()
			return entry.Name(), nil
		}
		if scannedCount++; scannedCount == maxScannedEntries {
			break
		}
	}
	return "", errUnresolved
}
