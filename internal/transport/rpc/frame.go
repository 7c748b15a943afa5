package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// MaxPayloadSize is the limit on one encoded message.
const MaxPayloadSize = 8 << 20

// A frame, with integers in little-endian order:
//
//	| payload size (4) | kind (1) | code (1) | request id (8) | payload |
const frameHeaderSize = 14

type frameKind uint8

const (
	frameRequest frameKind = iota + 1 // code is the Method
	frameReply                        // code is a status; unless it is statusOK the payload is text
	framePush
	framePing
	framePong
	frameData // the only kind on a stream
)

// status is the outcome of a request or a handshake.
type status uint8

const (
	statusOK status = iota
	statusHandlerError
	statusNoHandler
	statusOverloaded
	statusPermissionDenied
	statusClusterMismatch
	statusTLSMismatch
	statusVersionMismatch
)

var errProtocol = errors.New("protocol violation")

type frameHeader struct {
	kind      frameKind
	code      uint8
	requestID uint64
}

type frame struct {
	frameHeader
	payload []byte
}

func newUnexpectedFrameError(kind frameKind) error {
	return fmt.Errorf("%w: unexpected frame kind %d", errProtocol, kind)
}

// measurePayload returns the encoded size of message, which may be nil.
func measurePayload(message Message) (int, error) {
	if message == nil {
		return 0, nil
	}
	size := message.SizeVT()
	if size > MaxPayloadSize {
		return 0, fmt.Errorf("%w: size is %d", ErrFrameTooLarge, size)
	}
	return size, nil
}

// appendFrame appends one frame to data, or returns data unchanged with an error.
func appendFrame(data []byte, header frameHeader, message Message, payloadSize int) ([]byte, error) {
	start := len(data)
	data = slices.Grow(data, frameHeaderSize+payloadSize)[:start+frameHeaderSize+payloadSize]
	encoded := data[start:]
	binary.LittleEndian.PutUint32(encoded, uint32(payloadSize))
	encoded[4] = byte(header.kind)
	encoded[5] = header.code
	binary.LittleEndian.PutUint64(encoded[6:], header.requestID)
	if payloadSize == 0 {
		return data, nil
	}
	size, err := message.MarshalToSizedBufferVT(encoded[frameHeaderSize:])
	if err != nil {
		return data[:start], fmt.Errorf("encode message: %w", err)
	}
	if size != payloadSize {
		return data[:start], fmt.Errorf("encode message: wrote %d bytes, expected %d", size, payloadSize)
	}
	return data, nil
}

// getFrameSize returns the size of the frame that starts data, or frameHeaderSize if data is shorter
// than a header.
func getFrameSize(data []byte) (int, error) {
	if len(data) < frameHeaderSize {
		return frameHeaderSize, nil
	}
	payloadSize := binary.LittleEndian.Uint32(data)
	if payloadSize > MaxPayloadSize {
		return 0, fmt.Errorf("%w: received %w: size is %d", errProtocol, ErrFrameTooLarge, payloadSize)
	}
	return frameHeaderSize + int(payloadSize), nil
}

func parseFrame(data []byte) frame {
	header := frameHeader{kind: frameKind(data[4]), code: data[5], requestID: binary.LittleEndian.Uint64(data[6:])}
	return frame{frameHeader: header, payload: data[frameHeaderSize:len(data):len(data)]}
}

// frameDecoder splits chunks of input into frames. A frame within one chunk is not copied; any
// other is assembled in memory that grows only as its bytes arrive.
type frameDecoder struct {
	// input is the unconsumed part of the current chunk. Replace it only after decodeNext has
	// reported no frame.
	input []byte
	// partial is the start of a frame from earlier chunks.
	partial *buffer
	// assembled backs the payload that was returned last.
	assembled *buffer
}

// decodeNext returns the next complete frame. Its payload is valid until the next call.
func (d *frameDecoder) decodeNext() (next frame, isComplete bool, err error) {
	if d.assembled != nil {
		d.assembled.release()
		d.assembled = nil
	}
	if d.partial == nil {
		if len(d.input) == 0 {
			d.input = nil
			return frame{}, false, nil
		}
		if size := d.getBufferedFrameSize(); size > 0 {
			next, d.input = parseFrame(d.input[:size]), d.input[size:]
			return next, true, nil
		}
		d.partial = acquireBuffer()
	}
	for {
		size, err := getFrameSize(d.partial.data)
		if err != nil {
			return frame{}, false, err
		}
		if len(d.partial.data) == size {
			d.assembled, d.partial = d.partial, nil
			return parseFrame(d.assembled.data), true, nil
		}
		if len(d.input) == 0 {
			d.input = nil
			return frame{}, false, nil
		}
		count := min(size-len(d.partial.data), len(d.input))
		if length := len(d.partial.data); length+count > cap(d.partial.data) {
			// Doubling copies less than the 25% growth of append.
			d.partial.data = slices.Grow(d.partial.data, min(size-length, max(count, length)))
		}
		d.partial.data = append(d.partial.data, d.input[:count]...)
		d.input = d.input[count:]
	}
}

// getBufferedFrameSize returns the size of the next frame if the current chunk contains all of it,
// and otherwise 0.
func (d *frameDecoder) getBufferedFrameSize() int {
	size, err := getFrameSize(d.input)
	if err != nil || d.partial != nil || size > len(d.input) {
		return 0
	}
	return size
}
