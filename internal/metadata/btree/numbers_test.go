package btree

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetNumbersMatchesGet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, base := range []uint64{0, 1<<32 - 1000, math.MaxUint64 - 50_000} {
		for _, span := range []uint64{1, 30, 3000, 400_000} {
			tree := New()
			drawNumber := func() uint64 { return base + random.Uint64N(span) }
			for _, deletesPerPut := range []uint64{0, 3} {
				for range span / 2 {
					tree.Put(binary.BigEndian.AppendUint64(nil, drawNumber()), binary.AppendUvarint(make([]byte, random.IntN(140)), random.Uint64()))
				}
				for range span / 2 * deletesPerPut {
					tree.Delete(binary.BigEndian.AppendUint64(nil, drawNumber()))
				}
				for round := range 40 {
					numbers, values, start := make([]uint64, 300), make([][]byte, 300), drawNumber()
					for index := range numbers {
						numbers[index] = start + random.Uint64N(1<<(round/2))
					}
					if round%2 == 0 {
						slices.Sort(numbers)
					}
					tree.GetNumbers(numbers, values)
					for index, number := range numbers {
						expected, _ := tree.Get(binary.BigEndian.AppendUint64(nil, number))
						require.Equal(t, expected, values[index], number)
					}
				}
			}
			tree.Free()
		}
	}
}
