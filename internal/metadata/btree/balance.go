package btree

const (
	// windowSize is the number of adjacent pages whose blocks are redistributed together. It must not
	// exceed 4, so that the lower bounds of maxOutputPages pages fit in one page.
	windowSize = 4
	// maxOutputPages suffices because the overflowing page can always become three: the blocks before
	// the replaced ones, their replacement, and the blocks after them.
	maxOutputPages = windowSize + 2
	// maxAverageBytes is the highest average fill of redistributed pages. The remainder absorbs
	// insertions until the next redistribution.
	maxAverageBytes = pageCapacity * 95 / 100
	// mergeThresholdBytes is the fill below which a page tries to merge with its siblings.
	mergeThresholdBytes = maxAverageBytes * (windowSize - 1) / windowSize
	// mergeIntervalBytes is the shrinkage of a leaf between two attempts to merge it.
	mergeIntervalBytes = 256
)

// appendBlocks appends all blocks of the page blocks, which it consumes, to the page of the same
// level on path. Unless they fit, that page must be the last of its level.
func (t *Tree) appendBlocks(path *treePath, blocks *page) {
	level := int(blocks.level)
	p := path.pages[level]
	if blocks.usedBytes() <= p.freeBytes() {
		p.appendBlocks(blocks.allBlocks())
		blocks.free()
		return
	}
	t.ensureParent(path, level)
	t.pageCount++
	children := newPage(level + 1)
	children.appendChild(computeSeparator(p, blocks), blocks)
	t.appendBlocks(path, children)
}

// replaceBlocks replaces blocks [from, to) of the page of the same level on path with all blocks of
// replacement, which it consumes.
func (t *Tree) replaceBlocks(path *treePath, from, to int, replacement *page) {
	level := int(replacement.level)
	p := path.pages[level]
	growth := replacement.usedBytes() - p.rangeBytes(from, to)
	if growth <= p.freeBytes() {
		p.spliceBlocks(from, to, replacement.allBlocks())
		replacement.free()
		if growth < 0 {
			t.mergePage(path, level)
		}
		return
	}

	t.ensureParent(path, level)
	window := selectWindow(path, level)
	var sequence blockSequence
	for index := window.from; index < window.to; index++ {
		if sibling := t.unshareChild(window.page, index); sibling != p {
			sequence.addRange(sibling.allBlocks())
			continue
		}
		sequence.addRange(blockRange{p, 0, from})
		sequence.addRange(replacement.allBlocks())
		sequence.addRange(blockRange{p, to, p.blockCount()})
	}
	sequence.endsLevel = window.to == window.page.blockCount() && t.isLastPage(path, level+1)
	children := sequence.distributeBlocks(window, (sequence.totalBytes+maxAverageBytes-1)/maxAverageBytes)
	replacement.free()
	t.replaceWindow(path, window, children)
}

// mergePage merges the page at level of path into its siblings if they have enough free space.
func (t *Tree) mergePage(path *treePath, level int) {
	p := path.pages[level]
	if p == t.root {
		if p.childCount() == 1 {
			t.root = p.child(0)
			t.pageCount--
			p.free()
		}
		return
	}
	if p.usedBytes() > mergeThresholdBytes {
		return
	}
	window := selectWindow(path, level)
	mergedCount := window.to - window.from - 1
	if mergedCount == 0 {
		t.mergePage(path, level+1)
		return
	}
	totalBytes := 0
	for index := window.from; index < window.to; index++ {
		totalBytes += window.page.child(index).usedBytes()
	}
	if totalBytes > mergedCount*maxAverageBytes && p.blockCount() > 0 {
		return
	}
	var sequence blockSequence
	for index := window.from; index < window.to; index++ {
		sequence.addRange(t.unshareChild(window.page, index).allBlocks())
	}
	// With long blocks, the bytes may fit in fewer pages while the blocks do not.
	if _, pageCount := sequence.packFromEnd(); pageCount <= mergedCount {
		t.replaceWindow(path, window, sequence.distributeBlocks(window, 1))
	}
}

// ensureParent adds a root above the page at level of path if that page is the root.
func (t *Tree) ensureParent(path *treePath, level int) {
	if path.pages[level] != t.root {
		return
	}
	root := newPage(level + 1)
	root.appendChild(nil, t.root)
	t.root = root
	t.pageCount++
	path.set(root, 0)
}

// selectWindow returns the parent's entries for the page at level of path and its nearest siblings.
func selectWindow(path *treePath, level int) blockRange {
	parent := path.pages[level+1]
	from := max(0, min(path.index(level+1)-(windowSize-1)/2, parent.blockCount()-windowSize))
	return blockRange{parent, from, min(from+windowSize, parent.blockCount())}
}

// replaceWindow frees the private pages of window, whose blocks have moved to the pages of children.
func (t *Tree) replaceWindow(path *treePath, window blockRange, children *page) {
	for index := window.from; index < window.to; index++ {
		window.page.child(index).free()
	}
	t.pageCount += children.blockCount() - (window.to - window.from)
	t.replaceBlocks(path, window.from, window.to, children)
}

// computeSeparator returns the shortest lower bound of right that is above every key of left.
func computeSeparator(left, right *page) []byte {
	firstKey := right.firstKey(0)
	if right.level > 0 {
		return firstKey
	}
	var lastKey keyBuffer
	lastKey.loadLastKey(left.block(left.blockCount() - 1))
	return firstKey[:countCommonPrefix(lastKey.bytes(), firstKey)+1]
}

// blockSequence is a concatenation of block ranges that is to be distributed over new pages.
type blockSequence struct {
	ranges     [maxOutputPages]blockRange
	rangeCount int
	blockCount int
	totalBytes int
	// endsLevel is set if the sequence includes the last page of its level. Free space then goes to
	// that page, where ascending keys use it.
	endsLevel bool
}

func (s *blockSequence) addRange(r blockRange) {
	s.ranges[s.rangeCount] = r
	s.rangeCount++
	s.blockCount += r.to - r.from
	s.totalBytes += r.page.rangeBytes(r.from, r.to)
}

// blockBytes returns the bytes that block index of the sequence and its slot occupy.
func (s *blockSequence) blockBytes(index int) int {
	for i := 0; ; i++ {
		r := &s.ranges[i]
		if index < r.to-r.from {
			return slotSize + r.page.blockLength(r.from+index)
		}
		index -= r.to - r.from
	}
}

// packFromEnd returns the least number of pages that hold the sequence. starts[n] is the lowest
// block index from which the remainder fits in n pages.
func (s *blockSequence) packFromEnd() (starts [maxOutputPages + 1]int, pageCount int) {
	starts[0] = s.blockCount
	freeBytes := 0
	for index := s.blockCount - 1; index >= 0; index-- {
		size := s.blockBytes(index)
		if size > freeBytes {
			pageCount++
			freeBytes = pageCapacity
		}
		freeBytes -= size
		starts[pageCount] = index
	}
	return starts, pageCount
}

// distributeBlocks copies the sequence evenly to at least minPageCount new pages, and returns an
// interior page with the entries that replace window.
func (s *blockSequence) distributeBlocks(window blockRange, minPageCount int) *page {
	starts, pageCount := s.packFromEnd()
	children := newPage(int(window.page.level))
	var previous *page
	from, remainingBytes := 0, s.totalBytes
	for laterPages := max(pageCount, minPageCount) - 1; laterPages >= 0; laterPages-- {
		targetBytes := remainingBytes / (laterPages + 1)
		if s.endsLevel {
			targetBytes = max(targetBytes, maxAverageBytes)
		}
		to, usedBytes := from, 0
		for ; to < s.blockCount-laterPages; to++ {
			size := s.blockBytes(to)
			isRequired := to == from || to < starts[laterPages]
			if !isRequired && (usedBytes+size/2 > targetBytes || usedBytes+size > pageCapacity) {
				break
			}
			usedBytes += size
		}
		p := s.copyBlocks(int(children.level)-1, from, to)
		if previous == nil {
			children.appendChild(window.page.firstKey(window.from), p)
		} else {
			children.appendChild(computeSeparator(previous, p), p)
		}
		previous, from, remainingBytes = p, to, remainingBytes-usedBytes
	}
	return children
}

// copyBlocks returns a new page with blocks [from, to) of the sequence.
func (s *blockSequence) copyBlocks(level, from, to int) *page {
	p := newPage(level)
	for _, r := range s.ranges[:s.rangeCount] {
		count := r.to - r.from
		if first, last := max(from, 0), min(to, count); first < last {
			p.appendBlocks(blockRange{r.page, r.from + first, r.from + last})
		}
		from, to = from-count, to-count
	}
	return p
}
