// Package gc deletes the objects that no file references. See journal/garbage-collection.md.
//
// A partition queues each object that loses its last reference. A collector moves the objects that nothing else references
// to lists on the storage, and after the retention it checks again and deletes. Every step can be repeated, and any number of
// collectors can run.
package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// DefaultRetention applies to a file system without the setting.
	DefaultRetention = 24 * time.Hour

	requestTimeout       = 30 * time.Second
	partitionParallelism = 4
	deletionParallelism  = 32
	// expiryTimeout is the time without progress after which the remaining removed inodes count as newly removed.
	expiryTimeout = 3 * time.Second
)

// GetRetention returns the time for which an unreferenced object is kept.
func GetRetention(settings *pb.FileSystemSettings) time.Duration {
	if settings == nil || settings.ContentsRetentionSeconds == nil {
		return DefaultRetention
	}
	return time.Duration(*settings.ContentsRetentionSeconds) * time.Second
}

// Options configure Collect.
type Options struct {
	// Retention, if set, replaces that of the file system.
	Retention *time.Duration
	// ExpiresRemovedFiles ends the time for which deleted files stay readable.
	ExpiresRemovedFiles bool
	// Sweeps also finds the objects that no queue has named, such as those of a writer that has crashed.
	Sweeps bool
	// DeletesLostContents lets a sweep take the objects that a recovery or a load has left without a file.
	DeletesLostContents bool
}

// Summary is the result of Collect.
type Summary struct {
	DeletedObjectCount uint64 `json:"deleted_object_count"`
	// WaitingObjectCount counts the unreferenced objects whose retention has not ended, or that a hold keeps.
	WaitingObjectCount uint64 `json:"waiting_object_count"`
	// Holds have prevented deletions.
	Holds []string `json:"holds"`
	// HasUncheckedRecovery has prevented all deletions.
	HasUncheckedRecovery bool `json:"has_unchecked_recovery"`
}

// pass is one visit of some partitions.
type pass struct {
	store      *storage.Store
	fileSystem *client.FileSystem
	retention  time.Duration
	// getStorageTime returns a time that the storage's clock has had during the pass.
	getStorageTime func() (time.Time, error)
	coldStartID    uint64
	// partitions is newer than the objects that are being checked, or those wait for a sweep.
	partitions []client.Partition

	mutex   sync.Mutex
	summary Summary
}

func callWithTimeout[Result any](ctx context.Context, call func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return call(ctx)
}

func startPass(ctx context.Context, store *storage.Store) (*pass, error) {
	p := &pass{store: store, fileSystem: store.FileSystem(), summary: Summary{Holds: []string{}}}
	if !store.IsUpgraded() {
		return nil, fmt.Errorf("file system %q: %w", p.fileSystem.Name(), storage.ErrNotUpgraded)
	}
	info, err := callWithTimeout(ctx, func(ctx context.Context) (*pb.FileSystemInfo, error) {
		return store.Cluster().Admin().GetFileSystem(ctx, p.fileSystem.Name())
	})
	if err != nil {
		return nil, err
	}
	if info.Id != p.fileSystem.ID() {
		return nil, fmt.Errorf("file system %q was deleted: %w", info.Name, syscall.ESTALE)
	}
	p.retention, p.summary.HasUncheckedRecovery, p.coldStartID = GetRetention(info.Settings), info.HasUncheckedRecovery, info.ColdStartId
	p.reportHolds(decodeHolds(info.Settings))
	p.getStorageTime = sync.OnceValues(func() (time.Time, error) { return readStorageTime(ctx, store) })
	return p, p.refreshPartitions(ctx)
}

// refreshPartitions must not run beside a visit of the partitions.
func (p *pass) refreshPartitions(ctx context.Context) (err error) {
	p.partitions, err = callWithTimeout(ctx, p.fileSystem.ListPartitions)
	return err
}

// Collect makes one pass over all partitions. It continues after the failure of one, and returns the first error.
func Collect(ctx context.Context, store *storage.Store, options Options) (Summary, error) {
	p, err := startPass(ctx, store)
	if err != nil {
		return Summary{}, err
	}
	if options.Retention != nil {
		p.retention = *options.Retention
	}
	var expiryError error
	if options.ExpiresRemovedFiles {
		expiryError = visitPartitions(ctx, p.partitions, deletionParallelism, p.expireRemovedFiles)
	}
	if options.Sweeps {
		if err := p.sweep(ctx, p.partitions, options.DeletesLostContents); err != nil {
			return p.summary, err
		}
	}
	err = visitPartitions(ctx, p.partitions, partitionParallelism, func(ctx context.Context, start uint64) error { return p.collectPartition(ctx, start, true) })
	return p.summary, cmp.Or(err, expiryError)
}

// visitPartitions calls visit with the first inode number of each partition, and returns the first error.
func visitPartitions(ctx context.Context, partitions []client.Partition, parallelism int, visit func(context.Context, uint64) error) error {
	var group errgroup.Group
	group.SetLimit(parallelism)
	for _, partition := range partitions {
		group.Go(func() error {
			if err := visit(ctx, partition.Start); err != nil {
				return fmt.Errorf("partition %d: %w", partition.ID, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (p *pass) listGarbage(ctx context.Context, start uint64, after *client.ObjectReference, limit int) (client.GarbageReport, error) {
	return callWithTimeout(ctx, func(ctx context.Context) (client.GarbageReport, error) {
		return p.fileSystem.ListGarbage(ctx, start, after, limit)
	})
}

func (p *pass) controlContents(ctx context.Context, start uint64, control client.ContentsControl) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return p.fileSystem.ControlContents(ctx, start, control)
}

func (p *pass) verifyOwner(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return p.store.VerifyOwner(ctx)
}

// expireRemovedFiles returns once the objects of the files that are deleted by now are in the queue.
func (p *pass) expireRemovedFiles(ctx context.Context, start uint64) error {
	report, err := p.listGarbage(ctx, start, nil, 1)
	if err != nil || report.RemovedInodeCount == 0 {
		return err
	}
	if err := p.readHolds(ctx); err != nil || p.isStopped(report) {
		return err
	}
	if err := p.controlContents(ctx, start, client.ContentsControl{ExpireRemovedInodes: true}); err != nil {
		return err
	}
	for lowestCount, progressTime := report.RemovedInodeCount, time.Now(); lowestCount > 0 && time.Since(progressTime) < expiryTimeout; {
		if err := clock.Sleep(ctx, expiryTimeout/100); err != nil {
			return err
		}
		if report, err = p.listGarbage(ctx, start, nil, 1); err != nil {
			return err
		}
		if report.RemovedInodeCount < lowestCount {
			lowestCount, progressTime = report.RemovedInodeCount, time.Now()
		}
	}
	return nil
}

// collectPartition empties the queues of a partition and, if readsLists, deletes the objects whose retention has ended.
func (p *pass) collectPartition(ctx context.Context, start uint64, readsLists bool) error {
	state, err := p.listGarbage(ctx, start, nil, 1)
	if err != nil {
		return err
	}
	p.reportHolds(state.Holds)
	// If full storage prevents a new list, the earlier ones must still free space.
	err = errors.Join(p.drainQueue(ctx, start, state.QueuedObjectCount), p.drainDeletedInodes(ctx, start))
	if readsLists {
		err = errors.Join(err, p.collectLists(ctx, start))
	}
	return err
}

func (p *pass) updateSummary(update func(*Summary)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.summary)
}

// drainQueue takes about count objects from the queue, so that a busy partition does not keep the collector from the others.
func (p *pass) drainQueue(ctx context.Context, start, count uint64) error {
	for takenCount := uint64(0); takenCount < count; {
		batch, err := p.listGarbage(ctx, start, nil, 0)
		for err == nil && batch.HasMore && len(batch.Objects) <= maxListLength-inode.MaxObjectsPerRequest {
			var page client.GarbageReport
			page, err = p.listGarbage(ctx, start, &batch.Objects[len(batch.Objects)-1], 0)
			batch.Objects, batch.HasMore, batch.LeaderTime = append(batch.Objects, page.Objects...), page.HasMore, page.LeaderTime
		}
		if err != nil || len(batch.Objects) == 0 {
			return err
		}
		if err := p.retireQueued(ctx, start, batch, func() error {
			for acknowledged := range slices.Chunk(batch.Objects, inode.MaxObjectsPerRequest) {
				if err := p.controlContents(ctx, start, client.ContentsControl{Acknowledged: acknowledged}); err != nil {
					return err
				}
			}
			return nil
		}); err != nil {
			return err
		}
		takenCount += uint64(len(batch.Objects))
	}
	return nil
}

// drainDeletedInodes takes the imported files, and the content files that were deleted before the upgrade, from the queue
// of deleted inodes. It leaves the entries of other data layers.
func (p *pass) drainDeletedInodes(ctx context.Context, start uint64) error {
	var objects []client.ObjectReference
	for next, hasMore := start, true; hasMore; {
		page, err := callWithTimeout(ctx, func(ctx context.Context) (page []client.DeletedInode, err error) {
			page, hasMore, err = p.fileSystem.ListDeletedPage(ctx, next)
			return page, err
		})
		if err != nil {
			return err
		}
		for _, deleted := range page {
			if next = deleted.Inode + 1; storage.IsOwnLayout(deleted.Layout) {
				objects = append(objects, client.ObjectReference{Inode: deleted.Inode})
			}
		}
		if len(objects) > 0 && (!hasMore || len(objects) >= inode.MaxObjectsPerRequest) {
			if err := p.retireDeletedInodes(ctx, start, objects); err != nil {
				return err
			}
			objects = nil
		}
	}
	return nil
}

func (p *pass) retireDeletedInodes(ctx context.Context, start uint64, objects []client.ObjectReference) error {
	batch, err := p.listGarbage(ctx, start, nil, 1)
	if err == nil && !batch.IsUpgraded { // The partition is newer than the upgrade, or a recovery has undone that.
		err = p.controlContents(ctx, start, client.ContentsControl{Upgrade: true})
	}
	if batch.Objects = objects; err != nil {
		return err
	}
	return p.retireQueued(ctx, start, batch, func() error {
		return visitObjects(objects, func(reference client.ObjectReference) error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			return p.fileSystem.AcknowledgeDeleted(ctx, reference.Inode)
		})
	})
}

// retireQueued is retireObjects for the entries of a queue, which acknowledge removes.
func (p *pass) retireQueued(ctx context.Context, start uint64, batch client.GarbageReport, acknowledge func() error) (err error) {
	if batch.Objects, err = p.retireObjects(ctx, start, batch); err == nil {
		err = acknowledge()
	}
	// The end of a reference queues its object again, but the acknowledgement may have removed that entry too.
	if err == nil && len(batch.Objects) > 0 {
		_, err = p.retireObjects(ctx, start, batch)
	}
	return err
}

// retireObjects starts the retention of the unreferenced objects of batch, and returns the others. Without a retention it needs
// no space on the storage. If it cannot check the objects, it lists all of them for a later check.
func (p *pass) retireObjects(ctx context.Context, start uint64, batch client.GarbageReport) (referenced []client.ObjectReference, err error) {
	var checked client.GarbageReport
	if p.retention == 0 {
		checked.Objects, err = p.deleteUnreferenced(ctx, start, batch.HistoryID, batch.Objects)
	} else if checked, err = p.findUnreferenced(ctx, start, batch.HistoryID, batch.Objects); err == nil {
		err = p.putLists(ctx, start, checked, checkedSuffix)
	}
	if errors.Is(err, errDeletionsStopped) {
		return nil, p.putLists(ctx, start, batch, "")
	}
	return subtractObjects(batch.Objects, checked.Objects), err
}

// visitObjects calls visit concurrently. It continues after a failure, so that one object cannot keep the others.
func visitObjects(objects []client.ObjectReference, visit func(client.ObjectReference) error) error {
	var group errgroup.Group
	group.SetLimit(deletionParallelism)
	for _, reference := range objects {
		group.Go(func() error { return visit(reference) })
	}
	return group.Wait()
}
