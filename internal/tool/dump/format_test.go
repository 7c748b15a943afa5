package dump

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

func encodeDump(t testing.TB, rangeLimits []uint64, chunks ...*pb.DumpChunk) []byte {
	var output bytes.Buffer
	encoder := newEncoder(&output)
	require.NoError(t, encoder.writeFrame(&pb.DumpHeader{Settings: state.GetDefaultSettings(), RangeLimits: rangeLimits}))
	for _, chunk := range chunks {
		require.NoError(t, encoder.writeFrame(chunk))
	}
	return output.Bytes()
}

func decodeDump(data []byte) (Summary, error) {
	decoder, err := newDecoder(bytes.NewReader(data))
	if err != nil {
		return Summary{}, err
	}
	for {
		if chunk, err := decoder.readChunk(); chunk == nil {
			return decoder.summary, err
		}
	}
}

func encodeSmallDump(t testing.TB) []byte {
	return encodeDump(t, []uint64{10, 20}, &pb.DumpChunk{Records: []byte("first")}, &pb.DumpChunk{RangeIndex: 1, Summary: &pb.RangeSummary{InodeCount: 2}},
		&pb.DumpChunk{Records: []byte("second")}, &pb.DumpChunk{Summary: &pb.RangeSummary{InodeCount: 3, DentryCount: 4}})
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	data := encodeSmallDump(t)
	summary, err := decodeDump(data)
	require.NoError(t, err)
	require.Equal(t, Summary{PartitionCount: 2, InodeCount: 5, DentryCount: 4, ByteCount: uint64(len(data))}, summary)
	for offset := range data {
		_, err := decodeDump(data[:offset])
		require.ErrorIs(t, err, ErrDamaged)
		for bit := range 8 {
			damaged := bytes.Clone(data)
			damaged[offset] ^= 1 << bit
			_, err := decodeDump(damaged)
			require.Error(t, err, "bit %d of byte %d", bit, offset)
		}
	}
}

func TestLostFrameIsDetected(t *testing.T) {
	data := encodeSmallDump(t)
	start, end := len(encodeDump(t, []uint64{10, 20})), len(encodeDump(t, []uint64{10, 20}, &pb.DumpChunk{Records: []byte("first")}))
	_, err := decodeDump(append(data[:start], data[end:]...))
	require.ErrorContains(t, err, "checksum")
}

func FuzzDecoder(f *testing.F) {
	f.Add(encodeSmallDump(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if summary, err := decodeDump(data); err == nil {
			require.EqualValues(t, len(data), summary.ByteCount)
		}
	})
}
