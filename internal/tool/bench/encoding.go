package bench

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
)

// The large parts of a Measurement are sequences of uvarints, stored in JSON as base64 text.

func encodeText(encoded []byte) []byte { return base64.RawStdEncoding.AppendEncode(nil, encoded) }

// textReader reads the uvarints of one text. After a failure every read returns zero.
type textReader struct {
	rest      []byte
	hasFailed bool
}

func newTextReader(text []byte) *textReader {
	decoded, err := base64.RawStdEncoding.AppendDecode(nil, text)
	reader := &textReader{rest: decoded}
	if err != nil {
		reader.fail()
	}
	return reader
}

func (r *textReader) hasMore() bool { return len(r.rest) > 0 }

func (r *textReader) fail() { r.rest, r.hasFailed = nil, true }

func (r *textReader) readAtMost(limit uint64) uint64 {
	value, length := binary.Uvarint(r.rest)
	if length <= 0 || value > limit {
		r.fail()
		return 0
	}
	r.rest = r.rest[length:]
	return value
}

func (r *textReader) getError(subject string) error {
	if r.hasFailed {
		return fmt.Errorf("malformed encoding of %s", subject)
	}
	return nil
}
