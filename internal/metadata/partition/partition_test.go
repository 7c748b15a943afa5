package partition

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// fixture applies commands to a partition, and after each replaces it with its own checkpoint.
type fixture struct {
	t         testing.TB
	partition *Partition
	applier   Applier
	entry     Entry
	sequence  uint64
}

func newFixture(t testing.TB, limit, threshold uint64) *fixture {
	f := &fixture{t: t, partition: New(), entry: Entry{Term: 2, Time: 1e18}}
	t.Cleanup(func() { f.partition.Free() })
	f.apply(&pb.PartitionCommand{Assignment: &pb.PartitionAssignment{Version: 1, Start: inode.Root, AllocationLimit: limit, ThresholdInodes: threshold}})
	return f
}

// disableTrash raises the version of the assignment to 2.
func (f *fixture) disableTrash() {
	assignment := f.partition.assignment.CloneVT()
	assignment.Version, assignment.TrashRetentionSeconds = 2, new(uint64)
	f.apply(&pb.PartitionCommand{Assignment: assignment})
}

func (f *fixture) apply(command *pb.PartitionCommand) Outcome {
	encoded, err := command.MarshalVT()
	require.NoError(f.t, err)
	f.entry.Index++
	f.partition.BeginEntry(f.entry)
	outcome, err := f.applier.Apply(f.partition, f.entry, encoded)
	require.NoError(f.t, err)
	restored := f.copyPartition()
	f.partition.Free()
	f.partition = restored
	return outcome
}

func (f *fixture) copyPartition() *Partition {
	restored, err := Read(bytes.NewReader(f.writeCheckpoint()))
	require.NoError(f.t, err)
	return restored
}

func (f *fixture) writeCheckpoint() []byte {
	var checkpoint bytes.Buffer
	snapshot := f.partition.Snapshot()
	defer snapshot.Release()
	_, err := snapshot.WriteTo(&checkpoint)
	require.NoError(f.t, err)
	return checkpoint.Bytes()
}

func (f *fixture) newSession() *pb.Session {
	f.sequence++
	return &pb.Session{ClientId: 7, Sequence: f.sequence, LowestUnfinishedSequence: 1, ObservedIndex: f.entry.Index}
}

func (f *fixture) newCommand(kind pb.MutationKind, name string, mode uint32) *pb.PartitionCommand {
	return &pb.PartitionCommand{Session: f.newSession(), Mutation: &pb.Mutation{Kind: kind, Inode: inode.Root, Name: []byte(name), Mode: mode}}
}

func (f *fixture) newCreate(name string) *pb.PartitionCommand {
	return f.newCommand(pb.MutationKind_MUTATION_KIND_CREATE, name, syscall.S_IFREG|0o644)
}

func (f *fixture) newUnlink(name string) *pb.PartitionCommand {
	return f.newCommand(pb.MutationKind_MUTATION_KIND_UNLINK, name, 0)
}

func (f *fixture) read(kind pb.ReadKind, number uint64, path string) (*pb.Response, Disposition) {
	response, view := &pb.Response{}, f.partition.NewView()
	return response, view.Read(nil, &pb.Read{Kind: kind, Inode: number, Path: []byte(path)}, response)
}

func (f *fixture) lookup(name string) uint64 {
	response, disposition := f.read(pb.ReadKind_READ_KIND_LOOKUP, inode.Root, name)
	require.Equal(f.t, Done, disposition)
	return response.Inode
}

func (f *fixture) ageSessions(count int) {
	for range count {
		f.apply(&pb.PartitionCommand{AgeSessions: true})
	}
}

// newPrepare returns the share of a rename that moves remote inode 5000 to the name "moved".
func newPrepare() *pb.PartitionCommand {
	return &pb.PartitionCommand{Prepare: &pb.Prepare{Id: &pb.TransactionID{Coordinator: 9, Term: 1, Counter: 1}, Steps: []*pb.Step{
		{Kind: pb.StepKind_STEP_KIND_CHECK_DENTRY, Inode: inode.Root, Name: []byte("moved")},
		{Kind: pb.StepKind_STEP_KIND_SET_DENTRY, Inode: inode.Root, Name: []byte("moved"), Child: 5000, Type: uint32(inode.TypeFile)},
		{Kind: pb.StepKind_STEP_KIND_TOUCH_DIRECTORY, Inode: inode.Root},
	}}}
}

func newResolve(index uint64) *pb.PartitionCommand {
	return &pb.PartitionCommand{Resolve: &pb.Resolve{Id: newPrepare().Prepare.Id, CommittedIntentIndex: index}}
}

func TestOverflowFactorAppliesOnlyToInodes(t *testing.T) {
	countLocalCreates := func(assignment *pb.PartitionAssignment) (count int) {
		f := newFixture(t, 100, 0)
		assignment.Version, assignment.Start = 2, inode.Root
		f.apply(&pb.PartitionCommand{Assignment: assignment})
		for f.apply(f.newCreate(string(rune('A'+count)))).Disposition == Done {
			count++
		}
		return count
	}
	require.Equal(t, 2*16-1, countLocalCreates(&pb.PartitionAssignment{ThresholdInodes: 2, OverflowFactor: 16}))
	require.Equal(t, countLocalCreates(&pb.PartitionAssignment{ThresholdBytes: 100}),
		countLocalCreates(&pb.PartitionAssignment{ThresholdBytes: 100, OverflowFactor: 16}))
}

func TestStateFollowsTheThreshold(t *testing.T) {
	f := newFixture(t, 100, 4)
	names := "abcdefghijklmno"
	for index, name := range names {
		expected := pb.PartitionState_PARTITION_STATE_OPEN
		if index >= 3 {
			expected = pb.PartitionState_PARTITION_STATE_SEALED
		}
		require.Equal(t, expected, f.partition.GetState())
		require.Equal(t, Done, f.apply(f.newCreate(string(name))).Disposition)
	}
	require.Equal(t, pb.PartitionState_PARTITION_STATE_FULL, f.partition.GetState())
	require.Equal(t, NeedsTransaction, f.apply(f.newCreate("overflow")).Disposition)
	for _, name := range names {
		require.NotEqual(t, pb.PartitionState_PARTITION_STATE_OPEN, f.partition.GetState())
		f.apply(f.newUnlink(string(name)))
	}
	require.Equal(t, pb.PartitionState_PARTITION_STATE_OPEN, f.partition.GetState())
}

func TestRetainedInodeEndsWithItsClient(t *testing.T) {
	f := newFixture(t, 100, 0)
	create := f.newCreate("a")
	create.Mutation.Change = &pb.AttributeChange{Fields: uint32(pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT), Layout: bytes.Repeat([]byte("x"), 2000)}
	unlink := f.newUnlink("a")
	unlink.Mutation.RetainInode = f.apply(create).Result.Inode
	f.apply(unlink)
	f.ageSessions(SessionEpochCount - 1)
	f.apply(f.newCommand(pb.MutationKind_MUTATION_KIND_RENEW_RETAINED, "", 0))
	f.ageSessions(SessionEpochCount - 1)
	require.EqualValues(t, 2, f.partition.GetReport().InodeCount)
	f.ageSessions(1)
	require.EqualValues(t, 1, f.partition.GetReport().InodeCount)

	response, _ := f.read(pb.ReadKind_READ_KIND_LIST_DELETED, inode.Root, "")
	require.Len(t, response.Deleted, 1)
	require.Equal(t, create.Mutation.Change.Layout, response.Deleted[0].Layout)
	acknowledge := f.newCommand(pb.MutationKind_MUTATION_KIND_ACKNOWLEDGE_DELETED, "", 0)
	acknowledge.Mutation.Inode = response.Deleted[0].Inode
	f.apply(acknowledge)
	require.Equal(t, newFixture(t, 100, 0).partition.GetReport().SizeBytes, f.partition.GetReport().SizeBytes)
}

func TestLeasedDataChangesOnlyIfRevokedInTheSameTerm(t *testing.T) {
	f := newFixture(t, 100, 0)
	rename := f.newCommand(pb.MutationKind_MUTATION_KIND_RENAME, "a", 0)
	rename.Mutation.NewParent, rename.Mutation.NewName = inode.Root, []byte("b")
	// The name becomes a directory between propose and apply.
	number := f.apply(f.newCommand(pb.MutationKind_MUTATION_KIND_CREATE, "a", syscall.S_IFDIR|0o755)).Result.Inode
	outcome := f.apply(rename)
	require.Equal(t, NeedsRevocation, outcome.Disposition)
	rename.Revoked = &pb.Revoked{Term: f.entry.Term - 1, Keys: outcome.LeaseKeys}
	require.Equal(t, NeedsRevocation, f.apply(rename).Disposition)
	rename.Revoked.Term++
	require.Equal(t, Outcome{}, f.apply(rename))
	require.Equal(t, number, f.lookup("b"))

	chmod := f.newCommand(pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, "b", 0)
	chmod.Mutation.Change = &pb.AttributeChange{Fields: uint32(pb.AttributeField_ATTRIBUTE_FIELD_MODE), Mode: 0o700}
	require.True(t, f.apply(chmod).LeaseKeys[0].EqualVT(&pb.LeaseKey{Parent: number}))
}

func TestFreezeEndsOnlyIfNothingChanged(t *testing.T) {
	f := newFixture(t, 100, 0)
	for _, hasTimedOut := range []bool{false, true} {
		freeze := &pb.PartitionCommand{Freeze: &pb.Freeze{CutId: 1}}
		freeze.Freeze.Index = f.apply(freeze).IntentIndex
		require.Equal(t, Locked, f.apply(f.newCreate("a")).Disposition)
		require.Equal(t, Locked, f.apply(newResolve(0)).Disposition)
		if hasTimedOut {
			f.entry.Time += int64(MaxFreezeDuration) + 1
			require.Equal(t, Done, f.apply(f.newCreate("a")).Disposition)
		}
		response, _ := f.read(pb.ReadKind_READ_KIND_GET_INDEX, inode.Root, "")
		require.Equal(t, hasTimedOut, response.IntentIndex != freeze.Freeze.Index)
		require.Equal(t, hasTimedOut, f.apply(freeze).Disposition == Outdated)
	}
}

func TestExtendedAttributes(t *testing.T) {
	f := newFixture(t, 100, 0)
	set := func(name string, value []byte, flags uint32) syscall.Errno {
		command := f.newCommand(pb.MutationKind_MUTATION_KIND_SET_XATTR, name, 0)
		command.Mutation.Value, command.Mutation.Flags = value, flags
		return f.apply(command).Result.Errno
	}
	large := bytes.Repeat([]byte("0123456"), inode.MaxValueLength/7)
	require.Zero(t, set("user.a", large, 1))
	require.Zero(t, set("user.ab", nil, 0))
	require.Equal(t, syscall.EEXIST, set("user.a", nil, 1))
	require.Equal(t, syscall.ENODATA, set("user.c", nil, 2))
	require.Equal(t, syscall.EOPNOTSUPP, set("system.posix_acl_access", nil, 0))
	require.Equal(t, syscall.E2BIG, set("user.c", make([]byte, inode.MaxValueLength+1), 0))
	response, _ := f.read(pb.ReadKind_READ_KIND_GET_XATTR, inode.Root, "user.a")
	require.Equal(t, large, response.Value)
	response, _ = f.read(pb.ReadKind_READ_KIND_LIST_XATTRS, inode.Root, "")
	require.Equal(t, "user.a\x00user.ab\x00", string(response.Value))
	require.Zero(t, set("user.a", []byte("short"), 2))
	response, _ = f.read(pb.ReadKind_READ_KIND_GET_XATTR, inode.Root, "user.a")
	require.Equal(t, "short", string(response.Value))
}

// FuzzMutation applies what any client may send, and checks that only a successful mutation changes the tables.
func FuzzMutation(f *testing.F) {
	for kind := range pb.MutationKind_name {
		encoded, err := (&pb.Mutation{
			Kind: pb.MutationKind(kind), Inode: inode.Root, Name: []byte("a"), NewParent: inode.Root, NewName: []byte("b"), TargetInode: 2,
		}).MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		mutation := &pb.Mutation{}
		if mutation.UnmarshalVT(encoded) != nil {
			return
		}
		fixture := newFixture(t, 100, 0)
		fixture.apply(fixture.newCreate("a"))
		before := fixture.partition.GetReport()
		outcome := fixture.apply(&pb.PartitionCommand{Session: fixture.newSession(), Mutation: mutation})
		if outcome.Disposition != Done || outcome.Result.Errno != 0 || !namespace.ChangesEntries(mutation.Kind) {
			after := fixture.partition.GetReport()
			require.Equal(t, []uint64{before.InodeCount, before.DentryCount}, []uint64{after.InodeCount, after.DentryCount})
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	fixture := newFixture(f, 100, 0)
	fixture.apply(fixture.newCreate("a"))
	fixture.apply(newPrepare())
	f.Add(fixture.writeCheckpoint())
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		if restored, err := Read(bytes.NewReader(checkpoint)); err == nil {
			require.LessOrEqual(t, restored.GetReport().InodeCount, uint64(len(checkpoint)))
			restored.Free()
		}
	})
}
