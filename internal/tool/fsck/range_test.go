package fsck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
)

func TestPartitionMayAwaitItsRangeButNotHaveAnother(t *testing.T) {
	countProblems := func(assignment *pb.PartitionAssignment) int {
		report, tables := &Report{}, partition.New().Settle(nil)
		defer tables.Free()
		content := &cut.Content{Tables: tables, Assignment: assignment}
		newNamespaceChecker(&findings{report: report}).checkPartition(&pb.RouteEntry{PartitionId: 2, Start: 100}, content)
		return report.ProblemCount
	}
	require.Zero(t, countProblems(nil))
	require.Equal(t, 1, countProblems(&pb.PartitionAssignment{Start: 50, AllocationLimit: 150}))
}
