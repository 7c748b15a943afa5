package btree

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"
)

const (
	pageSize       = 4096
	pageHeaderSize = 12
	pageCapacity   = pageSize - pageHeaderSize
	slotSize       = headLength + 2
	addressLength  = 8
)

// page overlays pageSize bytes of mapped memory. The package comment has the layout.
type page struct {
	references atomic.Int32
	level      int32 // 0 for a leaf
	slotCount  uint16
	dataLength uint16
	body       [pageCapacity]byte
}

// newPage returns an empty page with one reference.
func newPage(level int) *page {
	p := processAllocator.allocatePage()
	p.references.Store(1)
	p.level, p.slotCount, p.dataLength = int32(level), 0, 0
	return p
}

// free returns p to the allocator. Its references to children must have been moved or released.
func (p *page) free() { processAllocator.freePage(p) }

// release drops one reference, and frees the pages that become unreachable.
func (p *page) release() {
	if p.references.Add(-1) > 0 {
		return
	}
	for i := range p.childCount() {
		p.child(i).release()
	}
	p.free()
}

func (p *page) isShared() bool { return p.references.Load() > 1 }

// unshare exchanges the caller's reference to p for a private copy.
func (p *page) unshare() *page {
	clone := newPage(int(p.level))
	clone.slotCount, clone.dataLength = p.slotCount, p.dataLength
	copy(clone.body[:], p.body[:p.usedBytes()])
	for i := range p.childCount() {
		p.child(i).references.Add(1)
	}
	p.release()
	return clone
}

// unshareChild returns child index of the private page p, copied first if it is shared.
func (t *Tree) unshareChild(p *page, index int) *page {
	child := p.child(index)
	if child.isShared() {
		child = child.unshare()
		t.sharedCount--
		binary.LittleEndian.PutUint64(p.childField(index), child.address())
	}
	return child
}

func (p *page) blockCount() int { return int(p.slotCount) }
func (p *page) usedBytes() int  { return p.blockCount()*slotSize + int(p.dataLength) }
func (p *page) freeBytes() int  { return pageCapacity - p.usedBytes() }
func (p *page) address() uint64 { return uint64(uintptr(unsafe.Pointer(p))) }

func (p *page) getBytes() []byte { return (*[pageSize]byte)(unsafe.Pointer(p))[:] }

func (p *page) childCount() int {
	if p.level == 0 {
		return 0
	}
	return p.blockCount()
}

// data returns the concatenated blocks.
func (p *page) data() []byte { return p.body[p.blockCount()*slotSize:][:p.dataLength] }

func (p *page) head(index int) uint64 {
	return binary.LittleEndian.Uint64(p.body[index*slotSize:])
}

// blockOffset returns the offset of a block in data. For index == blockCount it returns len(data).
func (p *page) blockOffset(index int) int {
	if index == p.blockCount() {
		return int(p.dataLength)
	}
	return int(binary.LittleEndian.Uint16(p.body[index*slotSize+headLength:]))
}

func (p *page) blockLength(index int) int { return p.blockOffset(index+1) - p.blockOffset(index) }

func (p *page) block(index int) []byte {
	return p.data()[p.blockOffset(index):p.blockOffset(index+1)]
}

// rangeBytes returns the bytes that blocks [from, to) and their slots occupy.
func (p *page) rangeBytes(from, to int) int {
	return (to-from)*slotSize + p.blockOffset(to) - p.blockOffset(from)
}

func (p *page) firstKey(index int) []byte {
	data := p.data()
	return decodeEntry(data, p.blockOffset(index)).suffix(data)
}

func (p *page) childField(index int) []byte {
	return p.body[p.blockCount()*slotSize+p.blockOffset(index+1)-addressLength:]
}

func (p *page) child(index int) *page {
	// The address is outside the Go heap, so it stays valid while it is stored as an integer.
	address := uintptr(binary.LittleEndian.Uint64(p.childField(index)))
	return *(**page)(unsafe.Pointer(&address))
}

// shiftBlockOffsets adds delta to the offsets of blocks [from, to).
func (p *page) shiftBlockOffsets(from, to, delta int) {
	for index := from; index < to; index++ {
		field := p.body[index*slotSize+headLength:]
		binary.LittleEndian.PutUint16(field, binary.LittleEndian.Uint16(field)+uint16(delta))
	}
}

// spliceBytes replaces data[from:to], which lies in block index, with replacement. The result must fit.
func (p *page) spliceBytes(index, from, to int, replacement []byte) {
	data := p.body[p.blockCount()*slotSize:]
	if delta := len(replacement) - (to - from); delta != 0 {
		copy(data[to+delta:], data[to:p.dataLength])
		p.dataLength += uint16(delta)
		p.shiftBlockOffsets(index+1, p.blockCount(), delta)
	}
	copy(data[from:], replacement)
	if from == p.blockOffset(index) && p.blockLength(index) > 0 {
		binary.LittleEndian.PutUint64(p.body[index*slotSize:], computeHead(p.firstKey(index)))
	}
}

// blockRange is blocks [from, to) of a page.
type blockRange struct {
	page     *page
	from, to int
}

func (p *page) allBlocks() blockRange { return blockRange{p, 0, p.blockCount()} }

// spliceBlocks replaces blocks [from, to) with source, which is in another page. The result must fit.
func (p *page) spliceBlocks(from, to int, source blockRange) {
	sourceOffset := source.page.blockOffset(source.from)
	sourceData := source.page.data()[sourceOffset:source.page.blockOffset(source.to)]
	sourceCount := source.to - source.from
	fromOffset, toOffset := p.blockOffset(from), p.blockOffset(to)
	slotDelta := sourceCount - (to - from)
	dataDelta := len(sourceData) - (toOffset - fromOffset)

	// Two regions move: the slots after the range with the data before it, and the data after it.
	dataStart := p.blockCount() * slotSize
	middle, middleTarget := p.body[to*slotSize:dataStart+fromOffset], (from+sourceCount)*slotSize
	tail, tailTarget := p.body[dataStart+toOffset:p.usedBytes()], middleTarget+len(middle)+len(sourceData)
	if slotDelta > 0 && tailTarget > dataStart+toOffset {
		copy(p.body[tailTarget:], tail)
		copy(p.body[middleTarget:], middle)
	} else {
		copy(p.body[middleTarget:], middle)
		copy(p.body[tailTarget:], tail)
	}
	copy(p.body[from*slotSize:], source.page.body[source.from*slotSize:source.to*slotSize])
	copy(p.body[middleTarget+len(middle):], sourceData)

	p.slotCount += uint16(slotDelta)
	p.dataLength += uint16(dataDelta)
	p.shiftBlockOffsets(from, from+sourceCount, fromOffset-sourceOffset)
	p.shiftBlockOffsets(from+sourceCount, p.blockCount(), dataDelta)
}

func (p *page) appendBlocks(source blockRange) {
	p.spliceBlocks(p.blockCount(), p.blockCount(), source)
}

// appendBlock appends a block with one entry.
func (p *page) appendBlock(key, value []byte) {
	index := p.blockCount()
	slot := p.body[index*slotSize:]
	copy(slot[slotSize:], p.data())
	binary.LittleEndian.PutUint64(slot, computeHead(key))
	binary.LittleEndian.PutUint16(slot[headLength:], p.dataLength)
	p.slotCount++
	p.extendLastBlock(0, key, value)
}

// extendLastBlock appends an entry to the last block.
func (p *page) extendLastBlock(sharedLength int, key, value []byte) {
	p.dataLength = uint16(len(appendEntry(p.data(), sharedLength, key, value)))
}

func (p *page) appendChild(lowerBound []byte, child *page) {
	var address [addressLength]byte
	binary.LittleEndian.PutUint64(address[:], child.address())
	p.appendBlock(lowerBound, address[:])
}
