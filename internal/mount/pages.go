package mount

import (
	"bytes"
	"cmp"
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/mount/contents"
)

// writePages stores the changes of a shared mapping, which never extend the file. mayFollowDeferral is false if they were
// made before the deferral of every pending write-back, which they then do not supersede.
func (f *fileSystem) writePages(c call, in *fuse.WriteIn, data []byte, mayFollowDeferral bool) error {
	return f.modifyContents(c, in.NodeId, syscall.F_WRLCK, func(file *openFile, content *contents.File) error {
		end, err := f.findEnd(c.ctx, file, content)
		if err != nil {
			return err
		}
		laterChanges, isComplete := file.writebacks.readLaterChanges(content)
		if !isComplete {
			file.cleanPages.record(f.store, data, in.Offset) // The kernel keeps the pages, and would write those bytes again.
			return errWritebackSuperseded
		}
		defer file.writebacks.recordOwnChange(content)
		stored := limitBuffer(make([]byte, len(data)), in.Offset, end)
		if _, err := content.ReadAt(stored, in.Offset); err != nil {
			return err
		}
		merged := bytes.Clone(stored)
		if err := file.cleanPages.mergeChanges(merged, data, in.Offset); err != nil {
			return err
		}
		var conflict error
		for _, changed := range laterChanges {
			start, end := len(limitBuffer(stored, in.Offset, changed.Start)), len(limitBuffer(stored, in.Offset, changed.End))
			if !bytes.Equal(merged[start:end], stored[start:end]) {
				copy(merged[start:end], stored[start:end])
				conflict = errWritebackSuperseded
			}
		}
		changedOffset := in.Offset
		if !mayFollowDeferral { // As in Fallocate, only the version counts.
			changedOffset = math.MaxInt64
		}
		defer f.store.LogWrite(file.number, content, changedOffset, uint64(len(merged)))()
		if _, err := content.WriteAt(merged, in.Offset); err != nil {
			return err
		}
		file.cleanPages.record(f.store, data, in.Offset)
		return cmp.Or(content.Flush(), conflict)
	})
}
