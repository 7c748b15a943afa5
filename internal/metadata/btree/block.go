package btree

// maxMergedBlockLength is below maxBlockLength so that a merged block does not split again at once.
const maxMergedBlockLength = maxBlockLength * 3 / 4

func (p *page) canGrowBlock(index, byteCount int) bool {
	return byteCount <= p.freeBytes() && p.blockLength(index)+byteCount <= maxBlockLength
}

// spliceLeaf replaces data[at.offset:to] in the leaf and block of key, and then splits or merges blocks and
// pages as needed. key may alias a page, so it is not used after the first change.
func (t *Tree) spliceLeaf(key []byte, at *location, to int, replacement []byte) {
	delta := len(replacement) - (to - at.offset)
	if !at.isPrivate || delta > 0 && !at.leaf.canGrowBlock(at.blockIndex, delta) || delta < 0 && at.leaf.isMergeDue(-delta) {
		var path treePath
		path.descend(t.root, key)
		t.beginMutation(&path)
		t.splicePath(&path, at.offset, to, replacement)
		return
	}
	t.version++
	t.forgetPositions(at.leaf)
	if at.leaf.spliceBytes(at.blockIndex, at.offset, to, replacement); delta < 0 {
		at.leaf.mergeBlock(at.blockIndex)
	}
}

// isMergeDue reports whether the leaf p should look at its siblings after it has lost byteCount bytes. Doing so
// after every deletion would cost three cache misses each.
func (p *page) isMergeDue(byteCount int) bool {
	remaining := int(p.dataLength) - byteCount
	return remaining < mergeIntervalBytes ||
		p.usedBytes()-byteCount <= mergeThresholdBytes && remaining/mergeIntervalBytes != int(p.dataLength)/mergeIntervalBytes
}

// splicePath is spliceLeaf for a private path, which is invalid afterwards.
func (t *Tree) splicePath(path *treePath, from, to int, replacement []byte) {
	leaf, index := path.pages[0], path.index(0)
	delta := len(replacement) - (to - from)
	if delta <= 0 || leaf.canGrowBlock(index, delta) {
		leaf.spliceBytes(index, from, to, replacement)
		if delta < 0 {
			leaf.mergeBlock(index)
			t.mergePage(path, 0)
		}
		return
	}
	blocks := newPage(0)
	blocks.appendBlocks(blockRange{leaf, index, index + 1})
	blockOffset := leaf.blockOffset(index)
	blocks.spliceBytes(0, from-blockOffset, to-blockOffset, replacement)
	if length := blocks.blockLength(0); length > maxBlockLength {
		oversized := blocks
		blocks = encodeBlocks(oversized.data(), length/2)
		oversized.free()
	}
	t.replaceBlocks(path, index, index+1, blocks)
}

// mergeBlock removes block index of the leaf p if it is empty, or merges it with a short neighbor.
func (p *page) mergeBlock(index int) {
	length := p.blockLength(index)
	if length == 0 {
		p.spliceBlocks(index, index+1, blockRange{page: p})
		return
	}
	if index > 0 && p.blockLength(index-1)+length <= maxMergedBlockLength {
		index--
	} else if index+1 == p.blockCount() || length+p.blockLength(index+1) > maxMergedBlockLength {
		return
	}
	data := p.data()[p.blockOffset(index):p.blockOffset(index+2)]
	merged := encodeBlocks(data, len(data))
	p.spliceBlocks(index, index+2, merged.allBlocks())
	merged.free()
}

// encodeBlocks returns a new leaf with the entries of data, which is a sequence of whole blocks.
// A block starts at the first entry at or after splitOffset, and wherever maxBlockLength requires.
//
// The result fits in a page if data is one valid block with one entry added or enlarged: any run of
// the other entries fits in one block, so there are at most four blocks.
func encodeBlocks(data []byte, splitOffset int) *page {
	result := newPage(0)
	var key keyBuffer
	for offset := 0; offset < len(data); {
		e := decodeEntry(data, offset)
		sharedLength := e.sharedLength
		if sharedLength == 0 {
			sharedLength = countCommonPrefix(key.bytes(), e.suffix(data))
		}
		key.replaceSuffix(e.sharedLength, e.suffix(data))
		switch {
		case offset >= splitOffset:
			splitOffset = len(data)
			fallthrough
		case offset == 0 || !result.canGrowBlock(result.blockCount()-1, e.endOffset-offset):
			result.appendBlock(key.bytes(), e.value(data))
		default:
			result.extendLastBlock(sharedLength, key.bytes(), e.value(data))
		}
		offset = e.endOffset
	}
	return result
}
