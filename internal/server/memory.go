package server

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/daemon/monitor"
	"github.com/mulberry-render-works/rangefs/internal/daemon/resources"
	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// A replica that changes samples its contents after samplingInterval, or once they have changed by 1/samplingDivisor.
	samplingInterval, samplingDivisor = 5 * time.Second, 64
	// minReportedUndoPercent of the memory limit is where a server names the snapshot to delete.
	minReportedUndoPercent = 1
)

// memoryLedger accounts for the rows of a server's replicas. Applying an entry only marks its replica, and checkMemory measures
// the marked ones.
type memoryLedger struct {
	mutex   sync.Mutex
	changed []*replica

	// Only checkMemory uses the other fields.
	rows namespace.MemoryUsage
	// belowGuardTime is that of the last measurement without exceedsGuard.
	belowGuardTime time.Duration
	// holders are the replicas with trash or undo rows.
	holders map[*replica]struct{}
	// shortened are the replicas whose trash may lack rows that would be within their retention.
	shortened map[*replica]struct{}
}

// replicaMemory is the part of the ledger that belongs to a replica. Only checkMemory uses the fields that are not atomic.
type replicaMemory struct {
	isChanged atomic.Bool
	rows      namespace.MemoryUsage
	// trashedShare was sampled at sampleTime, from contents of sampledBytes and the state at sampledIndex.
	trashedShare float64
	sampleTime   time.Duration
	sampledBytes int64
	sampledIndex uint64
	purge        purgeProgress
	// These are from the state that rows describes.
	trashRowCount         int
	oldestTrashSequence   uint64
	trashCutoffTime       int64
	trashRetentionSeconds uint64
}

func (r *replica) markMemoryChanged() {
	if ledger := &r.server.memory; !r.memory.isChanged.Load() && r.server.config.MemoryLimit != 0 && !r.memory.isChanged.Swap(true) {
		ledger.mutex.Lock()
		ledger.changed = append(ledger.changed, r)
		ledger.mutex.Unlock()
	}
}

func (r *replica) measureMemory(now time.Duration) {
	m := &r.memory
	m.isChanged.Store(false)
	r.Inspect(func(state *partition.Partition) {
		contentBytes := state.GetContentBytes()
		if state.TrashRowCount() == 0 || now-m.sampleTime >= samplingInterval || max(contentBytes-m.sampledBytes, m.sampledBytes-contentBytes) > contentBytes/samplingDivisor {
			m.trashedShare, m.sampleTime, m.sampledBytes, m.sampledIndex = state.SampleTrashedContents(), now, contentBytes, state.AppliedIndex()
		}
		m.rows, m.trashCutoffTime, m.trashRetentionSeconds = state.GetMemoryUsage(m.trashedShare), state.GetTrashCutoffTime(), state.GetTrashRetentionSeconds()
		m.trashRowCount, m.oldestTrashSequence = state.TrashRowCount(), state.SeekTrash(0).Sequence
		if m.sampledIndex != state.AppliedIndex() && contentBytes > 0 {
			r.markMemoryChanged()
		}
	})
}

func (l *memoryLedger) measureChangedReplicas(now time.Duration) {
	l.mutex.Lock()
	changed := l.changed
	l.changed = nil
	l.mutex.Unlock()
	for _, r := range changed {
		before := r.memory.rows
		r.measureMemory(now)
		after := r.memory.rows
		l.rows.Live, l.rows.Trash, l.rows.Undo = l.rows.Live+after.Live-before.Live, l.rows.Trash+after.Trash-before.Trash, l.rows.Undo+after.Undo-before.Undo
		if after.Trash+after.Undo > 0 {
			l.holders[r] = struct{}{}
		} else {
			delete(l.holders, r)
		}
		if r.memory.trashCutoffTime != 0 {
			l.shortened[r] = struct{}{}
		}
	}
}

// measureMemory also returns the replicas whose trash can be purged.
func (s *server) measureMemory(now time.Duration) (uses memoryUses, purgeable []*replica, err error) {
	s.memory.measureChangedReplicas(now)
	uses = memoryUses{limit: int64(min(s.config.MemoryLimit, math.MaxInt64/4)), rows: s.memory.rows, views: s.snapshots.getBytes()}
	residentBytes, err := s.config.GetMemoryUsage()
	uses.total, uses.transient = int64(residentBytes), uses.views
	if s.config.GetPageBytes != nil { // The server has its own process, which resources.MemoryMeter measures.
		uses.bufferReserve = int64(resources.GetBufferReserve(s.config.MemoryLimit))
		usedBytes, freeBytes := s.config.GetPageBytes()
		uses.transient = max(usedBytes-uses.getRowBytes(), uses.views)
		uses.total = max(uses.total-freeBytes, uses.getRowBytes()+uses.transient)
	}
	if !uses.exceedsGuard() {
		s.memory.belowGuardTime = now
	}
	uses.guardAge = now - s.memory.belowGuardTime
	uses.reserved, uses.demands = s.host.GetSnapshotDemands()
	for r := range s.memory.holders {
		if trashBytes := r.memory.rows.Trash; trashBytes > 0 && r.isPurgeable(now) {
			purgeable = append(purgeable, r)
		} else {
			uses.staleTrash += trashBytes
		}
	}
	return uses, purgeable, err
}

// checkMemory keeps each use of the memory within its budget, tells the peers and the managers when the server's memory state
// has changed, and then renews the growth budget.
func (s *server) checkMemory(now time.Duration) {
	if s.config.MemoryLimit == 0 {
		s.trimViews(now, math.MaxInt64, false)
		return
	}
	defer s.admission.admittedBytes.Store(0)
	uses, purgeable, err := s.measureMemory(now)
	if err != nil {
		return
	}
	previous := s.agent.GetMemoryState()
	state := uses.getState(previous)
	s.host.SetAvailableMemory(uses.getSnapshotRoom())
	s.host.SetMemoryCritical(uses.isCritical())
	s.trimViews(now, uses.getViewBudget(), uses.total >= uses.getPercent(highMemoryPercent))
	if count := s.cuts.evictAtUsage(uint64(max(uses.total-uses.views, 0)), uint64(uses.getCutLimit())); count > 0 {
		s.node.Logger.Warn("dropped the snapshots of a dump or fsck at the memory limit", "snapshot_count", count, "usage_bytes", uses.total)
	}
	trashBudget := uses.getTrashBudget()
	s.limitTrash(now, purgeable, uses.rows.Trash-uses.staleTrash, trashBudget)
	s.agent.SetMemoryUsage(uint64(uses.getCommittedBytes()), s.buildMemoryReport(&uses, trashBudget))
	if state == previous {
		return
	}
	s.node.Logger.Warn("memory state changed", "state", state, "usage_bytes", uses.total, "limit_bytes", s.config.MemoryLimit,
		"live_bytes", uses.rows.Live, "trash_bytes", uses.rows.Trash, "undo_bytes", uses.rows.Undo, "transient_bytes", uses.transient)
	s.host.SetMemoryExhausted(state == pb.MemoryState_MEMORY_STATE_EXHAUSTED)
	s.admission.isMemoryHigh.Store(state >= pb.MemoryState_MEMORY_STATE_HIGH)
	s.agent.SetMemoryState(state)
}

func (s *server) buildMemoryReport(uses *memoryUses, trashBudget int64) *pb.MemoryReport {
	report := &pb.MemoryReport{
		LimitBytes: s.config.MemoryLimit, LiveBytes: uint64(uses.rows.Live), TrashBytes: uint64(uses.rows.Trash), UndoBytes: uint64(uses.rows.Undo),
		TransientBytes: uint64(uses.transient), TrashBudgetBytes: uint64(trashBudget), ShortenedTrashes: s.listShortenedTrashes(),
	}
	if uses.rows.Undo == 0 || uses.rows.Undo < uses.getPercent(minReportedUndoPercent) {
		return report
	}
	undoBytes, largest := map[*fileSystem]int64{}, map[*fileSystem]*replica{}
	for r := range s.memory.holders {
		undoBytes[r.fileSystem] += r.memory.rows.Undo
		if other := largest[r.fileSystem]; other == nil || r.memory.rows.Undo > other.memory.rows.Undo {
			largest[r.fileSystem] = r
		}
	}
	holder := slices.MaxFunc(slices.Collect(maps.Keys(undoBytes)), func(a, b *fileSystem) int { return int(undoBytes[a] - undoBytes[b]) })
	largest[holder].Inspect(func(state *partition.Partition) {
		report.UndoFileSystem, report.OldestSnapshot = holder.name, state.GetOldestSnapshotName()
	})
	return report
}

func (s *server) collectMemoryMetrics(emitter monitor.Emitter) {
	report := s.agent.GetMemoryReport()
	if report == nil {
		return
	}
	for use, byteCount := range map[string]uint64{"live": report.LiveBytes, "trash": report.TrashBytes, "undo": report.UndoBytes, "transient": report.TransientBytes} {
		emitter.EmitGauge("memory_use_bytes", "The memory of the server's replicas, by use.", float64(byteCount), "use", use)
	}
	emitter.EmitGauge("trash_budget_bytes", "The memory above which the server has the oldest trash purged.", float64(report.TrashBudgetBytes))
	for _, trash := range report.ShortenedTrashes {
		emitter.EmitGauge("trash_kept_seconds", "How far back a trash is complete, if it was purged for lack of memory before its retention.",
			float64(trash.KeptSeconds), "file_system", trash.FileSystem)
	}
}
