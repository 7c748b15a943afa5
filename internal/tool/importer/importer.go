// Package importer copies the metadata of a local directory tree into rangefs, in parallel and in
// batches. Memory depends on the depth of the tree and on the count of inodes with several links.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents/storage"
	"github.com/mulberry-render-works/rangefs/internal/platform/forkjoin"
	"github.com/mulberry-render-works/rangefs/internal/tool/treewalk"
)

const (
	// concurrency bounds the batches and the single requests in flight.
	concurrency = 256
	// batchSize is the count of entries that are read and created together.
	batchSize = 512
	// maxPendingCreates bounds the creates in flight, so that one large directory does not fill the
	// queues of its partition.
	maxPendingCreates = 16 * batchSize
)

var errImportIntoItself = fmt.Errorf("cannot import a directory into itself: %w", syscall.EINVAL)

// Config describes one import.
type Config struct {
	// Source is a local directory, or a symbolic link to one. Links below it are not followed.
	Source     string
	FileSystem *client.FileSystem
	// Destination is the path of the directory to create. It may also be the root, if that is empty.
	Destination string
	// OneFileSystem imports a mount point as an empty directory.
	OneFileSystem bool
	// OnError receives each failure to read the source and each ACL that is not copied, and the import continues. It is
	// required, and is called concurrently. A failure in the destination ends the import.
	OnError func(error)
}

// Statistics counts the entries created below the destination. It may be read during the import.
type Statistics struct {
	DirectoryCount, FileCount, SymlinkCount, SpecialFileCount atomic.Uint64
	// HardLinkCount counts the names of an inode after its first.
	HardLinkCount atomic.Uint64
	// NonEmptyFileCount counts the files whose contents the copy lacks.
	NonEmptyFileCount atomic.Uint64
}

// CountEntries returns the sum of the counts.
func (s *Statistics) CountEntries() uint64 {
	return s.DirectoryCount.Load() + s.FileCount.Load() + s.SymlinkCount.Load() + s.SpecialFileCount.Load() + s.HardLinkCount.Load()
}

func (s *Statistics) recordCreate(status *unix.Stat_t) {
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFDIR:
		s.DirectoryCount.Add(1)
	case unix.S_IFREG:
		if s.FileCount.Add(1); status.Size > 0 {
			s.NonEmptyFileCount.Add(1)
		}
	case unix.S_IFLNK:
		s.SymlinkCount.Add(1)
	default:
		s.SpecialFileCount.Add(1)
	}
}

type importer struct {
	Config
	statistics       *Statistics
	sourceDevice     uint64
	destinationInode uint64
	links            linkTable
	pendingCreates   *semaphore.Weighted
	// layout is that of each non-empty file.
	layout []byte
}

// directory is a source directory and its copy.
type directory struct {
	parent *directory // nil for the source itself
	name   string
	// file is open while the directory is imported. Entries are addressed relative to it, so the
	// length of a path has no limit.
	file  *os.File
	inode uint64
}

// getPath returns the path of the entry name of d, below prefix.
func (d *directory) getPath(prefix, name string) string {
	for ; d.parent != nil; d = d.parent {
		name = treewalk.JoinPath(d.name, name)
	}
	return treewalk.JoinPath(prefix, name)
}

// Import copies types, modes, POSIX ACLs, sizes, access and modification times, device numbers, symbolic and hard
// links, and the owners that the credentials of config.FileSystem may assign. It is not atomic.
func Import(ctx context.Context, config Config, statistics *Statistics) error {
	file, err := os.OpenFile(config.Source, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var status sourceStatus
	if err := (&directory{file: file}).readStatus(config.Source, ".", &status); err != nil {
		return treewalk.ReplacePath("stat", config.Source, err)
	}
	i := &importer{Config: config, statistics: statistics, sourceDevice: status.Dev,
		pendingCreates: semaphore.NewWeighted(maxPendingCreates), layout: storage.EncodeUnstoredLayout(time.Now())}
	root := &directory{file: file}
	created, err := i.createDestination(ctx, &status.Stat_t)
	if err == nil && created.Attributes.ACLID != 0 { // No entry may inherit what the source lacks.
		err = cmp.Or(i.FileSystem.SetACLAt(ctx, created.Inode, "", client.DefaultACL, nil), i.FileSystem.SetACLAt(ctx, created.Inode, "", client.AccessACL, nil))
	}
	if err != nil {
		return i.wrapDestinationError("mkdir", root, "", err)
	}
	root.inode, i.destinationInode = created.Inode, created.Inode
	return forkjoin.Run(ctx, concurrency, func(task *forkjoin.Task) error {
		return i.importDirectory(task, root, &status, &created.Attributes)
	})
}

func (i *importer) createDestination(ctx context.Context, status *unix.Stat_t) (client.FileInfo, error) {
	info, err := i.FileSystem.Mknod(ctx, i.Destination, buildNode(status, i.FileSystem.Credentials()))
	if !errors.Is(err, syscall.EEXIST) {
		return info, err
	}
	if info, err = i.FileSystem.Lstat(ctx, i.Destination); err != nil {
		return info, err
	}
	if info.Inode != client.RootInode {
		return info, syscall.EEXIST
	}
	page, err := i.FileSystem.ReadDirPageAt(ctx, info.Inode, "", client.ListOptions{Limit: 1, NamesOnly: true})
	if err == nil && len(page.Entries) != 0 {
		err = syscall.ENOTEMPTY
	}
	return info, err
}

// importDirectory imports the entries of d, unless d.file is nil, and then gives the copy, which was
// created with the attributes `created`, its final attributes.
func (i *importer) importDirectory(task *forkjoin.Task, d *directory, status *sourceStatus, created *client.Attributes) error {
	for d.file != nil && task.Context().Err() == nil {
		names, err := d.file.Readdirnames(batchSize)
		if len(names) == batchSize {
			task.Fork(func(task *forkjoin.Task) error { return i.importEntries(task, d, names) })
		} else if err := i.importEntries(task, d, names); err != nil {
			return err
		}
		if err != nil {
			if !errors.Is(err, io.EOF) {
				i.reportSourceError("read", d, "", err)
			}
			break
		}
	}
	if err := task.Join(); err != nil {
		return err
	}
	if _, err := i.FileSystem.SetAttrAt(task.Context(), d.inode, "", buildDirectoryChange(&status.Stat_t, i.FileSystem.Credentials(), created)); err != nil {
		return i.wrapDestinationError("set attributes of", d, "", err)
	}
	return i.copyACLs(task.Context(), d, "", d.inode, status)
}

// sourceEntry is an entry of a source directory.
type sourceEntry struct {
	name   string
	status sourceStatus
	// link is set if the inode has several names.
	link *linkedInode
}

func (i *importer) importEntries(task *forkjoin.Task, d *directory, names []string) error {
	ctx := task.Context()
	entries, requests := make([]sourceEntry, 0, len(names)), make([]client.CreateRequest, 0, len(names))
	var additionalLinks []sourceEntry
	for _, name := range names {
		entry := sourceEntry{name: name}
		node, err := i.readNode(d, &entry)
		if err != nil {
			i.reportSourceError("stat", d, name, err)
			continue
		}
		if isDestination, err := i.isDestination(ctx, d, &entry); err != nil {
			return err
		} else if isDestination {
			i.reportSourceError("import", d, name, errImportIntoItself)
			continue
		}
		isFirstName := true
		if entry.status.Nlink > 1 && !isDirectory(&entry.status.Stat_t) {
			entry.link, isFirstName = i.links.recordName(&entry.status.Stat_t)
		}
		if isFirstName {
			entries, requests = append(entries, entry), append(requests, client.CreateRequest{Path: name, Node: node})
		} else {
			additionalLinks = append(additionalLinks, entry)
		}
	}
	// Other tasks wait for the inodes of this batch, so nothing may be forked before it is complete.
	results, err := i.createBatch(ctx, d, entries, requests)
	if err != nil {
		return err
	}
	for index := range entries {
		if status := &entries[index].status; isDirectory(&status.Stat_t) {
			entry, created := entries[index], results[index].Info
			task.Fork(func(task *forkjoin.Task) error { return i.importSubdirectory(task, d, &entry, &created) })
		} else if status.accessACL != nil || status.describeLoss() != "" {
			task.Fork(func(*forkjoin.Task) error {
				return i.copyACLs(ctx, d, entries[index].name, results[index].Info.Inode, status)
			})
		}
	}
	for index := range additionalLinks {
		task.Fork(func(*forkjoin.Task) error { return i.createLink(ctx, d, &additionalLinks[index]) })
	}
	return nil
}

// isDestination reports whether entry is the destination, seen through a mount. Other file systems have the same
// inode numbers, so it also requires a change time between those that the destination has just before and after.
func (i *importer) isDestination(ctx context.Context, d *directory, entry *sourceEntry) (bool, error) {
	if !isDirectory(&entry.status.Stat_t) || entry.status.Ino != i.destinationInode {
		return false, nil
	}
	var status sourceStatus
	before, beforeError := i.FileSystem.StatAt(ctx, i.destinationInode, "")
	sourceError := d.readStatus(i.Source, entry.name, &status)
	after, afterError := i.FileSystem.StatAt(ctx, i.destinationInode, "")
	if err := cmp.Or(beforeError, afterError); err != nil {
		return false, i.wrapDestinationError("stat", &directory{}, "", err)
	}
	changeTime := status.Ctim.Nano()
	return sourceError == nil && before.Attributes.ChangeTime <= changeTime && changeTime <= after.Attributes.ChangeTime, nil
}

// readNode fills entry.status and returns the inode to create.
func (i *importer) readNode(d *directory, entry *sourceEntry) (client.Node, error) {
	descriptor := int(d.file.Fd())
	if err := d.readStatus(i.Source, entry.name, &entry.status); err != nil {
		return client.Node{}, err
	}
	node := buildNode(&entry.status.Stat_t, i.FileSystem.Credentials())
	if node.Initial.Size > 0 {
		node.Initial.Fields |= client.FieldLayout
		node.Initial.Layout = i.layout
	}
	if entry.status.Mode&unix.S_IFMT == unix.S_IFLNK {
		var target [unix.PathMax]byte
		length, err := unix.Readlinkat(descriptor, entry.name, target[:])
		if err != nil {
			return node, err
		}
		node.Target = string(target[:length])
	}
	return node, nil
}

func (i *importer) createBatch(ctx context.Context, d *directory, entries []sourceEntry, requests []client.CreateRequest) ([]client.Result, error) {
	if len(requests) == 0 {
		return nil, nil
	}
	if err := i.pendingCreates.Acquire(ctx, int64(len(requests))); err != nil {
		return nil, err
	}
	defer i.pendingCreates.Release(int64(len(requests)))
	results := i.FileSystem.CreateBatch(ctx, d.inode, requests)
	for index := range results {
		entry, result := &entries[index], &results[index]
		if result.Err != nil {
			return nil, i.wrapDestinationError("create", d, entry.name, result.Err)
		}
		if entry.link != nil {
			entry.link.publishNumber(result.Info.Inode)
		}
		i.statistics.recordCreate(&entry.status.Stat_t)
	}
	return results, nil
}

func (i *importer) createLink(ctx context.Context, d *directory, entry *sourceEntry) error {
	number, err := entry.link.waitForNumber(ctx)
	if err != nil {
		return err
	}
	if _, err := i.FileSystem.LinkAt(ctx, number, "", d.inode, entry.name); err != nil {
		return i.wrapDestinationError("link", d, entry.name, err)
	}
	i.statistics.HardLinkCount.Add(1)
	return nil
}

func (i *importer) importSubdirectory(task *forkjoin.Task, parent *directory, entry *sourceEntry, created *client.FileInfo) error {
	d := &directory{parent: parent, name: entry.name, inode: created.Inode}
	if !i.OneFileSystem || entry.status.Dev == i.sourceDevice {
		descriptor, err := unix.Openat(int(parent.file.Fd()), entry.name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			i.reportSourceError("open", d, "", err)
		} else {
			d.file = os.NewFile(uintptr(descriptor), entry.name)
			defer d.file.Close()
		}
	}
	return i.importDirectory(task, d, &entry.status, &created.Attributes)
}

func (i *importer) reportSourceError(operation string, d *directory, name string, err error) {
	i.OnError(treewalk.ReplacePath(operation, d.getPath(i.Source, name), err))
}

func (i *importer) wrapDestinationError(operation string, d *directory, name string, err error) error {
	if err == nil {
		return nil
	}
	return treewalk.ReplacePath(operation, d.getPath(i.FileSystem.Name()+":"+i.Destination, name), err)
}
