package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A sequence is the number of a synced WAL frame, followed by runBits that are random for each run of
// the process. The run lets a late witness tell what a store acknowledged before a rollback from what
// it has written since (journal/old-disk-check.md).
const runBits = 16

const (
	witnessSaveDelay = 100 * time.Millisecond
	maxWitnessed     = 1 << 16
)

func getFrameSequence(sequence uint64) uint64 { return sequence >> runBits }

func getRun(sequence uint64) uint64 { return sequence & (1<<runBits - 1) }

// ownSequence is the sequence of this store.
type ownSequence struct {
	start      uint64
	synced     atomic.Uint64
	counter    disk.Counter // nil if the machine has none
	hasCounter bool
	// wasCaughtUp is true if the counter shows that an earlier run in this boot has caught up.
	wasCaughtUp bool
	// cleanShutdown is the record with which the previous run ended, or nil.
	cleanShutdown *pb.CleanShutdown
	isVerified    atomic.Bool
	// While needsCatchUp is true, the run bits of the counter are zero, which tells the next run in this boot.
	needsCatchUp atomic.Bool
	// catchUpGroupIDs is the sorted result of LimitCatchUp in this boot, or nil for all groups.
	catchUpGroupIDs atomic.Pointer[[]uint64]
}

// publish runs before any acknowledgement of the frame, and makes no system call.
func (o *ownSequence) publish(frameSequence uint64) {
	sequence := frameSequence<<runBits | getRun(o.start)
	if o.counter != nil && o.isVerified.Load() {
		if o.needsCatchUp.Load() {
			o.counter.Value().Store(frameSequence << runBits)
		}
		if !o.needsCatchUp.Load() { // It is read again because of a concurrent MarkCaughtUp.
			o.counter.Value().Store(sequence)
		}
	}
	o.synced.Store(sequence)
}

// startRun chooses the start sequence and compares it with the counter.
func (s *Store) startRun(frameSequence uint64) error {
	s.own.start = frameSequence<<runBits | (1 + rand.Uint64N(1<<runBits-1))
	s.own.synced.Store(s.own.start)
	s.own.needsCatchUp.Store(s.config.AwaitsWitnesses && frameSequence > 0)
	if err := s.loadCleanShutdown(); err != nil {
		return err
	}
	counter, err := s.config.FileSystem.OpenCounter(s.config.Directory, s.StoreID())
	if err != nil {
		s.config.Logger.Warn("no tmpfs counter, so each restart waits for its witnesses as after a reboot", "error", err)
		return nil
	}
	s.own.counter = counter
	counted := counter.Value().Load()
	// A copy in another directory may have continued this store, or may belong to a copy of the whole cluster.
	s.own.hasCounter = counted != 0 && getFrameSequence(counted) >= s.getMinCounter() &&
		getFrameSequence(s.config.FileSystem.ReadHighestCounter(s.StoreID())) <= frameSequence
	if s.own.wasCaughtUp = s.own.hasCounter && getRun(counted) != 0; s.own.wasCaughtUp && s.own.cleanShutdown == nil {
		s.own.needsCatchUp.Store(false)
	}
	if getFrameSequence(counted) > frameSequence {
		return newOldDiskError(frameSequence, "the counter of this machine", getFrameSequence(counted))
	}
	s.loadCatchUpLimit()
	return nil
}

func newOldDiskError(frameSequence uint64, witness string, witnessed uint64) error {
	return fmt.Errorf("%w: its WAL ended at frame %d, but %s saw frame %d", ErrOldDisk, frameSequence, witness, witnessed)
}

// HasCounter reports whether a verified run of this store since the last reboot vouches for the disk.
func (s *Store) HasCounter() bool { return s.own.hasCounter }

// NeedsCatchUp reports whether the store is older than this boot, and no run in this boot has called MarkCaughtUp.
// Its logs may then lack acknowledged entries, although no witness has objected. RecordCleanShutdown sets it too.
func (s *Store) NeedsCatchUp() bool { return s.own.needsCatchUp.Load() }

// MarkCaughtUp records that no log lacks a committed entry that this store has acknowledged.
func (s *Store) MarkCaughtUp() {
	o := &s.own
	if !o.needsCatchUp.Swap(false) || !o.isVerified.Load() {
		return
	}
	if o.counter != nil {
		o.counter.Value().Or(getRun(o.start))
	}
	s.recordMachine()
}

// MarkVerified ends the old-disk check, and allows writes. Before it, a restart must find the same
// sequence and no counter, or an old disk could outgrow its witnesses' knowledge.
func (s *Store) MarkVerified() {
	if s.Err() != nil || s.own.isVerified.Swap(true) {
		return
	}
	if !s.clearFormerCatchUpLimit() { // Otherwise the sync of that record sets the counter.
		s.own.publish(getFrameSequence(s.SyncedSequence()))
		if s.NeedsCatchUp() || !s.own.hasCounter && !s.isNew {
			// The first frame of this run lets its witnesses refuse every copy of the disk, even if the store stays idle: one on a
			// machine whose counter still vouches for it, and one that has the record of a clean shutdown.
			_ = s.QueueMetadata(cleanShutdownKey, nil) // It fails only for a large value.
		}
	}
	if !s.own.wasCaughtUp && !s.isNew {
		s.recordMinCounter()
	}
	if !s.NeedsCatchUp() {
		s.recordMachine()
	}
	signal(s.wakeUpCleaner)
	s.background.Go(s.runCleaner)
	s.background.Go(s.runWitnessSaver)
}

// StartSequence returns the sequence at which this run began, for the handshake.
func (s *Store) StartSequence() uint64 { return s.own.start }

// SyncedSequence returns, without a lock, the value that peers pass to ObserveSequence. It covers every
// write whose callback has started. Sequences are opaque outside this package.
func (s *Store) SyncedSequence() uint64 { return s.own.synced.Load() }

// HasSyncedInThisRun reports whether SyncedSequence has passed StartSequence.
func (s *Store) HasSyncedInThisRun() bool { return s.SyncedSequence() > s.own.start }

// CheckTestimony fails the store with ErrOldDisk if a witness knows a write that this run did not
// recover. It returns Err.
func (s *Store) CheckTestimony(witness string, sequences *pb.WitnessedSequences) error {
	known := witnessedStore{highest: sequences.GetHighest(), highestOfOtherRun: sequences.GetHighestOfOtherRun()}
	highest := known.highest
	if s.own.isVerified.Load() {
		highest = known.getHighestOutsideRun(s.own.start)
	}
	if start := getFrameSequence(s.own.start); sequences.GetStoreId() == s.StoreID() && getFrameSequence(highest) > start {
		s.log.Fail(newOldDiskError(start, fmt.Sprintf("the witness at %q", witness), getFrameSequence(highest)))
	}
	return s.Err()
}

// ReportOldDisk fails the store with ErrOldDisk. It does not block.
func (s *Store) ReportOldDisk(reason string) { s.log.Fail(fmt.Errorf("%w: %s", ErrOldDisk, reason)) }

// witnessTable holds the sequences of other stores.
type witnessTable struct {
	wakeUp chan struct{}
	mutex  sync.Mutex
	stores map[uint64]*witnessedStore
}

type witnessedStore struct {
	highest           uint64
	highestOfOtherRun uint64
	isUnsaved         bool
}

func (w *witnessedStore) observe(sequence uint64) (hasChanged bool) {
	isSameRun := getRun(sequence) == getRun(w.highest)
	switch {
	case sequence > w.highest && isSameRun:
		w.highest = sequence
	case sequence > w.highest:
		w.highest, w.highestOfOtherRun = sequence, w.highest
	case sequence > w.highestOfOtherRun && !isSameRun:
		w.highestOfOtherRun = sequence
	default:
		return false
	}
	return true
}

func (w *witnessedStore) getHighestOutsideRun(startSequence uint64) uint64 {
	if getRun(w.highest) == getRun(startSequence) {
		return w.highestOfOtherRun
	}
	return w.highest
}

// ObserveSequence records the SyncedSequence of another store. Its write starts within witnessSaveDelay.
func (s *Store) ObserveSequence(storeID, sequence uint64) {
	table := &s.witness
	table.mutex.Lock()
	defer table.mutex.Unlock()
	known := table.stores[storeID]
	if known == nil {
		if storeID == 0 || len(table.stores) >= maxWitnessed {
			return
		}
		known = &witnessedStore{}
		table.stores[storeID] = known
	}
	if known.observe(sequence) && !known.isUnsaved {
		known.isUnsaved = true
		signal(table.wakeUp)
	}
}

// SyncWitnessed runs done, which must not block, once every observed sequence is durable. It does not wait.
func (s *Store) SyncWitnessed(done func()) {
	s.saveWitnessed(false)
	s.log.Notify(done)
}

func (s *Store) getWitnessed(storeID uint64) (result witnessedStore) {
	s.witness.mutex.Lock()
	defer s.witness.mutex.Unlock()
	if known := s.witness.stores[storeID]; known != nil {
		result = *known
	}
	return result
}

func (w *witnessedStore) toProto(storeID uint64) *pb.WitnessedSequences {
	return &pb.WitnessedSequences{StoreId: storeID, Highest: w.highest, HighestOfOtherRun: w.highestOfOtherRun}
}

// GetTestimony returns what this store knows about another, for that store's CheckTestimony.
func (s *Store) GetTestimony(storeID uint64) *pb.WitnessedSequences {
	known := s.getWitnessed(storeID)
	return known.toProto(storeID)
}

// IsPeerDiskOld reports whether the start sequence in a peer's handshake shows an old disk. The caller
// refuses the peer, which learns the reason from its own witness queries.
func (s *Store) IsPeerDiskOld(storeID, startSequence uint64) bool {
	known := s.getWitnessed(storeID)
	return startSequence != 0 && getFrameSequence(known.getHighestOutsideRun(startSequence)) > getFrameSequence(startSequence)
}

func (s *Store) runWitnessSaver() {
	var savedSegment uint32
	for {
		select {
		case <-s.witness.wakeUp:
		case <-s.Failed():
			return
		}
		select {
		case <-time.After(witnessSaveDelay):
		case <-s.Failed():
			return
		}
		s.saveWitnessed(false)
		_ = s.log.Flush()                                                     // It bounds the queue on a stalled disk; a failure ends the loop.
		if segment := s.log.DurableEnd().Segment(); segment != savedSegment { // handleSync sees only announced frames.
			savedSegment = segment
			signal(s.wakeUpCleaner)
		}
	}
}

// saveWitnessed appends the unsaved sequences, or all. The record does not advance SyncedSequence, or
// two idle stores would save each other's sequences for ever.
func (s *Store) saveWitnessed(includesSaved bool) {
	if !s.own.isVerified.Load() {
		return
	}
	s.witness.mutex.Lock()
	defer s.witness.mutex.Unlock()
	record := &pb.StoreRecord{}
	for storeID, known := range s.witness.stores {
		if known.isUnsaved || includesSaved {
			known.isUnsaved = false
			record.Witnessed = append(record.Witnessed, known.toProto(storeID))
		}
	}
	if len(record.Witnessed) > 0 {
		s.log.AppendUnannounced(encodeStoreRecord(record))
	}
}
