package mount

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/contents"
)

// ownTruncations keeps a notification from restoring the kernel's size from before a truncation by this mount.
type ownTruncations struct {
	mutex    sync.Mutex
	count    atomic.Uint64
	lastSize uint64
}

// recordCommit precedes the reply to a truncation to size.
func (t *ownTruncations) recordCommit(size uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.count.Add(1)
	t.lastSize = size
}

// applyLimitedSize calls apply with size, which was read after count truncations, or with the smaller size of a later one.
func (t *ownTruncations) applyLimitedSize(count, size uint64, apply func(size uint64)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.count.Load() != count {
		size = min(size, t.lastSize)
	}
	apply(size)
}

// truncateFile applies a change that includes the size.
func (f *fileSystem) truncateFile(c call, number uint64, change client.AttributeChange) (nodeAttributes, error) {
	if f.contents == nil {
		attributes, err := f.fetchAttributes(c.ctx, number)
		if err == nil && attributes.HasLayout && attributes.Size > 0 {
			err = f.refuseContents()
		}
		if err != nil {
			return attributes, err
		}
		return convertInfo(c.caller.LsetAttrAt(c.ctx, number, "", change))
	}
	ctx, cancel := f.applyTimeout(c.ctx)
	defer cancel()
	var committed nodeAttributes
	err := f.lockFile(ctx, number, func(file *openFile) (err error) {
		if number == c.nodeID { // Once the size is committed, a store to the added bytes is valid.
			if raisedSize := f.clearPageTail(file, f.findMappedEnd(ctx, file), change.Size); raisedSize > 0 {
				file.kernelSizes.recordLock(raisedSize) // The kernel keeps it if the commit fails.
			}
		}
		target := file.contents.Load()
		if target == nil {
			if target, err = f.openTruncated(ctx, c, number); err != nil {
				return err
			}
			defer target.Release()
		}
		if committed, err = convertInfo(target.WithCredentials(c.caller.Credentials()).SetAttr(ctx, change)); err == nil {
			file.truncations.recordCommit(committed.Size)
			file.kernelSizes.confirmSize(committed.Size)
		}
		return err
	})
	return committed, err
}

// openTruncated serves a truncate(2) of a file that is not open. The attributes of its lookup save a read. If they are out of date,
// the commit is refused and planned again.
func (f *fileSystem) openTruncated(ctx context.Context, c call, number uint64) (*contents.File, error) {
	var info *client.FileInfo
	if lookup := &c.thread.lookup; lookup.number == number {
		info = lookup.attributes.getInfo(number)
	}
	opened, err := f.openContents(ctx, number, contents.OpenOptions{Flag: os.O_RDONLY, Info: info})
	if err == nil && number == c.nodeID && isOtherGeneration(f.inodes.get(number).generation, opened.Info().Contents.Generation) {
		opened.Release()
		return nil, syscall.ESTALE
	}
	return opened, err
}

// Fallocate implements fuse.RawFileSystem. The kernel passes only modes that move no data. Objects reserve no space.
func (f *fileSystem) Fallocate(interrupt <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		w, found := f.writers.get(in.Fh)
		if !found {
			return f.refuseContents()
		}
		file, isHole := w.file, in.Mode&^unix.FALLOC_FL_KEEP_SIZE != 0
		f.loop.attributeChanges.recordWrite(c.nodeID)
		f.recordInodeLock(c.nodeID)
		file.hasCapabilityProbe.Store(false)
		if isHole && file.wasWritable.Load() {
			// The kernel would zero its pages at an unknown time after the reply, so their clean copies could not follow.
			defer f.loop.invalidateRange(c.nodeID, int64(in.Offset), int64(in.Length))
		}
		if err := f.commitInode(c.ctx, file.number); err != nil {
			return err
		}
		ctx, cancel := f.applyTimeout(c.ctx)
		defer cancel()
		end, formerEnd := in.Offset+in.Length, f.findMappedEnd(ctx, file)
		return f.changeContents(ctx, c, w, func(target *contents.File) (err error) {
			if isHole {
				err = target.PunchHole(ctx, int64(in.Offset), int64(in.Length))
			}
			if err != nil || in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0 {
				return err
			}
			if _, err := target.SetAttr(ctx, client.AttributeChange{Fields: client.FieldSize | client.FieldGrowOnly | client.FieldOpenForWrite, Size: end}); err != nil {
				return err
			}
			if file.kernelSizes.recordWrite(end); file.wasWritable.Load() {
				f.clearPageTail(file, formerEnd, end)
				f.raiseSizeBesideRead(c.nodeID, end) // The caller would zero the cached page from the former size on.
			}
			return nil
		})
	})
}
