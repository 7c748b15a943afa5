package btree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodeSampleTree returns a stored tree that has short and long entry headers.
func encodeSampleTree(t testing.TB, entryCount int) []byte {
	tree := New()
	defer tree.Free()
	for i := range entryCount {
		key := fmt.Appendf(nil, "directory%d/%0*d", i%3, 1+i%7/6*200, i)
		tree.Put(key, make([]byte, i%5*i%150))
	}
	return encodeTree(t, tree)
}

// checkRead requires that Read rejects data, or returns a tree on which every operation works.
func checkRead(t *testing.T, data []byte) {
	tree, err := Read(bytes.NewReader(data))
	if err != nil {
		require.True(t, errors.Is(err, ErrMalformed) || errors.Is(err, io.ErrUnexpectedEOF), err)
		return
	}
	defer tree.Free()
	checkStructure(t, tree)
	snapshot := tree.Snapshot()
	defer snapshot.Release()
	var cursor Cursor
	for cursor.SeekSnapshot(snapshot, nil); cursor.Valid(); cursor.Next() {
		value, found := tree.Get(cursor.Key())
		require.True(t, found && bytes.Equal(value, cursor.Value()))
		require.True(t, tree.Put(cursor.Key(), make([]byte, MaxValueLength-len(value))))
	}
	checkStructure(t, tree)
	for cursor.SeekSnapshot(snapshot, nil); cursor.Valid(); cursor.Next() {
		require.True(t, tree.Delete(cursor.Key()))
	}
	require.Zero(t, tree.SizeBytes())
}

func FuzzRead(f *testing.F) {
	for _, entryCount := range []int{0, 1, 10, 100} {
		f.Add(encodeSampleTree(f, entryCount))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checkPageLeaks(t)
		checkRead(t, data)
	})
}

func TestReadHandlesCorruptionOfEachByte(t *testing.T) {
	checkPageLeaks(t)
	data := encodeSampleTree(t, 80)
	require.Greater(t, len(data), pageSize)
	random := rand.New(rand.NewPCG(1, 2))
	for offset, original := range data {
		data[offset] ^= 1 << random.IntN(8)
		checkRead(t, data)
		data[offset] = original
	}
}

func TestReadRejectsTruncation(t *testing.T) {
	checkPageLeaks(t)
	data := encodeSampleTree(t, 80)
	for length := range data {
		_, err := Read(bytes.NewReader(data[:length]))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestStoredFormatIsStable(t *testing.T) {
	const expected = "RFBT\x01\x00\x00\x00\x02\x00\x00\x00\x00\x00\x00\x00" + // stream header
		"\x19\x00\x00\x00" + "\x01\x00\x0b\x00" + // frame length, leaf header
		"\x00\x00\x00\x00\x00\x00ba\x00\x00" + // slot
		"\x00\x02\x01ab1" + "\x01\x01\x01c2" + // block
		"\x00\x00\x00\x00"
	tree := New()
	defer tree.Free()
	tree.Put([]byte("ab"), []byte("1"))
	tree.Put([]byte("ac"), []byte("2"))
	data := encodeTree(t, tree)
	require.Equal(t, expected, string(data))

	data[4] = 2
	_, err := Read(bytes.NewReader(data))
	require.ErrorContains(t, err, "format version is 2, expected 1")
}

// encodeStream returns a stream with one frame, in which each block is a leaf.
func encodeStream(entryCount uint64, blocks ...[]byte) []byte {
	var frame []byte
	for _, block := range blocks {
		frame = binary.LittleEndian.AppendUint16(append(frame, 1, 0), uint16(len(block)))
		frame = binary.LittleEndian.AppendUint64(frame, computeHead(decodeEntry(block, 0).suffix(block)))
		frame = append(append(frame, 0, 0), block...)
	}
	data := binary.LittleEndian.AppendUint64([]byte("RFBT\x01\x00\x00\x00"), entryCount)
	return append(append(binary.LittleEndian.AppendUint32(data, uint32(len(frame))), frame...), 0, 0, 0, 0)
}

func TestReadRejectsInvalidEntries(t *testing.T) {
	checkPageLeaks(t)
	const firstEntry = "\x00\x02\x00bb"
	encodePair := func(secondEntry string) []byte { return encodeStream(2, []byte(firstEntry+secondEntry)) }
	for _, test := range []struct {
		name     string
		data     []byte
		expected string
	}{
		{"duplicate key", encodePair("\x02\x00\x00"), "not above the previous key"},
		{"descending key", encodePair("\x01\x01\x00a"), "not above the previous key"},
		{"inexact shared length", encodePair("\x01\x02\x00bc"), "shared length 1 is not exact"},
		{"excessive shared length", encodePair("\x03\x01\x00c"), "shared length 3 is not exact"},
		{"padded uvarint", encodePair("\x81\x00\x01\x00c"), "entry lengths are invalid"},
		{"truncated header", encodePair("\x01"), "entry header exceeds its block"},
		{"long block", encodePair(string(appendEntry(nil, 0, []byte("c"), make([]byte, maxBlockLength)))), "block length"},
		{"long key", encodeStream(1, appendEntry(nil, 0, make([]byte, MaxKeyLength+1), nil)), "MaxKeyLength"},
		{"long value", encodeStream(1, appendEntry(nil, 0, nil, make([]byte, MaxValueLength+1))), "MaxValueLength"},
		{"duplicate key in the next leaf", encodeStream(2, []byte(firstEntry), []byte(firstEntry)), "first key of a block"},
		{"front-coded first key", encodeStream(1, []byte("\x01\x01\x00a")), "first key of a block"},
		{"wrong entry count", encodeStream(2, []byte(firstEntry)), "entry count is 1, expected 2"},
	} {
		_, err := Read(bytes.NewReader(test.data))
		require.ErrorIs(t, err, ErrMalformed, test.name)
		require.ErrorContains(t, err, test.expected, test.name)
	}
}

func TestReadPacksSparseLeaves(t *testing.T) {
	blocks := make([][]byte, 1000)
	for i := range blocks {
		blocks[i] = appendEntry(nil, 0, encodeNumber(nil, uint64(i)), nil)
	}
	data := encodeStream(uint64(len(blocks)), blocks...)
	tree, err := Read(bytes.NewReader(data))
	require.NoError(t, err)
	defer tree.Free()
	checkStructure(t, tree)
	require.Less(t, tree.SizeBytes(), int64(2*len(data)))
}

func TestWriteToReturnsWriterError(t *testing.T) {
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	_, err := New().Snapshot().WriteTo(writer)
	require.ErrorIs(t, err, io.ErrClosedPipe)
}
