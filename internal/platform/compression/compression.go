// Package compression encodes protocol buffers with gzip.
package compression

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"sync"
)

// maxDecodedSize bounds a decompressed message, in bytes.
const maxDecodedSize = 256 << 20

// Marshal returns the compressed encoding of message.
func Marshal(message interface{ MarshalVT() ([]byte, error) }) ([]byte, error) {
	encoded, err := message.MarshalVT()
	if err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	writer := writers.Get().(*gzip.Writer)
	defer writers.Put(writer)
	writer.Reset(&compressed)
	_, err = writer.Write(encoded)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

// writers avoids an allocation of about 1 MiB per message.
var writers = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

// Unmarshal decodes a result of Marshal into message.
func Unmarshal(compressed []byte, message interface{ UnmarshalVT([]byte) error }) error {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return err
	}
	encoded, err := io.ReadAll(io.LimitReader(reader, maxDecodedSize+1))
	if err != nil {
		return err
	}
	if len(encoded) > maxDecodedSize {
		return fmt.Errorf("the decompressed message exceeds %d bytes", maxDecodedSize)
	}
	return message.UnmarshalVT(encoded)
}
