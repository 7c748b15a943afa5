package partition

import (
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

func TestToleranceAdmitsAFormerVersionOnlyWithoutAConflict(t *testing.T) {
	stored, written := inode.Extent{Length: 10, ObjectID: 1, ObjectLength: 10}, inode.Extent{Offset: 5, Length: 10, ObjectID: 2, ObjectLength: 10}
	for name, test := range map[string]struct {
		version          schema.Version
		turnMilliseconds uint32
		modify           func(*pb.ContentsTolerance)
		// expected has the results of a write, an append and a truncation.
		expected [3]syscall.Errno
	}{
		"no conflict":       {version: schema.Version4},
		"cluster version 3": {version: schema.Version3, expected: [3]syscall.Errno{syscall.EUCLEAN, syscall.EUCLEAN, syscall.EUCLEAN}},
		"turn":              {version: schema.Version4, turnMilliseconds: 1, expected: [3]syscall.Errno{syscall.EUCLEAN, syscall.EUCLEAN, 0}},
		"other truncation":  {schema.Version4, 0, func(c *pb.ContentsTolerance) { c.TruncationId++ }, [3]syscall.Errno{syscall.EUCLEAN, syscall.EUCLEAN, 0}},
		"other extents":     {schema.Version4, 0, func(c *pb.ContentsTolerance) { c.ExtentsDigest++ }, [3]syscall.Errno{syscall.EUCLEAN, 0, 0}},
		"other version":     {schema.Version4, 0, func(c *pb.ContentsTolerance) { c.Version++ }, [3]syscall.Errno{0, 0, syscall.EUCLEAN}},
	} {
		newWrite := func(kind pb.ExtentChangeKind, extent inode.Extent, version *uint64) *pb.Mutation {
			return &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS, Change: &pb.AttributeChange{}, ExtentChange: &pb.ExtentChange{
				Kind: kind, Extents: []*pb.Extent{extent.Encode()}, ExpectedVersion: version,
			}}
		}
		for index, mutation := range []*pb.Mutation{
			newWrite(extentWrite, written, new(uint64(1))), newWrite(extentAppend, inode.Extent{Length: 1, ObjectID: 2, ObjectLength: 1}, new(uint64(1))),
			{Kind: pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, Change: &pb.AttributeChange{Fields: fieldSize | fieldExtents, ExpectedChangeTime: math.MaxInt64}},
		} {
			f := newFixture(t, 100, 0)
			propose := func(mutation *pb.Mutation) Outcome {
				command := &pb.PartitionCommand{Session: f.newSession(), Mutation: mutation}
				SetVersion(command, test.version)
				return f.apply(command)
			}
			mutation.Inode = propose(&pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CREATE, Inode: inode.Root, Name: []byte("file"), Mode: syscall.S_IFREG | 0o644}).Result.Inode
			first := newWrite(extentWrite, stored, nil)
			first.Inode, first.Change.TurnMilliseconds = mutation.Inode, test.turnMilliseconds
			require.Zero(t, propose(first).Result.Errno)
			current := f.readExtents(mutation.Inode).Contents
			mutation.Change.Tolerance = &pb.ContentsTolerance{TruncationId: current.TruncationId, ExtentsDigest: stored.Intersect(5, 15).Hash(), Version: current.Version}
			if test.modify != nil {
				test.modify(mutation.Change.Tolerance)
			}
			require.Equal(t, test.expected[index], propose(mutation).Result.Errno, "%s: mutation %d", name, index)
		}
	}
}

func TestTurnRefusesUnconditionalWritesUntilItEnds(t *testing.T) {
	f := newFixture(t, 100, 0)
	number := f.createFile("file", nil)
	propose := func(elapsed time.Duration, change *pb.AttributeChange, extents ...*pb.Extent) syscall.Errno {
		f.entry.Time += int64(elapsed)
		return f.propose(&pb.PartitionCommand{Session: f.newSession(), Mutation: &pb.Mutation{
			Kind: pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS, Inode: number, Change: change, ExtentChange: &pb.ExtentChange{Kind: extentWrite, Extents: extents},
		}}).Result.Errno
	}
	written := &pb.Extent{Length: 1, ObjectId: 1, ObjectLength: 1}
	require.Zero(t, propose(time.Minute, &pb.AttributeChange{Fields: fieldGrowOnly, TurnMilliseconds: 1000}))
	require.Equal(t, syscall.EKEYEXPIRED, propose(time.Second, nil, written))
	require.Zero(t, propose(time.Second, nil, written))

	require.Zero(t, propose(time.Minute, &pb.AttributeChange{Fields: fieldGrowOnly, TurnMilliseconds: 1000}))
	written.ObjectId++
	for range 6 {
		f.entry.Time += int64(time.Second / 2)
		require.Zero(t, f.setAttributes(number, &pb.AttributeChange{Fields: uint32(pb.AttributeField_ATTRIBUTE_FIELD_MODE), Mode: 0o600}))
	}
	require.Zero(t, propose(0, nil, written), "changes of attributes renew no turn")
}

func TestChangeThatReusesAnObjectIsRefused(t *testing.T) {
	f := newFixture(t, 100, 0)
	number := f.createFile("file", nil)
	require.Zero(t, f.writeObject(number, 0, 10, 1))
	require.Equal(t, syscall.EINVAL, f.writeObject(number, 10, 10, 1))
	require.NoError(t, f.partition.tables.VerifyExtents(number))
}

func TestChangeThatReusesAnObjectOfALargeFileIsRefused(t *testing.T) {
	const extentCount = 300
	f := newFixture(t, 100, 0)
	number := f.createFile("file", nil)
	for range 2 {
		for index := range uint64(extentCount) {
			require.Zero(t, f.writeObject(number, 2*index, 2, 1+index))
		}
		require.Zero(t, f.writeObject(number, 2*extentCount-1, 1, 1+extentCount), "it trims an extent")
		for index := range uint64(extentCount + 1) {
			require.Equal(t, syscall.EINVAL, f.writeObject(number, 1000, 1, 1+index), "object %d", 1+index)
		}
		require.NoError(t, f.partition.tables.VerifyExtents(number))
		require.Zero(t, f.setAttributes(number, &pb.AttributeChange{Fields: uint32(pb.AttributeField_ATTRIBUTE_FIELD_SIZE)}))
	}
}
