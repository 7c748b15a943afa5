package mount

import (
	"cmp"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
)

// capabilitySyncFS is FUSE_HAS_SYNCFS, which Linux 7.3 does not offer yet. See journal/bugs/syncfs-commits-nothing.md.
const capabilitySyncFS = 1 << 43

// convertSyncFS turns the SYNCFS in buffer, for which go-fuse has no handler, into an FSYNCDIR of the root without a handle.
func convertSyncFS(buffer []byte) (request []byte) {
	in := (*fuse.FsyncIn)(unsafe.Pointer(&buffer[0]))
	*in = fuse.FsyncIn{InHeader: in.InHeader}
	in.Opcode, in.NodeId, in.Length = opcodeFsyncDir, fuse.FUSE_ROOT_ID, uint32(unsafe.Sizeof(*in))
	return buffer[:in.Length]
}

// FsyncDir implements fuse.RawFileSystem. Every acknowledged mutation is already durable. For the root it stands for syncfs(2).
func (f *fileSystem) FsyncDir(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if in.NodeId != fuse.FUSE_ROOT_ID {
		return fuse.OK
	}
	return f.serve(interrupt, &in.InHeader, func(c call) error {
		var group errgroup.Group
		group.SetLimit(closeConcurrency)
		for _, file := range f.files.listValues() {
			group.Go(func() error {
				f.endReturnedAppend(c.ctx, file)
				return cmp.Or(f.commitFile(c.ctx, file), c.ctx.Err())
			})
		}
		if err := group.Wait(); err != nil || f.contents == nil {
			return err
		}
		return f.contents.TakeAllLosses()
	})
}
