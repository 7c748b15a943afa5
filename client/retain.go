package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// retainedRenewalInterval is a quarter of the time after which a partition releases a silent client's inodes.
const retainedRenewalInterval = 15 * time.Second

// executeRetaining executes an unlink or a rename that retains the inode number, unless that is zero.
func (o *operation) executeRetaining(x *exchange, number uint64) error {
	x.mutation.RetainInode = number
	o.attachEdges(x) // The fences are requests too.
	if number == 0 {
		return o.execute(x)
	}
	if err := o.lockRetention(number); err != nil {
		return err
	}
	defer o.unlockRetention(number)
	if err := o.fenceReleases(number); err != nil {
		return err
	}
	wasReleasing := o.addRetained(number)
	err := o.execute(x)
	if errors.Is(err, ErrUnknownOutcome) {
		o.addUnfenced(number, x)
	} else if err != nil {
		o.withdrawRetained(number)
		if wasReleasing {
			o.markReleasing(number)
		}
	}
	return err
}

// ReleaseInode ends the retention of an inode, which is deleted if it has no link. It sends nothing if
// the inode is not retained. If it gives up, the client repeats the release in the background.
func (f *FileSystem) ReleaseInode(ctx context.Context, number uint64) error {
	o := f.newOperation(ctx)
	if !o.markReleasing(number) {
		return nil
	}
	err := o.lockRetention(number)
	if err == nil {
		defer o.unlockRetention(number)
		o.markReleasing(number) // The former holder of the lock may have retained the inode again.
		err = o.releaseRetained(number)
	}
	return wrapPathError("release", formatInode(number), err)
}

func (s *fileSystemState) markReleasing(number uint64) (isRetained bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, isRetained := s.retained[number]
	if isRetained {
		current.isReleasing = true
		s.retained[number] = current
	}
	return isRetained
}

func (s *fileSystemState) getRetention(number uint64) retention {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.retained[number]
}

// releaseRetained sends the pending release of a locked inode, if it has one.
func (o *operation) releaseRetained(number uint64) error {
	current := o.getRetention(number)
	if !current.isReleasing {
		return nil
	}
	isFinal := len(current.unfenced) == 0
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setMutation(pb.MutationKind_MUTATION_KIND_RELEASE_RETAINED, number, "")
	err := o.execute(x)
	if errors.Is(err, ErrUnknownOutcome) {
		o.addUnfenced(number, x)
	}
	if isFinal && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrUnknownOutcome) {
		o.removeRetained(number)
	}
	return err
}

// retention is the state of one retained inode.
type retention struct {
	// callCount counts the calls that have retained the inode, or may.
	callCount int
	// isReleasing: the release has not been confirmed, so each renewal repeats it.
	isReleasing bool
	// unfenced are the mutations that may still retain or release the inode. The slice is immutable.
	unfenced []unfencedMutation
}

func (s *fileSystemState) addRetained(number uint64) (wasReleasing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.retained == nil {
		s.retained = map[uint64]retention{}
	}
	wasReleasing = s.retained[number].isReleasing
	s.retained[number] = retention{callCount: s.retained[number].callCount + 1, unfenced: s.retained[number].unfenced}
	if s.retainedTimer == nil && !s.client.isClosed.Load() {
		s.retainedTimer = time.AfterFunc(retainedRenewalInterval, func() {
			s.client.startTask(retainedRenewalInterval, s.renewRetained)
		})
	}
	return wasReleasing
}

// withdrawRetained undoes addRetained for a call that had no effect.
func (s *fileSystemState) withdrawRetained(number uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.retained[number]; current.callCount > 1 {
		current.callCount--
		s.retained[number] = current
	} else {
		s.removeRetainedLocked(number)
	}
}

func (s *fileSystemState) removeRetained(number uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeRetainedLocked(number)
}

func (s *fileSystemState) removeRetainedLocked(number uint64) {
	delete(s.retained, number)
	if len(s.retained) == 0 {
		s.stopRetainedTimer()
	}
}

func (s *fileSystemState) stopRenewingRetained() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopRetainedTimer()
}

// stopRetainedTimer requires s.mutex.
func (s *fileSystemState) stopRetainedTimer() {
	if s.retainedTimer != nil {
		s.retainedTimer.Stop()
		s.retainedTimer = nil
	}
}

// renewRetained renews in every partition at once, so that one which is down delays no other. A failure
// is repaired by the next round.
func (s *fileSystemState) renewRetained(ctx context.Context) {
	s.mutex.Lock()
	retained := maps.Clone(s.retained)
	if s.retainedTimer != nil {
		s.retainedTimer.Reset(retainedRenewalInterval)
	}
	s.mutex.Unlock()
	byPartition := map[uint64][]uint64{}
	for _, number := range slices.Sorted(maps.Keys(retained)) {
		entry, _ := s.findPartition(ctx, number)
		byPartition[entry.PartitionId] = append(byPartition[entry.PartitionId], number)
	}
	fileSystem := newFileSystem(s, s.client.credentials)
	var group sync.WaitGroup
	for _, parent := range listFenceParents(retained) {
		group.Go(func() {
			o := fileSystem.newOperation(ctx)
			o.fenceMutations(parent)
		})
	}
	for _, numbers := range byPartition {
		group.Go(func() {
			o := fileSystem.newOperation(ctx)
			var renewedPartition uint64
			for _, number := range numbers {
				// A stale tail may stand for several partitions, which the first redirect reveals.
				if !retained[number].isReleasing && s.route.Load().Lookup(number).PartitionId != renewedPartition {
					_ = o.mutateInode(pb.MutationKind_MUTATION_KIND_RENEW_RETAINED, number)
					renewedPartition = s.route.Load().Lookup(number).PartitionId
				}
			}
			for _, number := range numbers {
				if retained[number].isReleasing && o.tryLockRetention(number) {
					_ = o.releaseRetained(number)
					o.unlockRetention(number)
				}
			}
		})
	}
	group.Wait()
}

func formatInode(number uint64) string { return "inode " + strconv.FormatUint(number, 10) }
