package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const defaultPageLimit = 1000

// ReadDir returns every entry of a directory, sorted by name. Entries have attributes if the caller may
// search the directory. For a large directory, use [FileSystem.List].
func (f *FileSystem) ReadDir(ctx context.Context, path string) ([]DirEntry, error) {
	return f.ReadDirAt(ctx, getStart(path), path)
}

// ReadDirAt is [FileSystem.ReadDir] relative to directory.
func (f *FileSystem) ReadDirAt(ctx context.Context, directory uint64, path string) (entries []DirEntry, err error) {
	for page, err := range f.listPages(ctx, directory, path, ListOptions{Limit: inode.MaxListingEntries}) {
		if err != nil {
			return entries, err
		}
		if entries == nil {
			entries = page.Entries
		} else {
			entries = append(entries, page.Entries...)
		}
	}
	return entries, nil
}

// List iterates over the entries of a directory in the order of their names, and holds one page at a
// time. It yields exactly once each entry that exists throughout. It yields nothing after an error.
func (f *FileSystem) List(ctx context.Context, path string, options ListOptions) iter.Seq2[DirEntry, error] {
	return f.ListAt(ctx, getStart(path), path, options)
}

// ListAt is [FileSystem.List] relative to directory.
func (f *FileSystem) ListAt(ctx context.Context, directory uint64, path string, options ListOptions) iter.Seq2[DirEntry, error] {
	return func(yield func(DirEntry, error) bool) {
		for page, err := range f.listPages(ctx, directory, path, options) {
			if err != nil {
				yield(DirEntry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// listPages resolves path once, so a listing continues if its directory is renamed.
func (f *FileSystem) listPages(ctx context.Context, directory uint64, path string, options ListOptions) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		o := f.newOperation(ctx)
		page, err := o.readPageAt(directory, path, options)
		for yield(page, wrapPathError("readdir", path, err)) && err == nil && page.HasMore {
			options.After = page.Next
			page, err = o.readPage(newNumberedInode(page.Directory), options)
		}
	}
}

// ReadDirPage returns one page of a listing, with one request if all its inodes are in the directory's partition.
func (f *FileSystem) ReadDirPage(ctx context.Context, path string, options ListOptions) (Page, error) {
	return f.ReadDirPageAt(ctx, getStart(path), path, options)
}

// ReadDirPageAt is [FileSystem.ReadDirPage] relative to directory.
func (f *FileSystem) ReadDirPageAt(ctx context.Context, directory uint64, path string, options ListOptions) (Page, error) {
	o := f.newOperation(ctx)
	page, err := o.readPageAt(directory, path, options)
	return page, wrapPathError("readdir", path, err)
}

func (o *operation) readPageAt(directory uint64, path string, options ListOptions) (page Page, err error) {
	err = o.applyToInode(directory, path, followSymlink|hintLastDirectory, func(entry resolvedInode) (err error) {
		if path != "" && !entry.IsDir() {
			return syscall.ENOTDIR
		}
		page, err = o.readPage(entry, options)
		return err
	})
	return page, err
}

// errListingOutdated means that a partition cannot tell which attributes its inodes had under the names of a page.
var errListingOutdated = errors.New("a partition of the listed inodes removed too many names after each read of the page")

// readPage repeats the read with the indexes of the previous attempt. Those fail only if a partition has since changed its
// leader, started its history of removals, or overflowed it.
func (o *operation) readPage(directory resolvedInode, options ListOptions) (Page, error) {
	if options.After == "" {
		o.recordListing(directory.Inode)
	}
	var deadline time.Duration
	for indexes := o.getIndexSnapshot(); ; {
		page, err := o.tryReadPage(directory, options, &indexes)
		if !errors.Is(err, errListingOutdated) {
			return page, err
		}
		now := o.client.clock.Now()
		if deadline = cmp.Or(deadline, now+o.client.timeout); now >= deadline {
			return Page{}, newAbandonedError(false, err, nil)
		}
	}
}

func (o *operation) tryReadPage(directory resolvedInode, options ListOptions, indexes *indexSnapshot) (Page, error) {
	if len(options.After) > inode.MaxNameLength {
		return Page{}, syscall.ENAMETOOLONG
	}
	kind, limit := pb.ReadKind_READ_KIND_LIST, min(options.Limit, inode.MaxListingEntries)
	if options.NamesOnly {
		kind = pb.ReadKind_READ_KIND_LIST_NAMES
	}
	if limit <= 0 {
		limit = defaultPageLimit
	}
	x := o.client.acquireExchange()
	defer o.client.releaseExchange(x)
	x.setInodeRead(kind, directory, options.After).Limit = uint32(limit)
	x.read.IncludesUncheckedNames = options.IncludesUncheckedNames
	if err := o.execute(x); err != nil {
		return Page{}, err
	}
	if options.After == "" {
		o.recordTraversal(directory.Inode, x.response.ListedParent)
	}
	entries, err := decodeListing(x.response.Value, options.Buffer)
	if err != nil || len(entries) == 0 {
		return Page{Directory: directory.Inode, Next: options.After}, err
	}
	page := Page{Directory: directory.Inode, Entries: entries, HasMore: x.response.HasMore, Next: entries[len(entries)-1].name}
	if !options.NamesOnly {
		if err = o.addRemoteAttributes(&page, indexes); err != nil {
			return Page{}, err
		}
	}
	return page, nil
}

// decodeListing returns the entries, in buffer unless that is nil. Their names alias listing, which must
// never change afterwards.
func decodeListing(listing []byte, buffer []DirEntry) ([]DirEntry, error) {
	var encoded inode.ListingEntry
	var err error
	entries := buffer[:0]
	if buffer == nil {
		count := 0
		for rest := listing; len(rest) > 0 && err == nil; count++ {
			rest, err = encoded.Decode(rest)
		}
		entries = make([]DirEntry, 0, count)
	}
	for rest := listing; len(rest) > 0; {
		if rest, err = encoded.Decode(rest); err != nil {
			return nil, errMalformedResponse
		}
		entries = append(entries, DirEntry{})
		entry := &entries[len(entries)-1]
		entry.name, entry.Inode = unsafe.String(unsafe.SliceData(encoded.Name), len(encoded.Name)), encoded.Number
		entry.Attributes.Mode, entry.HasAttributes = encoded.Type.Mode(), len(encoded.Attributes) > 0
		if entry.HasAttributes && entry.Attributes.Decode(encoded.Attributes) != nil {
			return nil, errMalformedResponse
		}
	}
	return entries, nil
}

// addRemoteAttributes completes the entries whose inodes are in other partitions, and removes those for which no
// attributes exist. indexes must precede the read of page, and is replaced for the next attempt.
func (o *operation) addRemoteAttributes(page *Page, indexes *indexSnapshot) error {
	var remote []*DirEntry
	for index := range page.Entries {
		if !page.Entries[index].HasAttributes {
			remote = append(remote, &page.Entries[index])
		}
	}
	if len(remote) == 0 {
		return nil
	}
	if len(remote) == len(page.Entries) && o.credentials.Uid != 0 {
		// The server also omits attributes if the caller may read the directory but not search it.
		if err := o.checkSearch(page.Directory); errors.Is(err, syscall.EACCES) {
			return nil
		} else if err != nil {
			return err
		}
	}
	var firstError error
	nextIndexes := indexSnapshot{}
	o.fetchAttributes(remote, func(x *exchange, index int) {
		x.addNameCondition(*indexes, page.Directory, remote[index].name)
		x.read.UsesRemovalHistory = true
	}, func(x *exchange, err error) {
		if err == nil || errors.Is(err, errIndirect) {
			nextIndexes[x.entry.PartitionId] = logPosition{x.response.AppliedIndex, x.response.RecoveryCount, true}
		}
	}, func(index int, err error) {
		entry := remote[index]
		if errors.Is(err, errIndirect) {
			err = errListingOutdated
		} else if errors.Is(err, syscall.ESTALE) && firstError == nil {
			name := entry.name
			*entry, err = o.stat(page.Directory, name, keepSymlink)
			entry.name = name
		}
		if firstError == nil && !errors.Is(err, syscall.ENOENT) {
			firstError = err
		}
	})
	if errors.Is(firstError, errListingOutdated) {
		for partitionID, position := range *indexes {
			nextIndexes[partitionID] = cmp.Or(nextIndexes[partitionID], position)
		}
		*indexes = nextIndexes
	}
	page.Entries = slices.DeleteFunc(page.Entries, func(entry DirEntry) bool { return !entry.HasAttributes })
	return firstError
}
