package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/forkjoin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// trashConcurrency bounds the requests in flight of one restore.
const trashConcurrency = 128

// inodeOrderThreshold is the count of names above which GNU rm proceeds by inode number instead of by name.
const inodeOrderThreshold = 10_000

// RestoreOptions configure [FileSystem.RestoreTrash].
type RestoreOptions struct {
	// Inode selects a version of the path. Zero selects the latest.
	Inode uint64
	// Since selects what was removed from this time on, also if that preceded the removal of its directory.
	Since time.Time
	// All also restores temporary files, and the names that a directory had lost before its removal began.
	All bool
	// DryRun changes nothing, and reports what a restore would attempt.
	DryRun bool
	// Report, unless it is nil, is called concurrently for each name.
	Report func(RestoreOutcome)
	// ReportOmitted, unless it is nil, is called concurrently with counts of the names that only All would restore.
	ReportOmitted func(count int)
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
	errHiddenTrash   = fmt.Errorf("other users have removed names here, which they, the directory's owner or root can restore: %w", syscall.EACCES)
	errHiddenVersion = fmt.Errorf("another user has removed a later version, which that user, the directory's owner or root can restore; "+
		"select an earlier one by its inode number: %w", syscall.EACCES)
	errExpiredTrash = fmt.Errorf("it has left the trash, or its directory was removed meanwhile: %w", syscall.ENOENT)
)

// RestoreTrash restores the latest removed version of treePath with its removed ancestors. A directory returns as it was when
// its removal began. If treePath is a directory that exists, it restores what was removed anywhere below, except temporary
// files. Inode numbers, owners, modes, extended attributes, links, modification times and contents are as before.
//
// It replaces nothing. If the name of treePath or of a directory is in use, the restored one gets the suffix
// ".restored-INODE". It is not atomic; after an interruption, repeat it.
func (f *FileSystem) RestoreTrash(ctx context.Context, treePath string, options RestoreOptions) error {
	locations, err := f.locateInTrash(ctx, treePath, options.Inode)
	if err != nil {
		return wrapPathError("restore", treePath, err)
	}
	r := &restorer{fileSystem: f, options: options, failures: make(chan error, 1)}
	var latest TrashEntry
	location := locations[len(locations)-1]
	if count := len(location.versions); count > 0 && !r.isBeforeSince(&location.versions[count-1]) {
		latest = location.versions[count-1]
	}
	if latest.sequence == 0 && len(locations[0].liveDirectories) == 0 {
		return wrapPathError("restore", treePath, fmt.Errorf("it was removed before %s: %w", options.Since.Format(time.DateTime), syscall.ENOENT))
	}
	err = forkjoin.Run(ctx, trashConcurrency, func(task *forkjoin.Task) error {
		for _, location := range locations {
			for _, live := range location.liveDirectories {
				r.forkLiveDirectory(task, restoredDirectory{path: location.parentPath}, live, indexDirectories(location.versions))
			}
		}
		switch {
		case latest.sequence == 0 || latest.isRestored:
			return nil
		case latest.isHidden || location.hasHiddenAncestor && options.Inode == 0:
			return r.reportOutcome(RestoreOutcome{Path: treePath, Err: errHiddenVersion})
		}
		parent := restoredDirectory{path: location.parentPath}
		for _, ancestor := range location.ancestors {
			if parent, err = r.restoreName(task.Context(), parent, ancestor, true); !parent.wasRemoved {
				return err
			}
		}
		return r.restoreTree(task, parent, latest, true)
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
	// origin is the latest entry of the directory itself. It is zero if the trash has none.
	origin TrashEntry
}

func (r *restorer) isBeforeSince(entry *TrashEntry) bool {
	return entry.RemovalTime.Before(r.options.Since)
}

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
	if errors.Is(err, syscall.ENOENT) {
		name, err = r.findRestoredName(ctx, entry)
	}
	restored := restoredDirectory{path: path.Join(parent.path, name), wasRemoved: err == nil, origin: entry}
	return restored, r.reportOutcome(RestoreOutcome{restored.path, name != entry.Name, err})
}

// findRestoredName follows the ENOENT of a restore. An interrupted or a concurrent one may have restored the entry since its listing.
func (r *restorer) findRestoredName(ctx context.Context, entry TrashEntry) (string, error) {
	for _, name := range [...]string{entry.Name, addRestoreSuffix(entry)} {
		if info, err := r.fileSystem.LstatAt(ctx, entry.Directory, name); err == nil && info.Inode == entry.Inode {
			return name, nil
		} else if err != nil && !errors.Is(err, syscall.ENOENT) {
			return entry.Name, errors.Unwrap(err)
		}
	}
	return entry.Name, errExpiredTrash
}

// restoreFiles is restoreName for entries of one directory, without suffixes, in one request.
func (r *restorer) restoreFiles(ctx context.Context, parent restoredDirectory, entries []TrashEntry) (failure error) {
	o, results := r.fileSystem.newOperation(ctx), make([]error, len(entries))
	o.runMutations(len(entries), func(index int, x *exchange) error {
		x.setRestore(parent, entries[index], entries[index].Name)
		return nil
	}, func(index int, _ *exchange, err error) { results[index] = err })
	for index, err := range results {
		name := entries[index].Name
		if errors.Is(err, syscall.ENOENT) && failure == nil {
			name, err = r.findRestoredName(ctx, entries[index])
		}
		failure = cmp.Or(failure, r.reportOutcome(RestoreOutcome{path.Join(parent.path, name), name != entries[index].Name, err}))
	}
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

// indexDirectories returns the latest of entries for each directory, by its inode number.
func indexDirectories(entries []TrashEntry) map[uint64]TrashEntry {
	byInode := map[uint64]TrashEntry{}
	for _, entry := range entries {
		if entry.Type.IsDir() {
			byInode[entry.Inode] = entry
		}
	}
	return byInode
}

// forkLiveDirectory continues an earlier restore if origins has the entry from which live has returned.
func (r *restorer) forkLiveDirectory(task *forkjoin.Task, parent restoredDirectory, live DirEntry, origins map[uint64]TrashEntry) {
	directory := restoredDirectory{path: path.Join(parent.path, live.Name()), origin: origins[live.Inode]}
	task.Fork(func(task *forkjoin.Task) error { return r.restoreChildren(task, directory, live.Inode) })
}

func (r *restorer) restoreChildren(task *forkjoin.Task, directory restoredDirectory, number uint64) error {
	// Another restore may be running. The trash is listed first, so a subdirectory that returns meanwhile is in one of the listings.
	listing, err := r.fileSystem.listTrashWithRestored(task.Context(), number)
	if err != nil {
		return r.reportOutcome(RestoreOutcome{Path: directory.path, Err: err})
	}
	selected, missingCount, failure := r.selectEntries(listing, &directory)
	var liveCount int
	hasRestoredDirectory := slices.ContainsFunc(listing.Entries, func(entry TrashEntry) bool { return entry.isRestored && (entry.isHidden || entry.Type.IsDir()) })
	if !directory.wasRemoved || hasRestoredDirectory && !r.options.DryRun {
		origins, selectedDirectories := indexDirectories(listing.Entries), indexDirectories(selected)
		for child, err := range r.fileSystem.ListAt(task.Context(), number, ".", ListOptions{NamesOnly: true}) {
			if err != nil {
				return r.reportOutcome(RestoreOutcome{Path: directory.path, Err: err})
			}
			liveCount++
			if _, isSelected := selectedDirectories[child.Inode]; child.IsDir() && !isSelected {
				r.forkLiveDirectory(task, directory, child, origins)
			}
		}
	}
	// An earlier restore may have brought back the missing names before their entries left the trash.
	if !directory.wasRemoved {
		missingCount = min(missingCount, int(directory.origin.innerRemovalCount)-len(selected)-liveCount)
	}
	if missingCount > 0 && failure == nil {
		failure = fmt.Errorf("%d of its names have left the trash: %w", missingCount, syscall.ENOENT)
	}
	if len(selected) > 0 {
		directory.firstSequence = selected[0].sequence
	}
	var files []TrashEntry
	for _, entry := range selected {
		if entry.Type.IsDir() || r.options.DryRun {
			task.Fork(func(task *forkjoin.Task) error { return r.restoreTree(task, directory, entry, entry.Type.IsDir()) })
		} else {
			files = append(files, entry)
		}
	}
	for batch := range slices.Chunk(files, inode.MaxBatchLength) {
		task.Fork(func(task *forkjoin.Task) error { return r.restoreFiles(task.Context(), directory, batch) })
	}
	if failure != nil {
		return r.reportOutcome(RestoreOutcome{Path: directory.path, Err: failure})
	}
	return nil
}

// selectEntries returns the entries to restore, in the order of their removal, the count of those that the trash lacks, and why any
// other that was asked for cannot return.
func (r *restorer) selectEntries(listing TrashListing, directory *restoredDirectory) (selected []TrashEntry, missingCount int, failure error) {
	firstIndex, missingCount := findRemoval(listing.Entries, &directory.origin)
	if r.isBeforeSince(&directory.origin) || firstIndex < len(listing.Entries) && r.isBeforeSince(&listing.Entries[firstIndex]) {
		missingCount = 0
	}
	if !r.options.Since.IsZero() {
		firstIndex = 0
	}
	isInterrupted := findInterruptedRemovals(listing.Entries, firstIndex, directory.origin.removalDepth+1)
	laterNames, laterHashes, laterHiddenHashes := make(map[string]bool, len(listing.Entries)), map[uint64]bool{}, map[uint64]bool{}
	omittedCount := 0
	for index, entry := range slices.Backward(listing.Entries) {
		var hasLaterVersion bool
		if entry.isHidden {
			hasLaterVersion, laterHashes[entry.nameHash], laterHiddenHashes[entry.nameHash] = laterHashes[entry.nameHash], true, true
			if !entry.isRestored {
				listing.HiddenCount--
			}
		} else {
			hash := inode.HashName([]byte(entry.Name))
			hasLaterVersion, laterNames[entry.Name], laterHashes[hash] = laterNames[entry.Name] || laterHiddenHashes[hash], true, true
		}
		switch {
		case hasLaterVersion || entry.isRestored || r.isBeforeSince(&entry):
		case !r.options.All && (index < firstIndex && !isInterrupted(index) || entry.isTemporary):
			omittedCount++
		case entry.isHidden:
			failure = errHiddenTrash
		default:
			selected = append(selected, entry)
		}
	}
	if listing.HiddenCount > 0 { // A server of an earlier release only counts them.
		failure = errHiddenTrash
	}
	if omittedCount > 0 && r.options.ReportOmitted != nil {
		r.options.ReportOmitted(omittedCount)
	}
	slices.Reverse(selected)
	return selected, missingCount, failure
}

// findUnchangedIndex returns the lowest index from which the directory has only lost names, until the entry at firstIndex.
func findUnchangedIndex(entries []TrashEntry, firstIndex int) (unchangedIndex int) {
	var expectedTime int64
	// Removals that are planned together record an earlier time, which a removal has set. rsync and tar set any other.
	removalTimes := map[int64]bool{}
	for index, entry := range entries[:min(firstIndex+1, len(entries))] {
		if entry.removalID == 0 { // A rename has replaced it, or it was temporary.
			unchangedIndex = index + 1
		} else if entry.directoryModifyTime > expectedTime ||
			index > 0 && entry.removalID != entries[index-1].removalID && !removalTimes[entry.directoryModifyTime] {
			unchangedIndex = index
		}
		expectedTime = max(entry.RemovalTime.UnixNano(), entry.directoryModifyTime+1) // Each change advances the time.
		removalTimes[entry.RemovalTime.UnixNano()], removalTimes[expectedTime] = true, true
	}
	return min(unchangedIndex, firstIndex)
}

// findInterruptedRemovals returns a test for the entries before firstIndex: whether an earlier run of the removal that begins there has
// removed them. Such a run has started at the same directory, so it has the same depth. It has skipped no file, and the directory has
// only lost names since. depth is that of the last run if it has no entry here.
func findInterruptedRemovals(entries []TrashEntry, firstIndex int, depth uint32) (isInterrupted func(index int) bool) {
	if firstIndex < len(entries) {
		depth = cmp.Or(entries[firstIndex].removalDepth, depth)
	}
	unchangedIndex := findUnchangedIndex(entries, firstIndex)
	// A run has skipped a file if that was removed later, by any run, and precedes one of its own in each order that rm may use.
	skipsByName, skipsByInode, mayUseInodeOrder := map[uint32]bool{}, map[uint32]bool{}, len(entries)-unchangedIndex > inodeOrderThreshold
	var leastName string
	var leastInode uint64
	for _, entry := range slices.Backward(entries[unchangedIndex:]) {
		if entry.removalDepth == depth && leastName != "" && leastName < entry.Name {
			skipsByName[entry.removalID] = true
		}
		if !mayUseInodeOrder || entry.removalDepth == depth && leastInode != 0 && leastInode < entry.Inode {
			skipsByInode[entry.removalID] = true
		}
		if !entry.isHidden && !entry.Type.IsDir() {
			leastName, leastInode = min(cmp.Or(leastName, entry.Name), entry.Name), min(cmp.Or(leastInode, entry.Inode), entry.Inode)
		}
	}
	return func(index int) bool {
		entry := &entries[index]
		isSelective := skipsByName[entry.removalID] && skipsByInode[entry.removalID]
		return index >= unchangedIndex && entry.removalDepth == depth && (entry.isRecursiveRemoval || !isSelective)
	}
}

// findRemoval returns the index in entries at which the removal of their directory began, and how many of its names they lack.
// origin is the entry of that directory. If it does not describe its removal, the index is zero.
func findRemoval(entries []TrashEntry, origin *TrashEntry) (firstIndex, missingCount int) {
	if origin.removalID == 0 || origin.innerRemovalID == unknownRemovalID {
		return 0, 0
	}
	firstIndex, missingCount = len(entries), int(origin.innerRemovalCount)
	for index, entry := range slices.Backward(entries) {
		if entry.removalID == origin.innerRemovalID && entry.removalID != 0 {
			firstIndex, missingCount = index, missingCount-1
		} else if origin.isRestored && firstIndex == index+1 && entry.RemovalTime.After(origin.RemovalTime) { // It has followed the restore.
			firstIndex = index
		}
	}
	return firstIndex, missingCount
}
