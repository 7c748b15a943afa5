package mount

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/mulberry-render-works/rangefs/internal/mount/lockfile"
)

// maxCleanPageBytes bounds the memory for the clean pages of all files. Further pages go to a temporary file.
const maxCleanPageBytes = 256 << 20

var pageSize = uint64(os.Getpagesize())

var errPageConflict = errors.New("cannot merge a changed page of a shared mapping, since the data directory did not store its clean copy")

// cleanPage has no data if that is in cleanPages.overflow.
type cleanPage struct {
	data []byte
	hash uint64
}

// zeroPageHash identifies a page that needs no copy in cleanPages.overflow.
var zeroPageHash = xxhash.Sum64(nil)

// hashPage hashes the first page of data, without its padding.
func hashPage(data []byte) uint64 {
	return xxhash.Sum64(bytes.TrimRight(limitBuffer(data, 0, pageSize), "\x00"))
}

// cleanPages holds the kernel's pages of a file as it last read or wrote them. The kernel writes back whole pages, whose
// unchanged bytes another mount may have written since.
type cleanPages struct {
	mutex    sync.Mutex
	byOffset map[uint64]cleanPage
	// totalCount counts the pages in memory of all files.
	totalCount *atomic.Int64
	// overflow holds the other pages at their offsets.
	overflow *os.File
	// overflowLimit is in bytes. overflowWriteCount includes the writes that it has prevented.
	overflowLimit, overflowWriteCount uint64
}

// record copies the pages of data, which starts at a page boundary. Like the kernel, it pads the last one with zeros.
func (p *cleanPages) record(directory lockfile.Directory, data []byte, offset uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byOffset == nil {
		p.byOffset = map[uint64]cleanPage{}
	}
	for start := uint64(0); start < uint64(len(data)); start += pageSize {
		// A file's first page is in memory, so totalCount is zero only if no file has pages.
		if _, found := p.byOffset[offset+start]; !found && (len(p.byOffset) == 0 || uint64(p.totalCount.Load())*pageSize < maxCleanPageBytes) {
			p.byOffset[offset+start] = cleanPage{data: make([]byte, pageSize)}
			p.totalCount.Add(1)
		} else if !found && p.overflow == nil {
			if p.overflow, _ = os.CreateTemp(string(directory), "pages-*.tmp"); p.overflow != nil { // loadPage detects a failure.
				_ = os.Remove(p.overflow.Name())
			}
		}
		p.savePage(data[start:], offset+start)
	}
}

func (p *cleanPages) savePage(data []byte, offset uint64) {
	padded := p.byOffset[offset].data
	p.byOffset[offset] = cleanPage{padded, hashPage(data)}
	if padded != nil {
		clear(padded[copy(padded, data):])
	} else if p.overflow != nil && p.byOffset[offset].hash != zeroPageHash && p.hasOverflowSpace() {
		padded = make([]byte, pageSize)
		copy(padded, data)
		_, _ = p.overflow.WriteAt(padded, int64(offset)) // loadPage detects a failure.
	}
}

// hasOverflowSpace keeps the copies from taking the space that writes need.
func (p *cleanPages) hasOverflowSpace() bool {
	const freeSpaceDivisor, pagesPerCheck = 16, 256
	if p.overflowWriteCount%pagesPerCheck == 0 {
		var status unix.Statfs_t
		_ = unix.Fstatfs(int(p.overflow.Fd()), &status) // After a failure, no space is free.
		p.overflowLimit = status.Bavail * uint64(status.Bsize) / freeSpaceDivisor
	}
	p.overflowWriteCount++
	return min(p.overflowWriteCount, uint64(len(p.byOffset)))*pageSize <= p.overflowLimit
}

// loadPage returns nil if the copy of the page at offset is lost.
func (p *cleanPages) loadPage(offset uint64) []byte {
	page := p.byOffset[offset]
	if page.data == nil && page.hash == zeroPageHash {
		return make([]byte, pageSize)
	}
	if page.data != nil || p.overflow == nil {
		return page.data
	}
	data := make([]byte, pageSize)
	if _, err := p.overflow.ReadAt(data, int64(offset)); err != nil || hashPage(data) != page.hash {
		return nil
	}
	return data
}

// hasZeroTail reports whether the page that contains offset is recorded, and has only zeros from there on.
func (p *cleanPages) hasZeroTail(offset uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	page := p.loadPage(offset - offset%pageSize)
	return page != nil && hashPage(page[offset%pageSize:]) == zeroPageHash
}

// visitPages calls visit with the offset of each recorded page that overlaps the bytes from start to end.
func (p *cleanPages) visitPages(start, end uint64, visit func(offset uint64)) {
	if start -= start % pageSize; (end-start)/pageSize <= uint64(len(p.byOffset)) {
		for ; start < end; start += pageSize {
			if _, found := p.byOffset[start]; found {
				visit(start)
			}
		}
		return
	}
	for offset := range p.byOffset {
		if offset >= start && offset < end {
			visit(offset)
		}
	}
}

// update repeats a change that the kernel makes to its pages without a READ: data, padded with zeros, from start to end.
func (p *cleanPages) update(data []byte, start, end uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.visitPages(start, end, func(offset uint64) {
		if page := p.loadPage(offset); page != nil {
			first := max(start, offset)
			changed := limitBuffer(page, offset, end)[first-offset:]
			clear(changed[copy(changed, data[min(first-start, uint64(len(data))):]):])
			p.savePage(page, offset)
		}
	})
}

// recordCachedWrite follows a write through the page cache, which also keeps each page that it fills.
func (p *cleanPages) recordCachedWrite(directory lockfile.Directory, data []byte, offset uint64) {
	end := offset + uint64(len(data))
	p.update(data, offset, end)
	if first, last := (offset+pageSize-1)/pageSize*pageSize, end-end%pageSize; first < last {
		p.record(directory, data[first-offset:last-offset], first)
	}
}

// discardAll follows the last close of the file.
func (p *cleanPages) discardAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, page := range p.byOffset {
		if page.data != nil {
			p.totalCount.Add(-1)
		}
	}
	if p.overflow != nil {
		p.overflow.Close()
	}
	p.byOffset, p.overflow = nil, nil
}

// reconstructPage returns the page with hash if it is a prefix of one version followed by the rest of the other, or nil.
func reconstructPage(hash uint64, stored, written []byte) []byte {
	page := bytes.Clone(stored)
	for _, prefix := range [...][]byte{written, stored} {
		for index, value := range prefix {
			if page[index] != value {
				if page[index] = value; hashPage(page) == hash {
					return page
				}
			}
		}
	}
	return nil
}

// loadBase returns what the kernel's pages held before the stores that data has. It is data itself, inverted, where no page was
// recorded. readStored fills a buffer from the file, for a page whose copy is lost.
func (p *cleanPages) loadBase(data []byte, offset uint64, readStored func(stored []byte, offset uint64) error) ([]byte, error) {
	base := make([]byte, len(data))
	for start := uint64(0); start < uint64(len(data)); start += pageSize {
		written := limitBuffer(data[start:], 0, pageSize)
		p.mutex.Lock()
		page, isRecorded := p.byOffset[offset+start]
		isCopied := copy(base[start:], p.loadPage(offset+start)) > 0
		p.mutex.Unlock()
		if !isRecorded {
			for index, value := range written {
				base[start+uint64(index)] = ^value
			}
		} else if !isCopied {
			clean := make([]byte, len(written))
			if err := readStored(clean, offset+start); err != nil {
				return nil, err
			}
			if hashPage(clean) != page.hash {
				if clean = reconstructPage(page.hash, clean, written); clean == nil {
					return nil, errPageConflict
				}
			}
			copy(base[start:], clean)
		}
	}
	return base, nil
}
