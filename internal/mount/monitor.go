package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/daemon/monitor"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// storageFailureDuration is how long a failed upload counts as a failure of the storage, and how long a probe may take.
	storageFailureDuration = 10 * time.Second
	// maxShutdownOutage is the age of an outage of the storage up to which the end of a mount waits for its uploads.
	maxShutdownOutage = time.Minute
)

// monitoredStore observes the uploads.
type monitoredStore struct {
	*storage.Store
	// writable is set by enableWrites.
	writable    atomic.Pointer[storage.Store]
	activeCount atomic.Int64
	// failedUpload is nil if the last upload has succeeded.
	failedUpload atomic.Pointer[failedUpload]
	// probeStartedAt is nil unless probeStorage waits.
	probeStartedAt atomic.Pointer[time.Time]
}

type failedUpload struct {
	err error
	// firstFailedAt is the end of the first attempt since the last successful one.
	firstFailedAt, endedAt time.Time
}

func (s *monitoredStore) getLatest() *storage.Store { return cmp.Or(s.writable.Load(), s.Store) }

// Check fails while the store is refused. During an outage a write is buffered, and its upload waits.
func (s *monitoredStore) Check() error {
	if err := s.getLatest().Check(); object.IsFinal(err) {
		return err
	}
	return nil
}

// DeleteObject implements object.Store.
func (s *monitoredStore) DeleteObject(ctx context.Context, key string) error {
	return s.getLatest().DeleteObject(ctx, key)
}

// Close closes both stores.
func (s *monitoredStore) Close(ctx context.Context) (err error) {
	if writable := s.writable.Load(); writable != nil {
		err = writable.Close(ctx)
	}
	return errors.Join(err, s.Store.Close(ctx))
}

// PutObject implements object.Store.
func (s *monitoredStore) PutObject(ctx context.Context, key string, parts ...[]byte) error {
	s.activeCount.Add(1)
	defer s.activeCount.Add(-1)
	err := s.getLatest().PutObject(ctx, key, parts...)
	if err == nil {
		s.failedUpload.Store(nil)
	} else if ctx.Err() == nil {
		failed := failedUpload{err, time.Now(), time.Now()}
		if previous := s.failedUpload.Load(); previous != nil && !object.IsFinal(previous.err) {
			failed.firstFailedAt = previous.firstFailedAt
		}
		s.failedUpload.Store(&failed)
	}
	return err
}

// isUploading reports whether an upload runs or awaits its next attempt, unless all have failed for maxShutdownOutage.
func (s *monitoredStore) isUploading() bool {
	isActive := s.activeCount.Load() > 0
	if failed := s.failedUpload.Load(); failed != nil && !object.IsFinal(failed.err) {
		return time.Since(failed.firstFailedAt) < maxShutdownOutage && (isActive || time.Since(failed.endedAt) < storageFailureDuration)
	}
	return isActive
}

// probeStorage starts a request to the storage, unless the last one still waits. A hard NFS mount returns no error.
func (s *monitoredStore) probeStorage() {
	if !s.IsBucket() && s.probeStartedAt.CompareAndSwap(nil, new(time.Now())) {
		go func() {
			_ = syscall.Statfs(s.Directory(), new(syscall.Statfs_t)) // Check reports an error.
			s.probeStartedAt.Store(nil)
		}()
	}
}

// getFailure returns why the mount cannot use its storage, or nil.
func (s *monitoredStore) getFailure() error {
	if startedAt := s.probeStartedAt.Load(); startedAt != nil && time.Since(*startedAt) > storageFailureDuration {
		return fmt.Errorf("%s has not responded for %v", s.Directory(), time.Since(*startedAt).Round(time.Second))
	}
	if failed := s.failedUpload.Load(); failed != nil && time.Since(failed.endedAt) < storageFailureDuration {
		return failed.err
	}
	return cmp.Or(s.getLatest().CheckResponses(storageFailureDuration), s.CheckResponses(storageFailureDuration), s.getLatest().Check())
}

// reportStorage tells the managers of each failure of the storage, and of its end, until ctx ends.
func (m *Mount) reportStorage(ctx context.Context) {
	f, isReported := m.fileSystem, false
	hostName, _ := os.Hostname() // The mount point alone is a name too.
	for clock.Sleep(ctx, admin.StorageReportInterval) == nil {
		f.store.probeStorage()
		report := &pb.StorageReport{FileSystem: f.root.Name(), Client: hostName + ":" + m.mountPoint}
		if err := f.store.getFailure(); err != nil {
			report.Error = err.Error()
		} else if !isReported {
			continue
		}
		reportContext, cancel := context.WithTimeout(ctx, admin.StorageReportInterval)
		_ = m.client.Admin().ReportStorage(reportContext, report) // The next report repeats a failure, and the managers forget it.
		cancel()
		isReported = report.Error != ""
	}
}

// GetMonitorSource returns the metrics and the readiness of the mount.
func (m *Mount) GetMonitorSource() monitor.Source {
	return monitor.Source{CollectMetrics: m.collectMetrics, CheckReady: func() error {
		if m.fileSystem.store == nil {
			return nil
		}
		return m.fileSystem.store.getFailure()
	}}
}

func (m *Mount) collectMetrics(e monitor.Emitter) {
	f, requests := m.fileSystem, m.Statistics()
	e.EmitCounter("mount_calls_total", "FUSE requests.", uint64(f.loop.tuner.requestCount.Load()))
	e.EmitGauge("mount_active_calls", "FUSE requests in progress.", float64(f.loop.tuner.activeCount.Load()))
	e.EmitCounter("mount_grants_total", "Replies that let the kernel cache a directory.", f.nodes.grants.grantCount.Load())
	e.EmitCounter("mount_grant_waits_total", "Requests that have waited for the end of a grant.", f.nodes.grants.waitCount.Load())
	e.EmitCounter("mount_requests_total", "Requests to the servers, retries included.", requests.RequestCount)
	e.EmitCounter("mount_retries_total", "Repeated requests to the servers.", requests.RetryCount)
	if f.contents == nil {
		return
	}
	statistics := f.contents.Statistics()
	for kind, count := range map[string]uint64{
		"read": statistics.ReadBytes, "written": statistics.WrittenBytes, "uploaded": statistics.UploadedBytes, "compacted": statistics.CompactedBytes,
	} {
		e.EmitCounter("mount_bytes_total", "Bytes of contents.", count, "kind", kind)
	}
	e.EmitCounter("mount_commits_total", "Changes of contents that have applied.", statistics.CommitCount)
	e.EmitCounter("mount_failed_commits_total", "Commits that have lost writes.", statistics.FailedCommitCount)
	e.EmitCounter("mount_storage_errors_total", "Failed uploads and reads of objects.", statistics.StorageErrorCount)
	e.EmitGauge("mount_buffered_bytes", "Writes that are not committed yet.", float64(statistics.BufferedBytes))
	e.EmitGauge("mount_open_files", "Files that are open or have a commit in progress.", float64(statistics.OpenInodeCount))
}
