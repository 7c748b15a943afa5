package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadSharesLevelTheLoads(t *testing.T) {
	for name, test := range map[string]struct {
		followerLoads map[uint64]float64
		expected      map[uint64]float32
	}{
		"idle followers": {map[uint64]float64{2: 0, 3: 0}, map[uint64]float32{2: 1.0 / 3, 3: 1.0 / 3}},
		"similar loads":  {map[uint64]float64{2: 7000, 3: 8000}, map[uint64]float32{}},
		"one busy":       {map[uint64]float64{2: 0, 3: 9000}, map[uint64]float32{2: 0.5}},
		"no follower":    {nil, map[uint64]float32{}},
	} {
		fractions := map[uint64]float32{}
		for _, share := range computeReadShares(9000, test.followerLoads) {
			fractions[share.ReplicaId] = share.Fraction
		}
		require.Equal(t, test.expected, fractions, name)
	}
}
