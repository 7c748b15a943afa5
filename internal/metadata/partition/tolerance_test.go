package partition

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

func TestToleranceAdmitsAFormerStateOnlyWithinItsBounds(t *testing.T) {
	for name, test := range map[string]struct {
		version          schema.Version
		truncationOffset uint32
		timeOffset       int64
		expected         syscall.Errno
	}{
		"at the change time": {version: schema.Version4},
		"before it":          {version: schema.Version4, timeOffset: -1, expected: syscall.EUCLEAN},
		"other truncation":   {version: schema.Version4, truncationOffset: 1, expected: syscall.EUCLEAN},
		"cluster version 3":  {version: schema.Version3, expected: syscall.EUCLEAN},
	} {
		for _, mutation := range []*pb.Mutation{
			{Kind: pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, Change: &pb.AttributeChange{Fields: fieldSize | fieldExtents, ExpectedChangeTime: math.MaxInt64}},
			{Kind: pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS, Change: &pb.AttributeChange{}, ExtentChange: &pb.ExtentChange{Kind: extentWrite, ExpectedVersion: new(uint64(1))}},
		} {
			f := newFixture(t, 100, 0)
			propose := func(mutation *pb.Mutation) Outcome {
				command := &pb.PartitionCommand{Session: f.newSession(), Mutation: mutation}
				SetVersion(command, test.version)
				return f.apply(command)
			}
			mutation.Inode = propose(&pb.Mutation{
				Kind: pb.MutationKind_MUTATION_KIND_CREATE, Inode: inode.Root, Name: []byte("file"), Mode: syscall.S_IFREG | 0o644, Change: &pb.AttributeChange{Fields: fieldExtents},
			}).Result.Inode
			current := f.readExtents(mutation.Inode)
			var attributes inode.Attributes
			require.NoError(t, attributes.Decode(current.Attributes))
			mutation.Change.Tolerance = &pb.ContentsTolerance{
				TruncationId: current.Contents.TruncationId + test.truncationOffset, MaxChangeTime: attributes.ChangeTime + test.timeOffset,
			}
			require.Equal(t, test.expected, propose(mutation).Result.Errno, "%s: %v", name, mutation.Kind)
		}
	}
}

func TestChangeThatReusesAnObjectIsRefused(t *testing.T) {
	f := newFixture(t, 100, 0)
	number := f.createFile("file", nil)
	require.Zero(t, f.writeObject(number, 0, 10, 1))
	require.Equal(t, syscall.EINVAL, f.writeObject(number, 10, 10, 1))
	for index := range uint64(300) {
		require.Zero(t, f.writeObject(number, 10+index, 1, 2+index))
	}
	part := &pb.Extent{Offset: 1000, Length: 5, ObjectId: 1, ObjectLength: 10}
	require.Equal(t, syscall.EINVAL, f.changeExtents(number, &pb.ExtentChange{Kind: extentWrite, Extents: []*pb.Extent{part}}).Result.Errno)
	require.NoError(t, f.partition.tables.VerifyExtents(number))
}
