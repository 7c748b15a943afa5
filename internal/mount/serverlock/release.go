package serverlock

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

// ReleaseEndedMounts deletes the sets of the mounts of this machine that have crashed. It repeats a failure until ctx ends.
func (t *Table) ReleaseEndedMounts(ctx context.Context) {
	for hasFailed := false; ; hasFailed = true {
		err := t.tryReleaseEndedMounts(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			t.logger.Warn("cannot release the locks of this machine's former mounts; retrying", "error", err)
		}
		if err == nil || clock.Sleep(ctx, 10*retryDelay) != nil {
			return
		}
	}
}

func (t *Table) tryReleaseEndedMounts(ctx context.Context) error {
	// A substitute is deleted only after the registration, so it is read first. A stalled bucket must not delay the rest for long.
	bounded, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	keys, storeError := t.findEndedSubstitutes(bounded)
	neighbors := client.LockRange{Space: client.LockSpaceMounts, IsExclusive: true, Start: t.mount.hashName(), End: t.mount.hashName()}
	sets, err := t.root.FindLocks(ctx, client.RootInode, t.holderID, neighbors, 0)
	if err != nil {
		return err
	}
	// A listing that follows the end of a mount has all its sets.
	isEnded := map[uint64]bool{}
	for holderID := range keys {
		isEnded[holderID] = true
	}
	for _, set := range sets {
		if t.mount.hasEnded(GetMount(set)) {
			isEnded[set.HolderID] = true
		}
	}
	if len(isEnded) == 0 {
		return storeError
	}
	if sets, err = t.root.ListLocks(ctx); err != nil {
		return err
	}
	sets = slices.DeleteFunc(sets, func(set client.LockSet) bool { return !isEnded[set.HolderID] })
	if err = deleteSets(ctx, t.root, sets); err != nil {
		return err
	}
	t.logger.Info("released the locks of this machine's former mounts", "mount_count", len(isEnded))
	for _, key := range keys {
		_ = t.store.DeleteObject(ctx, key) // A read-only mount leaves it to the next one.
	}
	return storeError
}

// Release selects the mounts that have connected from one of Hosts, apart from those that run beside this process.
type Release struct {
	Hosts []string
	// HolderIDs, unless it is empty, selects only these among them.
	HolderIDs []uint64
	// HasEnded deletes the sets of HolderIDs. Any other set stays as a revoked one, since a host can have mounts that still run.
	HasEnded bool
}

// ReleaseHosts releases the locks of the selected mounts, and returns their sets. It first calls block with all their addresses.
func ReleaseHosts(ctx context.Context, root *client.FileSystem, release Release, block func(hosts []string) error) ([]client.LockSet, error) {
	hosts := release.Hosts
	sets, err := root.ListLocks(ctx)
	if err != nil {
		return nil, err
	}
	isSelected, own := map[uint64]bool{}, DescribeMount("")
	selectSets := func() {
		for _, set := range sets {
			isNamed := slices.Contains(hosts, set.Host) && (len(release.HolderIDs) == 0 || slices.Contains(release.HolderIDs, set.HolderID))
			if mount := GetMount(set); isNamed && (!own.sharesProcesses(mount) || mount.hasExited()) {
				isSelected[set.HolderID] = true
			}
		}
		sets = slices.DeleteFunc(sets, func(set client.LockSet) bool { return !isSelected[set.HolderID] })
	}
	if selectSets(); len(sets) == 0 {
		return nil, fmt.Errorf("no such mount of %s has locks in file system %q, apart from running ones of this machine; see 'rangefs lock list'", strings.Join(hosts, ", "), root.Name())
	}
	addresses := map[string]bool{}
	for _, set := range sets {
		addresses[set.Host] = true
	}
	if err := block(slices.Sorted(maps.Keys(addresses))); err != nil {
		return nil, err
	}
	if sets, err = root.ListLocks(ctx); err != nil {
		return nil, err
	}
	// A mount that has connected from another of hosts meanwhile is not blocked.
	hosts = slices.Collect(maps.Keys(addresses))
	if selectSets(); release.HasEnded && len(release.HolderIDs) > 0 {
		return sets, deleteSets(ctx, root, sets)
	}
	return sets, revokeSets(ctx, root, sets)
}

// deleteSets releases the locks of holders that have ended. None of their commits under these locks applies afterwards.
func deleteSets(ctx context.Context, root *client.FileSystem, sets []client.LockSet) error {
	return visitSets(ctx, sets, func(ctx context.Context, set client.LockSet) error {
		if set.IsRevoked || slices.ContainsFunc(set.Ranges, isProgramLock) {
			_, err := root.ChangeExtents(ctx, set.Inode, client.NewVersionChange())
			// Nobody can change a file for which that has failed in one of these ways.
			if err != nil && !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.EMEDIUMTYPE) && !errors.Is(err, syscall.EROFS) {
				return err
			}
		}
		return root.SetLocks(ctx, client.LockSet{Inode: set.Inode, HolderID: set.HolderID})
	})
}

// revokeSets releases the locks of mounts that may still run. Such a mount can neither lock nor change one of these files until
// its programs have released their locks on it. The registrations stay, so that the machine's next mount deletes the sets.
func revokeSets(ctx context.Context, root *client.FileSystem, sets []client.LockSet) error {
	return visitSets(ctx, sets, func(ctx context.Context, set client.LockSet) error {
		if set.Inode != client.RootInode {
			return root.SetLocks(ctx, client.LockSet{Inode: set.Inode, HolderID: set.HolderID, IsRevoked: true})
		}
		// The waits would pass for part of a deadlock.
		set.Ranges = slices.DeleteFunc(slices.Clone(set.Ranges), func(lock client.LockRange) bool { return lock.Space == client.LockSpaceWaits })
		return root.SetLocks(ctx, set)
	})
}

// visitSets visits the registrations last, so that an interrupted release is repeated.
func visitSets(ctx context.Context, sets []client.LockSet, visit func(context.Context, client.LockSet) error) error {
	for _, isRoot := range []bool{false, true} {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(parallelism)
		for _, set := range sets {
			if (set.Inode == client.RootInode) == isRoot {
				group.Go(func() error { return visit(ctx, set) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}
