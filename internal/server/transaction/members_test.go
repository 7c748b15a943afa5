package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// After a conflict, the first member claims the keys of its plan, while the others are planned again and reuse their steps.
func TestPlanOfTheFirstMemberGetsNoStepOfAnother(t *testing.T) {
	firstStep, secondStep := &pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: 1}, &pb.Step{Kind: pb.StepKind_STEP_KIND_RELINK_INODE, Inode: 2}
	first, second := new(plan), new(plan)
	first.addRemoteStep(7, firstStep)
	second.addRemoteStep(7, secondStep)
	txn := &transaction{members: []*plan{first}, shares: first.shares}
	txn.appendMember(second)
	require.Equal(t, []*pb.Step{firstStep, secondStep}, txn.findShare(7).steps)
	require.Equal(t, []*pb.Step{firstStep}, first.shares[0].steps)
}
