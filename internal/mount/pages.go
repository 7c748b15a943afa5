package mount

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/mulberry-render-works/rangefs/internal/contents"
)

// maxCleanPageBytes bounds the copies of clean pages of all files. Further pages have only a hash.
const maxCleanPageBytes = 256 << 20

// maxOverwrittenPageCount bounds cleanPages.overwritten.
const maxOverwrittenPageCount = 1024

var pageSize = uint64(os.Getpagesize())

var errPageConflict = errors.New("another mount has changed a page of a shared mapping, which is too large to merge")

type cleanPage struct {
	data []byte
	hash uint64
}

// hashPage hashes the first page of data, without its padding.
func hashPage(data []byte) uint64 {
	return xxhash.Sum64(bytes.TrimRight(limitBuffer(data, 0, pageSize), "\x00"))
}

// cleanPages holds the kernel's pages of a file as it last read or wrote them. The kernel writes back whole pages, whose
// unchanged bytes another mount may have written since.
type cleanPages struct {
	mutex    sync.Mutex
	byOffset map[uint64]cleanPage
	// totalCount counts the pages of all files.
	totalCount *atomic.Int64
	// overwritten holds the former states of the pages of this mount's latest direct writes, for pages that have only a hash.
	overwritten    []cleanPage
	hasHashedPages bool
}

// record copies the pages of data, which starts at a page boundary. Like the kernel, it pads the last one with zeros.
func (p *cleanPages) record(data []byte, offset uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byOffset == nil {
		p.byOffset = map[uint64]cleanPage{}
	}
	for start := uint64(0); start < uint64(len(data)); start += pageSize {
		page := p.byOffset[offset+start]
		if page.data == nil && uint64(p.totalCount.Load())*pageSize < maxCleanPageBytes {
			page.data = make([]byte, pageSize)
			p.totalCount.Add(1)
		}
		clear(page.data[copy(page.data, data[start:]):])
		page.hash = hashPage(data[start:])
		p.hasHashedPages = p.hasHashedPages || page.data == nil
		p.byOffset[offset+start] = page
	}
}

// recordOverwrite precedes a direct write from start to end. The kernel drops those pages first, but a fault may read
// them again before the write.
func (p *cleanPages) recordOverwrite(content *contents.File, start, end uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for start -= start % pageSize; p.hasHashedPages && start < end; start += pageSize {
		data := make([]byte, pageSize)
		if _, err := content.ReadAt(data, start); err == nil {
			p.addOverwritten(data)
		}
	}
}

func (p *cleanPages) addOverwritten(data []byte) {
	page := cleanPage{make([]byte, pageSize), hashPage(data)}
	copy(page.data, data)
	p.overwritten = append(p.overwritten[max(0, len(p.overwritten)+1-maxOverwrittenPageCount):], page)
}

// discard removes the pages that overlap the bytes from start to end, which the kernel changes or drops without a READ.
func (p *cleanPages) discard(start, end uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if start -= start % pageSize; (end-start)/pageSize <= uint64(len(p.byOffset)) {
		for ; start < end; start += pageSize {
			p.removePage(start)
		}
		return
	}
	for offset := range p.byOffset {
		if offset >= start && offset < end {
			p.removePage(offset)
		}
	}
}

func (p *cleanPages) removePage(offset uint64) {
	if p.byOffset[offset].data != nil {
		p.totalCount.Add(-1)
	}
	delete(p.byOffset, offset)
}

// mergeChanges copies to stored the bytes of data that differ from the clean pages.
func (p *cleanPages) mergeChanges(stored, data []byte, offset uint64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for start := uint64(0); start < uint64(len(stored)); start += pageSize {
		target := limitBuffer(stored[start:], 0, pageSize)
		clean, found := p.byOffset[offset+start]
		if !found || clean.hash == hashPage(target) {
			copy(target, data[start:])
			continue
		}
		if clean.data == nil {
			index := slices.IndexFunc(p.overwritten, func(page cleanPage) bool { return page.hash == clean.hash })
			if index < 0 {
				return errPageConflict
			}
			clean = p.overwritten[index]
			p.addOverwritten(data[start:]) // The kernel's page still differs from the stored one.
		}
		for index, value := range data[start:][:len(target)] {
			if value != clean.data[index] {
				target[index] = value
			}
		}
	}
	return nil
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
		if err := file.cleanPages.mergeChanges(stored, data, in.Offset); err != nil {
			return err
		}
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
