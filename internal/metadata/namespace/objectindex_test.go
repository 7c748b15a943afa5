package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestObjectIndexStartsAtVersion4AndStaysOutOfRecords(t *testing.T) {
	const number, extentCount = 2, 2 * maxScannedExtents
	tables := newTablesWithExtents(t)
	appendObject := func(objectID uint64) {
		extent := &pb.Extent{Offset: objectID, Length: 1, ObjectId: objectID, ObjectLength: 1}
		tables.changeExtents(&pb.Step{Inode: number, ExtentChange: &pb.ExtentChange{Extents: []*pb.Extent{extent}}})
	}
	isReused := func(objectID uint64) bool {
		return tables.reusesObject(number, &fileContents{contentsHeader: contentsHeader{extentCount: 1}}, &pb.ExtentChange{Extents: []*pb.Extent{{ObjectId: objectID}}})
	}
	tables.version = pb.CommandVersion_COMMAND_VERSION_3
	for index := range uint64(extentCount) {
		appendObject(1 + index)
	}
	require.Zero(t, tables.trees[tableExtentCounts].Len())
	tables.version = pb.CommandVersion_COMMAND_VERSION_4
	require.True(t, isReused(extentCount))
	appendObject(extentCount + 1)
	require.True(t, tables.hasObjectIndex(number))
	require.Equal(t, []bool{true, true, false}, []bool{isReused(1), isReused(extentCount + 1), isReused(extentCount + 2)})
	for current := range tables.iterateRecords {
		require.NotEqual(t, recordExtentCount, current.kind)
	}
	tables.deleteExtents(number)
	require.Zero(t, tables.trees[tableExtentCounts].Len())
}
