// Package mount serves a file system to the Linux kernel through FUSE.
//
// A node id is an inode number or an alias of one (see aliasMask). By default the kernel caches only what each system call
// checks first (see grant), so it sees what other mounts have acknowledged. The kernel checks permissions (default_permissions), and
// the servers check them again for each operation. See journal/mount-kernel-caching.md.
package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
	"github.com/mulberry-render-works/rangefs/internal/tool/gc"
)

const (
	// drainTimeout bounds each wait of Close: for the users of open files, and for the next reply of the servers.
	drainTimeout = 3 * time.Second
	// maxBackgroundRequests bounds the concurrent read-ahead, write-back and release requests.
	maxBackgroundRequests = 128
)

// Config describes a mount.
type Config struct {
	// Client connects to the cluster. If its Timeout is zero, a system call retries without limit.
	Client client.Config
	// FileSystemName may be FS@SNAPSHOT.
	FileSystemName string
	// Subdirectory is the path of the directory to mount. The mount keeps that inode when it is renamed. The default is the root.
	Subdirectory string
	MountPoint   string
	// CacheTimeout is how long the kernel may cache names and attributes.
	CacheTimeout time.Duration
	// CachesReads makes small reads many times faster, through the page cache. It is off because a read can then return zeros while
	// the size of its file changes. It suits files that are complete before they are read. See journal/data-throughput.md.
	CachesReads bool
	// DataDirectory holds the contents of files. It is a path or s3://BUCKET/PREFIX. If it is empty, writes fail.
	DataDirectory string
	// AdoptionToken overrides the refusal of DataDirectory that named it.
	AdoptionToken string
	// DisablesACLs saves the kernel's requests for ACLs. It then refuses whatever only an ACL allows.
	DisablesACLs bool
	// KernelOptions are mount(8) options that the kernel interprets, such as ro and allow_other.
	KernelOptions []string
	// MaxProcessorCount, unless it is zero, lets the mount set GOMAXPROCS up to that value.
	MaxProcessorCount int
	Logger            *slog.Logger
}

// Mount is a mounted file system.
type Mount struct {
	mountPoint string
	fileSystem *fileSystem
	// unmounted is closed when the kernel has ended the connection.
	unmounted chan struct{}
	client    *client.Client
	stopTasks context.CancelFunc
	// tasks are the collector and the reports of the storage.
	tasks sync.WaitGroup
	// storeMutex orders enableWrites and the end of the tasks.
	storeMutex sync.Mutex
}

// fileSystem implements the FUSE operations. Those that it omits fail with ENOSYS.
type fileSystem struct {
	fuse.RawFileSystem
	// root has the credentials of root.
	root *client.FileSystem
	// store, contents and lockStore are nil without a data directory.
	store     *monitoredStore
	contents  *contents.FileSystem
	lockStore lockfile.Store
	// directory is that of the store, or empty for a bucket.
	directory string
	loop      requestLoop
	logger    *slog.Logger
	// timeout bounds each wait for the data path, unless it is zero.
	timeout      time.Duration
	cacheTimeout time.Duration
	cachesReads  bool
	// isSnapshot is set if nothing can change, so that the kernel may cache everything.
	isSnapshot bool
	// isReadOnly is set from a read-only start until enableWrites.
	isReadOnly   atomic.Bool
	enableWrites func(context.Context) error
	// mountPoint is absolute and has no symbolic link. device is the device number of the mount.
	mountPoint string
	device     atomic.Uint64

	idleWatchers sync.Pool
	callers      callerCache
	threads      threadTable
	replies      replyLog
	nodes        nodeTable
	systemCalls  systemCallReader
	// lastSeen holds the last attributes that the kernel received for each directory and special file.
	lastSeen    nodeMap[nodeAttributes]
	inodes      inodeTable
	removed     nodeMap[nodeAttributes]
	linkTargets nodeMap[string]
	acls        nodeMap[aclState]
	hasACLs     bool
	created     nodeMap[createdFile]
	latestNames latestNameTable
	cachedNames cachedNameTable
	relocations relocationTable
	files       fileTable
	// writers holds the writable handles, if the mount has a data directory.
	writers        nodeMap[*writer]
	processes      nodeMap[*process]
	handleSequence atomic.Uint64
	locks          lockTable
	directories    nodeMap[*openDirectory]
	usage          usageCache
	shutdown       shutdownState
	// rootPermissions belongs to the root, which is not in nodes.
	rootPermissions  permissionState
	refreshProcesses refreshProcessTable
	// overdueReadAheadCount is for limitReadAhead.
	overdueReadAheadCount atomic.Int32
	// pendingRemovals has a key for each running call of removeUnlessOpen: a channel that is closed at its end.
	pendingRemovals sync.Map
	// These limit the log to one explanation each.
	noStoreWarning, sqliteWarning sync.Once
}

// Start mounts a file system and returns once it serves. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Mount, error) {
	m := &Mount{unmounted: make(chan struct{}), stopTasks: func() {}}
	if err := m.start(ctx, config); err != nil {
		m.releaseResources()
		return nil, err
	}
	return m, nil
}

func (m *Mount) start(ctx context.Context, config Config) (err error) {
	if m.mountPoint, err = prepareMountPoint(config.MountPoint); err != nil {
		return err
	}
	if err := checkMountPoint(m.mountPoint, config.DataDirectory, config.Client.TLSDirectory); err != nil {
		return err
	}
	f := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), logger: config.Logger, timeout: config.Client.Timeout, cacheTimeout: config.CacheTimeout,
		mountPoint: m.mountPoint, hasACLs: !config.DisablesACLs, cachesReads: config.CachesReads,
	}
	f.isReadOnly.Store(slices.Contains(config.KernelOptions, "ro"))
	f.shutdown.aborted, f.shutdown.abort = context.WithCancel(context.Background())
	m.fileSystem = f
	if err := m.openFileSystem(ctx, config); err != nil {
		return err
	}
	if f.isSnapshot = f.root.SnapshotName() != ""; f.isSnapshot {
		f.cacheTimeout, config.KernelOptions = snapshotCacheTimeout, append(slices.Clip(config.KernelOptions), "ro")
		f.isReadOnly.Store(true)
	}
	if config.DataDirectory != "" {
		if err := m.openStore(ctx, &config); err != nil {
			return err
		}
	}
	f.loop.mayWait, f.loop.logger, f.loop.ended = f.mayWait, config.Logger, m.unmounted
	f.loop.tuner.maxCount, f.loop.recordGrantReply = config.MaxProcessorCount, f.nodes.recordGrantReply
	// The servers clear the set-user-ID and set-group-ID bits. A file handle would be stale once the kernel has evicted its inode.
	capabilities := uint64(fuse.CAP_NO_EXPORT_SUPPORT | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DONT_MASK | fuse.CAP_SETXATTR_EXT)
	if f.store != nil {
		capabilities |= fuse.CAP_DIRECT_IO_ALLOW_MMAP | capabilitySyncFS
	}
	f.loop.protocol = fuse.NewProtocolServer(f, &fuse.MountOptions{
		MaxWrite:      maxTransferSize,
		Logger:        slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
		MaxBackground: maxBackgroundRequests,
		// The lock files belong to the live inodes, so the locks of a snapshot stay in the kernel.
		EnableLocks: !f.isSnapshot, EnableAcl: f.hasACLs,
		// Without a timeout the kernel looks up each name again, so the attributes in a listing would be wasted.
		DisableReadDirPlus: f.cacheTimeout == 0,
		ExtraCapabilities:  capabilities,
		// Contents are revalidated by open(2). AUTO_INVAL_DATA would add a server request to each read(2).
		// ASYNC_DIO would make fillMappedBuffer unsafe.
		DisabledCapabilities: fuse.CAP_AUTO_INVAL_DATA | fuse.CAP_ASYNC_DIO,
	})
	source := config.FileSystemName
	if config.Subdirectory != "" {
		source += ":" + config.Subdirectory
	}
	if f.loop.device, err = attachMount(source, m.mountPoint, config.KernelOptions); err != nil {
		return fmt.Errorf("mount on %q (needs /dev/fuse, and root or fusermount3): %w", m.mountPoint, err)
	}
	if err = f.loop.start(); err == nil {
		var device uint64
		device, err = getDevice(m.mountPoint)
		f.device.Store(device)
	}
	if err != nil {
		return errors.Join(err, detachMount(m.mountPoint))
	}
	go func() {
		if err := runWatchdog(f.device.Load(), m.unmounted); err != nil {
			f.logger.Warn("cannot start the watchdog; after SIGKILL, the mount may need umount -f", "error", err)
		}
	}()
	return nil
}

func (m *Mount) openFileSystem(ctx context.Context, config Config) (err error) {
	config.Client.Timeout, config.Client.Credentials, config.Client.Logger = cmp.Or(config.Client.Timeout, math.MaxInt64), &client.Credentials{}, config.Logger
	if m.client, err = client.Dial(ctx, config.Client); err != nil {
		return err
	}
	root, err := m.client.OpenFileSystem(ctx, config.FileSystemName)
	if err != nil {
		return err
	}
	f := m.fileSystem
	if f.root, f.nodes.rootNumber = root.WithContents(), client.RootInode; config.Subdirectory == "" {
		return nil
	}
	info, err := f.root.Stat(ctx, config.Subdirectory+"/")
	if err == nil {
		f.nodes.rootNumber = info.Inode
		f.inodes.recordEntry(fuse.FUSE_ROOT_ID, newAttributes(info.Attributes, info.Contents).view.Generation)
	}
	return err
}

// openStore starts the collector of a writable mount. Before the upgrade of the contents, it adds ro to the options in config.
func (m *Mount) openStore(ctx context.Context, config *Config) error {
	f := m.fileSystem
	dataDirectory, err := storage.ResolveDataDirectory(config.DataDirectory) // The process may leave its working directory before enableWrites.
	if err != nil {
		return err
	}
	storageConfig := storage.Config{DataDirectory: dataDirectory, AdoptionToken: config.AdoptionToken, IsReadOnly: f.isReadOnly.Load(), Logger: config.Logger}
	store, err := storage.Open(ctx, m.client, f.root.WithoutSnapshot(), storageConfig)
	if err != nil {
		return err
	}
	if !store.IsUpgraded() && !f.isReadOnly.Swap(true) {
		config.Logger.Warn("mounting read-only", "error", storage.ErrNotUpgraded)
		config.KernelOptions = append(slices.Clip(config.KernelOptions), "ro")
	}
	f.store = &monitoredStore{Store: store}
	f.contents = contents.New(f.root, contents.Config{Store: f.store, IsReadOnly: f.isReadOnly.Load(), Logger: config.Logger})
	ctx, m.stopTasks = context.WithCancel(context.Background())
	m.openLockStore(ctx, config.Logger)
	m.tasks.Go(func() { m.reportStorage(ctx) })
	f.enableWrites = func(requestContext context.Context) error { return m.enableWrites(requestContext, ctx, storageConfig) }
	if !f.isReadOnly.Load() {
		m.tasks.Go(func() { gc.Run(ctx, store, config.Logger) })
	}
	return nil
}

// prepareMountPoint returns the absolute path of a directory. It detaches a mount there whose process has died.
func prepareMountPoint(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if errors.Is(syscall.Statfs(path, new(syscall.Statfs_t)), syscall.ENOTCONN) { // The kernel can answer stat(2) from its cache.
		_ = detachMount(path) // The next steps report a failure.
	}
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		err = syscall.ENOTDIR
	}
	if err != nil {
		return "", fmt.Errorf("mount point %q: %w", path, err)
	}
	return filepath.EvalSymlinks(path)
}

// Unmounted is closed when the file system has been unmounted, for example by umount(8).
func (m *Mount) Unmounted() <-chan struct{} { return m.unmounted }

// Statistics counts the work of the client that serves system calls.
func (m *Mount) Statistics() client.Statistics { return m.client.Statistics() }

// Close unmounts the file system and disconnects. Files that stay open for longer than drainTimeout have
// their writes committed, and then fail.
func (m *Mount) Close() (err error) {
	select {
	case <-m.unmounted:
	default:
		// After a lazy umount(8), the mount point may hold another file system.
		if device, _ := getDevice(m.mountPoint); device == m.fileSystem.device.Load() {
			err = detachMount(m.mountPoint)
		}
	}
	select {
	case <-m.unmounted:
	case <-time.After(drainTimeout):
	}
	err = errors.Join(err, m.fileSystem.closeFiles(m.abortRequests))
	m.releaseResources()
	return err
}

// abortRequests fails every request that waits for a server or for a commit.
func (m *Mount) abortRequests() {
	m.fileSystem.shutdown.abort()
	m.client.Close()
}

func (m *Mount) releaseResources() {
	m.storeMutex.Lock()
	m.stopTasks()
	m.storeMutex.Unlock()
	m.tasks.Wait()
	f := m.fileSystem
	if f == nil {
		return
	}
	if f.store != nil {
		ctx, cancel := context.WithTimeout(f.shutdown.aborted, drainTimeout)
		defer cancel()
		commitError := f.contents.Close(ctx)
		if err := errors.Join(commitError, f.closeLockStore(ctx, ignoreStale(commitError) == nil), f.store.Close(ctx)); ignoreStale(err) != nil {
			f.logger.Warn("cannot close the data directory", "error", err)
		}
	}
	f.systemCalls.close()
	if m.client != nil {
		m.client.Close()
	}
}
