package serverlock

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
	protocol "github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

var errTooManyRanges = fmt.Errorf("a mount can lock at most %d ranges of one file: %w", protocol.MaxLockRanges, syscall.ENOLCK)

// owner is a [lockfile.Owner].
type owner struct {
	table      *Table
	inode      *inodeLocks
	generation uint64
	// ranges do not overlap.
	ranges []client.LockRange
}

func convertRange(lock lockfile.Range) client.LockRange {
	return client.LockRange{Space: lock.Space, IsExclusive: lock.Type == syscall.F_WRLCK, Start: lock.Start, End: lock.End}
}

func getType(lock client.LockRange) int16 {
	if lock.IsExclusive {
		return syscall.F_WRLCK
	}
	return syscall.F_RDLCK
}

// applyRequest returns the ranges of the owner after request. It requires the mutex.
func (o *owner) applyRequest(request lockfile.Range) (ranges []client.LockRange) {
	added := convertRange(request)
	for _, held := range o.ranges {
		switch {
		case held.Space != added.Space || held.Start > added.End+1 || added.Start > held.End+1:
			ranges = append(ranges, held)
		case getType(held) == request.Type:
			added.Start, added.End = min(added.Start, held.Start), max(added.End, held.End)
		default:
			for start, end := range lockfile.SubtractRange(held.Start, held.End, request.Start, request.End) {
				ranges = append(ranges, client.LockRange{Space: held.Space, IsExclusive: held.IsExclusive, Start: start, End: end})
			}
		}
	}
	if request.Type != syscall.F_UNLCK {
		ranges = append(ranges, added)
	}
	return ranges
}

// findLocalConflict requires the mutex.
func (o *owner) findLocalConflict(lock client.LockRange) (client.LockRange, bool) {
	for other := range o.inode.owners {
		if index := slices.IndexFunc(other.ranges, lock.ConflictsWith); index >= 0 && other != o {
			return other.ranges[index], true
		}
	}
	return client.LockRange{}, false
}

func isCovered(lock client.LockRange, ranges []client.LockRange) bool {
	return slices.ContainsFunc(ranges, func(held client.LockRange) bool {
		return held.Space == lock.Space && (held.IsExclusive || !lock.IsExclusive) && held.Start <= lock.Start && lock.End <= held.End
	})
}

// isCoveredByMount requires the mutex.
func (o *owner) isCoveredByMount(lock client.LockRange) bool {
	for other := range o.inode.owners {
		if isCovered(lock, other.ranges) {
			return true
		}
	}
	return false
}

// checkConflict fails with EAGAIN if another mount has a conflicting lock, which keeps the attempts of waiting programs out of the log.
func (o *owner) checkConflict(ctx context.Context, request lockfile.Range) error {
	o.table.mutex.Lock()
	isCovered := o.isCoveredByMount(convertRange(request))
	o.table.mutex.Unlock()
	if isCovered {
		return nil
	}
	conflict, err := o.FindRange(ctx, request)
	if err == nil && conflict.Type != syscall.F_UNLCK {
		err = syscall.EAGAIN
	}
	return err
}

// planRequest serves a request that needs no new range in the partition. For any other, it returns the set to store first.
// Only with isVerified, which follows verifySet, does it grant a lock.
func (o *owner) planRequest(request lockfile.Range, isVerified bool) (*client.LockSet, error) {
	t, lock := o.table, convertRange(request)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isUnlock := request.Type == syscall.F_UNLCK
	if _, found := o.findLocalConflict(lock); found && !isUnlock {
		return nil, syscall.EAGAIN
	}
	if t.isClosed && !isUnlock {
		return nil, syscall.ENOLCK
	}
	ranges, isLocal := o.applyRequest(request), isUnlock || isVerified && o.isCoveredByMount(lock)
	stored := slices.Clone(ranges)
	for _, held := range o.ranges {
		// The owner keeps an exclusive lock if the wait for its downgrade is interrupted.
		if !isLocal && !lock.IsExclusive && held.ConflictsWith(lock) {
			stored = append(stored, held)
		}
	}
	set := t.buildSet(o.inode, o, stored)
	switch {
	case len(set.Ranges) > protocol.MaxLockRanges:
		return nil, errTooManyRanges
	case !isLocal:
		return &set, nil
	}
	o.ranges = ranges
	t.scheduleFlush(o.inode)
	return nil, nil
}

// SetRange implements [lockfile.Owner].
func (o *owner) SetRange(ctx context.Context, request lockfile.Range) error {
	if set, err := o.planRequest(request, false); set == nil {
		return err
	}
	switch err := o.addRange(ctx, request); {
	case errors.Is(err, syscall.EKEYREVOKED):
		return fmt.Errorf("an operator or a recovery has released this mount's locks on inode %d, so its programs must release them too: %w", o.inode.number, syscall.ENOLCK)
	case errors.Is(err, syscall.ENOLCK):
		return fmt.Errorf("cannot store a lock on inode %d; 'rangefs lock list' shows whether a table is full: %w", o.inode.number, err)
	default:
		return err
	}
}

func (o *owner) addRange(ctx context.Context, request lockfile.Range) (err error) {
	t := o.table
	if request.Space != client.LockSpaceMounts {
		if err := o.checkConflict(ctx, request); err != nil {
			return err
		}
		if err := t.register(ctx); err != nil {
			return err
		}
	}
	if err := t.acquireTurn(ctx, o.inode); err != nil {
		return err
	}
	var set *client.LockSet
	if err = t.verifySet(ctx, o.inode); err == nil {
		set, err = o.planRequest(request, true)
	}
	if set == nil {
		<-o.inode.turn
		return err
	}
	result := make(chan error)
	go func() {
		select {
		case result <- t.storeSet(o.inode, o.generation, *set):
		case <-ctx.Done():
			_ = o.endTurn(nil)
		}
	}()
	select {
	case err = <-result:
	case <-ctx.Done():
		return ctx.Err()
	}
	if err == nil {
		return o.endTurn(&request)
	}
	_ = o.endTurn(nil)
	return err
}

// endTurn grants a request, unless that is nil. The flush removes what the stored set has beyond the granted locks.
func (o *owner) endTurn(request *lockfile.Range) error {
	o.table.mutex.Lock()
	defer o.table.mutex.Unlock()
	o.table.scheduleFlush(o.inode)
	if <-o.inode.turn; request == nil {
		return nil
	}
	// Another owner may have shared a range meanwhile that this one upgrades.
	if _, found := o.findLocalConflict(convertRange(*request)); found {
		return syscall.EAGAIN
	}
	o.ranges = o.applyRequest(*request)
	return nil
}

// FindRange implements [lockfile.Owner].
func (o *owner) FindRange(ctx context.Context, request lockfile.Range) (lockfile.Range, error) {
	t, lock := o.table, convertRange(request)
	t.mutex.Lock()
	conflict, found := o.findLocalConflict(lock)
	t.mutex.Unlock()
	if !found {
		sets, err := t.root.FindLocks(ctx, o.inode.number, t.holderID, lock, 1)
		if len(sets) == 0 {
			return lockfile.Range{Type: syscall.F_UNLCK}, err
		}
		index := slices.IndexFunc(sets[0].Ranges, lock.ConflictsWith)
		if index < 0 {
			return lockfile.Range{}, fmt.Errorf("a server has returned locks of inode %d without a conflict: %w", o.inode.number, syscall.EIO)
		}
		conflict = sets[0].Ranges[index]
	}
	return lockfile.Range{Space: conflict.Space, Type: getType(conflict), Start: conflict.Start, End: conflict.End}, nil
}

// Verify implements [lockfile.Owner].
func (o *owner) Verify(ctx context.Context) error {
	if err := o.table.acquireTurn(ctx, o.inode); err != nil {
		return err
	}
	defer func() { <-o.inode.turn }()
	err := o.table.verifySet(ctx, o.inode)
	if errors.Is(err, syscall.EKEYREVOKED) {
		return fmt.Errorf("%w: an operator or a recovery has released this mount's locks on inode %d", lockfile.ErrLost, o.inode.number)
	}
	return err
}

// Close implements [lockfile.Owner].
func (o *owner) Close() {
	o.table.mutex.Lock()
	defer o.table.mutex.Unlock()
	if _, isOpen := o.inode.owners[o]; isOpen {
		delete(o.inode.owners, o)
		o.table.scheduleFlush(o.inode)
	}
}
