package namespace

import (
	"bytes"
	"encoding/binary"

	"github.com/mulberry-render-works/rangefs/internal/metadata/btree"
)

// valueKind distinguishes the variable-size values of an inode. A value is stored in chunks, under the
// key: inode number, kind, name, NUL, big-endian chunk index. It has at least one chunk.
type valueKind byte

const (
	valueSymlinkTarget valueKind = iota
	valueLayout
	valueXattr

	chunkSize = 512
	// valueKeySuffixSize is the length of the key after the name.
	valueKeySuffixSize = 3
)

func (b *keyBuffer) encodeValueKind(number uint64, kind valueKind) []byte {
	return append(b.encode(number, nil), byte(kind))
}

func (b *keyBuffer) encodeValuePrefix(number uint64, kind valueKind, name []byte) []byte {
	return append(append(b.encodeValueKind(number, kind), name...), 0)
}

func (t *Tables) appendValue(value []byte, number uint64, kind valueKind, name []byte) (_ []byte, found bool) {
	var buffer keyBuffer
	var cursor btree.Cursor
	prefix := buffer.encodeValuePrefix(number, kind, name)
	for cursor.Seek(t.trees[tableValues], prefix); isAtPrefix(&cursor, prefix); cursor.Next() {
		value, found = append(value, cursor.Value()...), true
	}
	return value, found
}

func (t *Tables) putValue(number uint64, kind valueKind, name, value []byte) {
	var buffer keyBuffer
	prefix := buffer.encodeValuePrefix(number, kind, name)
	t.deleteValuesWithPrefix(prefix)
	for index := uint16(0); index == 0 || len(value) > 0; index++ {
		key, chunk := binary.BigEndian.AppendUint16(prefix, index), value[:min(len(value), chunkSize)]
		t.putRow(tableValues, key, chunk)
		value = value[len(chunk):]
	}
}

func (t *Tables) deleteValue(number uint64, kind valueKind, name []byte) {
	var buffer keyBuffer
	t.deleteValuesWithPrefix(buffer.encodeValuePrefix(number, kind, name))
}

func (t *Tables) deleteValuesWithPrefix(prefix []byte) {
	for {
		var buffer keyBuffer
		var cursor btree.Cursor
		if cursor.Seek(t.trees[tableValues], prefix); !isAtPrefix(&cursor, prefix) {
			return
		}
		t.deleteRow(tableValues, append(buffer[:0], cursor.Key()...))
	}
}

// GetXattr returns the value of an extended attribute, or nil.
func (t *Tables) GetXattr(number uint64, name []byte) []byte {
	value, _ := t.appendValue(nil, number, valueXattr, name)
	return value
}

// GetLayout returns the layout of an inode, or nil.
func (t *Tables) GetLayout(number uint64) []byte {
	layout, _ := t.appendValue(nil, number, valueLayout, nil)
	return layout
}

// appendXattrNames appends the name of each extended attribute that isListed accepts, followed by NUL.
func (t *Tables) appendXattrNames(names []byte, number uint64, isListed func(name []byte) bool) []byte {
	var buffer keyBuffer
	var cursor btree.Cursor
	prefix := buffer.encodeValueKind(number, valueXattr)
	for cursor.Seek(t.trees[tableValues], prefix); isAtPrefix(&cursor, prefix); cursor.Next() {
		if name, isFirstChunk := decodeValueKey(cursor.Key()[len(prefix):]); isFirstChunk && isListed(bytes.Clone(name)) {
			names = append(append(names, name...), 0)
		}
	}
	return names
}

// XattrUsage describes the extended attributes of an inode, in bytes.
type XattrUsage struct {
	// Exists and ValueSize describe the one that was named.
	Exists    bool
	ValueSize int
	// ListSize is the size of the list of names, and TotalSize that of all values.
	ListSize, TotalSize int
}

// GetXattrUsage measures the extended attributes of an inode.
func (t *Tables) GetXattrUsage(number uint64, name []byte) (usage XattrUsage) {
	var buffer keyBuffer
	var cursor btree.Cursor
	prefix := buffer.encodeValueKind(number, valueXattr)
	for cursor.Seek(t.trees[tableValues], prefix); isAtPrefix(&cursor, prefix); cursor.Next() {
		candidate, isFirstChunk := decodeValueKey(cursor.Key()[len(prefix):])
		if usage.TotalSize += len(cursor.Value()); isFirstChunk {
			usage.ListSize += len(candidate) + 1
		}
		if bytes.Equal(candidate, name) {
			usage.Exists, usage.ValueSize = true, usage.ValueSize+len(cursor.Value())
		}
	}
	return usage
}

// decodeValueKey takes the part of a key after the kind.
func decodeValueKey(key []byte) (name []byte, isFirstChunk bool) {
	return key[:len(key)-valueKeySuffixSize], binary.BigEndian.Uint16(key[len(key)-2:]) == 0
}

// GetSymlinkTarget returns a copy of the target of a symbolic link, or nil.
func (t *Tables) GetSymlinkTarget(number uint64) []byte {
	target, _ := t.appendValue(nil, number, valueSymlinkTarget, nil)
	return target
}
