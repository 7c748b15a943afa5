package server

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// cutLifetime is how long the snapshot of a cut outlives the last request for it.
	cutLifetime = time.Minute
	// cutCatchUpTimeout bounds the wait for a follower to apply the entry of a freeze.
	cutCatchUpTimeout = 2 * time.Second
	cutFrameSize      = 256 << 10
)

type cutKey struct{ partitionID, index uint64 }

type heldSnapshot struct {
	*partition.Snapshot
	expiry      time.Duration
	readerCount int
	// initialUsage is the server's memory usage at the first check after the snapshot was taken, or zero before it.
	initialUsage uint64
	// eviction ends when the server needs the snapshot's memory.
	eviction context.Context
	evict    context.CancelFunc
}

// cutTable holds the snapshots that the replicas of this server took for consistent cuts.
type cutTable struct {
	mutex     sync.Mutex
	snapshots map[cutKey]*heldSnapshot
}

func (t *cutTable) add(key cutKey, snapshot *partition.Snapshot, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.snapshots[key] != nil {
		snapshot.Release()
		return
	}
	if t.snapshots == nil {
		t.snapshots = map[cutKey]*heldSnapshot{}
	}
	eviction, evict := context.WithCancel(context.Background())
	t.snapshots[key] = &heldSnapshot{Snapshot: snapshot, expiry: now + cutLifetime, eviction: eviction, evict: evict}
}

// update sets the expiry of a snapshot and adds to its readers. It returns nil if there is none.
func (t *cutTable) update(key cutKey, expiry time.Duration, readerDelta int) *heldSnapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	held := t.snapshots[key]
	if held == nil {
		return nil
	}
	held.expiry, held.readerCount = expiry, held.readerCount+readerDelta
	return held
}

// evictAtUsage evicts each snapshot during which usage has grown, and reached maxUsage. A snapshot keeps the old version
// of every changed page, so even deletions add memory.
func (t *cutTable) evictAtUsage(usage, maxUsage uint64) (evictedCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, held := range t.snapshots {
		if held.initialUsage = cmp.Or(held.initialUsage, usage); usage >= maxUsage && usage > held.initialUsage && held.eviction.Err() == nil {
			held.evict()
			evictedCount++
		}
	}
	return evictedCount
}

func (t *cutTable) expire(now time.Duration) {
	var expired []*heldSnapshot
	t.mutex.Lock()
	for key, held := range t.snapshots {
		if (held.expiry <= now || held.eviction.Err() != nil) && held.readerCount == 0 {
			expired = append(expired, held)
			delete(t.snapshots, key)
		}
	}
	t.mutex.Unlock()
	for _, held := range expired {
		held.Release()
	}
}

func (s *server) handleFreeze(conn *rpc.ServerConn, requestID uint64, payload []byte) {
	s.handleBlocking(conn, requestID, payload, func(e *exchange, _ context.Context) error {
		if e.request.Freeze.GetCutId() == 0 {
			e.response.Status, e.response.Message = pb.Status_STATUS_INVALID, "a freeze needs a cut_id"
			return nil
		}
		freeze := &pb.Freeze{CutId: e.request.Freeze.CutId, Index: e.request.Freeze.Index}
		if s.node.GetClusterVersion() >= schema.Version3 {
			freeze.DurationNanoseconds = min(e.request.Freeze.DurationNanoseconds, int64(partition.MaxExtendedFreezeDuration))
			freeze.StartsSnapshot = e.request.Freeze.StartsSnapshot
		} else if e.request.Freeze.StartsSnapshot {
			return newVersionError(schema.Version3)
		}
		return e.commit(&pb.PartitionCommand{Freeze: freeze})
	})
}

// readCut calls read with the snapshot of a part, once the local replica has taken it.
func (s *server) readCut(ctx context.Context, part *pb.CutPart, read func(*heldSnapshot) error) error {
	ctx, cancel := context.WithTimeout(ctx, cutCatchUpTimeout)
	defer cancel()
	for target := s.getReplica(part.PartitionId); target != nil && target.getStatus().appliedIndex < part.Index; {
		if clock.Sleep(ctx, 10*time.Millisecond) != nil {
			break
		}
	}
	key := cutKey{part.PartitionId, part.Index}
	snapshot := s.cuts.update(key, s.clock.Now()+cutLifetime, 1)
	if snapshot == nil {
		return fmt.Errorf("no snapshot of partition %d at log index %d", part.PartitionId, part.Index)
	}
	defer func() { s.cuts.update(key, s.clock.Now()+cutLifetime, -1) }()
	if snapshot.eviction.Err() != nil {
		return fmt.Errorf("the snapshot of partition %d was dropped at the memory limit", part.PartitionId)
	}
	return read(snapshot)
}

// closeOnEviction keeps a stalled reader of stream from holding the snapshot.
func (h *heldSnapshot) closeOnEviction(stream *rpc.Stream) (stop func() bool) {
	return context.AfterFunc(h.eviction, func() { _ = stream.Close() })
}

func (s *server) inspectCut(ctx context.Context, _ *rpc.Peer, request *pb.CutRequest) (*pb.CutResponse, error) {
	response := &pb.CutResponse{}
	for _, part := range request.Parts {
		var err error
		switch key := (cutKey{part.PartitionId, part.Index}); request.Action {
		case pb.CutAction_CUT_ACTION_KEEP:
			s.cuts.update(key, s.clock.Now()+cutLifetime, 0)
		case pb.CutAction_CUT_ACTION_RELEASE:
			s.cuts.update(key, 0, 0)
		case pb.CutAction_CUT_ACTION_GET_DECISIONS:
			err = s.readCut(ctx, part, func(snapshot *heldSnapshot) error {
				response.Decisions = append(response.Decisions, snapshot.GetState().Decisions...)
				return nil
			})
		case pb.CutAction_CUT_ACTION_GET_CHECKSUM:
			err = s.readCut(ctx, part, func(snapshot *heldSnapshot) (err error) {
				response.Checksum, err = snapshot.GetChecksum()
				return err
			})
		default:
			err = fmt.Errorf("unknown cut action %d", request.Action)
		}
		if err != nil {
			return nil, err
		}
	}
	return response, nil
}

// sendCut reads one pb.CutPart from a stream and writes its checkpoint. After a failure the stream ends early.
func (s *server) sendCut(stream *rpc.Stream) {
	var part pb.CutPart
	payload, err := stream.ReadFrame()
	if err == nil {
		err = part.UnmarshalVT(payload)
	}
	if err == nil {
		err = s.readCut(s.tasks.ctx, &part, func(snapshot *heldSnapshot) error {
			defer snapshot.closeOnEviction(stream)()
			writer := bufio.NewWriterSize(stream, cutFrameSize)
			if _, err := snapshot.WriteTo(writer); err != nil {
				return err
			}
			return writer.Flush()
		})
	}
	if err != nil {
		s.node.Logger.Warn("cannot send the snapshot of a cut", "partition", part.PartitionId, "error", err)
	}
}
