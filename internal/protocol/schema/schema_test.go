package schema

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func encodeCreate() []byte {
	encoded, _ := (&pb.PartitionCommand{
		Mutation:    &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CREATE, Inode: 1 << 37, Name: []byte("frame.0001.exr"), Mode: 0o100644},
		Credentials: &pb.Credentials{Uid: 1000, Gid: 1000},
		Session:     &pb.Session{ClientId: 1 << 60, Sequence: 1000, ObservedIndex: 100_000},
	}).MarshalVT()
	return encoded
}

func encodeVarintField(number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value)
}

// listUnknownEncodings returns one message for each enum field and each nested message that has an undefined part.
func listUnknownEncodings(descriptor protoreflect.MessageDescriptor) [][]byte {
	encodings := [][]byte{encodeVarintField(999, 1)}
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		if field.Enum() != nil {
			encodings = append(encodings, encodeVarintField(field.Number(), 999))
		}
		if field.Message() != nil {
			for _, nested := range listUnknownEncodings(field.Message()) {
				encodings = append(encodings, protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), nested))
			}
		}
	}
	return encodings
}

func TestUndefinedPartIsFoundAtEveryDepth(t *testing.T) {
	for _, m := range []*Message{New(&pb.PartitionCommand{}), New(&pb.ManagerCommand{}), New(&pb.PartitionCheckpoint{}), New(&pb.ManagerCheckpoint{})} {
		for _, encoded := range listUnknownEncodings(m.descriptor) {
			require.ErrorIs(t, m.Check(encoded), ErrUnknown, "%s %x", m.descriptor.Name(), encoded)
		}
	}
	require.NoError(t, New(&pb.PartitionCommand{}).Check(encodeCreate()))
}

// What a leader has accepted and encoded again must pass on every follower.
func FuzzCheck(f *testing.F) {
	f.Add(encodeCreate())
	m := New(&pb.PartitionCommand{})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var command pb.PartitionCommand
		if m.Check(encoded) == nil && command.UnmarshalVT(encoded) == nil {
			reencoded, err := command.MarshalVT()
			require.NoError(t, err)
			require.NoError(t, m.Check(reencoded))
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	m, encoded := New(&pb.PartitionCommand{}), encodeCreate()
	for b.Loop() {
		if err := m.Check(encoded); err != nil {
			b.Fatal(err)
		}
	}
}
