package treesync

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
)

var (
	errOverlap = fmt.Errorf("the source and the destination overlap: %w", syscall.EINVAL)
	errStore   = fmt.Errorf("the destination overlaps a data directory that holds the contents of files: %w", syscall.EINVAL)
)

// volume describes the file system of an entry.
type volume struct {
	// id is a device number, or the result of client.FileSystem.VolumeID. It is empty for a mount of an earlier release.
	id string
	// name is FS or FS@SNAPSHOT, or empty outside rangefs.
	name string
	// storeDirectory is the local path of the objects of a mount, or empty.
	storeDirectory string
}

// identity tells a directory from every other, whichever way it is reached.
type identity struct {
	volume
	number uint64
}

// mayEqual is exact unless a volume has no id. It then takes the file systems of one name for the same.
func (i identity) mayEqual(other identity) bool {
	if i.id == "" || other.id == "" {
		return i.number == other.number && i.name == other.name
	}
	return i.number == other.number && i.id == other.id
}

// lineage has the identity of a directory, and then those of its ancestors, as far as they are visible.
type lineage []identity

// isInside reports whether the directory of l is that of outer, or lies below it.
func (l lineage) isInside(outer lineage) bool {
	return slices.ContainsFunc(l, outer[0].mayEqual)
}

// guard is a directory that the walk must not enter.
type guard struct {
	identity
	err error
}

// checkGuards fails if the directory e is one of guards, or if it cannot tell.
func checkGuards(e *entry, guards []guard) error {
	for _, g := range guards {
		if g.number != e.Ino {
			continue
		}
		if found, err := e.parent.getVolume(e); err != nil {
			return err
		} else if g.mayEqual(identity{found, e.Ino}) {
			return g.err
		}
	}
	return nil
}

// checkOverlap refuses trees of which one contains the other. It returns the directories that the walk of the destination must not
// enter, since a mount can show one of them below it.
func checkOverlap(config *Config) (guards []guard, err error) {
	source, destination := config.Source, config.Destination
	switch {
	case !source.root.isDirectory():
		if source.root.name == destination.root.name && destination.lineage[0].mayEqual(source.lineage[0]) {
			return nil, errOverlap
		}
	case destination.lineage.isInside(source.lineage) || destination.root.isDirectory() && source.lineage.isInside(destination.lineage):
		return nil, errOverlap
	default:
		guards = append(guards, guard{source.lineage[0], errOverlap})
	}
	paths := []string{source.lineage[0].storeDirectory, destination.lineage[0].storeDirectory}
	for _, location := range []*Location{source, destination} {
		if config.Deletes && !config.OneFileSystem && location.local != nil && location.root.isDirectory() {
			inner, err := listInnerStores(location.root)
			if paths = append(paths, inner...); err != nil {
				return nil, err
			}
		}
	}
	for _, path := range paths {
		if path == "" {
			continue
		}
		store, err := OpenLocal(path)
		if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.EACCES) { // The path is of another namespace, or the caller cannot change it.
			continue
		} else if err != nil {
			return nil, err
		}
		store.Close()
		if !store.root.isDirectory() {
			continue
		}
		if destination.lineage.isInside(store.lineage) || config.Deletes && destination.root.isDirectory() && store.lineage.isInside(destination.lineage) {
			return nil, errStore
		}
		guards = append(guards, guard{store.lineage[0], errStore})
		if config.Deletes && len(store.lineage) > 1 { // Its parent has the stores of other file systems too.
			guards = append(guards, guard{store.lineage[1], errStore})
		}
	}
	return guards, nil
}
