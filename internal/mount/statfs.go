package mount

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/singleflight"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// usageLifetime keeps programs that call statfs(2) often off the managers, whose figures are as old.
	usageLifetime = time.Second
	// usageTimeout bounds the wait for the managers, and that for the storage. After it, the last figures are reported.
	usageTimeout = time.Second
	// nominalFreeInodes and nominalBlocks stand for no limit. Some programs refuse to work with zero.
	nominalFreeInodes = 1 << 40
	nominalBlocks     = 1 << 38
	nominalBlockSize  = 4096
)

type usageCache struct {
	inodeCount, inodeQuota atomic.Uint64
	expiresAt              atomic.Pointer[time.Time]
	quotas                 atomic.Pointer[inodeQuotas]
	space                  atomic.Pointer[syscall.Statfs_t]
	spaceQueries           singleflight.Group
}

// inodeQuotas are the quotas of directories that applied to the inode of the last statfs(2).
type inodeQuotas struct {
	number    uint64
	quotas    []client.DirectoryUsage
	expiresAt time.Time
}

// StatFs implements fuse.RawFileSystem. The space is that of the data directory, or of the quota that leaves less.
func (f *fileSystem) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return f.serve(interrupt, header, func(c call) error {
		*out = fuse.StatfsOut{Blocks: nominalBlocks, Bfree: nominalBlocks, Bavail: nominalBlocks, Bsize: nominalBlockSize, Frsize: nominalBlockSize}
		if f.directory != "" {
			space, err := f.readStorageSpace(c.ctx)
			if err != nil {
				return err
			}
			out.FromStatfsT(space)
		}
		count, quota := f.getInodeUsage(c.ctx)
		out.Ffree, out.NameLen = nominalFreeInodes, inode.MaxNameLength
		if quota != 0 {
			out.Ffree = quota - min(count, quota)
		}
		out.Files = count + out.Ffree
		for _, usage := range f.findQuotas(c.ctx, header.NodeId) {
			if limit := usage.Quota.MaxBytes; limit != 0 && (limit-min(usage.Bytes, limit))/uint64(out.Frsize) < out.Bavail {
				out.Blocks, out.Bfree = limit/uint64(out.Frsize), (limit-min(usage.Bytes, limit))/uint64(out.Frsize)
				out.Bavail = out.Bfree
			}
			if limit := usage.Quota.MaxInodes; limit != 0 && limit-min(usage.InodeCount, limit) < out.Ffree {
				out.Files, out.Ffree = limit, limit-min(usage.InodeCount, limit)
			}
		}
		return nil
	})
}

// readStorageSpace returns the last figures while the storage stalls, since umount(8) calls statfs(2).
func (f *fileSystem) readStorageSpace(ctx context.Context) (*syscall.Statfs_t, error) {
	ctx, cancel := f.applyTimeout(ctx)
	defer cancel()
	result := f.startSpaceQuery()
	for timeout := time.After(usageTimeout); ; {
		select {
		case query := <-result:
			return f.usage.space.Load(), query.Err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			if space := f.usage.space.Load(); space != nil {
				return space, nil
			}
		}
	}
}

func (f *fileSystem) startSpaceQuery() <-chan singleflight.Result {
	return f.usage.spaceQueries.DoChan("", func() (any, error) {
		var space syscall.Statfs_t
		if err := syscall.Statfs(f.directory, &space); err != nil {
			return nil, fmt.Errorf("%w: statfs of %s: %w", syscall.EIO, f.directory, err)
		}
		f.usage.space.Store(&space)
		return &space, nil
	})
}

// findQuotas omits those that it could not read within usageTimeout.
func (f *fileSystem) findQuotas(ctx context.Context, number uint64) []client.DirectoryUsage {
	if cached := f.usage.quotas.Load(); cached != nil && cached.number == number && time.Now().Before(cached.expiresAt) {
		return cached.quotas
	}
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	quotas, _ := f.root.FindQuotas(ctx, number)
	f.usage.quotas.Store(&inodeQuotas{number, quotas, time.Now().Add(usageLifetime)})
	return quotas
}

func (f *fileSystem) getInodeUsage(ctx context.Context) (count, quota uint64) {
	if expiresAt := f.usage.expiresAt.Load(); expiresAt == nil || time.Now().After(*expiresAt) {
		ctx, cancel := context.WithTimeout(ctx, usageTimeout)
		defer cancel()
		if usage, err := f.root.StatFS(ctx); err == nil {
			f.usage.inodeCount.Store(usage.InodeCount)
			f.usage.inodeQuota.Store(usage.InodeQuota)
		}
		f.usage.expiresAt.Store(new(time.Now().Add(usageLifetime)))
	}
	return f.usage.inodeCount.Load(), f.usage.inodeQuota.Load()
}
