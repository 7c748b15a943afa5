package manager

import (
	"context"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/platform/compression"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// catalogDelayPerByte limits the catalogs in all heartbeat results to 10 MB/s, after a burst of catalogBurstDuration.
const (
	catalogDelayPerByte  = 100 * time.Nanosecond
	catalogBurstDuration = 100 * time.Millisecond
	// catalogAgePerRecord is how long an outdated catalog is kept, per record, so that encoding takes a bounded share of the time.
	catalogAgePerRecord = 50 * time.Microsecond
	catalogPollInterval = 10 * time.Millisecond
	maxAwaitedVersions  = 1 << 14
)

// catalogPublisher is the leader's soft state about the ClusterCatalog. See journal/bug-incomplete-rebuild.md.
type catalogPublisher struct {
	current   *pb.ClusterCatalog
	isChanged bool
	// encodeTime is the earliest time of the next encoding. sendTime is when the catalogs sent so far are within the rate.
	encodeTime, sendTime time.Duration
	// awaitedVersions maps the request id of a recent deletion to a version that includes it.
	awaitedVersions map[uint64]uint64
}

// updateCatalogEntry marks the catalog as changed if its record of f is out of date.
func (c *controller) updateCatalogEntry(f *fileSystem) {
	entry := &pb.FileSystemRecord{Id: f.Record.Id, Name: f.Record.Name, Settings: f.Record.Settings, TailLimit: c.state.GetRoundedTailLimit(f.FileSystem)}
	entry.LoadLimits = f.Record.LoadLimits
	if f.Route != nil && !f.IsLoading() {
		entry.RouteVersion = 1
	}
	if !entry.EqualVT(f.catalogEntry) {
		f.catalogEntry, c.catalog.isChanged = entry, true
	}
}

// collectCatalog returns the catalog if its version is above sinceVersion and the rate limit allows it, or else nil.
func (c *controller) collectCatalog(sinceVersion uint64) *pb.ClusterCatalog {
	publisher, now := &c.catalog, c.clock.Now()
	if publisher.isChanged && now >= publisher.encodeTime {
		checkpoint := &pb.ManagerCheckpoint{Counters: c.state.Counters}
		for _, s := range c.servers {
			checkpoint.Servers = append(checkpoint.Servers, s.Record)
		}
		for _, f := range c.fileSystems {
			checkpoint.FileSystems = append(checkpoint.FileSystems, f.catalogEntry)
		}
		encoded, err := compression.Marshal(checkpoint)
		if err != nil {
			c.logger.Error("cannot encode the catalog", "error", err)
			return nil
		}
		publisher.current = &pb.ClusterCatalog{Version: c.getNextCatalogVersion(), Checkpoint: encoded}
		publisher.isChanged, publisher.encodeTime = false, now+time.Duration(len(c.servers)+len(c.fileSystems))*catalogAgePerRecord
	}
	if publisher.current.GetVersion() <= sinceVersion || publisher.sendTime > now+catalogBurstDuration {
		return nil
	}
	publisher.sendTime = max(publisher.sendTime, now) + time.Duration(len(publisher.current.Checkpoint))*catalogDelayPerByte
	return publisher.current
}

func (c *controller) getNextCatalogVersion() uint64 {
	return max(c.catalog.current.GetVersion(), c.term<<24) + 1
}

// getAwaitedCatalogVersion returns the same version for each attempt of a request, since a delivery can outlast one attempt.
func (c *controller) getAwaitedCatalogVersion(requestID uint64) uint64 {
	publisher := &c.catalog
	if requestID == 0 || publisher.awaitedVersions[requestID] == 0 {
		if publisher.awaitedVersions == nil || len(publisher.awaitedVersions) >= maxAwaitedVersions {
			publisher.awaitedVersions = map[uint64]uint64{}
		}
		publisher.awaitedVersions[requestID], publisher.isChanged = c.getNextCatalogVersion(), true
	}
	return publisher.awaitedVersions[requestID]
}

// getCatalogQuorum returns a count of servers of which a rebuild reaches at least one, unless it is told that they are lost.
func (c *controller) getCatalogQuorum() int {
	return min(state.ReplicaCount/2+1, len(c.state.ServersByName))
}

// checkCatalogQuorum delays a deletion that would be visible long before it is safe from a rebuild.
func (c *controller) checkCatalogQuorum(request *pb.FileSystemRequest) error {
	runningCount := 0
	for _, s := range c.servers {
		// A full disk may need this deletion before it can sync the catalog.
		if s.isLive || s.IsCurrent() && s.stall.isDiskFull && c.clock.Now() < s.stall.expiry {
			runningCount++
		}
	}
	if _, err := c.state.FindDeletionTarget(request); err == nil && runningCount < c.getCatalogQuorum() {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "the deletion of a file system needs %d live servers, and the cluster has %d; start or add servers",
			c.getCatalogQuorum(), runningCount)
	}
	return nil
}

// waitForCatalogDelivery returns once every live server has reported a catalog with all changes applied so far, and
// getCatalogQuorum servers have synced it.
func (m *manager) waitForCatalogDelivery(ctx context.Context, requestID uint64) error {
	var version uint64
	for {
		var isDelivered bool
		err := m.withController(func(c *controller) error {
			if version == 0 {
				version = c.getAwaitedCatalogVersion(requestID)
			}
			isDelivered = c.isInformed // A new leader does not know yet which servers are live.
			syncedCount := 0
			for _, s := range c.servers {
				if s.IsCurrent() && (s.ignoresCatalog || s.syncedCatalogVersion >= version) {
					syncedCount++
				} else if s.isLive {
					isDelivered = isDelivered && (s.ignoresCatalog || s.catalogVersion >= version)
					c.requestHeartbeat(s, urgencyUpdate)
				}
			}
			isDelivered = isDelivered && syncedCount >= c.getCatalogQuorum()
			return nil
		})
		if err != nil || isDelivered {
			return err
		}
		m.wakeReconciler()
		if err := clock.Sleep(ctx, catalogPollInterval); err != nil {
			return err
		}
	}
}
