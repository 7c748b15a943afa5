package contents

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

const (
	// maxRefreshedExtents is the count of extents up to which a refresh also reads them.
	maxRefreshedExtents = 64
	// A read starts a refresh of a view that is older than maxViewAge, and waits for it up to optionalRefreshTimeout.
	maxViewAge             = time.Second
	optionalRefreshTimeout = 100 * time.Millisecond
)

// inodeState is what the Files of one inode share.
type inodeState struct {
	fileSystem         *FileSystem
	number, generation uint64
	// partitionID is the key of the inode in bufferSpace.
	partitionID uint64
	// metadata sends the generation.
	metadata *client.FileSystem
	// referenceCount, which fileSystem.mutex guards, counts the handles, the batches of queue, the committer and the compactor.
	referenceCount int
	// requestLock is held from the start of a request until its result is in view. Versions have no order, so only this
	// keeps view from going back, and from containing a batch that is still in queue.
	requestLock *semaphore.Weighted
	// appendLock keeps the parts of one call together.
	appendLock *semaphore.Weighted

	mutex sync.Mutex
	// view is nil until the first open has succeeded.
	view *view
	// lastKnownExtents has each range as the last view that had read it, or else as a hole. If the file still has the same there, nobody
	// has written the range since, unless the truncation id has changed.
	lastKnownExtents extentList
	// A ticket numbers a request. lastTicket is that of the last one to start, viewTicket that of view, and a read needs a
	// view with at least requiredTicket.
	lastTicket, viewTicket, requiredTicket uint64
	// checkedAt is the start of the request for view, or of a later optional refresh.
	checkedAt            time.Time
	isRefreshingOptional bool
	externalChangeCount  uint64
	hasCommitted         bool
	hasPrefetchedExtents bool
	// isContended is set if another client's change has preceded the last attempt of a commit.
	isContended bool
	handles     map[*handle]struct{}
	// progressedAt is the time of the last commit, or of the last answer with which an attempt has come closer to its turn.
	progressedAt time.Time
	// foundVersionCount is the part of externalChangeCount that setView has added.
	foundVersionCount uint64
	// hasRead is set by the first read. See schedulePreload.
	hasRead, isPreloadPending, isPreloading bool
	// streams has the most recently used one last.
	streams []*stream
	// lockCount counts the handles between BeginLock and EndLock.
	lockCount int
	// verifyLocks is that of SetLockVerifier, or nil.
	verifyLocks func(context.Context) error
	// queue has the uncommitted batches in order. Only the last one may be unsealed.
	queue []*batch
	// record is an append that has further parts. It enters queue at its end.
	record *batch
	// committerDone is closed when the goroutine that commits queue ends. It is nil without one.
	committerDone chan struct{}
	compaction    compactionState
	// lastRefusal belongs to the committer.
	lastRefusal refusal
}

func newInodeState(fileSystem *FileSystem, number, generation uint64) *inodeState {
	return &inodeState{
		fileSystem: fileSystem, number: number, generation: generation, metadata: fileSystem.metadata.WithGeneration(number, generation),
		partitionID: fileSystem.metadata.GetPartitionID(number),
		requestLock: semaphore.NewWeighted(1), appendLock: semaphore.NewWeighted(1), handles: map[*handle]struct{}{},
	}
}

func (s *inodeState) getView() *view {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.view
}

// getNextTicket returns the lowest ticket of the requests that start after this call.
func (s *inodeState) getNextTicket() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastTicket + 1
}

// request is one that holds requestLock.
type request struct {
	ticket    uint64
	startedAt time.Time
}

func (s *inodeState) lockRequests(ctx context.Context) error { return s.requestLock.Acquire(ctx, 1) }

func (s *inodeState) unlockRequests() { s.requestLock.Release(1) }

func (s *inodeState) beginRequest() request {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastTicket++
	return request{s.lastTicket, time.Now()}
}

// setView requires mutex and requestLock. previousVersion is that of next without the change of r, if any.
func (s *inodeState) setView(r request, next *view, previousVersion uint64) {
	if s.detectEndedJobs(previousVersion); s.view != nil && s.view.getVersion() != previousVersion {
		s.externalChangeCount++
		s.foundVersionCount++
	}
	s.view, s.viewTicket, s.checkedAt = next, r.ticket, r.startedAt
	s.lastKnownExtents = next.extents.fillUnknown(s.lastKnownExtents)
	s.schedulePreload()
}

// refresh ensures that the view has at least ticket. So concurrent callers share a request.
func (s *inodeState) refresh(ctx context.Context, ticket uint64) error {
	if s.hasTicket(ticket) {
		return nil
	}
	if err := s.lockRequests(ctx); err != nil {
		return err
	}
	defer s.unlockRequests()
	if s.hasTicket(ticket) {
		return nil
	}
	return s.fetchPage(ctx, s.getRefreshStart())
}

// getRefreshStart returns the offset from which on a refresh reads the extents.
func (s *inodeState) getRefreshStart() uint64 {
	if v := s.getView(); v != nil && v.info.Contents.ExtentCount > maxRefreshedExtents {
		return math.MaxInt64
	}
	return 0
}

// getPageStart returns the start of a page that has the extents at offset, and all others if they fit.
func (s *inodeState) getPageStart(offset uint64) uint64 {
	if s.getView().info.Contents.ExtentCount <= inode.MaxListingEntries {
		return 0
	}
	return offset
}

func (s *inodeState) hasTicket(ticket uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.viewTicket >= ticket
}

// fetchExtents refreshes the view, and reads the extents at offset.
func (s *inodeState) fetchExtents(ctx context.Context, offset uint64) error {
	if err := s.lockRequests(ctx); err != nil {
		return err
	}
	defer s.unlockRequests()
	return s.fetchPage(ctx, s.getPageStart(offset))
}

// fetchUnknownExtents completes lastKnownExtents in one pass, even if other clients change the file meanwhile.
func (s *inodeState) fetchUnknownExtents(ctx context.Context) (err error) {
	for offset, isUnknown := uint64(0), true; isUnknown && err == nil; {
		if offset, isUnknown = s.getView().extents.findUnknown(offset, math.MaxUint64); isUnknown {
			err = s.fetchExtents(ctx, offset)
		}
	}
	return err
}

// fetchPage requires requestLock.
func (s *inodeState) fetchPage(ctx context.Context, start uint64) error {
	r := s.beginRequest()
	page, err := s.metadata.ReadExtents(ctx, s.number, start, 0)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setView(r, s.view.withPage(start, page), page.Info.Contents.Version)
	return nil
}

// refreshIfOld lets a program that polls a range see the commits of other clients. An outage does not stop its reads. It
// reports whether it has started a refresh.
func (s *inodeState) refreshIfOld(ctx context.Context) bool {
	s.mutex.Lock()
	if s.isRefreshingOptional || time.Since(s.checkedAt) < maxViewAge {
		s.mutex.Unlock()
		return false
	}
	s.isRefreshingOptional, s.checkedAt = true, time.Now()
	ticket, done := s.lastTicket+1, make(chan struct{})
	s.mutex.Unlock()
	go func() {
		defer close(done)
		_ = s.refresh(s.fileSystem.lifetime, ticket)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isRefreshingOptional = false
	}()
	ctx, cancel := context.WithTimeout(ctx, optionalRefreshTimeout)
	defer cancel()
	_ = waitForSignal(ctx, done)
	return true
}

// getInfo returns the attributes of the view, with the size after the buffered writes.
func (s *inodeState) getInfo() client.FileInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	info := s.view.info
	info.Contents = new(*info.Contents)
	for _, b := range s.queue {
		info.Attributes.Size = b.getSizeAfter(info.Attributes.Size)
	}
	if s.record != nil {
		info.Attributes.Size += s.record.end
	}
	return info
}
