package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/contents/storage"
)

const (
	// maxSweptObjects bounds the listed objects, and the unreferenced ones, that a sweep has in memory.
	maxSweptObjects = 1 << 20
	// lockPrefix holds the mounts' lock files, whose names start with the inode number.
	lockPrefix = "locks/"
	// spillLifetime is the time for which a writer may need an uncommitted object that has the only copy of its bytes.
	spillLifetime = 24 * time.Hour
)

var (
	// ErrLostContents refuses a sweep after a recovery, a load, an adoption or a cold start.
	ErrLostContents = errors.New("a restore or a recovery has undone changes, whose contents may exist only on the storage; " +
		"to delete those too, add --delete-lost-contents")
	errColdStart = fmt.Errorf("the cluster has had a cold start since the last sweep, so it is possible that %w", ErrLostContents)
)

// sweeper finds the unreferenced objects of a store. It only starts their retention, since a dump may need them.
type sweeper struct {
	*pass
	// historyIDs has the history of each partition, by its start, from before the listing. A later partition has none.
	historyIDs map[uint64]uint64
	// listed have not been checked. candidates were unreferenced once, but a writer may still commit them.
	listed, candidates []client.ObjectReference
	// spillTimes has the modification time of the spilled objects among listed.
	spillTimes map[client.ObjectReference]time.Time
}

func (p *pass) sweep(ctx context.Context, partitions []client.Partition, deletesLostContents bool) error {
	s := &sweeper{pass: p, historyIDs: map[uint64]uint64{}, spillTimes: map[client.ObjectReference]time.Time{}}
	if p.summary.HasUncheckedRecovery {
		return fmt.Errorf("file system %q has an unchecked recovery; run 'rangefs fsck %[1]s --link-orphans' first", p.fileSystem.Name())
	}
	if err := s.readHistories(ctx, partitions, deletesLostContents); err != nil {
		return err
	}
	if isAccepted, err := p.store.IsColdStartAccepted(ctx, p.coldStartID); !isAccepted && !deletesLostContents {
		return cmp.Or(err, errColdStart)
	}
	prefixes := []string{object.Prefix}
	if deletesLostContents { // Before the upgrade, nothing recorded that a content file had lost its inode.
		prefixes = append(prefixes, storage.ContentFilePrefix)
	}
	for _, prefix := range prefixes {
		if err := s.listObjects(ctx, prefix); err != nil {
			return err
		}
	}
	if err := s.checkListed(ctx); err != nil {
		return err
	}
	if err := s.retireCandidates(ctx); err != nil {
		return err
	}
	if err := s.deleteLockFiles(ctx); err != nil || !deletesLostContents {
		return err
	}
	if err := p.store.AcceptColdStart(ctx, p.coldStartID); err != nil {
		return err
	}
	return visitPartitions(ctx, partitions, partitionParallelism, func(ctx context.Context, start uint64) error {
		if s.historyIDs[start] == 0 {
			return nil
		}
		return p.controlContents(ctx, start, client.ContentsControl{SweptHistoryID: s.historyIDs[start]})
	})
}

func (s *sweeper) readHistories(ctx context.Context, partitions []client.Partition, deletesLostContents bool) error {
	var mutex sync.Mutex
	return visitPartitions(ctx, partitions, partitionParallelism, func(ctx context.Context, start uint64) error {
		state, err := s.listGarbage(ctx, start, nil, 1)
		switch holds := mergeHolds(s.summary.Holds, state.Holds); {
		case err != nil:
			return err
		case len(holds) > 0:
			return fmt.Errorf("hold %q stops all deletions until 'rangefs gc %s --release NAME'", holds[0], s.fileSystem.Name())
		case state.MayHaveLostContents && !deletesLostContents:
			return ErrLostContents
		}
		mutex.Lock()
		defer mutex.Unlock()
		s.historyIDs[start] = state.HistoryID
		return nil
	})
}

// parseInodeNumber returns the hexadecimal number that starts the last component of key.
func parseInodeNumber(key string) (number uint64, isValid bool) {
	text, _, _ := strings.Cut(path.Base(key), "-")
	number, err := strconv.ParseUint(text, 16, 64)
	return number, err == nil && number >= client.RootInode
}

func (s *sweeper) listObjects(ctx context.Context, prefix string) error {
	for info, err := range s.store.ListObjects(ctx, prefix) {
		if err != nil {
			return err
		}
		_, id, _ := object.ParseKey(info.Key)
		if number, isValid := parseInodeNumber(info.Key); isValid && object.FormatKey(number, id) == info.Key {
			reference := client.ObjectReference{Inode: number, ObjectID: id}
			if s.listed = append(s.listed, reference); object.IsSpilled(id) {
				s.spillTimes[reference] = info.ModifyTime
			}
		}
		if len(s.listed) == maxSweptObjects {
			err = s.checkListed(ctx)
		}
		if err == nil && len(s.candidates) >= maxSweptObjects {
			err = s.retireCandidates(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitByPartition calls visit concurrently, with those of objects that belong to each partition. The route is newer than the
// objects, so it has the partition that allocated each inode.
func (s *sweeper) visitByPartition(ctx context.Context, objects []client.ObjectReference, visit func(context.Context, uint64, []client.ObjectReference) error) error {
	if err := s.refreshPartitions(ctx); err != nil {
		return err
	}
	objectsByStart := groupByPartition(s.partitions, objects)
	return visitPartitions(ctx, s.partitions, partitionParallelism, func(ctx context.Context, start uint64) error {
		if len(objectsByStart[start]) == 0 {
			return nil
		}
		return visit(ctx, start, objectsByStart[start])
	})
}

// checkListed drops the referenced objects, so that writers lose their uploads once per sweep, and only where there is garbage.
func (s *sweeper) checkListed(ctx context.Context) error {
	var mutex sync.Mutex
	defer func() { s.listed = s.listed[:0] }()
	defer clear(s.spillTimes)
	return s.visitByPartition(ctx, s.listed, func(ctx context.Context, start uint64, objects []client.ObjectReference) error {
		for batch := range slices.Chunk(objects, maxListLength) {
			checked, err := s.checkReferences(ctx, start, batch)
			if err != nil {
				return err
			}
			abandoned := slices.DeleteFunc(checked.Objects, func(reference client.ObjectReference) bool { return s.mayWriterNeed(ctx, reference) })
			s.updateSummary(func(summary *Summary) { summary.WaitingObjectCount += uint64(len(checked.Objects) - len(abandoned)) })
			mutex.Lock()
			s.candidates = append(s.candidates, abandoned...)
			mutex.Unlock()
		}
		return nil
	})
}

// mayWriterNeed reports whether a running append may have to read an unreferenced object back. Any failure counts as yes.
func (s *sweeper) mayWriterNeed(ctx context.Context, reference client.ObjectReference) bool {
	spillTime, isSpilled := s.spillTimes[reference]
	if !isSpilled || errors.Is(s.statInode(ctx, reference.Inode), syscall.ESTALE) {
		return false
	}
	storageTime, err := s.getStorageTime()
	return err != nil || storageTime.Sub(spillTime) < spillLifetime
}

// statInode fails with ESTALE if no client can have the inode open.
func (s *sweeper) statInode(ctx context.Context, number uint64) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := s.fileSystem.WithRemovedInodes().LstatAt(ctx, number, "")
	return err
}

// retireCandidates first makes the candidates impossible to commit, so that one that is unreferenced afterwards stays so.
func (s *sweeper) retireCandidates(ctx context.Context) error {
	defer func() { s.candidates = s.candidates[:0] }()
	// A file system that has adopted the store has created its objects after its owner record, and so none of these.
	if err := s.verifyOwner(ctx); err != nil {
		return err
	}
	if current, err := startPass(ctx, s.store); err != nil || current.coldStartID != s.coldStartID {
		return cmp.Or(err, errors.New("the cluster has had a cold start during the sweep"))
	}
	return s.visitByPartition(ctx, s.candidates, func(ctx context.Context, start uint64, objects []client.ObjectReference) error {
		if err := s.controlContents(ctx, start, client.ContentsControl{ReplaceUploadEpoch: true}); err != nil {
			return err
		}
		for batch := range slices.Chunk(objects, maxListLength) {
			checked, err := s.checkReferences(ctx, start, batch)
			if err == nil && checked.HistoryID != s.historyIDs[start] {
				err = errors.New("the partition was recovered during the sweep")
			}
			if err == nil && len(checked.Objects) > 0 {
				_, err = s.retireObjects(ctx, start, checked)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// deleteLockFiles deletes the lock files of the inodes that no mount can have open.
func (s *sweeper) deleteLockFiles(ctx context.Context) error {
	for info, err := range s.store.ListObjects(ctx, lockPrefix) {
		if number, isValid := parseInodeNumber(info.Key); err == nil && isValid {
			if err = s.statInode(ctx, number); errors.Is(err, syscall.ESTALE) {
				if err = s.verifyOwner(ctx); err == nil { // A deleted file system gives the same error.
					err = s.store.DeleteObject(ctx, info.Key)
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
