package server

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// FuzzDecodeRequest checks that nothing of one request remains in a recycled exchange.
func FuzzDecodeRequest(f *testing.F) {
	encoded, err := (&pb.Request{
		PartitionId: 1, Credentials: &pb.Credentials{Groups: []uint32{1}}, Session: &pb.Session{Sequence: 1},
		Read: &pb.Read{Path: []byte("a"), Inodes: []uint64{1}}, Mutation: &pb.Mutation{Name: []byte("a"), NewName: []byte("b"), Change: &pb.AttributeChange{Size: 1}},
	}).MarshalVT()
	require.NoError(f, err)
	f.Add(encoded, []byte{}, false, true)
	f.Add(encoded, []byte{}, true, true)
	s := &server{paths: newPathCache(1)}
	f.Fuzz(func(t *testing.T, first, second []byte, isFirstRead, isSecondRead bool) {
		recycled, fresh := exchange{server: s}, exchange{server: s}
		_ = recycled.decode(first, isFirstRead)
		if recycled.decode(second, isSecondRead) == nil {
			require.NoError(t, fresh.decode(second, isSecondRead))
			require.True(t, fresh.request.EqualVT(&recycled.request))
		}
	})
}

func FuzzDecodeHandover(f *testing.F) {
	f.Add(binary.AppendUvarint([]byte{7}, 5e9), uint64(7))
	f.Fuzz(func(t *testing.T, handover []byte, term uint64) {
		if _, isValid := decodeHandover(handover, term); isValid {
			_, isValid = decodeHandover(handover, term+1)
			require.False(t, isValid, "a handover is valid for two terms")
		}
	})
}
