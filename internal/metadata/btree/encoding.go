package btree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

const (
	formatMagic        = "RFBT"
	formatVersion      = 1
	streamHeaderLength = 16
	frameHeaderLength  = 4
	leafHeaderLength   = 4
	maxFrameLength     = 128 << 10
)

// ErrMalformed is wrapped by the errors of Read for input that is not in the stored format.
var ErrMalformed = errors.New("malformed tree")

// WriteTo writes the snapshot in the stored format, which has no checksums.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) {
	root := s.loadRoot()
	e := encoder{writer: w}
	header := binary.LittleEndian.AppendUint32([]byte(formatMagic), formatVersion)
	e.writeBytes(binary.LittleEndian.AppendUint64(header, uint64(s.entryCount)))
	buffer := frameBuffers.Get().(*frameBuffer)
	defer frameBuffers.Put(buffer)
	e.frame = buffer[:frameHeaderLength]
	if root != nil {
		e.encodeLeaves(root)
		e.flushFrame()
	}
	e.flushFrame() // An empty frame ends the stream.
	return e.byteCount, e.err
}

type frameBuffer [frameHeaderLength + maxFrameLength]byte

var frameBuffers = sync.Pool{New: func() any { return new(frameBuffer) }}

type encoder struct {
	writer    io.Writer
	frame     []byte
	byteCount int64
	err       error
}

func (e *encoder) writeBytes(data []byte) {
	if e.err == nil {
		var count int
		count, e.err = e.writer.Write(data)
		e.byteCount += int64(count)
	}
}

func (e *encoder) flushFrame() {
	binary.LittleEndian.PutUint32(e.frame, uint32(len(e.frame)-frameHeaderLength))
	e.writeBytes(e.frame)
	e.frame = e.frame[:frameHeaderLength]
}

func (e *encoder) encodeLeaves(p *page) {
	for index := 0; index < p.childCount() && e.err == nil; index++ {
		e.encodeLeaves(p.child(index))
	}
	if p.level > 0 || p.blockCount() == 0 {
		return
	}
	if len(e.frame)+leafHeaderLength+p.usedBytes() > frameHeaderLength+maxFrameLength {
		e.flushFrame()
	}
	e.frame = binary.LittleEndian.AppendUint16(e.frame, p.slotCount)
	e.frame = binary.LittleEndian.AppendUint16(e.frame, p.dataLength)
	e.frame = append(e.frame, p.body[:p.usedBytes()]...)
}

// Read loads a tree, consuming exactly the bytes that Snapshot.WriteTo wrote. It validates the
// structure and the key order. Truncated input yields io.ErrUnexpectedEOF.
func Read(r io.Reader) (*Tree, error) {
	d := decoder{reader: r, tree: New()}
	if err := d.decodeStream(); err != nil {
		d.tree.Free()
		return nil, fmt.Errorf("btree: read tree: %w", err)
	}
	return d.tree, nil
}

type decoder struct {
	reader  io.Reader
	tree    *Tree
	buffer  []byte
	lastKey keyBuffer
}

// readBytes returns the next length bytes, which are valid until the next call.
func (d *decoder) readBytes(length int) ([]byte, error) {
	d.buffer = slices.Grow(d.buffer[:0], length)[:length]
	_, err := io.ReadFull(d.reader, d.buffer)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return d.buffer, err
}

func (d *decoder) decodeStream() error {
	header, err := d.readBytes(streamHeaderLength)
	if err != nil {
		return err
	}
	if magic := header[:4]; string(magic) != formatMagic {
		return fmt.Errorf("%w: magic is %q, expected %q", ErrMalformed, magic, formatMagic)
	}
	if version := binary.LittleEndian.Uint32(header[4:]); version != formatVersion {
		return fmt.Errorf("%w: format version is %d, expected %d", ErrMalformed, version, formatVersion)
	}
	expectedCount := binary.LittleEndian.Uint64(header[8:])
	for {
		frame, err := d.readFrame()
		if err != nil {
			return err
		}
		if len(frame) == 0 {
			break
		}
		for len(frame) > 0 {
			if frame, err = d.decodeLeaf(frame); err != nil {
				return fmt.Errorf("%w: at entry %d: %w", ErrMalformed, d.tree.entryCount, err)
			}
		}
	}
	if uint64(d.tree.entryCount) != expectedCount {
		return fmt.Errorf("%w: entry count is %d, expected %d", ErrMalformed, d.tree.entryCount, expectedCount)
	}
	return nil
}

func (d *decoder) readFrame() ([]byte, error) {
	header, err := d.readBytes(frameHeaderLength)
	if err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header)
	if length > maxFrameLength {
		return nil, fmt.Errorf("%w: frame length %d exceeds %d", ErrMalformed, length, maxFrameLength)
	}
	return d.readBytes(int(length))
}

// decodeLeaf appends the first leaf of frame to the tree, and returns the rest of frame.
func (d *decoder) decodeLeaf(frame []byte) ([]byte, error) {
	if len(frame) < leafHeaderLength {
		return nil, errors.New("leaf header exceeds its frame")
	}
	slotCount, dataLength := binary.LittleEndian.Uint16(frame), binary.LittleEndian.Uint16(frame[2:])
	frame = frame[leafHeaderLength:]
	length := int(slotCount)*slotSize + int(dataLength)
	if slotCount == 0 || length > min(pageCapacity, len(frame)) {
		return nil, fmt.Errorf("leaf with %d blocks and length %d is empty or exceeds its page or frame", slotCount, length)
	}
	leaf := newPage(0)
	leaf.slotCount, leaf.dataLength = slotCount, dataLength
	copy(leaf.body[:], frame[:length])
	if err := d.validateLeaf(leaf); err != nil {
		leaf.free()
		return nil, err
	}

	t := d.tree
	if t.root == nil {
		t.root, t.pageCount = leaf, 1
	} else {
		var path treePath
		path.descend(t.root, d.lastKey.bytes())
		t.appendBlocks(&path, leaf)
	}
	return frame[length:], nil
}

// validateLeaf checks every invariant that searches and mutations rely on, and counts the entries.
func (d *decoder) validateLeaf(leaf *page) error {
	if offset := leaf.blockOffset(0); offset != 0 {
		return fmt.Errorf("first block has offset %d, expected 0", offset)
	}
	for index := range leaf.blockCount() {
		if from, to := leaf.blockOffset(index), leaf.blockOffset(index+1); from >= to || to > len(leaf.data()) {
			return fmt.Errorf("block range [%d, %d) is empty or exceeds data length %d", from, to, leaf.dataLength)
		}
		if err := d.validateBlock(leaf.block(index)); err != nil {
			return err
		}
		if expected := computeHead(leaf.firstKey(index)); leaf.head(index) != expected {
			return fmt.Errorf("block head is %#x, expected %#x", leaf.head(index), expected)
		}
	}
	return nil
}

func (d *decoder) validateBlock(block []byte) error {
	for offset := 0; offset < len(block); {
		if len(block)-offset < minEntryHeaderLength {
			return errors.New("entry header exceeds its block")
		}
		e, ok := decodeShortEntry(block, offset)
		if !ok {
			e = decodeLongEntry(block, offset)
		}
		if e.endOffset > len(block) || e.sharedLength+e.suffixLength() > MaxKeyLength || e.valueLength() > MaxValueLength {
			return errors.New("entry lengths are invalid or exceed the block, MaxKeyLength or MaxValueLength")
		}
		suffix, lastKey := e.suffix(block), d.lastKey.bytes()
		switch {
		case offset == 0:
			if e.sharedLength != 0 || (d.tree.entryCount > 0 && bytes.Compare(suffix, lastKey) <= 0) {
				return errors.New("first key of a block is front-coded or not above the previous key")
			}
		case len(block) > maxBlockLength:
			return fmt.Errorf("block length %d exceeds %d", len(block), maxBlockLength)
		case e.sharedLength > len(lastKey) || len(suffix) == 0 ||
			(e.sharedLength < len(lastKey) && suffix[0] <= lastKey[e.sharedLength]):
			return fmt.Errorf("key is not above the previous key, or shared length %d is not exact", e.sharedLength)
		}
		d.lastKey.replaceSuffix(e.sharedLength, suffix)
		d.tree.entryCount++
		offset = e.endOffset
	}
	return nil
}
