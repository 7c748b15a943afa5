package partition

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func TestLateResolveKeepsDirectoryTimes(t *testing.T) {
	// Without keeps_later_times, the log must replay as in release d5f92b9.
	for keepsLaterTimes, expected := range map[bool]time.Duration{false: 2 * time.Second, true: 7*time.Second + 1} {
		state := New()
		defer state.Free()
		applyCommand := func(now time.Duration, command *pb.PartitionCommand) Outcome {
			entry := Entry{Index: state.AppliedIndex() + 1, Term: 1, Time: int64(now)}
			encoded, err := command.MarshalVT()
			require.NoError(t, err)
			state.BeginEntry(entry)
			outcome, err := new(Applier).Apply(state, entry, encoded)
			require.NoError(t, err)
			require.Equal(t, Done, outcome.Disposition)
			require.Zero(t, outcome.Result.Errno)
			return outcome
		}
		applyCommand(time.Second, &pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 1, Start: 1, AllocationLimit: 100}})
		id := &pb.TransactionID{Coordinator: 2, Term: 1, Counter: 1}
		prepared := applyCommand(2*time.Second, &pb.PartitionCommand{Prepare: &pb.Prepare{
			Id: id, Time: int64(2 * time.Second), Steps: []*pb.Step{{Kind: pb.StepKind_STEP_KIND_TOUCH_DIRECTORY, Inode: 1}},
		}})
		applyCommand(7*time.Second, &pb.PartitionCommand{
			Session:  &pb.Session{ClientId: 1, Sequence: 1},
			Mutation: &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CREATE, Inode: 1, Name: []byte("file"), Mode: syscall.S_IFREG},
		})
		snapshot, loaded := state.Snapshot(), New()
		defer snapshot.Release()
		defer loaded.Free()
		for chunk := range snapshot.Export(&pb.ExportRequest{Committed: []*pb.Resolve{{Id: id, CommittedIntentIndex: prepared.IntentIndex}}}, nil) {
			_, err := loaded.tables.PutRecords(chunk.Records, 1, 100)
			require.NoError(t, err)
		}
		exported, _ := loaded.tables.GetInode(1)
		require.EqualValues(t, 7*time.Second+1, exported.ModifyTime, "in a dump")
		applyCommand(8*time.Second, &pb.PartitionCommand{
			Resolve: &pb.Resolve{Id: id, CommittedIntentIndex: prepared.IntentIndex}, KeepsLaterTimes: keepsLaterTimes,
		})
		directory, _ := state.tables.GetInode(1)
		require.EqualValues(t, expected, directory.ModifyTime)
		require.EqualValues(t, expected, directory.ChangeTime)
	}
}
