package edge

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestDecodeRefusesMalformedEdges(t *testing.T) {
	encoded := Append(nil, 1<<40, strings.Repeat("n", 255), 7)
	for size := 1; size < len(encoded); size++ {
		_, err := Decode(nil, encoded[:size])
		require.Error(t, err, size)
	}
	edges, err := Decode(nil, []byte(strings.Repeat(string(encoded), MaxCount)))
	require.NoError(t, err)
	require.Equal(t, Edge{Parent: 1 << 40, Child: 7, Name: []byte(strings.Repeat("n", 255))}, edges[MaxCount-1])
	_, err = Decode(nil, []byte(strings.Repeat(string(encoded), MaxCount+1)))
	require.ErrorContains(t, err, "more than 64 edges")
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(Append(nil, 1, "a", 2), 2, "b", 1<<50))
	f.Add([]byte(strings.Repeat("\xff", 12)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		edges, _ := Decode(nil, encoded)
		var repeated []byte
		for _, decoded := range edges {
			repeated = Append(repeated, decoded.Parent, string(decoded.Name), decoded.Child)
		}
		again, err := Decode(nil, repeated)
		require.NoError(t, err)
		require.Equal(t, edges, again)
	})
}

var granted = &pb.EdgeGrant{Verdict: pb.EdgeVerdict_EDGE_VERDICT_GRANTED}

func TestGrantFillsOnlyThePendingCopyThatRequestedIt(t *testing.T) {
	var table Table
	assumed := Edge{Parent: 1, Child: 2, Name: []byte("a")}
	revoked := table.AddPending(assumed, 9, nil)
	table.Drop(revoked.Key)
	table.Complete(revoked, granted)
	require.Nil(t, table.Find(1, assumed.Name))

	later := table.AddPending(assumed, 9, nil)
	for _, grant := range []*pb.EdgeGrant{granted, nil} {
		table.Complete(revoked, grant)
		require.Same(t, later, table.Find(1, assumed.Name))
		require.False(t, later.IsGranted())
	}
	table.Complete(later, nil)
	require.Nil(t, table.Find(1, assumed.Name))
}

func TestTableDropsUnusedAndFlushedCopiesAndIsBounded(t *testing.T) {
	var table Table
	used, other := table.AddPending(Edge{Parent: 1, Name: []byte("a")}, 8, nil), table.AddPending(Edge{Parent: 2, Name: []byte("a")}, 9, nil)
	require.True(t, table.DropUnused(used.Key, 0))
	used.MarkUsed()
	require.True(t, table.DropUnused(used.Key, MinIdleDuration))
	require.True(t, table.DropUnused(used.Key, 2*MinIdleDuration-1))
	require.False(t, table.DropUnused(used.Key, 2*MinIdleDuration))
	table.DropGrantor(8)
	require.Equal(t, map[Key]*Copy{other.Key: other}, table.copies)
	table.DropGrantor(9)
	require.Empty(t, table.copies)

	for index := range maxCopyCount + 10 {
		table.AddPending(Edge{Parent: 1, Name: fmt.Append(nil, index)}, 9, nil)
	}
	require.Len(t, table.copies, maxCopyCount)
}

func TestPathCacheReturnsOnlyTheSamePathOfTheSamePartition(t *testing.T) {
	cache := NewPathCache(64)
	encode := func(index uint64) []byte { return Append(nil, 1, "name", index+1) }
	for index := range uint64(1000) {
		cache.Add(index%2, encode(index/2), PathVersion{CopyEpoch: index}, 1, nil)
		require.Equal(t, index, cache.Find(index%2, encode(index/2)).Version.CopyEpoch)
	}
	foundCount := 0
	for index := range uint64(1000) {
		if found := cache.Find(index%2, encode(index/2)); found != nil {
			foundCount++
			require.Equal(t, index, found.Version.CopyEpoch)
		}
	}
	require.Equal(t, 64, foundCount)
}
