package btree

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEstimateShareWeighsKeysByTheirBytes(t *testing.T) {
	// The counts give the root a small last subtree, and a single leaf.
	for _, count := range []uint64{100, 3000, 31_000, 100_000} {
		tree := New()
		isLarge := func(key []byte) bool { return binary.BigEndian.Uint64(key) >= count*9/10 }
		var largeBytes, totalBytes float64
		for number := range count {
			key, size := binary.BigEndian.AppendUint64(nil, number), 20
			if isLarge(key) {
				size = 200
				largeBytes += float64(size)
			}
			totalBytes += float64(size)
			tree.Put(key, make([]byte, size))
		}
		require.InDelta(t, largeBytes/totalBytes, tree.EstimateShare(128, isLarge), 0.1, "%d keys", count)
		tree.Free()
	}
}

// The test is not parallel, since UsedBytes covers the process.
func TestPrivateBytesAreWhatAForkAdds(t *testing.T) {
	tree := New()
	defer tree.Free()
	for number := range uint64(50_000) {
		tree.Put(binary.BigEndian.AppendUint64(nil, 2*number), make([]byte, 20))
	}
	snapshot := tree.Snapshot()
	defer snapshot.Release()
	fork, initialBytes := snapshot.Fork(), UsedBytes()
	defer fork.Free()
	for number := range uint64(60_000) {
		if key := binary.BigEndian.AppendUint64(nil, number); number < 30_000 {
			fork.Put(key, make([]byte, 30))
		} else {
			fork.Delete(key)
		}
		require.Equal(t, UsedBytes()-initialBytes, fork.GetPrivateBytes())
	}
}
