// Package serverlock keeps the locks of a mount's programs in the servers, for storage that has none.
//
// The mount arbitrates between its own programs, and the inode's partition between mounts. That partition has one set for
// each mount and inode, which always covers the locks that the mount has granted: a lock is stored before its grant, and an
// unlock afterwards. One change of a set is in flight at a time, and is repeated until its result is known.
// See journal/server-locks.md.
package serverlock

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/object"
	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	// flushDelay lets the unlocks of one request share a change.
	flushDelay = time.Millisecond
	retryDelay = time.Second
	// idleTimeout ends the registration of a mount without locks, so that a machine which never returns leaves nothing.
	idleTimeout = time.Minute
	// parallelism bounds the changes of a release of many sets.
	parallelism = 64
)

// Table is the [lockfile.Store] of one mount.
type Table struct {
	root     *client.FileSystem
	store    object.Store
	holderID uint64
	mount    Mount
	logger   *slog.Logger
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// registration holds the mount's lock in client.LockSpaceMounts, once lastAttempt has succeeded.
	registration *owner

	// mutex also guards the ranges of owners, and the fields of inodeLocks that precede turn.
	mutex       sync.Mutex
	inodes      map[uint64]*inodeLocks
	waits       map[string][]byte
	isClosed    bool
	idleTimer   *time.Timer
	lastAttempt *registrationAttempt
}

// inodeLocks is in Table.inodes while it has an owner or a stored set.
type inodeLocks struct {
	number uint64
	owners map[*owner]struct{}
	// isFlushing is set while the goroutine of scheduleFlush runs.
	isFlushScheduled, isFlushing bool
	// turn has an element while a change is in flight, and guards stored.
	turn   chan struct{}
	stored client.LockSet
}

// New returns the table of a mount of root, which has the credentials of root and belongs to cluster. The caller must call Close.
func New(cluster *client.Client, root *client.FileSystem, store object.Store, mount Mount, logger *slog.Logger) *Table {
	t := &Table{root: root, store: store, holderID: cluster.ID(), mount: mount, logger: logger, inodes: map[uint64]*inodeLocks{}, waits: map[string][]byte{}}
	t.lifetime, t.endLifetime = context.WithCancel(context.Background())
	t.registration, t.idleTimer = t.addOwner(client.RootInode, 0), time.AfterFunc(idleTimeout, t.unregisterIfIdle)
	return t
}

// Open implements [lockfile.Store].
func (t *Table) Open(number, generation uint64) (lockfile.Owner, error) {
	return t.addOwner(number, generation), nil
}

func (t *Table) addOwner(number, generation uint64) *owner {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.inodes[number] == nil {
		t.inodes[number] = &inodeLocks{number: number, owners: map[*owner]struct{}{}, turn: make(chan struct{}, 1)}
	}
	added := &owner{table: t, inode: t.inodes[number], generation: generation}
	added.inode.owners[added] = struct{}{}
	return added
}

// buildSet returns the set that the partition should have, with added. It requires mutex.
func (t *Table) buildSet(inode *inodeLocks, omitted *owner, added []client.LockRange) client.LockSet {
	set, described := client.LockSet{Inode: inode.number, HolderID: t.holderID, Ranges: slices.Clone(added)}, record{Mount: t.mount}
	for other := range inode.owners {
		if other != omitted {
			set.Ranges = append(set.Ranges, other.ranges...)
		}
	}
	if inode.number == client.RootInode && len(t.waits) > 0 {
		set.Ranges, described.Waits = append(set.Ranges, client.LockRange{Space: client.LockSpaceWaits}), t.waits
	}
	// The registration ends last.
	if t.isClosed && inode.number != client.RootInode || len(set.Ranges) == 0 {
		return client.LockSet{Inode: inode.number, HolderID: t.holderID}
	}
	slices.SortFunc(set.Ranges, func(a, b client.LockRange) int {
		return cmp.Or(cmp.Compare(a.Space, b.Space), cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End), cmp.Compare(getType(a), getType(b)))
	})
	set.Ranges, set.Record = slices.Compact(set.Ranges), described.encode()
	return set
}

func (t *Table) acquireTurn(ctx context.Context, inode *inodeLocks) error {
	select {
	case inode.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// isProgramLock reports whether a program has requested lock. The others are marks of the mount.
func isProgramLock(lock client.LockRange) bool { return lock.Space <= client.LockSpaceFlock }

// verifySet fails with EKEYREVOKED if an operator has released the locks that the mount has stored, or if a recovery of the partition
// has lost them. It requires the turn.
func (t *Table) verifySet(ctx context.Context, inode *inodeLocks) error {
	if inode.stored.Record == nil || !slices.ContainsFunc(inode.stored.Ranges, isProgramLock) {
		return nil
	}
	set, err := t.root.GetLocks(ctx, inode.number, t.holderID)
	isAbsent := func(lock client.LockRange) bool { return isProgramLock(lock) && !isCovered(lock, set.Ranges) }
	if err == nil && (set.IsRevoked || slices.ContainsFunc(inode.stored.Ranges, isAbsent)) {
		return syscall.EKEYREVOKED
	}
	return err
}

// storeSet requires the turn. Unless the table has been closed, no attempt applies after it has returned.
func (t *Table) storeSet(inode *inodeLocks, generation uint64, set client.LockSet) error {
	root := t.root.WithGeneration(inode.number, generation)
	for pending, mayHaveApplied := root.PrepareLockChange(set), false; ; {
		_, err := pending.Send(t.lifetime)
		switch {
		case errors.Is(err, client.ErrSessionExpired):
			pending, mayHaveApplied = root.PrepareLockChange(set), true
		case err == nil:
			inode.stored = set
			return nil
		case !errors.Is(err, client.ErrUnknownOutcome):
			if pending.Close(); mayHaveApplied {
				inode.stored = client.LockSet{Ranges: []client.LockRange{{}}} // It equals no result of buildSet.
			}
			return err
		}
		if err := clock.Sleep(t.lifetime, retryDelay/10); err != nil {
			pending.Close()
			return err
		}
	}
}

// flushSet stores the unlocks of an inode.
func (t *Table) flushSet(inode *inodeLocks) error {
	if err := t.acquireTurn(t.lifetime, inode); err != nil {
		return err
	}
	defer func() { <-inode.turn }()
	t.mutex.Lock()
	set := t.buildSet(inode, nil, nil)
	t.mutex.Unlock()
	if !slices.Equal(set.Ranges, inode.stored.Ranges) || !bytes.Equal(set.Record, inode.stored.Record) {
		// The last unlock deletes a revoked set. A deleted file system has none.
		var err error
		if slices.ContainsFunc(set.Ranges, isProgramLock) { // Storing the remaining locks would hide their loss.
			err = t.verifySet(t.lifetime, inode)
		}
		if err == nil {
			err = t.storeSet(inode, 0, set)
		}
		if errors.Is(err, syscall.EKEYREVOKED) || errors.Is(err, syscall.ESTALE) {
			inode.stored = set
		} else if err != nil {
			return err
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(inode.owners) == 0 && len(inode.stored.Ranges) == 0 && t.inodes[inode.number] == inode {
		delete(t.inodes, inode.number)
		t.idleTimer.Reset(idleTimeout)
	}
	return nil
}

// scheduleFlush follows each change of what buildSet returns. It requires mutex.
func (t *Table) scheduleFlush(inode *inodeLocks) {
	if inode.isFlushScheduled = true; inode.isFlushing {
		return
	}
	inode.isFlushing = true
	time.AfterFunc(flushDelay, func() {
		for hasFailed := false; t.takeScheduledFlush(inode, hasFailed); {
			err := t.flushSet(inode)
			if err != nil && !hasFailed && t.lifetime.Err() == nil {
				t.logger.Warn("cannot release a lock; retrying", "inode", inode.number, "error", err)
			}
			if hasFailed = err != nil; hasFailed && clock.Sleep(t.lifetime, retryDelay) != nil {
				return
			}
		}
	})
}

func (t *Table) takeScheduledFlush(inode *inodeLocks, hasFailed bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	inode.isFlushing, inode.isFlushScheduled = inode.isFlushScheduled || hasFailed, false
	return inode.isFlushing
}

// WaitForUnlocks implements [lockfile.Store].
func (t *Table) WaitForUnlocks(ctx context.Context, number uint64) error {
	t.mutex.Lock()
	inode := t.inodes[number]
	t.mutex.Unlock()
	if inode == nil {
		return nil
	}
	result := make(chan error, 1)
	go func() { result <- t.flushSet(inode) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close releases all locks if isCommitted states that no commit of the mount can apply any more. After a failure, or without
// that, they stay as after a crash.
func (t *Table) Close(ctx context.Context, isCommitted bool) error {
	defer t.endLifetime()
	defer t.idleTimer.Stop()
	t.mutex.Lock()
	numbers := slices.Collect(maps.Keys(t.inodes))
	t.isClosed = isCommitted
	t.mutex.Unlock()
	if !isCommitted {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(parallelism)
	for _, number := range numbers {
		if number != client.RootInode {
			group.Go(func() error { return t.WaitForUnlocks(ctx, number) })
		}
	}
	err := group.Wait()
	if err == nil {
		t.mutex.Lock()
		clear(t.waits)
		t.mutex.Unlock()
		t.registration.Close()
		err = t.WaitForUnlocks(ctx, client.RootInode)
	}
	if err != nil {
		return fmt.Errorf("locks stay until the next mount of this machine: %w", err)
	}
	return nil
}
