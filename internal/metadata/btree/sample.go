package btree

// EstimateShare returns the approximate fraction of the tree's bytes whose keys isSelected accepts, from sampleCount evenly
// spaced keys. Concurrent readers may call it.
func (t *Tree) EstimateShare(sampleCount int, isSelected func(key []byte) bool) float64 {
	var selectedWeight, totalWeight float64
	for sample := 0; sample < sampleCount && t.root != nil; sample++ {
		// The weight is the inverse of the probability of the path, since the last subtree of a level can be small.
		position, weight := (float64(sample)+0.5)/float64(sampleCount), 1.0
		for p := t.root; p.blockCount() > 0; {
			count := float64(p.blockCount())
			index := int(position * count)
			position, weight = position*count-float64(index), weight*count
			if p.level > 0 {
				p = p.child(index)
				continue
			}
			weight *= float64(p.blockLength(index))
			if totalWeight += weight; isSelected(p.firstKey(index)) {
				selectedWeight += weight
			}
			break
		}
	}
	return selectedWeight / max(totalWeight, 1)
}
