package mount

import (
	"errors"
	"syscall"

	"github.com/mulberry-render-works/rangefs/client"
)

// The servers do not know which files are open. After another client has deleted one, its descriptors read the content
// file that this mount has open. See journal/bug-replaced-file-is-stale.md.

// fileSizes holds the sizes of an inode and of its content file, which differ if the file ends in a hole.
type fileSizes struct{ size, storedSize uint64 }

// recordAttributes keeps the attributes of a file for its later reads.
func (file *openFile) recordAttributes(attributes client.Attributes) {
	if attributes.HasXattrs {
		file.pendingDiscardChecks.Add(1)
	}
	file.lastAttributes.Store(&attributes)
}

// recordOwnSize follows a commit of the size by this mount that leaves no discarded range. The size lock is held.
func (file *openFile) recordOwnSize(attributes client.Attributes) {
	file.intactAttributes.Store(&attributes)
	file.recordAttributes(attributes)
	if content := file.contents.Load(); content != nil {
		if storedSize, err := content.GetSize(); err == nil && storedSize <= attributes.Size {
			file.openedSizes.Store(&fileSizes{attributes.Size, storedSize})
		}
	}
}

// getReadableSize returns a size that the file has had since the last open or lock. A read below it needs no server.
func (file *openFile) getReadableSize() uint64 {
	if last := file.lastAttributes.Load(); last != nil {
		return last.Size
	}
	return 0
}

// recoverDeleted replaces the ESTALE of an open file with its last attributes, if they describe its stored bytes.
func (f *fileSystem) recoverDeleted(number uint64, attributes client.Attributes, err error) (client.Attributes, error) {
	file := f.files.find(number)
	if !errors.Is(err, syscall.ESTALE) || file == nil || file.isDirty.Load() || file.lastAttributes.Load() == nil {
		return attributes, err
	}
	last := *file.lastAttributes.Load()
	isCurrent := !last.HasLayout && f.store != nil && f.store.IsUnwritten(number)
	if content := file.contents.Load(); content != nil {
		storedSize, sizeError := content.GetSize()
		opened := file.openedSizes.Load()
		isCurrent = sizeError == nil && (storedSize == last.Size || opened != nil && *opened == fileSizes{last.Size, storedSize})
	}
	if !isCurrent {
		return attributes, err
	}
	last.LinkCount = 0
	return last, nil
}
