package inode

import (
	"encoding/binary"
	"errors"
	"math"
)

// MaxEncodedSize bounds the encoding of Attributes.
const MaxEncodedSize = 80

// ErrMalformed reports bytes that are not an encoding of this package.
var ErrMalformed = errors.New("malformed inode encoding")

// The encoding is a flags byte, the mode (2 bytes), the change time (8 bytes), and then a uvarint for
// each field whose flag is set, in the order of the flags. An absent link count is 1, an absent time
// equals the change time, and any other absent field is zero. An ACLID other than zero follows (8 bytes), and
// after AppendWithACLs the ACLSet.
const (
	flagOwner = 1 << iota // uid, then gid
	flagLinkCount
	flagSize
	flagReference  // the parent of a directory, or else the device number
	flagModifyTime // zigzag distance before the change time
	flagAccessTime // likewise
	flagLayout     // no field
	flagXattrs     // no field

	fixedSize = 11
	// usualEncodedSize suffices for most inodes, so that an encoding takes one allocation.
	usualEncodedSize = 32
)

// Append appends the encoding of the attributes to buffer.
func (a *Attributes) Append(buffer []byte) []byte {
	start := len(buffer)
	var flags byte
	if cap(buffer) == 0 {
		buffer = make([]byte, 0, usualEncodedSize)
	}
	buffer = append(buffer, 0, byte(a.Mode), byte(a.Mode>>8))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(a.ChangeTime))
	if a.UID != 0 || a.GID != 0 {
		flags |= flagOwner
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(a.UID)), uint64(a.GID))
	}
	if a.LinkCount != 1 {
		flags |= flagLinkCount
		buffer = binary.AppendUvarint(buffer, uint64(a.LinkCount))
	}
	if a.Size != 0 {
		flags |= flagSize
		buffer = binary.AppendUvarint(buffer, a.Size)
	}
	if reference := *a.getReference(); reference != 0 {
		flags |= flagReference
		buffer = binary.AppendUvarint(buffer, reference)
	}
	if a.ModifyTime != a.ChangeTime {
		flags |= flagModifyTime
		buffer = binary.AppendVarint(buffer, a.ChangeTime-a.ModifyTime)
	}
	if a.AccessTime != a.ChangeTime {
		flags |= flagAccessTime
		buffer = binary.AppendVarint(buffer, a.ChangeTime-a.AccessTime)
	}
	if a.HasLayout {
		flags |= flagLayout
	}
	if a.HasXattrs {
		flags |= flagXattrs
	}
	if buffer[start] = flags; a.ACLID != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, a.ACLID)
	}
	return buffer
}

// AppendWithACLs is Append with ACLs, if there are any. It can exceed MaxEncodedSize.
func (a *Attributes) AppendWithACLs(buffer []byte) []byte {
	if buffer = a.Append(buffer); a.ACLs != nil {
		return a.ACLs.Append(buffer)
	}
	return buffer
}

func (a *Attributes) getReference() *uint64 {
	if a.IsDirectory() {
		return &a.Parent
	}
	return &a.Device
}

// Decode replaces the attributes with those that encoded holds.
func (a *Attributes) Decode(encoded []byte) error {
	if len(encoded) < fixedSize {
		return ErrMalformed
	}
	flags := encoded[0]
	changeTime := int64(binary.LittleEndian.Uint64(encoded[3:]))
	*a = Attributes{
		Mode: uint32(binary.LittleEndian.Uint16(encoded[1:])), LinkCount: 1,
		AccessTime: changeTime, ModifyTime: changeTime, ChangeTime: changeTime,
		HasLayout: flags&flagLayout != 0, HasXattrs: flags&flagXattrs != 0,
	}
	fields := fieldReader{rest: encoded[fixedSize:]}
	if flags&flagOwner != 0 {
		a.UID, a.GID = fields.readUint32(), fields.readUint32()
	}
	if flags&flagLinkCount != 0 {
		a.LinkCount = fields.readUint32()
	}
	if flags&flagSize != 0 {
		a.Size = fields.readUint64()
	}
	if flags&flagReference != 0 {
		*a.getReference() = fields.readUint64()
	}
	if flags&flagModifyTime != 0 {
		a.ModifyTime -= fields.readInt64()
	}
	if flags&flagAccessTime != 0 {
		a.AccessTime -= fields.readInt64()
	}
	if fields.failed || len(fields.rest) != 0 && !a.decodeACLs(fields.rest) {
		return ErrMalformed
	}
	return nil
}

func (a *Attributes) decodeACLs(encoded []byte) (isValid bool) {
	if len(encoded) < aclIDSize {
		return false
	}
	if a.ACLID = binary.LittleEndian.Uint64(encoded); len(encoded) > aclIDSize {
		a.ACLs = DecodeACLSet(encoded[aclIDSize:])
	}
	return a.ACLID != 0 && (a.ACLs != nil || len(encoded) == aclIDSize)
}

// fieldReader consumes fields from rest and records whether any was malformed.
type fieldReader struct {
	rest   []byte
	failed bool
}

func (r *fieldReader) readUint64() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.failed = true
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

func (r *fieldReader) readUint32() uint32 {
	value := r.readUint64()
	r.failed = r.failed || value > math.MaxUint32
	return uint32(value)
}

func (r *fieldReader) readInt64() int64 {
	value := r.readUint64()
	return int64(value>>1) ^ -int64(value&1)
}

// readBytes reads a field that has a one-byte length.
func (r *fieldReader) readBytes() []byte {
	if len(r.rest) == 0 || int(r.rest[0]) >= len(r.rest) {
		r.failed = true
		return nil
	}
	end := 1 + int(r.rest[0])
	value := r.rest[1:end:end]
	r.rest = r.rest[end:]
	return value
}
