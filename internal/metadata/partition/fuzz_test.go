package partition

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// FuzzRead executes any read that a client may send, and checks that it changes nothing.
func FuzzRead(f *testing.F) {
	for kind := range pb.ReadKind_name {
		encoded, err := (&pb.Read{Kind: pb.ReadKind(kind), Inode: inode.Root, Path: []byte("a"), Inodes: []uint64{2, 1}}).MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	fixture := newFixture(f, 100, 0)
	fixture.apply(fixture.newCreate("a"))
	fixture.apply(&pb.PartitionCommand{AddNameFilter: inode.Root})
	expected := fixture.writeCheckpoint()
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var read pb.Read
		if read.UnmarshalVT(encoded) != nil {
			return
		}
		view := fixture.partition.NewView()
		view.Read(&pb.Credentials{}, &read, &pb.Response{})
		fixture.t = t
		require.Equal(t, expected, fixture.writeCheckpoint())
	})
}

// FuzzDecision checks that any stored result of a decision is rejected or survives a checkpoint.
func FuzzDecision(f *testing.F) {
	f.Add(uint64(2), uint32(0), (&inode.Attributes{Mode: 0o100644, LinkCount: 1}).Append(nil))
	f.Fuzz(func(t *testing.T, number uint64, errno uint32, attributes []byte) {
		fixture := newFixture(t, 100, 0)
		session := fixture.newSession()
		encoded, err := (&pb.PartitionCommand{Session: session, Decision: &pb.Decision{
			Id: &pb.TransactionID{Term: fixture.entry.Term}, Result: &pb.Result{Inode: number, Errno: errno, Attributes: attributes},
		}}).MarshalVT()
		require.NoError(t, err)
		expected, err := fixture.applier.Apply(fixture.partition, fixture.entry, encoded)
		if err != nil {
			return
		}
		restored, err := Read(bytes.NewReader(fixture.writeCheckpoint()))
		require.NoError(t, err)
		defer restored.Free()
		actual, _ := restored.CheckSession(session)
		require.Equal(t, expected.Result.Encode().String(), actual.Result.Encode().String())
	})
}

// FuzzExtentMutation applies any mutation that a client may send, and checks that the extents of the file stay consistent.
func FuzzExtentMutation(f *testing.F) {
	const number = inode.Root + 1
	extents := []*pb.Extent{{Length: 5, ObjectId: 9, ObjectLength: 5}}
	for kind := range pb.MutationKind_name {
		for extentKind := range pb.ExtentChangeKind_name {
			encoded, err := (&pb.Mutation{
				Kind: pb.MutationKind(kind), Inode: number, ExtentChange: &pb.ExtentChange{Kind: pb.ExtentChangeKind(extentKind), Extents: extents},
				ContentsControl: &pb.ContentsControl{Upgrade: true}, Change: &pb.AttributeChange{Fields: fieldExtents},
			}).MarshalVT()
			require.NoError(f, err)
			f.Add(encoded)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var mutation pb.Mutation
		if mutation.UnmarshalVT(encoded) != nil {
			return
		}
		fixture := newFixture(t, 100, 0)
		require.EqualValues(t, number, fixture.createFile("file", nil))
		require.Zero(t, fixture.writeObject(number, 0, 30, 1))
		require.Zero(t, fixture.writeObject(number, 10, 10, 2))
		for _, extent := range mutation.ExtentChange.GetExtents() {
			if extent.ObjectId == 1 || extent.ObjectId == 2 {
				return // Only one change may name an object.
			}
		}
		fixture.propose(&pb.PartitionCommand{Session: fixture.newSession(), Mutation: &mutation})
		require.NoError(t, fixture.partition.tables.VerifyExtents(number))
	})
}
