package mount

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/inode"
)

// Lookup implements fuse.RawFileSystem.
func (f *fileSystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return f.serve(interrupt, header, func(c call) error {
		lookup := lastLookup{parent: header.NodeId, name: name, isRetry: f.threads.isRetrying(c.threadID)}
		err := repeatWhileDeleted(func() error { return f.resolveName(c, &lookup) })
		if errors.Is(err, syscall.ESTALE) && lookup.attributes.LinkCount > 0 {
			err = nil // Other clients keep replacing the inode, but the last result was current during the call.
		}
		if errors.Is(err, syscall.ENOENT) {
			// The absent target of a rename needs no second lookup in removeName.
			f.threads.recordLookup(c.threadID, lastLookup{parent: header.NodeId, name: name})
		}
		if err != nil {
			return err
		}
		lookup.nodeID = f.chooseNodeID(c, &lookup)
		if fileType := lookup.attributes.Type(); (fileType == inode.TypeFIFO || fileType == inode.TypeSocket) && !f.kernelChecksPermissions {
			if err := c.checkSpecialFile(&lookup.attributes); err != nil {
				return err
			}
			if !c.caller.mayUseSpecialFile(&lookup.attributes) {
				lookup.nodeID |= isolatedNodeBit
			}
		}
		f.threads.recordLookup(c.threadID, lookup)
		f.fillEntry(out, lookup.nodeID, &lookup.attributes)
		return nil
	})
}

// errInodeDeleted means that the inode of a name was deleted during its lookup, which must be repeated.
var errInodeDeleted = errors.New("the inode was deleted during its lookup")

// repeatWhileDeleted repeats an attempt that fails with errInodeDeleted. The bound ends the repetition for
// a cached directory of a deleted file system.
func repeatWhileDeleted(attempt func() error) error {
	const maxAttempts = 100
	for range maxAttempts {
		if err := attempt(); !errors.Is(err, errInodeDeleted) {
			return err
		}
	}
	return syscall.ESTALE
}

// resolveName sets the number and the attributes of lookup.
func (f *fileSystem) resolveName(c call, lookup *lastLookup) error {
	commitCount := f.files.commitCount.Load()
	entry, err := c.caller.LookupAt(c.ctx, lookup.parent, lookup.name)
	if lookup.number, lookup.attributes = entry.Inode, entry.Attributes; err != nil {
		return err
	}
	switch {
	case !entry.HasAttributes:
		// The kernel never reports these attributes of a cached directory, but O_NOATIME checks their owner.
		var found bool
		if lookup.attributes, found = f.lastSeen.get(entry.Inode); found {
			return nil
		}
	case lookup.isRetry && !entry.IsDir():
		// The kernel retries only once, so no unlink or rename of this mount may delete the inode again.
		if err := f.pinFile(c.ctx, entry.Inode, retryDuration); err != nil {
			return err
		}
	case !f.files.hasNewerSize(entry.Inode, commitCount):
		return nil
	}
	attributes, err := f.fetchAttributes(c.ctx, entry.Inode)
	if errors.Is(err, syscall.ESTALE) {
		return errInodeDeleted
	}
	lookup.attributes = attributes
	return err
}

// Forget implements fuse.RawFileSystem.
func (f *fileSystem) Forget(nodeID, lookupCount uint64) {
	if !f.parents.forgetLookups(nodeID, lookupCount) {
		f.lastSeen.remove(nodeID)
	}
}
