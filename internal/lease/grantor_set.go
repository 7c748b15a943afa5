package lease

import "slices"

// grantSet holds the hashes of a holder's keys in one partition. They have 64 bits and a secret seed, so
// two keys of a set do not collide in practice.
type grantSet struct {
	holder *Holder
	// index is the position in Table.sets.
	index  int
	hashes []uint64
}

// summarizedSet is a set with a Bloom filter of its hashes. A revocation scans the filters of a partition,
// which are contiguous, and visits few of the sets, each of which would miss the processor's cache.
type summarizedSet struct {
	filter [7]uint64
	set    *grantSet
}

func (s *summarizedSet) locate(hash uint64) (word *uint64, bits uint64) {
	return &s.filter[hash>>32%uint64(len(s.filter))], 1<<(hash&63) | 1<<(hash>>6&63)
}

func (s *summarizedSet) mayContain(hash uint64) bool {
	word, bits := s.locate(hash)
	return *word&bits == bits
}

func (s *summarizedSet) addToFilter(hash uint64) {
	word, bits := s.locate(hash)
	*word |= bits
}

func (s *summarizedSet) add(hash uint64) {
	if !s.mayContain(hash) || !slices.Contains(s.set.hashes, hash) {
		s.set.hashes = append(s.set.hashes, hash)
		s.addToFilter(hash)
	}
}

// remove deletes hashes, and reports whether the set had any of them.
func (s *summarizedSet) remove(hashes []uint64) bool {
	if !slices.ContainsFunc(hashes, s.mayContain) || !intersects(s.set.hashes, hashes) {
		return false
	}
	s.set.hashes = slices.DeleteFunc(s.set.hashes, func(hash uint64) bool { return slices.Contains(hashes, hash) })
	clear(s.filter[:])
	for _, hash := range s.set.hashes {
		s.addToFilter(hash)
	}
	return true
}
