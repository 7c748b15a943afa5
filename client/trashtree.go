package client

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// trashLocation is what a path names if the trash is taken into account.
type trashLocation struct {
	// parentPath names the last directory of the path that exists, without the last component.
	parentPath string
	// ancestors are the removed directories between that and the last component.
	ancestors []TrashEntry
	// versions are the entries with the name of the last component, restored and hidden ones included.
	versions []TrashEntry
	// hasHiddenAncestor is set if another user has removed a later version of one of ancestors.
	hasHiddenAncestor bool
	// liveDirectories exist under that name, or were restored with a suffix.
	liveDirectories []DirEntry
}

func addRestoreSuffix(entry TrashEntry) string {
	suffix := fmt.Sprint(".restored-", entry.Inode)
	return entry.Name[:min(len(entry.Name), inode.MaxNameLength-len(suffix))] + suffix
}

// findLiveDirectories returns the directory called name, and those of versions that were restored with a suffix.
func (f *FileSystem) findLiveDirectories(ctx context.Context, directory uint64, name string, versions []TrashEntry, policy symlinkPolicy) (found []DirEntry, err error) {
	names := []string{name}
	for _, version := range slices.Backward(versions) {
		if version.isRestored && version.Type.IsDir() {
			names = append(names, addRestoreSuffix(version))
		}
	}
	for _, name := range names {
		stat := f.LstatAt
		if policy == followSymlink {
			stat = f.StatAt
		}
		if info, err := stat(ctx, directory, name); err == nil && info.IsDir() {
			found = append(found, DirEntry{Inode: info.Inode, name: name})
		} else if err != nil && !errors.Is(err, syscall.ENOENT) {
			return nil, err
		}
	}
	return found, nil
}

// findInTrash resolves names from directory. Each is a directory that exists, or else the latest removed one in which the rest is
// found. A number other than zero selects the version of the last name. A job may have created the path again, so the search ends
// only at a location with versions, which is then the last of the result.
func (f *FileSystem) findInTrash(ctx context.Context, directory uint64, isLive bool, names []string, number uint64) (found []*trashLocation, err error) {
	listing, err := f.listTrashWithRestored(ctx, directory)
	if err != nil {
		return nil, err
	}
	here := &trashLocation{versions: slices.DeleteFunc(listing.Entries, func(entry TrashEntry) bool { return !entry.hasName(names[0]) })}
	if policy := followSymlink; isLive {
		if len(names) == 1 {
			policy = keepSymlink
		}
		if here.liveDirectories, err = f.findLiveDirectories(ctx, directory, names[0], here.versions, policy); err != nil {
			return nil, err
		}
	}
	if len(names) == 1 {
		here.versions = slices.DeleteFunc(here.versions, func(entry TrashEntry) bool { return number != 0 && entry.Inode != number })
		here.liveDirectories = slices.DeleteFunc(here.liveDirectories, func(entry DirEntry) bool { return number != 0 && entry.Inode != number })
		if len(here.liveDirectories) == 0 && !slices.ContainsFunc(here.versions, func(entry TrashEntry) bool { return !entry.isHidden }) {
			return nil, nil
		}
		return []*trashLocation{here}, nil
	}
	hasVersions := func() bool { return len(found) > 0 && len(found[len(found)-1].versions) > 0 }
	for _, live := range here.liveDirectories {
		locations, err := f.findInTrash(ctx, live.Inode, true, names[1:], number)
		for _, location := range locations {
			location.parentPath = path.Join(live.name, location.parentPath)
		}
		if found = append(found, locations...); err != nil || hasVersions() {
			return found, err
		}
	}
	hasHiddenVersion := false
	for _, version := range slices.Backward(here.versions) {
		if hasHiddenVersion = hasHiddenVersion || version.isHidden && !version.isRestored; isUnlisted(version) || !version.Type.IsDir() {
			continue
		}
		locations, err := f.findInTrash(ctx, version.Inode, false, names[1:], number)
		for _, location := range locations {
			location.ancestors, location.hasHiddenAncestor = slices.Insert(location.ancestors, 0, version), location.hasHiddenAncestor || hasHiddenVersion
		}
		if found = append(found, locations...); err != nil || hasVersions() {
			return found, err
		}
	}
	return found, nil
}

var errNotInTrash = fmt.Errorf("the trash has no such name that this user has removed, or whose directory this user owned: %w", syscall.ENOENT)

func (f *FileSystem) locateInTrash(ctx context.Context, treePath string, number uint64) ([]*trashLocation, error) {
	if len(treePath) > inode.MaxPathLength {
		return nil, syscall.ENAMETOOLONG
	}
	names := slices.DeleteFunc(strings.Split(treePath, "/"), func(name string) bool { return name == "" || name == "." })
	if len(names) == 0 {
		names = []string{"."}
	}
	locations, err := f.findInTrash(ctx, RootInode, true, names, number)
	if err == nil && len(locations) == 0 {
		return nil, errNotInTrash
	}
	for _, location := range locations {
		location.parentPath = path.Join("/", location.parentPath)
	}
	return locations, err
}

// ListTrash returns the trash of the directory at treePath, which may be in the trash, like its ancestors. For the path of
// a removed file it returns the versions of that name. A number other than zero selects a version of the last component.
// Otherwise a directory whose trash is empty gives way to an earlier one of its path.
func (f *FileSystem) ListTrash(ctx context.Context, treePath string, number uint64) (listing TrashListing, err error) {
	locations, err := f.locateInTrash(ctx, treePath, number)
	if err != nil {
		return listing, wrapPathError("list trash", treePath, err)
	}
	var directories []uint64
	for _, location := range locations {
		for _, live := range location.liveDirectories {
			directories = append(directories, live.Inode)
		}
	}
	versions := locations[len(locations)-1].versions
	if len(versions) > 0 && versions[len(versions)-1].Type.IsDir() {
		directories = append(directories, versions[len(versions)-1].Inode)
	}
	for _, directory := range directories {
		if listing, err = f.ListTrashAt(ctx, directory); err != nil || len(listing.Entries)+listing.HiddenCount > 0 {
			break
		}
	}
	if len(directories) > 0 {
		return listing, err
	}
	listing.Entries = getListedEntries(versions)
	for _, version := range versions {
		if version.isHidden && !version.isRestored {
			listing.HiddenCount++
		}
	}
	return listing, nil
}
