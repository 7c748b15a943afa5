package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// pageLimit is the maximum number of entries in one page of a listing.
	pageLimit = 1000
	// usageTimeout bounds each request for resource use, so that a dead node delays no other sample.
	usageTimeout = 2 * time.Second
)

// pageBufferPool contains plain memory, so synctest bubbles can share it.
var pageBufferPool = sync.Pool{New: func() any { return new([pageLimit]client.DirEntry) }}

// cluster is the system under test. Tests substitute a model with planted faults.
type cluster interface {
	// CreateFileSystem succeeds if the file system already exists.
	CreateFileSystem(ctx context.Context, name string, options client.FileSystemOptions) error
	// Connect returns a new client, with its own connections and caches.
	Connect(ctx context.Context) (connection, error)
	ListNodes(ctx context.Context) ([]clusterNode, error)
	GetUsage(ctx context.Context, address string) (*pb.ProcessUsage, error)
	GetPartitionCount(ctx context.Context) (uint64, error)
	NewTimer() (arrivalTimer, error)
	Close()
}

type clusterNode struct {
	address  string
	isServer bool
}

type connection interface {
	Open(ctx context.Context, name string) (fileSystem, error)
	Close()
}

// fileSystem is the part of client.FileSystem that the workloads use.
type fileSystem interface {
	Create(ctx context.Context, path string) (entry, error)
	CreateBatch(ctx context.Context, directory uint64, names []string) []batchResult
	Mkdir(ctx context.Context, path string) (entry, error)
	SetSize(ctx context.Context, path string, size uint64) (entry, error)
	SetModifyTime(ctx context.Context, path string, instant time.Time) error
	Rename(ctx context.Context, oldPath, newPath string) error
	Unlink(ctx context.Context, path string) error
	Rmdir(ctx context.Context, path string) error
	Stat(ctx context.Context, path string) (entry, error)
	// ReadPage appends to entries up to pageLimit entries whose names follow after.
	ReadPage(ctx context.Context, path, after string, entries []entry) (_ []entry, hasMore bool, _ error)
}

// entry holds the fields of an answer that are checked. Only a listing sets name.
type entry struct {
	name            string
	inode, size     uint64
	mode, linkCount uint32
	hasAttributes   bool
}

type batchResult struct {
	entry entry
	err   error
}

// remoteCluster reaches a rangefs cluster through the public client package.
type remoteCluster struct {
	config client.Config
	pool   *rpc.Pool
	admin  *admin.Client
	client *client.Client
}

func newRemoteCluster(ctx context.Context, config client.Config) (*remoteCluster, error) {
	transportConfig := rpc.TransportConfig{Network: config.Network, Local: rpc.Peer{Role: rpc.RoleAdmin}, Logger: config.Logger}
	if config.TLSDirectory != "" {
		var err error
		if transportConfig.TLS, err = rpc.LoadTLSConfig(config.TLSDirectory); err != nil {
			return nil, err
		}
	}
	c := &remoteCluster{config: config, pool: rpc.NewTransport(transportConfig).NewPool(rpc.PoolConfig{})}
	c.admin = admin.New(c.pool, config.Managers)
	var err error
	if c.client, err = client.Dial(ctx, config); err != nil {
		c.pool.Close()
		return nil, err
	}
	return c, nil
}

func (c *remoteCluster) Close() {
	_ = c.client.Close()
	c.pool.Close()
}

func (c *remoteCluster) CreateFileSystem(ctx context.Context, name string, options client.FileSystemOptions) error {
	if _, err := c.client.CreateFileSystem(ctx, name, options); !errors.Is(err, syscall.EEXIST) {
		return err
	}
	return nil
}

func (c *remoteCluster) Connect(ctx context.Context) (connection, error) {
	dialed, err := client.Dial(ctx, c.config)
	return remoteConnection{dialed}, err
}

func (c *remoteCluster) ListNodes(ctx context.Context) ([]clusterNode, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(c.config.Timeout, 30*time.Second))
	defer cancel()
	list, err := c.admin.ListServers(ctx)
	if errors.Is(err, admin.ErrUnavailable) {
		err = fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	if err != nil {
		return nil, fmt.Errorf("list the servers: %w", err)
	}
	var nodes []clusterNode
	for _, server := range list.Servers {
		nodes = append(nodes, clusterNode{address: server.Address, isServer: true})
	}
	for _, manager := range list.Managers {
		nodes = append(nodes, clusterNode{address: manager.Address})
	}
	return nodes, nil
}

func (c *remoteCluster) GetUsage(ctx context.Context, address string) (*pb.ProcessUsage, error) {
	usage := new(pb.ProcessUsage)
	return usage, c.pool.Call(ctx, address, rpc.Method(pb.Method_METHOD_GET_USAGE), &pb.Empty{}, usage)
}

func (c *remoteCluster) GetPartitionCount(ctx context.Context) (uint64, error) {
	status, err := c.admin.GetStatus(ctx)
	return status.GetPartitionCount() - status.GetCreatingPartitionCount(), err
}

func (c *remoteCluster) NewTimer() (arrivalTimer, error) {
	if c.config.Network != nil {
		return arrivalTimer{}, nil
	}
	return newPreciseTimer()
}

type remoteConnection struct{ client *client.Client }

func (c remoteConnection) Close() { _ = c.client.Close() }

func (c remoteConnection) Open(ctx context.Context, name string) (fileSystem, error) {
	opened, err := c.client.OpenFileSystem(ctx, name)
	return remoteFileSystem{opened}, err
}

// remoteFileSystem inherits Rename, Unlink and Rmdir.
type remoteFileSystem struct{ *client.FileSystem }

func newEntry(number uint64, attributes *client.Attributes) entry {
	return entry{inode: number, size: attributes.Size, mode: attributes.Mode, linkCount: attributes.LinkCount, hasAttributes: true}
}

func convertFileInfo(info client.FileInfo, err error) (entry, error) {
	return newEntry(info.Inode, &info.Attributes), err
}

func (f remoteFileSystem) Create(ctx context.Context, path string) (entry, error) {
	return convertFileInfo(f.FileSystem.Create(ctx, path, filePermissions))
}

func (f remoteFileSystem) CreateBatch(ctx context.Context, directory uint64, names []string) []batchResult {
	requests := make([]client.CreateRequest, len(names))
	for index, name := range names {
		requests[index] = client.CreateRequest{Path: name, Node: client.Node{Mode: filePermissions}}
	}
	results := make([]batchResult, len(names))
	for index, result := range f.FileSystem.CreateBatch(ctx, directory, requests) {
		results[index].entry, results[index].err = convertFileInfo(result.Info, result.Err)
	}
	return results
}

func (f remoteFileSystem) Mkdir(ctx context.Context, path string) (entry, error) {
	return convertFileInfo(f.FileSystem.Mkdir(ctx, path, directoryPermissions))
}

func (f remoteFileSystem) SetSize(ctx context.Context, path string, size uint64) (entry, error) {
	return convertFileInfo(f.SetAttr(ctx, path, client.AttributeChange{Fields: client.FieldSize, Size: size}))
}

func (f remoteFileSystem) SetModifyTime(ctx context.Context, path string, instant time.Time) error {
	_, err := f.SetAttr(ctx, path, client.AttributeChange{Fields: client.FieldModifyTime, ModifyTime: instant})
	return err
}

func (f remoteFileSystem) Stat(ctx context.Context, path string) (entry, error) {
	return convertFileInfo(f.FileSystem.Stat(ctx, path))
}

func (f remoteFileSystem) ReadPage(ctx context.Context, path, after string, entries []entry) ([]entry, bool, error) {
	buffer := pageBufferPool.Get().(*[pageLimit]client.DirEntry)
	defer pageBufferPool.Put(buffer)
	page, err := f.ReadDirPage(ctx, path, client.ListOptions{After: after, Limit: pageLimit, Buffer: buffer[:]})
	for index := range page.Entries {
		listed := &page.Entries[index]
		converted := newEntry(listed.Inode, &listed.Attributes)
		converted.name, converted.hasAttributes = listed.Name(), listed.HasAttributes
		entries = append(entries, converted)
	}
	return entries, page.HasMore, err
}
