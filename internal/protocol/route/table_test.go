package route

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// appendRanges returns the next version of table, with count more ranges of 100 numbers.
func appendRanges(t require.TestingT, table *Table, count int, address string) *Table {
	version, entries := table.Version()+1, table.Entries()
	delta := &pb.RouteDelta{FileSystemId: 1, SinceVersion: version - 1, Version: version}
	for index := max(0, len(entries)-1); index < len(entries)+count; index++ {
		start := uint64(1 + 100*index)
		// Ids decrease, so that the order by id differs from the order by range.
		delta.Entries = append(delta.Entries, &pb.RouteEntry{PartitionId: 1<<40 - start, Start: start, End: start + 100,
			Version: version, Replicas: []*pb.GroupMember{{Address: address}}})
	}
	delta.Entries[len(delta.Entries)-1].End = 0
	next, err := table.Apply(delta)
	require.NoError(t, err)
	return next
}

func changeReplicas(t require.TestingT, table *Table, index int) *Table {
	entry := table.Entries()[index].CloneVT()
	entry.Version, entry.Replicas = table.Version()+1, nil
	next, err := table.Apply(&pb.RouteDelta{FileSystemId: 1, SinceVersion: table.Version(), Version: entry.Version, Entries: []*pb.RouteEntry{entry}})
	require.NoError(t, err)
	return next
}

func TestEveryOlderVersionCatchesUpWithOneDelta(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := []*Table{nil, appendRanges(t, nil, 1, "a")}
		latest := history[1]
		for range rapid.IntRange(0, 20).Draw(t, "changeCount") {
			if rapid.Bool().Draw(t, "grows") {
				latest = appendRanges(t, latest, rapid.IntRange(1, 3).Draw(t, "count"), "a")
			} else {
				latest = changeReplicas(t, latest, rapid.IntRange(0, len(latest.Entries())-1).Draw(t, "index"))
			}
			history = append(history, latest)
		}
		for _, older := range history {
			updated, err := older.Apply(latest.GetDelta(older.Version()))
			require.NoError(t, err)
			require.Equal(t, latest.Entries(), updated.Entries())
			unchanged, err := latest.Apply(older.GetDelta(0))
			require.NoError(t, err)
			require.Same(t, latest, unchanged)
		}
		for _, entry := range latest.Entries() {
			require.Same(t, entry, latest.Lookup(entry.Start))
			require.Same(t, entry, latest.Lookup(entry.End-1))
			require.Same(t, entry, latest.GetPartition(entry.PartitionId))
		}
		require.Nil(t, latest.Lookup(0))
		require.Nil(t, latest.GetPartition(7))
	})
}

func TestApplyRejectsInvalidDeltas(t *testing.T) {
	table := appendRanges(t, nil, 2, "a")
	valid := appendRanges(t, table, 2, "a").GetDelta(table.Version())
	for name, damage := range map[string]func(*pb.RouteDelta){
		"two tails":           func(d *pb.RouteDelta) { d.Entries = d.Entries[1:] },
		"no tail":             func(d *pb.RouteDelta) { d.Entries = d.Entries[:2] },
		"gap":                 func(d *pb.RouteDelta) { d.Entries[2].Start++ },
		"overlap":             func(d *pb.RouteDelta) { d.Entries[2].Start-- },
		"repeated id":         func(d *pb.RouteDelta) { d.Entries[2].PartitionId = d.Entries[1].PartitionId },
		"moved start":         func(d *pb.RouteDelta) { d.Entries[0].Start++ },
		"missed version":      func(d *pb.RouteDelta) { d.SinceVersion, d.Version = 2, 3 },
		"another file system": func(d *pb.RouteDelta) { d.FileSystemId++ },
		"one page":            func(d *pb.RouteDelta) { d.NextStart = 1000 },
	} {
		delta := valid.CloneVT()
		damage(delta)
		result, err := table.Apply(delta)
		require.ErrorIs(t, err, ErrInvalidDelta, name)
		require.Same(t, table, result, name)
	}
}

func TestFetchAssemblesPagesOfAChangingRoute(t *testing.T) {
	table, pageCount := appendRanges(t, nil, 8000, strings.Repeat("a", 1000)), 0
	delta, err := Fetch(1, 0, func(request *pb.RouteRequest) (*pb.RouteDelta, error) {
		if pageCount++; pageCount < 5 {
			table = appendRanges(t, changeReplicas(t, table, pageCount), 1, "b")
		}
		page := table.GetPage(request)
		require.Less(t, page.SizeVT(), MaxPageSize*11/10)
		return page, nil
	})
	require.NoError(t, err)
	require.Greater(t, pageCount, 4)
	fetched, err := (*Table)(nil).Apply(delta)
	require.NoError(t, err)
	require.Equal(t, table.Version(), fetched.Version())
	require.True(t, slices.Equal(table.Entries(), fetched.Entries()))
}

func FuzzApply(f *testing.F) {
	table := appendRanges(f, nil, 3, "a")
	seed, err := appendRanges(f, table, 2, "a").GetDelta(1).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var delta pb.RouteDelta
		if delta.UnmarshalVT(encoded) != nil {
			return
		}
		result, _ := table.Apply(&delta)
		require.NoError(t, result.checkRanges())
		require.Equal(t, table.Lookup(150).PartitionId, result.Lookup(150).PartitionId)
	})
}

func TestRouteOfARebuildReplacesUncommittedRanges(t *testing.T) {
	stale := appendRanges(t, nil, 3, "server")
	newDelta := func(version uint64) *pb.RouteDelta {
		delta := stale.GetDelta(stale.Version())
		delta.Version, delta.Entries = version, []*pb.RouteEntry{{PartitionId: stale.Lookup(1).PartitionId, Start: 1, Version: version}}
		return delta
	}
	_, err := stale.Apply(newDelta(stale.Version() + 1))
	require.ErrorIs(t, err, ErrInvalidDelta)
	rebuilt, err := stale.Apply(newDelta(RebuildMargin + 1))
	require.NoError(t, err)
	require.Len(t, rebuilt.Entries(), 1)
}
