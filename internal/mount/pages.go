package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/contents"
)

// writePages stores the pages of a shared mapping.
func (f *fileSystem) writePages(c call, in *fuse.WriteIn, data []byte) error {
	err := f.modifyContents(c, in.NodeId, syscall.F_RDLCK, func(file *openFile, content *contents.File) error {
		_, err := content.WriteAt(data, in.Offset)
		return err
	})
	if err == nil {
		return nil
	}
	// The kernel reports the failure only to the first close(2), which may be that of a reader.
	return f.lockFile(c.ctx, in.NodeId, func(file *openFile) error { return f.recordWritebackError(file, err) })
}
