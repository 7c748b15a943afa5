package mount

import (
	"bytes"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/contents"
)

// maxCleanPageBytes bounds the clean pages of all files.
const maxCleanPageBytes = 256 << 20

var pageSize = uint64(os.Getpagesize())

// cleanPages holds the kernel's pages of a file as it last read or wrote them. The kernel writes back whole pages, whose
// unchanged bytes another mount may have written since.
type cleanPages struct {
	mutex    sync.Mutex
	byOffset map[uint64][]byte
	// totalCount counts the pages of all files.
	totalCount *atomic.Int64
}

// record copies the pages of data, which starts at a page boundary. Like the kernel, it pads the last one with zeros.
func (p *cleanPages) record(data []byte, offset uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byOffset == nil {
		p.byOffset = map[uint64][]byte{}
	}
	for start := uint64(0); start < uint64(len(data)); start += pageSize {
		page := p.byOffset[offset+start]
		if page == nil && uint64(p.totalCount.Load())*pageSize < maxCleanPageBytes {
			page = make([]byte, pageSize)
			p.byOffset[offset+start] = page
			p.totalCount.Add(1)
		}
		clear(page[copy(page, data[start:]):])
	}
}

// discard removes the pages that overlap the bytes from start to end, which the kernel changes or drops without a READ.
func (p *cleanPages) discard(start, end uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := len(p.byOffset)
	if start -= start % pageSize; (end-start)/pageSize > uint64(count) {
		maps.DeleteFunc(p.byOffset, func(offset uint64, _ []byte) bool { return offset >= start && offset < end })
	} else {
		for ; start < end; start += pageSize {
			delete(p.byOffset, start)
		}
	}
	p.totalCount.Add(int64(len(p.byOffset) - count))
}

// mergeChanges copies to stored the bytes of data that differ from the clean pages, and each page that has no clean copy.
func (p *cleanPages) mergeChanges(stored, data []byte, offset uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for start := uint64(0); start < uint64(len(stored)); start += pageSize {
		target, clean := limitBuffer(stored[start:], 0, pageSize), p.byOffset[offset+start]
		if clean == nil || bytes.HasPrefix(clean, target) {
			copy(target, data[start:])
			continue
		}
		for index, value := range data[start:][:len(target)] {
			if value != clean[index] {
				target[index] = value
			}
		}
	}
}

// writePages stores the changes of a shared mapping, which never extend the file.
func (f *fileSystem) writePages(c call, in *fuse.WriteIn, data []byte) error {
	err := f.modifyContents(c, in.NodeId, syscall.F_WRLCK, func(file *openFile, content *contents.File) error {
		end, err := f.findEnd(c.ctx, file, content)
		if err != nil {
			return err
		}
		stored := limitBuffer(make([]byte, len(data)), in.Offset, end)
		if _, err := content.ReadAt(stored, in.Offset); err != nil {
			return err
		}
		file.cleanPages.mergeChanges(stored, data, in.Offset)
		if _, err := content.WriteAt(stored, in.Offset); err != nil {
			return err
		}
		file.cleanPages.record(data, in.Offset)
		return content.Flush()
	})
	if err == nil {
		return nil
	}
	// The kernel reports the failure only to the first close(2), which may be that of a reader.
	return f.lockFile(c.ctx, in.NodeId, func(file *openFile) error { return f.recordWritebackError(file, err) })
}
