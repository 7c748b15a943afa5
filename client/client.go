package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/access/router"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/version"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// Defaults of [Config].
const (
	DefaultTimeout          = 30 * time.Second
	DefaultPathCacheEntries = 16384
)

// Config configures a [Client]. Only Managers is required.
type Config struct {
	// Managers are the addresses of the managers, as host:port.
	Managers []string
	// TLSDirectory holds the client's certificate, its key and the certificate authority. Without it,
	// connections are plaintext.
	TLSDirectory string
	// Credentials identify the caller. The default is the effective user and the groups of the process.
	Credentials *Credentials
	// Timeout bounds the retries of each request. The default is DefaultTimeout.
	Timeout time.Duration
	// DisablePathCache makes every call walk its path at the servers, with one request per partition on it. The
	// results are the same, since the servers check each cached path.
	DisablePathCache bool
	// EnableTermProbes sends each read's confirmation to a follower in parallel with the read, which then takes one round trip
	// instead of two. It is off because it doubles the client's requests, and followers cannot batch them. Turn it on for a few
	// clients whose latency matters more than the servers' CPU. See journal/read-confirmation.md.
	EnableTermProbes bool
	// PathCacheEntries bounds the cached directories and symbolic links of each file system. The default is
	// DefaultPathCacheEntries.
	PathCacheEntries int
	// Deprecated: EnablePathCache has no effect. The path cache is on by default.
	EnablePathCache bool
	// Deprecated: DisableSharedPolling has no effect. Each reply is read at once.
	DisableSharedPolling bool
	// Logger receives connection errors, and a warning per minute while the host is limited or blocked. The default discards them.
	Logger *slog.Logger

	// Network and Clock replace TCP and the system clock in the tests of this module.
	Network rpc.Network
	Clock   clock.Clock
}

// FileSystemOptions configure a new file system. A zero field selects its default.
type FileSystemOptions struct {
	// PartitionThreshold is the inode count at which a partition stops taking new directories.
	PartitionThreshold uint64
	// RangeSize is the count of inode numbers that a partition is granted at a time.
	RangeSize uint64
	// OpenPartitions fixes the count of partitions that take new directories. By default it follows the load.
	OpenPartitions int
	// InodeQuota is the inode count at which creates fail with EDQUOT. Creates near it need the managers; see docs/limits.md.
	InodeQuota uint64
	// TrashRetention is how long removed files can be restored, in whole seconds; 24 hours by default. A negative value turns
	// the trash off.
	TrashRetention time.Duration
}

// Statistics count the work of a [Client] since Dial.
type Statistics struct {
	// RequestCount counts the reads and mutations sent to servers, retries included.
	RequestCount uint64
	// RetryCount counts the attempts after the first of a request, probes of other replicas included.
	RetryCount uint64
	// CacheHitCount counts the path components that the cache resolved, and CacheMissCount the lookups sent.
	CacheHitCount  uint64
	CacheMissCount uint64
	// Deprecated: RenewalCount and RevocationCount are zero, since a client has no lease.
	RenewalCount, RevocationCount uint64
	// RouteRefreshCount counts the searches for a newer route.
	RouteRefreshCount uint64
	// CacheEntryCount is the current size of the path cache.
	CacheEntryCount int
}

type counters struct {
	requests, retries, cacheHits, cacheMisses, routeRefreshes atomic.Uint64
}

// Client holds the connections to one cluster and the path cache of all its file systems.
type Client struct {
	// clusterVersion is a lower bound. Daemons of earlier releases state none.
	clusterVersion atomic.Uint32

	id      uint64
	timeout time.Duration
	// pathCacheEntries is zero if the path cache is disabled.
	pathCacheEntries int
	credentials      Credentials
	clock            clock.Clock
	transport        *rpc.Transport
	pool             *rpc.Pool
	idlePool         *rpc.Pool // for pollIfIdle
	caller           *router.Caller
	managers         *admin.Client
	counters         counters
	isPinned         atomic.Bool
	logger           *slog.Logger
	lastRule         atomic.Pointer[observedRule]
	// delayedServedAt is the time.Duration of the last result that a limit had delayed, or of the end of a batch's debt, or zero.
	delayedServedAt atomic.Int64
	// hasServedBatch is set from a batch until the next refusal by a limit.
	hasServedBatch atomic.Bool
	// managersHash is that of the configured addresses, or of those last learned. No fetch starts before nextManagersFetchAt.
	managersHash        atomic.Uint32
	nextManagersFetchAt atomic.Int64

	// lifetime ends at Close, which then waits for the goroutines in tasks.
	lifetime    context.Context
	endLifetime context.CancelFunc
	tasks       sync.WaitGroup
	isClosed    atomic.Bool

	mutex       sync.Mutex
	fileSystems map[uint64]*fileSystemState
}

// Dial checks config and returns a client. Connections open on demand, so an unreachable cluster is
// reported by the first call. The caller must call Close.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	managers, err := parseManagers(config.Managers)
	if err != nil {
		return nil, err
	}
	if config.Timeout < 0 || config.PathCacheEntries < 0 {
		return nil, fmt.Errorf("Config.Timeout (%v) and Config.PathCacheEntries (%d) must not be negative: %w",
			config.Timeout, config.PathCacheEntries, syscall.EINVAL)
	}
	c := &Client{
		id: rand.Uint64() | 1, timeout: min(cmp.Or(config.Timeout, DefaultTimeout), math.MaxInt64/4),
		clock: cmp.Or[clock.Clock](config.Clock, clock.System{}), fileSystems: map[uint64]*fileSystemState{},
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
	}
	if !config.DisablePathCache {
		c.pathCacheEntries = cmp.Or(config.PathCacheEntries, DefaultPathCacheEntries)
	}
	if config.Credentials != nil {
		c.credentials = *config.Credentials
	} else if c.credentials, err = getProcessCredentials(); err != nil {
		return nil, err
	}
	transportConfig := rpc.TransportConfig{
		Network: config.Network, Local: rpc.Peer{Role: rpc.RoleClient, ClientID: c.id, Version: version.Get()}, Logger: c.logger,
	}
	if config.TLSDirectory != "" {
		if transportConfig.TLS, err = rpc.LoadTLSConfig(config.TLSDirectory); err != nil {
			return nil, err
		}
	}
	c.managersHash.Store(admin.HashAddresses(config.Managers))
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.transport = rpc.NewTransport(transportConfig)
	c.pool, c.idlePool = c.transport.NewPool(rpc.PoolConfig{}), c.transport.NewPool(rpc.PoolConfig{})
	c.caller = router.NewCaller(c.pool, c.clock)
	if config.EnableTermProbes {
		c.caller.EnableTermProbes()
	}
	// When a farm starts, the first manager would otherwise have a handshake with every client, only to name the leader.
	rand.Shuffle(len(managers), func(first, second int) { managers[first], managers[second] = managers[second], managers[first] })
	c.managers = admin.New(c.pool, managers)
	return c, nil
}

// parseManagers ignores blank elements and the white space around an address.
func parseManagers(addresses []string) (managers []string, err error) {
	for _, address := range addresses {
		if address = strings.TrimSpace(address); address == "" {
			continue
		}
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("manager address %q is not host:port: %w", address, syscall.EINVAL)
		}
		managers = append(managers, address)
	}
	if len(managers) == 0 {
		return nil, fmt.Errorf("Config.Managers has no address: %w", syscall.EINVAL)
	}
	return managers, nil
}

func getProcessCredentials() (Credentials, error) {
	credentials := Credentials{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
	groups, err := os.Getgroups()
	for _, group := range groups {
		credentials.Groups = append(credentials.Groups, uint32(group))
	}
	return credentials, err
}

// Close closes the client's connections. Calls in progress fail. The servers release retained inodes after their timeout.
func (c *Client) Close() error {
	c.mutex.Lock()
	wasClosed := c.isClosed.Swap(true)
	for _, state := range c.fileSystems {
		state.stopRenewingRetained()
	}
	c.mutex.Unlock()
	if wasClosed {
		return nil
	}
	c.waitBeforeClose(c.startAcknowledgements())
	c.endLifetime()
	c.pool.Close()
	c.idlePool.Close()
	c.tasks.Wait()
	return nil
}

// startTask runs task on a goroutine that Close interrupts and waits for, unless the client is closed.
func (c *Client) startTask(timeout time.Duration, task func(ctx context.Context)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Load() {
		return
	}
	c.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(c.lifetime, timeout)
		defer cancel()
		task(ctx)
	})
}

// pinCluster ties the client to the cluster of the first server that responds. File system and partition
// ids repeat between clusters, so another cluster at the same addresses must not be taken for this one.
func (c *Client) pinCluster(ctx context.Context, address string) {
	if c.isPinned.Load() {
		return
	}
	if peer, err := c.pool.GetPeer(ctx, address); err == nil && !c.isPinned.Swap(true) {
		c.transport.SetClusterID(peer.ClusterID)
	}
}

// getInterruption returns the reason why a call must stop now, or nil.
func (c *Client) getInterruption(ctx context.Context) error {
	if c.isClosed.Load() {
		return ErrClosed
	}
	return ctx.Err()
}

// Statistics returns the client's counters.
func (c *Client) Statistics() Statistics {
	statistics := Statistics{
		RequestCount: c.counters.requests.Load(), RetryCount: c.counters.retries.Load(),
		CacheHitCount: c.counters.cacheHits.Load(), CacheMissCount: c.counters.cacheMisses.Load(),
		RouteRefreshCount: c.counters.routeRefreshes.Load(),
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, state := range c.fileSystems {
		statistics.CacheEntryCount += state.hints.getSize()
	}
	return statistics
}

// Admin returns the client of the managers, for the commands of this module. It is not a stable API.
func (c *Client) Admin() *admin.Client { return c.managers }

// callManagers runs call with a context that also ends at the client's timeout and at Close.
func (c *Client) callManagers(ctx context.Context, isMutation bool, call func(ctx context.Context) error) error {
	if interruption := c.getInterruption(ctx); interruption != nil {
		return newAbandonedError(false, nil, interruption)
	}
	bounded, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	c.startManagerDiscovery(bounded)
	err := call(bounded)
	return convertManagerError(isMutation, err, c.getInterruption(ctx))
}

// CreateFileSystem creates a file system whose root belongs to the client's user, and opens it.
// It fails with EEXIST if the name is in use.
func (c *Client) CreateFileSystem(ctx context.Context, name string, options FileSystemOptions) (*FileSystem, error) {
	if options.OpenPartitions < 0 || options.OpenPartitions > math.MaxInt32 {
		return nil, wrapPathError("create file system", name,
			fmt.Errorf("FileSystemOptions.OpenPartitions (%d) is out of range: %w", options.OpenPartitions, syscall.EINVAL))
	}
	settings := &pb.FileSystemSettings{
		ThresholdInodes: options.PartitionThreshold, RangeSize: options.RangeSize,
		OpenPartitions: uint32(options.OpenPartitions), RootUid: c.credentials.UID, RootGid: c.credentials.GID,
	}
	if options.InodeQuota != 0 {
		settings.InodeQuota = &options.InodeQuota
	}
	if options.TrashRetention != 0 {
		settings.TrashRetentionSeconds = new(uint64(math.Ceil(max(options.TrashRetention, 0).Seconds())))
	}
	var fileSystem *FileSystem
	err := c.callManagers(ctx, true, func(ctx context.Context) error {
		info, err := c.managers.CreateFileSystem(ctx, name, settings)
		if err == nil {
			fileSystem, err = c.attachFileSystem(ctx, info, nil)
		}
		return err
	})
	return fileSystem, wrapPathError("create file system", name, err)
}

// OpenFileSystem returns the file system called name, or for "FS@NAME" a snapshot, or fails with ENOENT. It needs the managers;
// calls on the result do not, except [FileSystem.StatFS] and the end of [FileSystem.ListDeleted].
func (c *Client) OpenFileSystem(ctx context.Context, name string) (*FileSystem, error) {
	if liveName, snapshotName, isSnapshot := strings.Cut(name, "@"); isSnapshot {
		live, err := c.OpenFileSystem(ctx, liveName)
		if err != nil {
			return nil, err
		}
		return live.OpenSnapshot(ctx, snapshotName)
	}
	var fileSystem *FileSystem
	err := c.callManagers(ctx, false, func(ctx context.Context) error {
		info, wholeRoute, err := c.managers.GetFileSystemWithRoute(ctx, name)
		if err == nil {
			fileSystem, err = c.attachFileSystem(ctx, info, wholeRoute)
		}
		return err
	})
	return fileSystem, wrapPathError("open file system", name, err)
}

// attachFileSystem returns a handle on the one state that the client has for the file system. wholeRoute may be nil.
func (c *Client) attachFileSystem(ctx context.Context, info *pb.FileSystemInfo, wholeRoute *pb.RouteDelta) (*FileSystem, error) {
	c.observeClusterVersion(info.ClusterVersion)
	c.mutex.Lock()
	state := c.fileSystems[info.Id]
	if state == nil {
		state = &fileSystemState{client: c, clusterID: info.ClusterId, id: info.Id, name: info.Name, hints: hintTable{generationSize: (c.pathCacheEntries + 1) / 2},
			walkTurn: make(chan struct{}, 1)}
		c.fileSystems[info.Id] = state
		state.scheduleIdlePoll(new(idlePoller))
	}
	c.mutex.Unlock()
	if wholeRoute != nil && state.route.Load() == nil {
		if err := state.applyRouteDelta(wholeRoute); err != nil {
			return nil, err
		}
		c.caller.SpreadFirstReads(state.route.Load().Lookup(inode.Root).GetPartitionId(), info.FirstReadReplicaIds)
		return newFileSystem(state, c.credentials), nil
	}
	// A file system that is still being created has no route yet.
	for table := (*route.Table)(nil); table.Version() == 0; table = state.route.Load() {
		if err := state.fetchRouteFromManagers(ctx); err != nil {
			return nil, err
		}
		if state.route.Load().Version() == 0 && clock.Sleep(ctx, router.GetBackoff(0)) != nil {
			return nil, fmt.Errorf("%w: the file system has no partition yet", admin.ErrUnavailable)
		}
	}
	return newFileSystem(state, c.credentials), nil
}

// DeleteFileSystem deletes the metadata of a file system, with its trash and snapshots. The objects in its data
// directory stay until `rangefs gc --deleted-file-system`.
func (c *Client) DeleteFileSystem(ctx context.Context, name string) error {
	return c.DeleteFileSystemWithID(ctx, name, 0)
}

// DeleteFileSystemWithID is DeleteFileSystem, but fails with EINVAL unless expectedID is zero or the [FileSystem.ID].
func (c *Client) DeleteFileSystemWithID(ctx context.Context, name string, expectedID uint64) error {
	return wrapPathError("delete file system", name, c.callManagers(ctx, true, func(ctx context.Context) error {
		return c.managers.DeleteFileSystemWithID(ctx, name, expectedID)
	}))
}

// ListFileSystems returns the sorted names of the file systems that the client may access.
func (c *Client) ListFileSystems(ctx context.Context) (names []string, err error) {
	err = c.callManagers(ctx, false, func(ctx context.Context) error {
		infos, err := c.managers.ListFileSystems(ctx)
		for _, info := range infos {
			names = append(names, info.Name)
		}
		return err
	})
	return names, wrapPathError("list file systems", "", err)
}
