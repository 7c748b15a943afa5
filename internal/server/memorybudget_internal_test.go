package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
)

// The figures, in MiB, are those of a server in a repair, which has room for one arriving replica at a time.
func TestWaitingSnapshotPurgesNothingDuringAnInstallation(t *testing.T) {
	uses := memoryUses{limit: 384 << 20, bufferReserve: 64 << 20, total: (168 + 119) << 20, rows: namespace.MemoryUsage{Live: 64 << 20, Trash: 119 << 20}}
	expected := uses.getTrashBudget()
	uses.demands = []multiraft.SnapshotDemand{{AddedBytes: 28 << 20}}
	require.Equal(t, expected, uses.getTrashBudget())
	uses.reserved = 27 << 20
	require.Equal(t, expected, uses.getTrashBudget())
	uses.reserved, uses.demands[0].AddedBytes = 0, 55<<20
	require.Less(t, uses.getTrashBudget(), expected)
}
