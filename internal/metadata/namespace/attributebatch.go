package namespace

import "slices"

const (
	attributeIndexBits = 7
	// attributeBatchSize bounds the stack that a listing needs.
	attributeBatchSize = 1 << attributeIndexBits
)

// attributeBatch collects the inodes whose attributes a response still lacks. Names are in another order than
// inode numbers, and one pass over the sorted numbers is much cheaper than a search for each.
type attributeBatch struct {
	count   int
	numbers [attributeBatchSize]uint64
	// offsets are the positions in the response that follow the length byte, still zero, of each inode's attributes.
	offsets [attributeBatchSize]int32
}

// add reports whether the batch is now full.
func (b *attributeBatch) add(number uint64, offset int) bool {
	b.numbers[b.count], b.offsets[b.count] = number, int32(offset)
	b.count++
	return b.count == attributeBatchSize
}

// insertAttributes inserts into encoded the attributes of the inodes of batch that are present, local and not about
// to change, and empties batch.
func (t *Tables) insertAttributes(view ReadView, batch *attributeBatch, encoded []byte) []byte {
	if batch.count == 0 {
		return encoded
	}
	// A sort key is the low bits of a number and then its index. The order affects only the speed.
	var sortKeys [attributeBatchSize]uint64
	for index, number := range batch.numbers[:batch.count] {
		sortKeys[index] = number<<attributeIndexBits | uint64(index)
	}
	slices.Sort(sortKeys[:batch.count])
	var numbers [attributeBatchSize]uint64
	var ranks [attributeBatchSize]uint8
	for rank, sortKey := range sortKeys[:batch.count] {
		index := sortKey % attributeBatchSize
		numbers[rank], ranks[index] = batch.numbers[index], uint8(rank)
	}
	var attributes [attributeBatchSize][]byte
	t.trees[tableInodes].GetNumbers(numbers[:batch.count], attributes[:batch.count])
	growth := 0
	for rank, number := range numbers[:batch.count] {
		if !view.IsSettled(number) {
			attributes[rank] = nil
		}
		growth += len(attributes[rank])
	}
	end := len(encoded)
	encoded = slices.Grow(encoded, growth)[:end+growth]
	for index := batch.count - 1; growth > 0; index-- {
		offset, value := int(batch.offsets[index]), attributes[ranks[index]]
		copy(encoded[offset+growth:], encoded[offset:end])
		end, growth = offset, growth-len(value)
		copy(encoded[offset+growth:], value)
		encoded[offset-1] = byte(len(value))
	}
	batch.count = 0
	return encoded
}
