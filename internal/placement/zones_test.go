package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// newZonedLayout returns one server, on its own host, for each letter of zones.
func newZonedLayout(zones string) *layout {
	l := &layout{Cluster: NewCluster()}
	for index, zone := range zones {
		l.PutServer(Server{ID: uint64(index + 1), Host: fmt.Sprint(index), Zone: string(zone), IsActive: true, IsLive: true})
	}
	return l
}

func TestRootHasNoMajorityInOneOfThreeZones(t *testing.T) {
	for zones, expected := range map[string]int{"aaabc": 3, "aabbc": 5, "aaaaa": 5, "aaabb": 5, "aaabcd": 5} {
		require.Equal(t, expected, newZonedLayout(zones).GetReplicationFactor(true), zones)
	}
	move, isBetter := newZonedLayout("aaabcc").ImproveDiversity([]uint64{1, 2, 3, 4, 5})
	require.True(t, isBetter)
	require.LessOrEqual(t, move.From, uint64(3))
	require.EqualValues(t, 6, move.To)
}
