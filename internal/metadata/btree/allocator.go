package btree

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// chunkSize is the unit in which the allocator grows: one transparent huge page.
	chunkSize = 2 << 20
	// regionSize is the unit in which address space is mapped. Regions are never unmapped.
	regionSize = 64 << 20
	// The allocator retains up to minRetainedPages free pages, plus one per retainedPageDivisor in use.
	minRetainedPages    = 2048
	retainedPageDivisor = 32
	// reservedPages is what ReservePages keeps free: the growth of 0.3 s at the highest rate of creates.
	reservedPages = 1024
	// trimBatchPages bounds the time that one call spends returning pages to the kernel.
	trimBatchPages = 256
)

// processAllocator serves all trees, so that pages freed by one are reused by another.
var processAllocator allocator

type allocator struct {
	mutex        sync.Mutex
	usedCount    int
	freePages    []*page // resident; the most recently freed is last
	trimmedPages []*page // returned to the kernel
	regions      []region
	unusedChunks []byte // the untouched remainder of the last region
}

type region struct {
	memory       []byte
	hasHugePages bool
}

// UsedBytes returns the memory of the pages that trees and snapshots of the process refer to.
func UsedBytes() int64 {
	usedCount, _ := processAllocator.countPages()
	return int64(usedCount) * pageSize
}

// GetResidentBytes returns UsedBytes, and the memory of the free pages that the process keeps for reuse.
func GetResidentBytes() (usedBytes, freeBytes int64) {
	usedCount, freeCount := processAllocator.countPages()
	return int64(usedCount) * pageSize, int64(freeCount) * pageSize
}

func (a *allocator) countPages() (usedCount, freeCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.usedCount, len(a.freePages)
}

// allocatePage returns a page with arbitrary contents. Like the Go heap, it panics when memory is exhausted.
func (a *allocator) allocatePage() *page {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	stack := &a.freePages
	if len(a.freePages) == 0 {
		if len(a.trimmedPages) > 0 {
			stack = &a.trimmedPages
		} else {
			a.addPages(a.takeChunk())
		}
	}
	last := len(*stack) - 1
	p := (*stack)[last]
	*stack = (*stack)[:last]
	a.usedCount++
	return p
}

// ReservePages makes a few free pages resident, unless the trees have fewer in use. The first access to a huge
// page takes up to 8 ms in a virtual machine, for which a mutation would otherwise block its partition.
// It may block for that long itself, and is meant to be called several times a second.
func ReservePages() {
	a := &processAllocator
	for range reservedPages * pageSize / chunkSize {
		a.mutex.Lock()
		if len(a.freePages)+len(a.trimmedPages) >= min(a.usedCount, reservedPages) {
			a.mutex.Unlock()
			return
		}
		chunk := a.takeChunk()
		a.mutex.Unlock()
		populateMemory(chunk)
		a.mutex.Lock()
		a.addPages(chunk)
		a.mutex.Unlock()
	}
}

func (a *allocator) takeChunk() []byte {
	if len(a.unusedChunks) == 0 {
		memory, err := unix.Mmap(-1, 0, regionSize+chunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			panic(fmt.Sprintf("btree: mmap of %d bytes with %d pages in use: %v", regionSize+chunkSize, a.usedCount, err))
		}
		padding := -uintptr(unsafe.Pointer(&memory[0])) % chunkSize
		a.unusedChunks = memory[padding:][:regionSize]
		adviseHugePages(a.unusedChunks, true)
		a.regions = append(a.regions, region{a.unusedChunks, true})
	}
	chunk := a.unusedChunks[:chunkSize]
	a.unusedChunks = a.unusedChunks[chunkSize:]
	return chunk
}

func (a *allocator) addPages(chunk []byte) {
	for offset := chunkSize - pageSize; offset >= 0; offset -= pageSize {
		a.freePages = append(a.freePages, (*page)(unsafe.Pointer(&chunk[offset])))
	}
}

func (a *allocator) freePage(p *page) {
	a.mutex.Lock()
	a.usedCount--
	a.freePages = append(a.freePages, p)
	hasSurplus := a.hasSurplus()
	a.mutex.Unlock()
	if hasSurplus {
		a.trimSurplus()
	}
}

// hasSurplus is always false if the kernel's pages are larger than pageSize: it would discard
// neighboring pages that are in use.
func (a *allocator) hasSurplus() bool {
	return len(a.freePages) > minRetainedPages+a.usedCount/retainedPageDivisor && os.Getpagesize() == pageSize
}

// trimSurplus returns one batch of free pages to the kernel, without holding the mutex meanwhile.
func (a *allocator) trimSurplus() {
	var batch [trimBatchPages]*page
	a.mutex.Lock()
	if !a.hasSurplus() {
		a.mutex.Unlock()
		return
	}
	retainedCount := len(a.freePages) - len(batch)
	copy(batch[:], a.freePages[retainedCount:])
	a.freePages = a.freePages[:retainedCount]
	a.disableHugePages(batch[:])
	a.mutex.Unlock()

	slices.SortFunc(batch[:], func(p, q *page) int { return cmp.Compare(p.address(), q.address()) })
	for from, to := 0, 1; to <= len(batch); to++ {
		if to == len(batch) || batch[to].address() != batch[to-1].address()+pageSize {
			// This fails only for locked memory, which then stays resident and is still reused.
			_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(batch[from])), (to-from)*pageSize), unix.MADV_DONTNEED)
			from = to
		}
	}

	a.mutex.Lock()
	a.trimmedPages = append(a.trimmedPages, batch[:]...)
	a.mutex.Unlock()
}

// disableHugePages keeps the kernel from making trimmed pages resident again by collapsing their
// regions into huge pages. Huge pages that are not trimmed stay as they are.
func (a *allocator) disableHugePages(pages []*page) {
	for i := range a.regions {
		r := &a.regions[i]
		start := (*page)(unsafe.Pointer(&r.memory[0])).address()
		if r.hasHugePages && slices.ContainsFunc(pages, func(p *page) bool { return p.address()-start < regionSize }) {
			adviseHugePages(r.memory, false)
			r.hasHugePages = false
		}
	}
}
