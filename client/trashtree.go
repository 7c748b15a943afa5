package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/forkjoin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// trashConcurrency bounds the requests in flight of one restore.
const trashConcurrency = 128

// trashLocation is what a path names if the trash is taken into account.
type trashLocation struct {
	// parentPath names the last directory of the path that exists, without the last component.
	parentPath string
	// ancestors are the removed directories between that and the last component.
	ancestors []TrashEntry
	// versions are the entries with the name of the last component, restored ones included.
	versions []TrashEntry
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
	here := &trashLocation{versions: slices.DeleteFunc(listing.Entries, func(entry TrashEntry) bool { return entry.Name != names[0] })}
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
		if len(here.versions)+len(here.liveDirectories) == 0 {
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
	for _, version := range slices.Backward(here.versions) {
		if version.isRestored || !version.Type.IsDir() {
			continue
		}
		if location, err := f.findInTrash(ctx, version.Inode, false, names[1:], number); err != nil {
			return nil, err
		} else if location != nil {
			location.ancestors = slices.Insert(location.ancestors, 0, version)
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
	return TrashListing{Entries: slices.DeleteFunc(location.versions, isRestored)}, nil
}

// RestoreOptions configure [FileSystem.RestoreTrash].
type RestoreOptions struct {
	// Inode selects a version of the path. Zero selects the latest.
	Inode uint64
	// Since omits what was removed before this time.
	Since time.Time
	// DryRun changes nothing, and reports what a restore would attempt.
	DryRun bool
	// Report, unless it is nil, is called concurrently for each name.
	Report func(RestoreOutcome)
}

// RestoreOutcome is what a restore has done with one name.
type RestoreOutcome struct {
	Path string
	// HasSuffix reports that the former name was in use.
	HasSuffix bool
	// Err is why the name stays in the trash, or nil. EEXIST means that a newer file has it, and is no failure.
	Err error
}

// ErrIncompleteRestore reports that a restore has continued after a failure of some names.
var ErrIncompleteRestore = errors.New("some names were not restored")

var (
	errHiddenTrash  = fmt.Errorf("other users have removed names here, which they, the directory's owner or root can restore: %w", syscall.EACCES)
	errExpiredTrash = fmt.Errorf("it has left the trash, or its directory was removed meanwhile: %w", syscall.ENOENT)
)

// RestoreTrash restores the latest removed version of treePath with its removed ancestors, and of every name below it. If
// treePath is a directory that exists, it restores what was removed anywhere below. Inode numbers, owners, modes, extended
// attributes, links, modification times and contents are as before.
//
// It replaces nothing. If the name of treePath or of a directory is in use, the restored one gets the suffix
// ".restored-INODE". It is not atomic; after an interruption, repeat it.
func (f *FileSystem) RestoreTrash(ctx context.Context, treePath string, options RestoreOptions) error {
	location, err := f.locateInTrash(ctx, treePath, options.Inode)
	if err != nil {
		return wrapPathError("restore", treePath, err)
	}
	r := &restorer{fileSystem: f, options: options, failures: make(chan error, 1)}
	location.versions = slices.DeleteFunc(location.versions, r.isOmitted)
	if len(location.versions) == 0 && len(location.liveDirectories) == 0 {
		return wrapPathError("restore", treePath, fmt.Errorf("it was removed before %s: %w", options.Since.Format(time.DateTime), syscall.ENOENT))
	}
	err = forkjoin.Run(ctx, trashConcurrency, func(task *forkjoin.Task) error {
		for _, live := range location.liveDirectories {
			task.Fork(func(task *forkjoin.Task) error {
				return r.restoreChildren(task, restoredDirectory{path: path.Join(location.parentPath, live.name)}, live.Inode)
			})
		}
		if len(location.versions) == 0 || location.versions[len(location.versions)-1].isRestored {
			return nil
		}
		parent := restoredDirectory{path: location.parentPath}
		for _, ancestor := range location.ancestors {
			if parent, err = r.restoreName(task.Context(), parent, ancestor, true); !parent.wasRemoved {
				return err
			}
		}
		return r.restoreTree(task, parent, location.versions[len(location.versions)-1], true)
	})
	if err == nil && len(r.failures) > 0 {
		err = fmt.Errorf("%w; the first: %w", ErrIncompleteRestore, <-r.failures)
	}
	return wrapPathError("restore", treePath, err)
}

type restorer struct {
	fileSystem *FileSystem
	options    RestoreOptions
	// failures holds the first.
	failures chan error
}

// restoredDirectory is a directory into which names are restored. wasRemoved is set if the restore has brought it back.
type restoredDirectory struct {
	path       string
	wasRemoved bool
	// firstSequence is that of the earliest removal that is restored into it. It is zero if there is only one.
	firstSequence uint64
}

func (r *restorer) isOmitted(entry TrashEntry) bool { return entry.RemovalTime.Before(r.options.Since) }

// reportOutcome returns err if the restore cannot continue.
func (r *restorer) reportOutcome(outcome RestoreOutcome) error {
	err := outcome.Err
	errno, isErrno := errors.AsType[syscall.Errno](err)
	if err != nil && (!isErrno || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrUnknownOutcome) || errno == syscall.EOPNOTSUPP) {
		return err
	}
	if err != nil && errno != syscall.EEXIST {
		select {
		case r.failures <- fmt.Errorf("%s: %w", outcome.Path, err):
		default:
		}
	}
	if r.options.Report != nil {
		r.options.Report(outcome)
	}
	return nil
}

// restoreName restores entry without its children. The result has wasRemoved unless that has failed.
func (r *restorer) restoreName(ctx context.Context, parent restoredDirectory, entry TrashEntry, acceptsSuffix bool) (restoredDirectory, error) {
	name := entry.Name
	err := r.attemptRestore(ctx, parent, entry, name)
	if errors.Is(err, syscall.EEXIST) && acceptsSuffix {
		name = addRestoreSuffix(entry)
		if err = r.attemptRestore(ctx, parent, entry, name); errors.Is(err, syscall.EEXIST) {
			err = fmt.Errorf("both this name and %q are in use: %w", entry.Name, syscall.EBUSY)
		}
	}
	restored := restoredDirectory{path: path.Join(parent.path, name), wasRemoved: err == nil}
	return restored, r.reportOutcome(RestoreOutcome{restored.path, name != entry.Name, explainRestoreError(err)})
}

func explainRestoreError(err error) error {
	if errors.Is(err, syscall.ENOENT) {
		return errExpiredTrash
	}
	return err
}

// restoreFiles is restoreName for entries of one directory, without suffixes, in one request.
func (r *restorer) restoreFiles(ctx context.Context, parent restoredDirectory, entries []TrashEntry) (failure error) {
	o := r.fileSystem.newOperation(ctx)
	o.runMutations(len(entries), func(index int, x *exchange) error {
		x.setRestore(parent, entries[index], entries[index].Name)
		return nil
	}, func(index int, _ *exchange, err error) {
		failure = cmp.Or(failure, r.reportOutcome(RestoreOutcome{Path: path.Join(parent.path, entries[index].Name), Err: explainRestoreError(err)}))
	})
	return failure
}

func (r *restorer) attemptRestore(ctx context.Context, parent restoredDirectory, entry TrashEntry, name string) error {
	if !r.options.DryRun {
		return errors.Unwrap(r.fileSystem.restoreTrashEntry(ctx, parent, entry, name))
	}
	if !parent.wasRemoved {
		if _, err := r.fileSystem.LstatAt(ctx, entry.Directory, name); !errors.Is(err, syscall.ENOENT) {
			return cmp.Or(err, error(syscall.EEXIST))
		}
	}
	return nil
}

func (r *restorer) restoreTree(task *forkjoin.Task, parent restoredDirectory, entry TrashEntry, acceptsSuffix bool) error {
	restored, err := r.restoreName(task.Context(), parent, entry, acceptsSuffix)
	if !restored.wasRemoved || !entry.Type.IsDir() {
		return err
	}
	return r.restoreChildren(task, restored, entry.Inode)
}

func (r *restorer) restoreChildren(task *forkjoin.Task, directory restoredDirectory, number uint64) error {
	if !directory.wasRemoved {
		// The listing ends before any child is restored, so it has none of those.
		for child, err := range r.fileSystem.ListAt(task.Context(), number, ".", ListOptions{NamesOnly: true}) {
			if err != nil {
				return r.reportOutcome(RestoreOutcome{Path: directory.path, Err: err})
			}
			if child.IsDir() {
				task.Fork(func(task *forkjoin.Task) error {
					return r.restoreChildren(task, restoredDirectory{path: path.Join(directory.path, child.Name())}, child.Inode)
				})
			}
		}
	}
	listing, err := r.fileSystem.listTrashWithRestored(task.Context(), number)
	if err != nil {
		return r.reportOutcome(RestoreOutcome{Path: directory.path, Err: err})
	}
	hasLaterVersion := make(map[string]bool, len(listing.Entries))
	var selected, files []TrashEntry
	for _, entry := range slices.Backward(listing.Entries) {
		if !hasLaterVersion[entry.Name] && !entry.isRestored && !r.isOmitted(entry) {
			selected, directory.firstSequence = append(selected, entry), entry.sequence
		}
		hasLaterVersion[entry.Name] = true
	}
	for _, entry := range slices.Backward(selected) {
		if entry.Type.IsDir() || r.options.DryRun {
			task.Fork(func(task *forkjoin.Task) error { return r.restoreTree(task, directory, entry, entry.Type.IsDir()) })
		} else {
			files = append(files, entry)
		}
	}
	for batch := range slices.Chunk(files, inode.MaxBatchLength) {
		task.Fork(func(task *forkjoin.Task) error { return r.restoreFiles(task.Context(), directory, batch) })
	}
	if listing.HiddenCount > 0 {
		return r.reportOutcome(RestoreOutcome{Path: directory.path, Err: errHiddenTrash})
	}
	return nil
}
