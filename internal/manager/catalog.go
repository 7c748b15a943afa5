package manager

import (
	"time"

	"github.com/mulberry-render-works/rangefs/internal/compression"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// catalogDelayPerByte limits the catalogs in all heartbeat results to 10 MB/s, after a burst of catalogBurstDuration.
const (
	catalogDelayPerByte  = 100 * time.Nanosecond
	catalogBurstDuration = 100 * time.Millisecond
	// catalogAgePerRecord is how long an outdated catalog is kept, per record, so that encoding takes a bounded share of the time.
	catalogAgePerRecord = 50 * time.Microsecond
)

// catalogPublisher is the leader's soft state about the ClusterCatalog. See journal/bug-incomplete-rebuild.md.
type catalogPublisher struct {
	current   *pb.ClusterCatalog
	isChanged bool
	// encodeTime is the earliest time of the next encoding. sendTime is when the catalogs sent so far are within the rate.
	encodeTime, sendTime time.Duration
}

// updateCatalogEntry marks the catalog as changed if its record of f is out of date.
func (c *controller) updateCatalogEntry(f *fileSystem) {
	entry := &pb.FileSystemRecord{Id: f.Record.Id, Name: f.Record.Name, Settings: f.Record.Settings, TailLimit: c.state.GetRoundedTailLimit(f.FileSystem)}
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
		publisher.current = &pb.ClusterCatalog{Version: max(publisher.current.GetVersion(), c.term<<24) + 1, Checkpoint: encoded}
		publisher.isChanged, publisher.encodeTime = false, now+time.Duration(len(c.servers)+len(c.fileSystems))*catalogAgePerRecord
	}
	if publisher.current.GetVersion() <= sinceVersion || publisher.sendTime > now+catalogBurstDuration {
		return nil
	}
	publisher.sendTime = max(publisher.sendTime, now) + time.Duration(len(publisher.current.Checkpoint))*catalogDelayPerByte
	return publisher.current
}
