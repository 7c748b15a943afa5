package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestExtendedFreezeEndsAfterItsDuration(t *testing.T) {
	const duration = 3 * time.Second
	f := newFixture(t, 100, 0)
	for _, hasTimedOut := range []bool{false, true} {
		index := f.apply(&pb.PartitionCommand{Freeze: &pb.Freeze{CutId: 1, DurationNanoseconds: int64(duration)}}).IntentIndex
		f.entry.Time += int64(duration - time.Millisecond)
		require.Equal(t, Locked, f.apply(f.newCreate("a")).Disposition)
		require.Equal(t, Outdated, f.apply(&pb.PartitionCommand{Freeze: &pb.Freeze{CutId: 2, Index: index}}).Disposition)
		if hasTimedOut {
			f.entry.Time += int64(2 * time.Millisecond)
		}
		require.Equal(t, hasTimedOut, f.apply(&pb.PartitionCommand{Freeze: &pb.Freeze{CutId: 1, Index: index}}).Disposition == Outdated)
	}
}
