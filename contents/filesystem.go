package contents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
)

// Defaults of [Config].
const (
	DefaultMaxBufferedBytes = 256 << 20
	DefaultCommitDelay      = 3 * time.Second
)

const (
	maxParallelUploads = 64
	// maxRecentVersions bounds each map of FileSystem.recentVersions.
	maxRecentVersions = 4096
)

// Config configures a [FileSystem]. Only Store is required.
type Config struct {
	// Store holds the objects of the file system.
	Store object.Store
	// IsReadOnly makes each change fail with EROFS.
	IsReadOnly bool
	// MaxBufferedBytes bounds the uncommitted writes of all files. A write waits for space. The default is
	// DefaultMaxBufferedBytes, and the minimum 16 MiB. Partitions that hold little of it share another quarter.
	MaxBufferedBytes int64
	// CommitDelay is the time after which a write is committed without a call. The default is DefaultCommitDelay.
	CommitDelay time.Duration
	// Logger receives failed commits and reads. The default discards them.
	Logger *slog.Logger
}

// FileSystem opens the files of one file system. All its Files of one inode share one view and one write buffer.
type FileSystem struct {
	metadata    *client.FileSystem
	config      Config
	bufferSpace bufferSpace
	uploadSlots *semaphore.Weighted
	chunkSlots  *semaphore.Weighted
	// compactionSpace bounds the memory of compactions.
	compactionSpace *semaphore.Weighted
	counters        counters
	losses          lossTable
	lostObjects     lostObjects
	isReadOnly      atomic.Bool
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// mutex follows that of an inodeState.
	mutex sync.Mutex
	// inodes has those that are open or have a commit in progress.
	inodes map[uint64]*inodeState
	// recentVersions has, by number, the last versions of changed inodes that have left inodes. The first map is the newer.
	recentVersions [2]map[uint64]uint64
}

// New returns the contents of metadata. Opens use its credentials by default. The caller must call Close before it closes
// the client or the store.
func New(metadata *client.FileSystem, config Config) *FileSystem {
	config.MaxBufferedBytes = max(cmp.Or(config.MaxBufferedBytes, DefaultMaxBufferedBytes), 2*objectLength)
	config.CommitDelay = cmp.Or(config.CommitDelay, DefaultCommitDelay)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &FileSystem{
		metadata: metadata, config: config, inodes: map[uint64]*inodeState{},
		bufferSpace:     bufferSpace{limit: config.MaxBufferedBytes, bytesByPartition: map[uint64]int64{}},
		uploadSlots:     semaphore.NewWeighted(maxParallelUploads),
		compactionSpace: semaphore.NewWeighted(object.MaxLength), chunkSlots: semaphore.NewWeighted(maxChunks),
	}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.isReadOnly.Store(config.IsReadOnly)
	return s
}

// EnableWrites ends the effect of Config.IsReadOnly.
func (s *FileSystem) EnableWrites() { s.isReadOnly.Store(false) }

// Close commits all buffered writes, and waits for the compactions that follow. If ctx ends first, it discards the rest. It
// fails if a write that was buffered at the call may not have been committed.
func (s *FileSystem) Close(ctx context.Context) error {
	defer s.endLifetime()
	failedCount := s.counters.failedCommits.Load()
	for _, state := range s.listInodes() {
		state.endRecord()
	}
	if err := s.CommitAll(ctx); err != nil {
		return fmt.Errorf("%d buffered bytes were not committed: %w", s.counters.bufferedBytes.Load(), err)
	}
	for _, state := range s.listInodes() {
		_ = waitForSignal(ctx, state.getCommitterDone())
		_ = waitForSignal(ctx, state.getCompactorDone()) // An interrupted compaction loses nothing.
	}
	if s.counters.failedCommits.Load() != failedCount {
		return fmt.Errorf("buffered writes were not committed: %w", *s.counters.lastCommitError.Load())
	}
	return nil
}

// Commit waits until the buffered writes of an inode are committed or have failed, except for an append that has not ended.
// A failure is reported to the Files of the inode; Commit fails only if ctx ends.
func (s *FileSystem) Commit(ctx context.Context, number uint64) error {
	if state := s.findInode(number); state != nil {
		return waitForSignal(ctx, state.startCommit())
	}
	return nil
}

// CommitAll is [FileSystem.Commit] for all inodes.
func (s *FileSystem) CommitAll(ctx context.Context) error {
	var signals []<-chan struct{}
	for _, state := range s.listInodes() {
		signals = append(signals, state.startCommit())
	}
	for _, signal := range signals {
		if err := waitForSignal(ctx, signal); err != nil {
			return err
		}
	}
	return nil
}

// HasBufferedWrites reports whether an inode has writes that are not committed yet.
func (s *FileSystem) HasBufferedWrites(number uint64) bool {
	state := s.findInode(number)
	if state == nil {
		return false
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return len(state.queue) > 0 || state.record != nil
}

// Observe takes attributes with Contents that the caller has got by itself. If their version is not that of the inode's
// view, the next read refreshes the view.
func (s *FileSystem) Observe(info client.FileInfo) {
	if state := s.findInode(info.Inode); state != nil && info.Contents != nil {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		if state.view != nil && state.view.getVersion() != info.Contents.Version {
			state.requiredTicket = state.lastTicket + 1
		}
	}
}

func (s *FileSystem) findInode(number uint64) *inodeState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.inodes[number]
}

func (s *FileSystem) listInodes() []*inodeState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.inodes))
}

// acquireInode returns the state of an inode with one more reference. recentVersion is zero unless this FileSystem has
// recently changed and released the inode.
func (s *FileSystem) acquireInode(number, generation uint64) (state *inodeState, recentVersion uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state = s.inodes[number]; state == nil || state.generation != generation {
		state = newInodeState(s, number, generation)
		s.inodes[number] = state
	}
	state.referenceCount++
	return state, cmp.Or(s.recentVersions[0][number], s.recentVersions[1][number])
}

// addReferences requires state.mutex.
func (s *FileSystem) addReferences(state *inodeState, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state.referenceCount += count; state.referenceCount > 0 || s.inodes[state.number] != state {
		return
	}
	delete(s.inodes, state.number)
	if state.hasCommitted {
		if s.recentVersions[0] == nil || len(s.recentVersions[0]) == maxRecentVersions {
			s.recentVersions = [2]map[uint64]uint64{{}, s.recentVersions[0]}
		}
		s.recentVersions[0][state.number] = state.view.getVersion()
	}
}

// freeSpace is that of inodeState for each of states.
func freeSpace(states []*inodeState, maxSpills int) (isReturning bool) {
	for _, state := range states {
		isReturning = state.freeSpace(maxSpills) || isReturning
	}
	return isReturning
}

// waitForSignal waits until signal is closed. It returns at once if that is nil.
func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	if signal == nil {
		return nil
	}
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// isTemporary reports whether a request that has failed with err can be repeated.
func isTemporary(err error) bool {
	return (errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome)) &&
		!errors.Is(err, client.ErrClosed) && !errors.Is(err, client.ErrSessionExpired) && !errors.Is(err, client.ErrBlocked)
}
