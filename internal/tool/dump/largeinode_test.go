package dump

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// addRootXattrs returns the dump in data with more extended attributes on its root. docs/formats.md has the encoding.
func addRootXattrs(t *testing.T, data []byte, xattrs map[string][]byte) []byte {
	const recordXattr = 5
	decoder, err := newDecoder(bytes.NewReader(data))
	require.NoError(t, err)
	var chunks []*pb.DumpChunk
	for {
		chunk, err := decoder.readChunk()
		require.NoError(t, err)
		if chunk == nil {
			return encodeDump(t, decoder.header.RangeLimits, chunks...)
		}
		chunks = append(chunks, &pb.DumpChunk{RangeIndex: chunk.RangeIndex, Records: bytes.Clone(chunk.Records), Summary: chunk.Summary})
		if chunk.RangeIndex == 0 && chunk.Summary == nil {
			for name, value := range xattrs {
				record := append(binary.AppendVarint([]byte{recordXattr}, int64(client.RootInode)), 0, byte(len(name)))
				record = binary.AppendUvarint(append(record, name...), uint64(len(value)))
				chunks = append(chunks, &pb.DumpChunk{Records: append(record, value...)})
			}
		}
	}
}

func newLargeXattrs() map[string][]byte {
	xattrs := map[string][]byte{}
	for index := range 100 {
		xattrs[fmt.Sprint("user.", index)] = bytes.Repeat([]byte{byte(index)}, 64<<10)
	}
	return xattrs
}

// writeDumpWithLargeRoot returns a dump of the source whose root has xattrs, which SetXattr accepts only at cluster version 1.
func (w *world) writeDumpWithLargeRoot(xattrs map[string][]byte) []byte {
	require.NoError(w.t, w.source.SetXattr(w.t.Context(), "/", "user.0", xattrs["user.0"], 0))
	return addRootXattrs(w.t, w.writeDump(), xattrs)
}

// Cluster version 1 does not limit the values of an inode, so they can exceed maxFrameLength.
func TestInodeLargerThanAFrameIsLoadedAndDumped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, expected := startWorld(t, client.FileSystemOptions{OpenPartitions: 1}), newLargeXattrs()
		_, err := w.load("large", bytes.NewReader(w.writeDumpWithLargeRoot(expected)))
		require.NoError(t, err)

		var output bytes.Buffer
		_, err = Write(t.Context(), w.ConnectAdministrator(), "large", &output, Options{})
		require.NoError(t, err)
		restored, err := w.load("restored", &output)
		require.NoError(t, err)
		for name, value := range expected {
			actual, err := restored.GetXattr(t.Context(), "/", name)
			require.NoError(t, err)
			require.True(t, bytes.Equal(value, actual), "the value of %q differs", name)
		}
	})
}
