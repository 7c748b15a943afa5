package partition

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestGrantCoversInodesAndIntents(t *testing.T) {
	f := newFixture(t, 100, 0)
	assign := func(version, grant uint64) {
		f.apply(&pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: version, Start: inode.Root, AllocationLimit: 100, InodeQuota: 50, InodeGrant: &grant}})
	}
	prepare := func(counter uint64, inodeCount int) Outcome {
		command := &pb.PartitionCommand{Prepare: &pb.Prepare{Id: &pb.TransactionID{Coordinator: 9, Term: 1, Counter: counter}}}
		for range inodeCount {
			attributes := inode.Attributes{Mode: syscall.S_IFDIR, LinkCount: 2}
			command.Prepare.Steps = append(command.Prepare.Steps, &pb.Step{Kind: pb.StepKind_STEP_KIND_CREATE_INODE, Attributes: attributes.Append(nil)})
		}
		return f.apply(command)
	}
	assign(2, 0)
	refused := f.newCreate("a")
	require.Equal(t, NeedsGrant, f.apply(refused).Disposition)

	assign(3, 3)
	require.Equal(t, Outdated, prepare(1, 3).Disposition)
	require.Equal(t, Done, prepare(1, 2).Disposition)
	require.EqualValues(t, 2, f.partition.GetReport().PreparedInodeCount)
	require.Equal(t, NotOpen, prepare(2, 1).Disposition)
	require.Equal(t, NeedsGrant, f.apply(refused).Disposition)

	f.apply(newResolve(0))
	require.NotZero(t, f.apply(refused).Result.Inode, "the refusal is no stored result")
}
