// Package store is the state directory of a process: its identity, the Raft logs of its replicas in
// one shared WAL, their checkpoints, and the evidence by which an old disk is detected.
//
// The WAL is the only source of truth. A checkpoint file counts only once a WAL record names it.
// Locks are taken in the order Store, Replica, WAL, and none is held across I/O.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/wal"
	"github.com/mulberry-render-works/rangefs/internal/telemetry"
)

// Errors of a store. ErrDamaged and ErrOldDisk call for Quarantine.
var (
	ErrClosed             = wal.ErrClosed
	ErrDamaged            = wal.ErrDamaged
	ErrOldDisk            = errors.New("state directory is older than data that this store has acknowledged")
	ErrInUse              = errors.New("state directory is in use by another process")
	ErrOtherCluster       = errors.New("state directory belongs to another cluster")
	ErrOtherRole          = errors.New("state directory belongs to another role")
	ErrNewerFormat        = errors.New("state directory has a newer format than this program supports")
	ErrReplicaDeleted     = errors.New("replica is deleted")
	ErrCheckpointObsolete = errors.New("checkpoint is obsolete")
)

const (
	maxBacklogBytes  = 64 << 20
	maxMetadataBytes = maxBacklogBytes / 2
	// closeTimeout bounds the wait of Close for queued writes on a stalled or full disk.
	closeTimeout = time.Second
)

// Config configures a Store.
type Config struct {
	FileSystem disk.FileSystem
	Directory  string
	// Role is stored at creation, and must be the same at each Open.
	Role   string
	Logger *slog.Logger
	// MachineID identifies the machine across reboots, or is empty.
	MachineID string
	// AwaitsWitnesses leaves the store unverified: until MarkVerified the caller only reads it.
	AwaitsWitnesses bool
	// SurvivesLastReplica keeps the store in service if the checkpoint of its only replica is missing or unreadable.
	SurvivesLastReplica bool
	Tuning
}

// DefaultCheckpointBytesPerSecond is the default of Tuning.CheckpointBytesPerSecond.
const DefaultCheckpointBytesPerSecond = 256 << 20

// Tuning holds sizes that tests reduce. Zero values select the defaults.
type Tuning struct {
	// SegmentBytes is the size of the largest WAL segment. The default is 8 MiB.
	SegmentBytes int64
	// CheckpointLogBytes is the least log that makes a replica due for a checkpoint by itself. The
	// default is 1 MiB.
	CheckpointLogBytes int64
	// MaxLiveLogBytes bounds the log that a restart replays, over all replicas. The default is 128 MiB.
	MaxLiveLogBytes int64
	// CheckpointBytesPerSecond is the rate to which the caller of NextCheckpoint limits its writes. The
	// default is DefaultCheckpointBytesPerSecond.
	CheckpointBytesPerSecond int64
}

// MaxSegmentBytes bounds Config.SegmentBytes. A position in the WAL has 32 bits for the offset, and a start reads each segment whole.
const MaxSegmentBytes = 1 << 30

func (c *Config) applyDefaults() {
	if c.FileSystem == nil {
		c.FileSystem = disk.System{}
	}
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.SegmentBytes = max(min(cmp.Or(c.SegmentBytes, 8<<20), MaxSegmentBytes)/disk.BlockSize, 1) * disk.BlockSize
	c.CheckpointLogBytes = cmp.Or(c.CheckpointLogBytes, 1<<20)
	c.MaxLiveLogBytes = cmp.Or(c.MaxLiveLogBytes, 128<<20)
}

// Store is an open state directory. It is safe for concurrent use.
type Store struct {
	// deletedCheckpoints maps a group id to the *pb.StoredCheckpoint of its replica whose tombstone is not durable yet.
	deletedCheckpoints sync.Map

	config         Config
	identity       identity // ClusterID is as of Open
	isNew          bool
	lock           io.Closer
	log            *wal.Log
	recordBuffers  sync.Pool // of *[]byte
	completionHook atomic.Pointer[func()]
	background     sync.WaitGroup
	closeOnce      func() error

	clusterID     atomic.Uint64
	identityToken chan struct{} // held while the identity file is replaced

	own     ownSequence
	witness witnessTable

	syncedSegment    uint32 // of the last announced frame; owned by the WAL's writer
	wakeUpCleaner    chan struct{}
	wakeUpCheckpoint chan struct{}
	// needsSegment makes the next pass of the cleaner keep no slack.
	needsSegment atomic.Bool

	mutex      sync.Mutex
	replicas   map[uint64]*Replica // by group id
	tombstones map[uint64]uint64   // the highest deleted replica id, by group id
	metadata   map[string][]byte
	// tablesSegment is the lowest segment that tombstones, metadata and witness need.
	tablesSegment uint32
	unusedFiles   []string
}

// Open locks a state directory and recovers the store in it, or creates one.
func Open(config Config) (*Store, error) {
	config.applyDefaults()
	lock, err := lockDirectory(config)
	if err != nil {
		return nil, err
	}
	s := newStore(config)
	s.lock = lock
	if err := s.open(); err != nil {
		return nil, errors.Join(fmt.Errorf("open state directory %q: %w", config.Directory, err), s.Close())
	}
	if !config.AwaitsWitnesses {
		s.MarkVerified()
	}
	return s, nil
}

func newStore(config Config) *Store {
	s := &Store{
		config:           config,
		identityToken:    make(chan struct{}, 1),
		wakeUpCleaner:    make(chan struct{}, 1),
		wakeUpCheckpoint: make(chan struct{}, 1),
		replicas:         map[uint64]*Replica{},
		tombstones:       map[uint64]uint64{},
		metadata:         map[string][]byte{},
		witness:          witnessTable{stores: map[uint64]*witnessedStore{}, wakeUp: make(chan struct{}, 1)},
	}
	s.recordBuffers.New = func() any { return new([]byte) }
	s.closeOnce = sync.OnceValue(s.close)
	return s
}

func (s *Store) open() error {
	if err := s.loadOrCreateIdentity(); err != nil {
		return err
	}
	s.clusterID.Store(s.identity.ClusterID)
	recovered := newRecovery(s)
	log, frameSequence, err := wal.Open(s.getWALConfig(s.getPath(storeDirectory)), recovered.applyRecord)
	if err != nil {
		return err
	}
	s.log = log
	s.tablesSegment, _ = log.GetExtent()
	if err := s.startRun(frameSequence); err != nil {
		return err
	}
	return recovered.finish()
}

func (s *Store) handleSync(frameSequence uint64) {
	s.own.publish(frameSequence)
	if segment := s.log.DurableEnd().Segment(); segment != s.syncedSegment {
		s.syncedSegment = segment
		signal(s.wakeUpCleaner)
		signal(s.wakeUpCheckpoint)
	}
}

func (s *Store) handleDiskFull() {
	s.needsSegment.Store(true)
	signal(s.wakeUpCleaner)
}

func (s *Store) runCompletionHook() {
	if hook := s.completionHook.Load(); hook != nil && *hook != nil {
		(*hook)()
	}
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Close writes what is queued, stops all goroutines and releases the lock. It is idempotent.
func (s *Store) Close() error { return s.closeOnce() }

func (s *Store) close() (err error) {
	if s.log != nil {
		s.saveWitnessed(false)
		timer := time.AfterFunc(closeTimeout, func() { s.log.Fail(ErrClosed) })
		_ = s.log.Flush() // Nothing that is queued has been acknowledged.
		timer.Stop()
		err = s.log.Close()
		s.background.Wait()
	}
	if s.own.counter != nil {
		err = errors.Join(err, s.own.counter.Close())
	}
	return errors.Join(err, s.lock.Close())
}

// FailIfStalled fails the store with ErrClosed if a write has waited for closeTimeout, which releases every caller
// that waits for the disk. Nothing that is queued has been acknowledged.
func (s *Store) FailIfStalled() {
	if s.GetSyncStall() >= closeTimeout {
		s.log.Fail(ErrClosed)
	}
}

// StoreID returns the random, non-zero id of this store.
func (s *Store) StoreID() uint64 { return s.identity.StoreID }

// IsNew reports whether Open created the store.
func (s *Store) IsNew() bool { return s.isNew }

// Failed is closed when the store has failed or is closed.
func (s *Store) Failed() <-chan struct{} { return s.log.Failed() }

// Err returns the reason for which Failed was closed, or nil.
func (s *Store) Err() error { return s.log.Err() }

// GetSyncStall returns the age of the running WAL write, or 0. It also grows while the disk is full.
func (s *Store) GetSyncStall() time.Duration { return s.log.GetSyncStall() }

// IsWaitingForSpace reports whether the disk is too full for the WAL.
func (s *Store) IsWaitingForSpace() bool { return s.log.IsWaitingForSpace() }

// IsBacklogged reports, without a lock, that so much awaits the disk that callers must refuse new entries.
func (s *Store) IsBacklogged() bool { return s.log.PendingBytes() > maxBacklogBytes }

// SetCompletionHook sets a function that runs after the done callbacks of each group commit, on the
// same goroutine, so that the responses of all groups can share a network write.
func (s *Store) SetCompletionHook(hook func()) { s.completionHook.Store(&hook) }

// Flush waits until every earlier write is durable, or the store has failed.
func (s *Store) Flush() error { return s.log.Flush() }

// NotifyDurable runs done, which must not block, once every earlier write is durable. It does not wait.
func (s *Store) NotifyDurable(done func()) { s.log.Notify(done) }

// SetSyncGate is wal.Log.SetGate.
func (s *Store) SetSyncGate(shouldHold func() bool) { s.log.SetGate(shouldHold) }

// ReleaseSync lets the records that the gate has held be written.
func (s *Store) ReleaseSync() { s.log.ReleaseHeld() }

// GetDiskBytes returns the size of the WAL and of the current checkpoints.
func (s *Store) GetDiskBytes() int64 {
	_, size := s.log.GetExtent()
	for _, r := range s.listReplicas() {
		size += r.getUsage().checkpointBytes
	}
	return size
}

// GetMetadata returns the value of key, which the caller must not modify.
func (s *Store) GetMetadata(key string) ([]byte, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value, isFound := s.metadata[key]
	return value, isFound
}

// PutMetadata stores a value and waits until it is durable.
func (s *Store) PutMetadata(key string, value []byte) error {
	if err := s.QueueMetadata(key, value); err != nil {
		return err
	}
	return s.log.Flush()
}

// QueueMetadata stores a value with the next write of the WAL, and does not wait for it.
func (s *Store) QueueMetadata(key string, value []byte) error {
	if size := len(key) + len(value); size > maxMetadataBytes {
		return fmt.Errorf("metadata %q has %d bytes; the limit is %d", key, size, maxMetadataBytes)
	}
	s.mutex.Lock()
	s.metadata[key] = slices.Clone(value)
	s.log.Append(encodeStoreRecord(&pb.StoreRecord{Metadata: []*pb.StoredMetadata{{Key: []byte(key), Value: value}}}), nil)
	s.mutex.Unlock()
	return nil
}

// GetSyncLatency returns the durations of the durable writes of the WAL.
func (s *Store) GetSyncLatency() *telemetry.Histogram { return s.log.GetSyncLatency() }
