package contents

import (
	"context"
	"errors"
	"hash/crc32"
	"os"
	"time"

	"github.com/mulberry-render-works/rangefs/client"
)

// A copying tool reads the time of a file before its bytes, so a copy can have later bytes with the committed time.
// See journal/bug-copy-has-later-bytes-with-earlier-time.md.

const sampleSize = 64 << 10

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// contentSample holds the checksum of the first and the last sampleSize bytes of a content file of that size.
type contentSample struct {
	size     uint64
	checksum uint32
}

func (f *File) readSample(size uint64) (contentSample, error) {
	sample, buffer := contentSample{size: size}, make([]byte, min(size, sampleSize))
	for _, offset := range []uint64{0, size - uint64(len(buffer))} {
		if _, err := f.ReadAt(buffer, offset); err != nil {
			return sample, err
		}
		sample.checksum = crc32.Update(sample.checksum, checksumTable, buffer)
	}
	return sample, nil
}

// differsFromSample reports whether a content file has the time of a commit before a restored dump, but not its bytes.
func (s *Store) differsFromSample(content *File, stored os.FileInfo, layout []byte) (bool, error) {
	own, committedTime := s.findOwnRestore(), decodeTimedLayout(layout).modifyTime
	if own == nil || committedTime == 0 || committedTime > min(own.Start, own.End) && !s.isNewerThanDump(stored) ||
		compareStoredTime(stored.ModTime().UnixNano(), committedTime) != 0 {
		return false, nil
	}
	// A counted writer may have changed the bytes within the precision of the time.
	if count, err := content.getWriterCount(); count > 0 || err != nil {
		return false, err
	}
	expected := decodeTimedLayout(layout).sample
	actual, err := content.readSample(expected.size)
	return err == nil && actual != expected, err
}

// renewSample commits the sample of a crashed writer's bytes, if a copy in whole seconds would give them the committed time.
func (s *Store) renewSample(ctx context.Context, fileSystem *client.FileSystem, number uint64, content *File) error {
	layout, layoutError := fileSystem.GetLayoutAt(ctx, number, "")
	size, sizeError := content.GetSize()
	storedTime, err := content.getModifyTime()
	committedTime := decodeTimedLayout(layout).modifyTime
	isAmbiguous := committedTime != 0 && storedTime/int64(time.Second) == committedTime/int64(time.Second) && compareStoredTime(storedTime, committedTime) >= 0
	if err := errors.Join(layoutError, sizeError, err); err != nil || !isAmbiguous {
		return err
	}
	return s.commitTruncatedLayout(ctx, fileSystem, number, size)
}
