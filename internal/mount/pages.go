package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/contents"
)

// writePages stores the changes of a shared mapping, which never extend the file.
func (f *fileSystem) writePages(c call, in *fuse.WriteIn, data []byte) error {
	return f.modifyContents(c, in.NodeId, syscall.F_WRLCK, func(file *openFile, content *contents.File) error {
		end, err := f.findEnd(c.ctx, file, content)
		if err != nil {
			return err
		}
		stored := limitBuffer(make([]byte, len(data)), in.Offset, end)
		if _, err := content.ReadAt(stored, in.Offset); err != nil {
			return err
		}
		if err := file.cleanPages.mergeChanges(stored, data, in.Offset); err != nil {
			return err
		}
		if _, err := content.WriteAt(stored, in.Offset); err != nil {
			return err
		}
		file.cleanPages.record(f.store, data, in.Offset)
		return content.Flush()
	})
}
