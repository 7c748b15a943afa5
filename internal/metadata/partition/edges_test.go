package partition

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// edgeFixture has the directory "d", the symbolic link "l" and the file "f" in its root.
type edgeFixture struct{ *fixture }

func newEdgeFixture(t *testing.T) edgeFixture {
	f := edgeFixture{newFixture(t, 100, 0)}
	f.mutate(f.newCommand(pb.MutationKind_MUTATION_KIND_CREATE, "d", syscall.S_IFDIR|0o755).Mutation)
	f.mutate(&pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CREATE, Inode: inode.Root, Name: []byte("l"), Mode: syscall.S_IFLNK, Value: []byte("d")})
	f.createFile("f", nil)
	return f
}

func (f edgeFixture) register(holder uint64, name string, child uint64) *pb.EdgeGrant {
	return f.propose(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_REGISTER_EDGES, Registration: &pb.EdgeRegistration{
		Holder: holder, Edges: []*pb.Edge{{Parent: inode.Root, Name: []byte(name), Child: child}},
	}}).EdgeGrants[0]
}

func (f edgeFixture) release(release *pb.EdgeRelease) {
	f.propose(&pb.PartitionCommand{Kind: pb.CommandKind_COMMAND_KIND_RELEASE_EDGES, Release: release})
}

func (f edgeFixture) tryMutation(mutation *pb.Mutation, recoveryCount uint64) Outcome {
	command := &pb.PartitionCommand{Session: f.newSession(), Mutation: mutation, RecoveryCount: recoveryCount}
	return f.propose(command)
}

func newRootMutation(kind pb.MutationKind, name, newName string) *pb.Mutation {
	return &pb.Mutation{Kind: kind, Inode: inode.Root, Name: []byte(name), NewParent: inode.Root, NewName: []byte(newName)}
}

func newRootChange(field pb.AttributeField) *pb.Mutation {
	return &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, Inode: inode.Root, Change: &pb.AttributeChange{Fields: uint32(field), Mode: 0o700, Uid: 5, Gid: 5}}
}

func TestRecordedEdgeChangesOnlyAfterItsRelease(t *testing.T) {
	for name, test := range map[string]struct {
		mutation    *pb.Mutation
		changesEdge bool
	}{
		"rmdir":            {newRootMutation(pb.MutationKind_MUTATION_KIND_RMDIR, "d", ""), true},
		"rename":           {newRootMutation(pb.MutationKind_MUTATION_KIND_RENAME, "d", "e"), true},
		"unlink of a link": {newRootMutation(pb.MutationKind_MUTATION_KIND_UNLINK, "l", ""), true},
		"replace a link":   {newRootMutation(pb.MutationKind_MUTATION_KIND_RENAME, "f", "l"), true},
		"chmod":            {newRootChange(pb.AttributeField_ATTRIBUTE_FIELD_MODE), true},
		"chown":            {newRootChange(pb.AttributeField_ATTRIBUTE_FIELD_UID), true},
		"chgrp":            {newRootChange(pb.AttributeField_ATTRIBUTE_FIELD_GID), true},
		"touch":            {newRootChange(pb.AttributeField_ATTRIBUTE_FIELD_MODIFY_TIME), false},
		"rename of a file": {newRootMutation(pb.MutationKind_MUTATION_KIND_RENAME, "f", "dd"), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEdgeFixture(t)
			require.Equal(t, pb.EdgeVerdict_EDGE_VERDICT_GRANTED, f.register(8, "d", f.lookup("d")).Verdict)
			require.Equal(t, pb.EdgeVerdict_EDGE_VERDICT_GRANTED, f.register(9, "l", f.lookup("l")).Verdict)
			outcome := f.tryMutation(test.mutation, 0)
			if test.changesEdge {
				require.Equal(t, NeedsRelease, outcome.Disposition)
				f.release(&pb.EdgeRelease{Records: slices.Collect(f.partition.EdgeRecords(outcome.LeaseKeys[0]))})
				require.Equal(t, NeedsRelease, f.tryMutation(test.mutation, 1).Disposition, "a recovery may have lost records")
				f.release(&pb.EdgeRelease{FlushedRecoveryCount: 1})
				outcome = f.tryMutation(test.mutation, 1)
			}
			require.Equal(t, Done, outcome.Disposition)
			require.Zero(t, outcome.Result.Errno)
		})
	}
}

func TestReleaseKeepsARecordThatWasRegisteredAgain(t *testing.T) {
	f := newEdgeFixture(t)
	f.register(8, "d", f.lookup("d"))
	revoked := slices.Collect(f.partition.EdgeRecords(nil))
	f.register(8, "d", f.lookup("d"))
	f.release(&pb.EdgeRelease{Records: revoked})
	require.Equal(t, 1, f.partition.EdgeRecordCount())
}

func TestRegistrationGrantsOnlyCurrentEdges(t *testing.T) {
	f := newEdgeFixture(t)
	directory := f.lookup("d")
	require.Equal(t, pb.EdgeVerdict_EDGE_VERDICT_MISMATCH, f.register(8, "d", directory+1).Verdict)
	require.Equal(t, pb.EdgeVerdict_EDGE_VERDICT_MISMATCH, f.register(8, "f", f.lookup("f")).Verdict)
	require.Equal(t, pb.EdgeVerdict_EDGE_VERDICT_MISMATCH, f.register(8, string(make([]byte, 1000)), directory).Verdict)

	newRemoval := func() *pb.PartitionCommand {
		command := newPrepare()
		command.Prepare.Steps = []*pb.Step{{Kind: pb.StepKind_STEP_KIND_SET_DENTRY, Inode: inode.Root, Name: []byte("l")}}
		return command
	}
	link := f.lookup("l")
	require.Equal(t, Done, f.propose(newRemoval()).Disposition)
	require.Equal(t, pb.EdgeVerdict_EDGE_VERDICT_LOCKED, f.register(8, "l", link).Verdict)
	f.propose(&pb.PartitionCommand{Resolve: &pb.Resolve{Id: newPrepare().Prepare.Id}})
	require.Zero(t, f.partition.EdgeRecordCount())

	grant := f.register(8, "l", link)
	require.EqualValues(t, []uint32{syscall.S_IFDIR | 0o755, uint32(inode.TypeSymlink)}, []uint32{grant.ParentMode, grant.ChildType})
	require.Equal(t, NeedsRelease, f.propose(newRemoval()).Disposition)

	require.True(t, f.propose(&pb.PartitionCommand{Freeze: &pb.Freeze{CutId: 1}}).IsFreezeStart)
	require.Equal(t, pb.EdgeVerdict_EDGE_VERDICT_GRANTED, f.register(8, "d", directory).Verdict)
	f.release(&pb.EdgeRelease{Records: slices.Collect(f.partition.EdgeRecords(nil))})
	require.Zero(t, f.partition.EdgeRecordCount())

	f.propose(&pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 2, Start: inode.Root, UncheckedRecoveryVersion: 2}})
	require.Equal(t, pb.EdgeVerdict_EDGE_VERDICT_UNAVAILABLE, f.register(8, "d", directory).Verdict)
}

func TestMutationAppliesOnlyInItsCheckedTerm(t *testing.T) {
	f := newFixture(t, 100, 0)
	command := f.newCreate("file")
	command.CheckedTerm = f.entry.Term - 1
	require.Equal(t, Outdated, f.propose(command).Disposition)
	command.CheckedTerm = f.entry.Term
	created := f.propose(command).Result.Inode
	require.NotZero(t, created)
	f.entry.Term++
	require.Equal(t, created, f.propose(command).Result.Inode, "a stored result is valid in every term")
}
