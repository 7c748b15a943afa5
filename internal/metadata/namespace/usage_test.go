package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestLateUsageReportIsIgnored(t *testing.T) {
	tables := NewTables()
	defer tables.Free()
	tables.EnableExtents()
	tables.CreateRoot(0, 0, 1)
	applyReport := func(sender, sequence, bytes uint64) {
		tables.ApplyUsageRequest(Range{inode.Root, 100}, &pb.UsageRequest{
			Sender: sender, Sequence: sequence, Reports: []*pb.UsageReport{{Directory: inode.Root, Source: sender + 1, Bytes: bytes}},
		})
	}
	applyReport(100, 7, 0) // The subdirectory has moved away.
	applyReport(100, 6, 1000)
	applyReport(200, 1, 5)
	require.Equal(t, Usage{Bytes: 5}, tables.GetUsage(inode.Root))
}
