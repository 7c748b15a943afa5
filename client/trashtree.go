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

// findInTrash resolves names from directory. Each is a directory that exists, or else the latest removed one in which the
// rest is found. A number other than zero selects the version of the last name. The result is nil if there is no match.
func (f *FileSystem) findInTrash(ctx context.Context, directory uint64, isLive bool, names []string, number uint64) (*trashLocation, error) {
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
		return here, nil
	}
	for _, live := range here.liveDirectories {
		if location, err := f.findInTrash(ctx, live.Inode, true, names[1:], number); err != nil {
			return nil, err
		} else if location != nil {
			location.parentPath = path.Join(live.name, location.parentPath)
			return location, nil
		}
	}
	hasHiddenVersion := false
	for _, version := range slices.Backward(here.versions) {
		if hasHiddenVersion = hasHiddenVersion || version.isHidden && !version.isRestored; isUnlisted(version) || !version.Type.IsDir() {
			continue
		}
		if location, err := f.findInTrash(ctx, version.Inode, false, names[1:], number); err != nil {
			return nil, err
		} else if location != nil {
			location.ancestors, location.hasHiddenAncestor = slices.Insert(location.ancestors, 0, version), location.hasHiddenAncestor || hasHiddenVersion
			return location, nil
		}
	}
	return nil, nil
}

var errNotInTrash = fmt.Errorf("the trash has no such name that this user has removed, or whose directory this user owned: %w", syscall.ENOENT)

func (f *FileSystem) locateInTrash(ctx context.Context, treePath string, number uint64) (*trashLocation, error) {
	if len(treePath) > inode.MaxPathLength {
		return nil, syscall.ENAMETOOLONG
	}
	names := slices.DeleteFunc(strings.Split(treePath, "/"), func(name string) bool { return name == "" || name == "." })
	if len(names) == 0 {
		names = []string{"."}
	}
	location, err := f.findInTrash(ctx, RootInode, true, names, number)
	if err == nil && location == nil {
		return nil, errNotInTrash
	} else if err == nil {
		location.parentPath = path.Join("/", location.parentPath)
	}
	return location, err
}

// ListTrash returns the trash of the directory at treePath, which may be in the trash, like its ancestors. For the path of
// a removed file it returns the versions of that name. A number other than zero selects a version of the last component.
func (f *FileSystem) ListTrash(ctx context.Context, treePath string, number uint64) (TrashListing, error) {
	location, err := f.locateInTrash(ctx, treePath, number)
	if err != nil {
		return TrashListing{}, wrapPathError("list trash", treePath, err)
	}
	if len(location.liveDirectories) > 0 {
		return f.ListTrashAt(ctx, location.liveDirectories[0].Inode)
	}
	if latest := location.versions[len(location.versions)-1]; latest.Type.IsDir() {
		return f.ListTrashAt(ctx, latest.Inode)
	}
	listing := TrashListing{Entries: getListedEntries(location.versions)}
	for _, version := range location.versions {
		if version.isHidden && !version.isRestored {
			listing.HiddenCount++
		}
	}
	return listing, nil
}
