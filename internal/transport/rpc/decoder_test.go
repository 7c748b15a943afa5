package rpc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// reencodeFrames decodes input in chunks of chunkSize and returns the encoding of the complete frames.
func reencodeFrames(t *testing.T, input []byte, chunkSize int) (output []byte, err error) {
	var decoder frameDecoder
	for chunk := range slices.Chunk(input, chunkSize) {
		borrowed := bytes.Clone(chunk)
		decoder.input = borrowed
		for {
			decoded, isComplete, err := decoder.decodeNext()
			if err != nil {
				return output, err
			}
			if !isComplete {
				break
			}
			output, err = appendFrame(output, decoded.frameHeader, Bytes(decoded.payload), len(decoded.payload))
			require.NoError(t, err)
		}
		clear(borrowed)
	}
	if decoder.partial != nil {
		require.Len(t, input, len(output)+len(decoder.partial.data))
	} else {
		require.Len(t, input, len(output))
	}
	return output, nil
}

func FuzzFrameDecoder(f *testing.F) {
	var valid []byte
	for _, size := range []int{0, 1, 40, 2000, 0} {
		valid, _ = appendFrame(valid, frameHeader{kind: frameRequest, code: 3, requestID: uint64(size)}, makeRandomBytes(1, size), size)
	}
	for _, chunkSize := range []uint8{0, 12, 13, 14, 255} {
		f.Add(valid, chunkSize)
		f.Add(valid[:100], chunkSize)
		f.Add(bytes.Repeat([]byte{0xff}, 20), chunkSize)
	}
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		expected, expectedErr := reencodeFrames(t, input, len(input)+1)
		require.True(t, bytes.HasPrefix(input, expected))
		actual, actualErr := reencodeFrames(t, input, int(chunkSize)+1)
		require.Equal(t, expected, actual)
		require.Equal(t, expectedErr, actualErr)
	})
}

func TestDecoderAllocatesOnlyAsBytesArrive(t *testing.T) {
	input := make([]byte, frameHeaderSize+100)
	binary.LittleEndian.PutUint32(input, MaxPayloadSize)
	decoder := frameDecoder{input: input, partial: &buffer{}}
	_, isComplete, err := decoder.decodeNext()
	require.NoError(t, err)
	require.False(t, isComplete)
	require.Less(t, cap(decoder.partial.data), 3*len(input))

	binary.LittleEndian.PutUint32(input, MaxPayloadSize+1)
	_, _, err = (&frameDecoder{input: input}).decodeNext()
	require.ErrorIs(t, err, ErrFrameTooLarge)
}

func FuzzReadHello(f *testing.F) {
	valid := encodeHello(hello{status: statusOverloaded, streamKind: StreamRaft,
		peer: Peer{Role: RoleManager, ClusterID: 1, StoreID: 2, ClientID: 3, StartSequence: 4, Address: "host:1", Version: "1.2"}})
	for _, seed := range [][]byte{valid, valid[:20], valid[:5], []byte("\x16\x03\x01"), []byte("GET / HTTP/1.1\r\n")} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := readHello(bytes.NewReader(input))
		if err != nil {
			return
		}
		// The version that follows the address is optional.
		encoded := encodeHello(decoded)
		require.True(t, bytes.HasPrefix(input[helloPrefixSize:], encoded[helloPrefixSize:][:helloFixedBodySize+len(decoded.peer.Address)]))
		if version := decoded.peer.Version; version != "" {
			require.True(t, bytes.HasPrefix(input[len(encoded)-len(version):], []byte(version)))
		}
		repeated, err := readHello(bytes.NewReader(encoded))
		require.NoError(t, err)
		require.Equal(t, decoded, repeated)
	})
}
