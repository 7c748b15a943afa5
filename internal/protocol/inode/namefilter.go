package inode

import "github.com/cespare/xxhash/v2"

const (
	// NameFilterKey is the name, in a lease key, of the name filter of a directory. No dentry has it.
	NameFilterKey = "/"
	// MaxFilteredNames bounds the directories that have a name filter.
	MaxFilteredNames = 4096

	// These give false positives for one absent name in 200.
	filterBitsPerName = 12
	filterHashCount   = 5
	minFilterSize     = 8
)

// NameFilter is a Bloom filter of the names in a directory. Clients and checkpoints depend on its hash function.
type NameFilter string

// NewNameFilter returns the filter of the names with these results of HashName.
func NewNameFilter(hashes []uint64) NameFilter {
	filter := make([]byte, minFilterSize+len(hashes)*filterBitsPerName/8)
	for _, hash := range hashes {
		for index := range uint64(filterHashCount) {
			offset, mask := locateFilterBit(hash, index, len(filter))
			filter[offset] |= mask
		}
	}
	return NameFilter(filter)
}

// HashName returns the hash under which a NameFilter holds name.
func HashName(name []byte) uint64 { return xxhash.Sum64(name) }

// HashParent returns the value that restricts a name hash of a pb.NameCondition to one directory. It is zero only for zero.
func HashParent(number uint64) uint32 {
	if number == 0 {
		return 0
	}
	return uint32(number*0x9e3779b97f4a7c15>>32) | 1
}

// Excludes reports whether name is certainly not in the filter. The empty string excludes nothing.
func (f NameFilter) Excludes(name string) bool {
	hash := xxhash.Sum64String(name)
	for index := uint64(0); index < filterHashCount && f != ""; index++ {
		if offset, mask := locateFilterBit(hash, index, len(f)); f[offset]&mask == 0 {
			return true
		}
	}
	return false
}

func locateFilterBit(hash, index uint64, size int) (offset uint64, mask byte) {
	bit := (hash>>32 + index*uint64(uint32(hash))) % (8 * uint64(size))
	return bit / 8, 1 << (bit % 8)
}
