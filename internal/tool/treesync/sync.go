package treesync

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/platform/forkjoin"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

const (
	// concurrency bounds the entries in progress.
	concurrency = 256
	// A file is written under temporaryPrefix, a random id of the run and a hash of its name, and then renamed.
	temporaryPrefix = ".rangefs-sync."
	// cleanupTimeout bounds the removal of a temporary file after an interruption.
	cleanupTimeout = 5 * time.Second
)

var (
	temporaryPattern = regexp.MustCompile(`^` + regexp.QuoteMeta(temporaryPrefix) + `[A-Z2-7]{26}\.\d+$`)

	errMountPoint  = fmt.Errorf("the destination has a mount point here, which --one-file-system leaves alone: %w", syscall.EXDEV)
	errIsDirectory = fmt.Errorf("only --delete replaces a directory of the destination: %w", syscall.EISDIR)
)

// Action is a change of the destination.
type Action int

// The values of Action.
const (
	// ActionCopy creates or replaces an entry, and ActionLink makes it a further name of a copy.
	ActionCopy Action = iota
	ActionLink
	// ActionUpdate changes only metadata.
	ActionUpdate
	ActionDelete
	actionCount
)

func (a Action) String() string { return [...]string{"copy", "link", "update", "delete"}[a] }

// Config describes one run.
type Config struct {
	Source, Destination *Location
	// IsDryRun only reports the changes.
	IsDryRun bool
	// Deletes removes what the source lacks.
	Deletes bool
	// Verifies compares the bytes of each new copy, and of files whose sizes and modification times are equal.
	Verifies bool
	// OneFileSystem takes a mount point in a local source for a directory whose entries are left alone, and changes nothing
	// in one of the destination.
	OneFileSystem bool
	// OnChange precedes each change. OnError receives the failures of single entries, after which the run continues. Both are
	// required, and are called concurrently.
	OnChange func(action Action, path string)
	OnError  func(error)
}

// Statistics may be read during the run.
type Statistics struct {
	// EntryCount counts the entries of the source, and ActionCounts the changes that have begun and not failed.
	EntryCount, CopiedBytes atomic.Uint64
	ActionCounts            [actionCount]atomic.Uint64
}

type syncer struct {
	Config
	statistics *Statistics
	// The walk of each tree stops at its guards. sourceGuards and destinationDevice are set before it reaches a second entry.
	sourceGuards, destinationGuards []guard
	sourceDevice, destinationDevice uint64
	ownPrefix                       string
	copies                          linkTable[sourceKey, *firstCopy]
	// sources has the source inode for which each inode of the destination is kept.
	sources linkTable[inodeKey, sourceKey]
}

// Run makes the destination a copy of the source. It can be repeated after any failure.
func Run(ctx context.Context, config Config, statistics *Statistics) (err error) {
	source, destination := config.Source.root, config.Destination.root
	if source.Mode == 0 {
		return treewalk.ReplacePath("stat", source.getPath(), syscall.ENOENT)
	}
	s := &syncer{Config: config, statistics: statistics, sourceDevice: source.Dev, ownPrefix: temporaryPrefix + rand.Text() + "."}
	if s.destinationGuards, err = checkOverlap(&config); err == nil && destination.Mode != 0 && source.isDirectory() != destination.isDirectory() {
		err = fmt.Errorf("only one of them is a directory: %w", syscall.EINVAL)
	}
	local := config.Destination.local
	if err == nil && local != nil && !s.IsDryRun {
		err = local.beginChanges(destination.parent.(*localDirectory), destination)
	}
	if err != nil {
		return fmt.Errorf("sync %s to %s: %w", source.getPath(), destination.getPath(), err)
	}
	err = forkjoin.Run(ctx, concurrency, func(task *forkjoin.Task) error {
		if !source.isDirectory() {
			s.deleteFormerTemporaries(task, destination)
		}
		return s.syncEntry(task, source, destination, false)
	})
	if err == nil && local != nil {
		err = local.syncDevices()
	}
	return err
}

func getTemporarySuffix(name string) string { return fmt.Sprint(inode.HashName([]byte(name))) }

// deleteFormerTemporaries deletes what interrupted copies of one file have left beside it. Its directory may be unreadable.
func (s *syncer) deleteFormerTemporaries(task *forkjoin.Task, file *entry) {
	for sibling, err := range file.parent.listEntries(task.Context()) {
		if err != nil || sibling.name > temporaryPrefix+"\xff" {
			return
		}
		if temporaryPattern.MatchString(sibling.name) && strings.HasSuffix(sibling.name, "."+getTemporarySuffix(file.name)) {
			task.Fork(func(task *forkjoin.Task) error { return s.reportError("delete", sibling, s.deleteEntry(task, sibling)) })
		}
	}
}

// reportError returns err if it must end the run, because other entries would fail too.
func (s *syncer) reportError(operation string, e *entry, err error) error {
	if err == nil {
		return nil
	}
	errno, isErrno := errors.AsType[syscall.Errno](err)
	if err = treewalk.ReplacePath(operation, e.getPath(), err); !isErrno || slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS}, errno) {
		return err
	}
	s.OnError(err)
	return nil
}

// recordChange reports whether the change is to be made.
func (s *syncer) recordChange(action Action, e *entry) bool {
	s.statistics.ActionCounts[action].Add(1)
	s.OnChange(action, e.getPath())
	return !s.IsDryRun
}

// countFailure returns err, which is the result of a recorded change.
func (s *syncer) countFailure(action Action, err error) error {
	if err != nil {
		s.statistics.ActionCounts[action].Add(^uint64(0))
	}
	return err
}

func loadListedStatus(ctx context.Context, e *entry) error {
	if e.Mode != 0 {
		return nil
	}
	return e.parent.loadStatus(ctx, e)
}

// syncEntry takes a destination whose Mode is zero if it is absent, or with isListed, if its status is not loaded yet.
func (s *syncer) syncEntry(task *forkjoin.Task, source, destination *entry, isListed bool) error {
	ctx := task.Context()
	s.statistics.EntryCount.Add(1)
	err := loadListedStatus(ctx, source)
	if err == nil && isListed {
		err = loadListedStatus(ctx, destination)
	}
	if err == nil && destination.Mode != 0 && source.isDirectory() != destination.isDirectory() {
		if err = errIsDirectory; s.Deletes || source.isDirectory() {
			err = s.deleteEntry(task, destination)
			destination.Stat_t = unix.Stat_t{}
		}
	}
	if err == nil && source.isDirectory() {
		err = s.syncDirectory(task, source, destination)
	} else if err == nil {
		err = s.syncName(ctx, source, destination)
	}
	if cause := context.Cause(ctx); cause != nil {
		return cause
	}
	return s.reportError("sync", source, err)
}

// checkDestination fails for an existing directory of the destination that the walk must not change.
func (s *syncer) checkDestination(e *entry) error {
	if s.OneFileSystem && e != s.Destination.root && (e.isMountPoint || e.Dev != s.destinationDevice) {
		return errMountPoint
	}
	return checkGuards(e, s.destinationGuards)
}

// reloadStatus fails with errChanged if the name of e has come to mean another inode, as after an unmount.
func reloadStatus(ctx context.Context, e *entry) error {
	key := e.getKey()
	if err := e.parent.loadStatus(ctx, e); err != nil || e.getKey() == key {
		return err
	}
	return errChanged
}

func (s *syncer) syncDirectory(task *forkjoin.Task, source, destination *entry) error {
	ctx, isNew, isEntered := task.Context(), destination.Mode == 0, !s.OneFileSystem || source.Dev == s.sourceDevice
	err := checkGuards(source, s.sourceGuards)
	if err == nil && !isNew {
		if err = s.checkDestination(destination); errors.Is(err, errMountPoint) && !isEntered {
			return nil
		} else if err == nil {
			err = s.makeWritable(ctx, destination)
		}
	} else if err == nil && s.recordChange(ActionCopy, destination) {
		destination.Mode = unix.S_IFDIR | unix.S_IRWXU
		err = s.countFailure(ActionCopy, destination.parent.createNode(ctx, destination, ""))
	}
	if err == nil && destination == s.Destination.root && destination.Mode != 0 {
		var found volume
		found, err = destination.parent.getVolume(destination)
		s.sourceGuards, s.destinationDevice = []guard{{identity{found, destination.Ino}, errOverlap}}, destination.Dev
	}
	if err == nil && isEntered {
		err = s.syncEntries(task, source, destination, isNew)
	}
	if err != nil || isNew && s.IsDryRun {
		return err
	}
	if err := reloadStatus(ctx, destination); err != nil {
		return err
	}
	return s.copyMetadata(ctx, source, destination, isNew)
}

// absentDirectory stands for one that a dry run has not created. Only getPath and close may be called.
type absentDirectory struct {
	directory
	path string
}

func (d absentDirectory) getPath(name string) string { return treewalk.JoinPath(d.path, name) }

func (d absentDirectory) close() {}

// syncEntries merges the listings of both directories. It deletes a name only after the source has listed a later one, or all.
func (s *syncer) syncEntries(task *forkjoin.Task, source, destination *entry, isNew bool) error {
	ctx := task.Context()
	input, err := source.parent.openDirectory(ctx, source)
	if err != nil {
		return err
	}
	defer input.close()
	var output directory = absentDirectory{path: destination.getPath()}
	if !isNew || !s.IsDryRun {
		if output, err = destination.parent.openDirectory(ctx, destination); err != nil {
			return err
		}
	}
	defer output.close()
	defer task.Join() //nolint:errcheck // The caller checks the context.
	listing := func(func(*entry, error) bool) {}
	if !isNew {
		listing = output.listEntries(ctx)
	}
	next, stop := iter.Pull2(listing)
	defer stop()
	existing, listError, _ := next()
	skipExisting := func(isSkipped func() bool) {
		for ; listError == nil && existing != nil && isSkipped(); existing, listError, _ = next() {
			if surplus := existing; !strings.HasPrefix(surplus.name, s.ownPrefix) && (s.Deletes || temporaryPattern.MatchString(surplus.name)) {
				task.Fork(func(task *forkjoin.Task) error { return s.reportError("delete", surplus, s.deleteEntry(task, surplus)) })
			}
		}
	}
	for child, err := range input.listEntries(ctx) {
		if err == nil {
			skipExisting(func() bool { return existing.name < child.name })
		}
		if err = cmp.Or(err, listError, ctx.Err()); err != nil {
			return err
		}
		target, isListed := &entry{parent: output, name: child.name}, existing != nil && existing.name == child.name
		if isListed {
			target = existing
			existing, listError, _ = next()
		}
		task.Fork(func(task *forkjoin.Task) error { return s.syncEntry(task, child, target, isListed) })
	}
	skipExisting(func() bool { return ctx.Err() == nil })
	return cmp.Or(listError, task.Join())
}

func (s *syncer) deleteEntry(task *forkjoin.Task, e *entry) error {
	ctx := task.Context()
	err := loadListedStatus(ctx, e)
	if err == nil && e.isDirectory() {
		err = s.deleteEntries(task, e)
	}
	if err != nil || !s.recordChange(ActionDelete, e) {
		return err
	}
	return s.countFailure(ActionDelete, e.parent.removeEntry(ctx, e))
}

func (s *syncer) deleteEntries(task *forkjoin.Task, e *entry) error {
	ctx := task.Context()
	if err := s.checkDestination(e); err != nil {
		return err
	}
	if err := s.makeWritable(ctx, e); err != nil {
		return err
	}
	opened, err := e.parent.openDirectory(ctx, e)
	if err != nil {
		return err
	}
	defer opened.close()
	for child, listError := range opened.listEntries(ctx) {
		if err = cmp.Or(listError, ctx.Err()); err != nil {
			break
		}
		task.Fork(func(task *forkjoin.Task) error { return s.reportError("delete", child, s.deleteEntry(task, child)) })
	}
	return cmp.Or(task.Join(), err)
}

// syncName takes a source that is no directory.
func (s *syncer) syncName(ctx context.Context, source, destination *entry) error {
	own := &firstCopy{done: make(chan struct{})}
	defer close(own.done)
	// An inode of the destination is kept for only one of the source.
	key := source.getSourceKey()
	isReusable := destination.getType() == source.getType() && s.sources.recordName(destination.getKey(), destination.linkCount, key) == key
	if first := s.copies.recordName(key, source.linkCount, own); first != own {
		copied, err := first.waitForEntry(ctx)
		if err != nil || copied != nil && copied.Ino != 0 && copied.getKey() == destination.getKey() {
			return err
		}
		if copied != nil {
			return s.replaceEntry(ctx, ActionLink, destination, func(created *entry) error { return created.parent.createLink(ctx, created.name, copied) })
		}
	}
	var err error
	if isReusable {
		isReusable, err = s.hasSameData(ctx, source, destination)
	}
	if err == nil && isReusable {
		err = s.copyMetadata(ctx, source, destination, false)
	} else if err == nil {
		err = s.replaceEntry(ctx, ActionCopy, destination, func(created *entry) error { return s.copyInode(ctx, source, created) })
	}
	if err == nil {
		own.entry = destination
	}
	return err
}

// replaceEntry calls create with a temporary name, and renames the result to destination, which gets its status.
func (s *syncer) replaceEntry(ctx context.Context, action Action, destination *entry, create func(created *entry) error) (err error) {
	created := &entry{parent: destination.parent, name: s.ownPrefix + getTemporarySuffix(destination.name)}
	if s.recordChange(action, destination) {
		if err = create(created); err == nil {
			err = created.parent.renameEntry(ctx, created.name, destination.name)
		}
	}
	if s.countFailure(action, err) != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = created.parent.removeEntry(ctx, created) // The next run deletes what remains.
	}
	destination.Stat_t = created.Stat_t
	return err
}

func (s *syncer) copyInode(ctx context.Context, source, created *entry) (err error) {
	var linkTarget string
	if created.Mode, created.Rdev = source.getType()|unix.S_IRUSR|unix.S_IWUSR, source.Rdev; source.getType() == unix.S_IFLNK {
		linkTarget, err = source.parent.readLink(ctx, source)
	}
	if source.getType() == unix.S_IFREG {
		err = s.copyData(ctx, source, created)
	} else if err == nil {
		err = created.parent.createNode(ctx, created, linkTarget)
	}
	if err != nil {
		return err
	}
	return s.copyMetadata(ctx, source, created, true)
}
