package gc

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// From cluster version 4, the managers record a hold first and release it last, so it outlasts the recovery of any partition. The
// root's partition follows, and is read before each deletion. The copies in the others stop the collectors of release 65ef5a25.

// partialInfix and a random suffix of partialSuffixLength bytes end the name of the hold of one running dump.
const partialInfix, partialSuffixLength = ".partial-", 10

// ErrNoHold means that the file system does not have the hold to release.
var ErrNoHold = errors.New("no hold")

// Holds are those of one file system.
type Holds struct {
	Cluster *client.Client
	// FileSystem must have the credentials of root.
	FileSystem *client.FileSystem
}

func decodeHolds(settings *pb.FileSystemSettings) (names []string) {
	for _, name := range settings.GetHolds() {
		names = append(names, string(name))
	}
	return names
}

func mergeHolds(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// listRecorded returns the holds that the managers have.
func (h Holds) listRecorded(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	info, err := h.Cluster.Admin().GetFileSystem(ctx, h.FileSystem.Name())
	return decodeHolds(info.GetSettings()), err
}

// addRecord does nothing below cluster version 4.
func (h Holds) addRecord(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := h.Cluster.Admin().GetStatus(ctx)
	if err != nil || schema.DecodeVersion(status.ClusterVersion) < schema.Version4 {
		return err
	}
	return h.Cluster.Admin().AddHold(ctx, h.FileSystem.Name(), name)
}

// List returns the sorted names. After an error they may be incomplete.
func (h Holds) List(ctx context.Context) ([]string, error) {
	recorded, err := h.listRecorded(ctx)
	if err != nil {
		return nil, err
	}
	state, err := h.FileSystem.ListGarbage(ctx, client.RootInode, nil, 1)
	return mergeHolds(recorded, state.Holds), err
}

// Add stops all deletions, and returns the partitions that have a copy of the hold.
func (h Holds) Add(ctx context.Context, name string) ([]client.Partition, error) {
	addCopy := func(ctx context.Context, start uint64) error {
		return h.FileSystem.ControlContents(ctx, start, client.ContentsControl{AddHold: name})
	}
	partitions, err := h.FileSystem.ListPartitions(ctx)
	if err == nil { // While a partition is unavailable, nothing could release the hold.
		err = visitPartitions(ctx, partitions, deletionParallelism, func(ctx context.Context, start uint64) error {
			_, err := h.FileSystem.ListGarbage(ctx, start, nil, 1)
			return err
		})
	}
	if err == nil {
		err = h.addRecord(ctx, name)
	}
	if err == nil {
		err = addCopy(ctx, client.RootInode)
	}
	if err == nil {
		err = visitPartitions(ctx, partitions[1:], deletionParallelism, addCopy)
	}
	if err != nil {
		return nil, fmt.Errorf("add hold %q: %w", name, err)
	}
	return partitions, nil
}

// Restore follows a recovery. It gives the managers and every partition each hold that any of them has.
func (h Holds) Restore(ctx context.Context) error {
	partitions, err := h.FileSystem.ListPartitions(ctx)
	if err != nil {
		return err
	}
	names, err := h.List(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	err = visitPartitions(ctx, partitions[1:], deletionParallelism, func(ctx context.Context, start uint64) error {
		state, err := h.FileSystem.ListGarbage(ctx, start, nil, 1)
		mutex.Lock()
		defer mutex.Unlock()
		names = mergeHolds(names, state.Holds)
		return err
	})
	for _, name := range names {
		_, addError := h.Add(ctx, name)
		err = errors.Join(err, addError)
	}
	return err
}

// Release releases the hold and those of its unfinished dumps, or fails with ErrNoHold.
func (h Holds) Release(ctx context.Context, name string) error {
	return h.releaseMatches(ctx, name, func(hold string) bool {
		suffix, isPartial := strings.CutPrefix(hold, getPartialPrefix(name))
		return hold == name || isPartial && len(suffix) == partialSuffixLength
	})
}

// ReleasePartial releases only the hold partialName, or fails with ErrNoHold.
func (h Holds) ReleasePartial(ctx context.Context, partialName string) error {
	if holds, err := h.List(ctx); err == nil && !slices.Contains(holds, partialName) {
		return fmt.Errorf("file system %q has %w %q", h.FileSystem.Name(), ErrNoHold, partialName)
	}
	return h.releaseMatches(ctx, partialName, func(hold string) bool { return hold == partialName })
}

func (h Holds) releaseMatches(ctx context.Context, name string, matches func(hold string) bool) error {
	var isFound atomic.Bool
	releaseEach := func(holds []string, release func(string) error) error {
		for _, hold := range holds {
			if matches(hold) {
				isFound.Store(true)
				if err := release(hold); err != nil {
					return err
				}
			}
		}
		return nil
	}
	releaseCopies := func(ctx context.Context, start uint64) error {
		state, err := h.FileSystem.ListGarbage(ctx, start, nil, 1)
		return errors.Join(err, releaseEach(state.Holds, func(hold string) error {
			return h.FileSystem.ControlContents(ctx, start, client.ContentsControl{ReleaseHold: hold})
		}))
	}
	recorded, err := h.listRecorded(ctx)
	if err != nil {
		return err
	}
	partitions, err := h.FileSystem.ListPartitions(ctx)
	if err == nil {
		err = visitPartitions(ctx, partitions[1:], deletionParallelism, releaseCopies)
	}
	if err == nil {
		err = releaseCopies(ctx, client.RootInode)
	}
	if err == nil {
		err = releaseEach(recorded, func(hold string) error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			return h.Cluster.Admin().ReleaseHold(ctx, h.FileSystem.Name(), hold)
		})
	}
	if err == nil && !isFound.Load() {
		return fmt.Errorf("file system %q has %w %q; 'rangefs status' lists the holds", h.FileSystem.Name(), ErrNoHold, name)
	}
	return err
}

func getPartialPrefix(name string) string {
	return name[:min(len(name), inode.MaxNameLength-len(partialInfix)-partialSuffixLength)] + partialInfix
}

// NewPartialName returns the name of a hold that one dump uses until it has succeeded, and that no other dump shares.
func NewPartialName(name string) string {
	return getPartialPrefix(name) + rand.Text()[:partialSuffixLength]
}

// Confirm replaces the hold partialName by name. It fails with ErrNoHold if that was released meanwhile.
func (h Holds) Confirm(ctx context.Context, partialName, name string) error {
	holds, err := h.List(ctx)
	switch {
	case err != nil:
		return err
	case !slices.Contains(holds, partialName):
		return fmt.Errorf("hold %q was released during the dump, which then had %w", name, ErrNoHold)
	case len(holds) == inode.MaxHolds && !slices.Contains(holds, name):
		return nil // The release of name releases partialName too.
	}
	if _, err := h.Add(ctx, name); err != nil {
		return err
	}
	return h.ReleasePartial(ctx, partialName)
}
