package bench

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// modelCluster is a linearizable in-memory cluster for a synctest bubble. Each call takes effect at a
// random instant of its duration.
type modelCluster struct {
	mutex       sync.Mutex
	random      *rand.Rand
	fileSystems map[string]*modelFileSystem
	// intercept, if set, replaces call.apply while isLoadRunning is set. It runs under mutex.
	intercept     func(call *modelCall) error
	isLoadRunning bool
	// stallEnd delays every call until that time.
	stallEnd time.Time
}

type modelFileSystem struct {
	cluster   *modelCluster
	name      string
	root      *modelInode
	nextInode uint64
	// directories maps the inode number of a directory to its first path.
	directories map[uint64]string
}

type modelInode struct {
	entry
	children map[string]*modelInode
}

// modelCall is one call. apply executes it and sets result, or entries and hasMore.
type modelCall struct {
	fileSystem    *modelFileSystem
	operation     operation
	path, newPath string
	apply         func() error
	result        entry
	entries       []entry
	hasMore       bool
}

func newModelCluster() *modelCluster {
	return &modelCluster{random: rand.New(rand.NewPCG(1, 2)), fileSystems: map[string]*modelFileSystem{}}
}

// run executes one shard. It must be called in a synctest bubble.
func (c *modelCluster) run(t *testing.T, config Config) *Report {
	t.Helper()
	onPhase := config.OnPhase
	config.OnPhase = func(phase Phase) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isLoadRunning = phase == PhaseMeasurement
		if onPhase != nil {
			onPhase(phase)
		}
	}
	require.NoError(t, config.normalize())
	report, err := runOnCluster(t.Context(), &config, c)
	require.NoError(t, err)
	return report
}

func (c *modelCluster) CreateFileSystem(_ context.Context, name string, _ client.FileSystemOptions) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fileSystems[name] == nil {
		f := &modelFileSystem{cluster: c, name: name, nextInode: 1, directories: map[uint64]string{}}
		f.root = f.allocateInode(syscall.S_IFDIR | directoryPermissions)
		c.fileSystems[name] = f
	}
	return nil
}

func (c *modelCluster) Connect(context.Context) (connection, error) { return c, nil }

func (c *modelCluster) Open(_ context.Context, name string) (fileSystem, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fileSystems[name], nil
}

func (c *modelCluster) ListNodes(context.Context) ([]clusterNode, error) {
	return []clusterNode{{address: "server", isServer: true}}, nil
}

// GetUsage reports one core of CPU use.
func (c *modelCluster) GetUsage(context.Context, string) (*pb.ProcessUsage, error) {
	return &pb.ProcessUsage{CpuNanoseconds: uint64(time.Now().UnixNano())}, nil
}

func (c *modelCluster) GetPartitionCount(context.Context) (uint64, error) {
	return 0, errors.New("the model has no partitions")
}

func (c *modelCluster) NewTimer() (arrivalTimer, error) { return arrivalTimer{}, nil }

func (c *modelCluster) Close() {}

// execute returns the call's error after a delay on each side of its effect.
func (f *modelFileSystem) execute(call *modelCall) error {
	c := f.cluster
	call.fileSystem = f
	c.mutex.Lock()
	before := max(time.Until(c.stallEnd), 0) + time.Duration(c.random.Int64N(int64(2*time.Millisecond)))
	after := time.Duration(c.random.Int64N(int64(2 * time.Millisecond)))
	c.mutex.Unlock()
	time.Sleep(before)
	defer time.Sleep(after)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.intercept != nil && c.isLoadRunning {
		return c.intercept(call)
	}
	return call.apply()
}

func (f *modelFileSystem) allocateInode(mode uint32) *modelInode {
	allocated := &modelInode{entry: entry{inode: f.nextInode, mode: mode, linkCount: 1, hasAttributes: true}}
	if mode&syscall.S_IFDIR != 0 {
		allocated.children = map[string]*modelInode{}
	}
	f.nextInode++
	return allocated
}

func (f *modelFileSystem) lookUp(fullPath string) *modelInode {
	current := f.root
	for name := range strings.SplitSeq(fullPath, "/") {
		if name != "" && name != "." && current != nil {
			current = current.children[name]
		}
	}
	return current
}

func (f *modelFileSystem) insert(fullPath string, mode uint32) (entry, error) {
	parent := f.lookUp(path.Dir(fullPath))
	if parent == nil {
		return entry{}, syscall.ENOENT
	}
	if parent.children[path.Base(fullPath)] != nil {
		return entry{}, syscall.EEXIST
	}
	created := f.allocateInode(mode)
	parent.children[path.Base(fullPath)] = created
	if created.children != nil {
		f.directories[created.inode] = fullPath
	}
	return created.entry, nil
}

func (f *modelFileSystem) create(o operation, fullPath string, mode uint32) (entry, error) {
	call := &modelCall{operation: o, path: fullPath}
	call.apply = func() (err error) {
		call.result, err = f.insert(fullPath, mode)
		return err
	}
	err := f.execute(call)
	return call.result, err
}

// access executes a call on an existing inode.
func (f *modelFileSystem) access(call *modelCall, apply func(*modelInode) error) error {
	call.apply = func() error {
		if found := f.lookUp(call.path); found != nil {
			return apply(found)
		}
		return syscall.ENOENT
	}
	return f.execute(call)
}

func (f *modelFileSystem) Create(_ context.Context, fullPath string) (entry, error) {
	return f.create(operationCreate, fullPath, syscall.S_IFREG|filePermissions)
}

func (f *modelFileSystem) Mkdir(_ context.Context, fullPath string) (entry, error) {
	return f.create(operationMkdir, fullPath, syscall.S_IFDIR|directoryPermissions)
}

func (f *modelFileSystem) CreateBatch(_ context.Context, directory uint64, names []string) []batchResult {
	f.cluster.mutex.Lock()
	defer f.cluster.mutex.Unlock()
	results := make([]batchResult, len(names))
	for index, name := range names {
		results[index].entry, results[index].err = f.insert(f.directories[directory]+"/"+name, syscall.S_IFREG|filePermissions)
	}
	return results
}

func (f *modelFileSystem) SetSize(_ context.Context, fullPath string, size uint64) (entry, error) {
	call := &modelCall{operation: operationSetSize, path: fullPath}
	err := f.access(call, func(found *modelInode) error {
		found.size = size
		call.result = found.entry
		return nil
	})
	if err != nil {
		return entry{}, err
	}
	return call.result, nil
}

// SetModifyTime does nothing, since the model has no times.
func (f *modelFileSystem) SetModifyTime(context.Context, string, time.Time) error { return nil }

func (f *modelFileSystem) Stat(_ context.Context, fullPath string) (entry, error) {
	call := &modelCall{operation: operationStat, path: fullPath}
	err := f.access(call, func(found *modelInode) error {
		call.result = found.entry
		return nil
	})
	return call.result, err
}

func (f *modelFileSystem) Rename(_ context.Context, oldPath, newPath string) error {
	call := &modelCall{operation: operationRename, path: oldPath, newPath: newPath}
	if strings.HasSuffix(newPath, "-approved") {
		call.operation = operationRenameDirectory
	}
	return f.access(call, func(found *modelInode) error {
		delete(f.lookUp(path.Dir(oldPath)).children, path.Base(oldPath))
		f.lookUp(path.Dir(newPath)).children[path.Base(newPath)] = found
		return nil
	})
}

func (f *modelFileSystem) remove(o operation, fullPath string) error {
	return f.access(&modelCall{operation: o, path: fullPath}, func(found *modelInode) error {
		if len(found.children) > 0 {
			return syscall.ENOTEMPTY
		}
		delete(f.lookUp(path.Dir(fullPath)).children, path.Base(fullPath))
		return nil
	})
}

func (f *modelFileSystem) Unlink(_ context.Context, fullPath string) error {
	return f.remove(operationUnlink, fullPath)
}

func (f *modelFileSystem) Rmdir(_ context.Context, fullPath string) error {
	return f.remove(operationRmdir, fullPath)
}

func (f *modelFileSystem) ReadPage(_ context.Context, fullPath, after string, entries []entry) ([]entry, bool, error) {
	call := &modelCall{operation: operationList, path: fullPath, entries: entries}
	err := f.access(call, func(found *modelInode) error {
		names := slices.DeleteFunc(slices.Collect(maps.Keys(found.children)), func(name string) bool { return name <= after })
		slices.Sort(names)
		call.hasMore = len(names) > pageLimit
		for _, name := range names[:min(len(names), pageLimit)] {
			listed := found.children[name].entry
			listed.name = name
			call.entries = append(call.entries, listed)
		}
		return nil
	})
	return call.entries, call.hasMore, err
}
