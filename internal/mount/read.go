package mount

import (
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/contents"
)

// refuseContents returns the error of an operation that needs the storage, on a mount without one.
func (f *fileSystem) refuseContents() error {
	f.noStoreWarning.Do(func() {
		f.logger.Error("a program accessed the contents of a file, which fails with EOPNOTSUPP: mount with --data-dir")
	})
	return syscall.EOPNOTSUPP
}

// isDirectRead reports whether a request bypasses the page cache. Only such a request names a lock owner.
func isDirectRead(in *fuse.ReadIn) bool { return in.ReadFlags&fuse.READ_LOCKOWNER != 0 }

func (f *fileSystem) hasOnlyDirectHandles() bool {
	return f.loop.canMapDirectHandles.Load() && !f.cachesReads
}

// Read implements fuse.RawFileSystem.
func (f *fileSystem) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (result fuse.ReadResult, status fuse.Status) {
	status = f.serve(interrupt, &in.InHeader, func(c call) (err error) {
		var data []byte
		file := f.files.find(in.NodeId)
		defer file.recordTransfer(time.Now())
		if f.endReturnedAppend(c.ctx, file); !isDirectRead(in) {
			data, err = f.readPages(c, file, in, buffer[:in.Size])
		} else {
			data, err = f.readDirectly(c, file, in, buffer[:in.Size])
		}
		if err == nil {
			result = fuse.ReadResultData(data)
		}
		return err
	})
	return result, status
}

// readDirectly serves a read that bypasses the page cache.
func (f *fileSystem) readDirectly(c call, file *openFile, in *fuse.ReadIn, buffer []byte) ([]byte, error) {
	c = f.allowEarlyReply(c, in.Unique)
	data, isSplit, err := f.readPart(c, file, in, buffer)
	if !isSplit {
		data, err = f.readContents(c.ctx, file, buffer, in.Offset, in.Flags&syscall.O_DIRECT != 0)
	}
	if err == nil {
		err = f.adoptVersion(c, file, nil)
	}
	if err == nil {
		err = f.fillMappedBuffer(c, in, data)
	}
	return data, err
}

// readPages serves a read into the page cache.
func (f *fileSystem) readPages(c call, file *openFile, in *fuse.ReadIn, buffer []byte) ([]byte, error) {
	if f.shutdown.hasBegun.Load() {
		return nil, errShuttingDown
	}
	var cancel context.CancelFunc
	c.ctx, cancel = f.limitReadAhead(c.ctx, in)
	defer cancel()
	writeCount, truncationCount := file.padding.writeCount.Load(), file.truncations.count.Load()
	if w, found := f.writers.get(in.Fh); found {
		w.job.addProcess(c, true)
	}
	f.recordPageRead(file)
	if err := f.waitForOvertakenChange(file); err != nil {
		return nil, err
	}
	data, err := f.readContents(c.ctx, file, buffer, in.Offset, false)
	if err == nil {
		data, err = f.limitToCommitted(c.ctx, file, data, in.Offset)
	}
	if err == nil && len(data) < len(buffer) {
		data, err = f.completePaddedRead(c, file, data, buffer, in.Offset, writeCount)
	}
	if err == nil && file.wasWritable.Load() {
		f.coverCachedRead(c.nodeID, file, in, data, truncationCount)
		clear(buffer[len(data):]) // The kernel pads a short reply.
		err = file.cleanPages.record(f.directory, buffer, in.Offset, true)
	}
	return data, err
}

// readContents fills buffer from offset, up to the end of the file. With needsRefresh it first asks the servers for the version.
func (f *fileSystem) readContents(ctx context.Context, file *openFile, buffer []byte, offset uint64, needsRefresh bool) ([]byte, error) {
	shared := file.contents.Load()
	if shared == nil || needsRefresh {
		attributes, err := f.fetchOpenAttributes(ctx, file.number)
		switch buffer = limitBuffer(buffer, offset, attributes.Size); {
		case err != nil || len(buffer) == 0:
			return nil, err
		case shared == nil && attributes.HasLayout:
			return nil, f.refuseContents()
		case shared == nil:
			clear(buffer)
			return buffer, nil
		}
	}
	ctx, cancel := f.applyTimeout(ctx)
	defer cancel()
	if err := f.repeatLockRefresh(ctx, file); err != nil {
		return nil, err
	}
	count, err := shared.ReadAt(ctx, buffer, int64(offset))
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:count], err
}

// limitBuffer returns the part of buffer, which starts at offset, that precedes end.
func limitBuffer(buffer []byte, offset, end uint64) []byte {
	return buffer[:min(uint64(len(buffer)), end-min(end, offset))]
}

// holeAlignment makes holes whole blocks, as on a local disk. Programs derive the size of a block from them.
const holeAlignment = 4096

// Lseek implements fuse.RawFileSystem, for SEEK_DATA and SEEK_HOLE.
func (f *fileSystem) Lseek(interrupt <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		file, offset := f.files.find(in.NodeId), int64(in.Offset)
		file.endSplitAppend(file.splitAppend.Load()) // The caller holds the lock of the inode, so no write is in progress.
		attributes, err := f.fetchOpenAttributes(c.ctx, in.NodeId)
		attributes, err = f.checkGeneration(c, attributes, err)
		shared := file.contents.Load()
		ctx, cancel := f.applyTimeout(c.ctx)
		defer cancel()
		switch hasHoles := shared != nil && !file.mayHaveDirtyPages() && attributes.getAllocatedBytes() < attributes.Size; {
		case err != nil:
		case in.Offset >= attributes.Size:
			err = syscall.ENXIO
		case hasHoles && in.Whence == unix.SEEK_DATA:
			offset, err = shared.SeekData(ctx, offset&^(holeAlignment-1))
			offset = max(offset&^(holeAlignment-1), int64(in.Offset))
		case hasHoles:
			offset, err = seekAlignedHole(ctx, shared, offset)
		case in.Whence == unix.SEEK_HOLE:
			offset = int64(attributes.Size)
		}
		out.Offset = uint64(offset)
		return err
	})
}

// seekAlignedHole returns the first offset from offset on whose block has no data, or the size.
func seekAlignedHole(ctx context.Context, file *contents.File, offset int64) (int64, error) {
	for {
		block := offset &^ (holeAlignment - 1)
		end, err := file.SeekData(ctx, block)
		if err == nil && end-block < holeAlignment {
			end, err = file.SeekHole(ctx, end)
		} else if err == nil {
			return offset, nil
		}
		if size := file.Info().Size(); errors.Is(err, syscall.ENXIO) {
			return offset, nil
		} else if err != nil || (end-1)|(holeAlignment-1) >= size-1 {
			return size, err
		}
		offset = (end + holeAlignment - 1) &^ (holeAlignment - 1)
	}
}

// mayHaveDirtyPages reports whether the kernel may have stores to a mapping that it has not written back.
func (file *openFile) mayHaveDirtyPages() bool {
	return file.wasWritable.Load() && file.hasCachedPages.Load()
}

// Ioctl implements fuse.RawFileSystem.
func (f *fileSystem) Ioctl(<-chan struct{}, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(syscall.ENOTTY)
}
