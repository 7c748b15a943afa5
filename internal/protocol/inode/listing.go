package inode

import "encoding/binary"

// Reference is the value of a dentry: an inode number and its type.
type Reference struct {
	// Number is zero for an absent dentry.
	Number uint64
	Type   Type
}

// MaxNumber is the highest inode number that a Reference can encode.
const MaxNumber = 1<<60 - 1

// Append appends the encoding of the reference, one uvarint, to buffer.
func (r Reference) Append(buffer []byte) []byte {
	return binary.AppendUvarint(buffer, r.Number<<4|uint64(r.Type))
}

// DecodeReference decodes what Reference.Append wrote. Malformed input gives the zero Reference.
func DecodeReference(encoded []byte) Reference {
	packed, _ := binary.Uvarint(encoded)
	return unpackReference(packed)
}

func unpackReference(packed uint64) Reference {
	return Reference{Number: packed >> 4, Type: Type(packed & 15)}
}

// ListingEntry is one entry of a listing. Its slices alias the listing.
type ListingEntry struct {
	Name []byte
	Reference
	// Attributes is an encoding of Attributes, or empty if the listing omits them.
	Attributes []byte
}

// AppendListingEntry appends one entry to a listing, from an encoded Reference and encoded Attributes.
func AppendListingEntry(listing, name, reference, attributes []byte) []byte {
	listing = append(append(listing, byte(len(name))), name...)
	return AppendAttributes(append(listing, reference...), attributes)
}

// Decode reads the first entry of listing and returns the remaining entries.
func (e *ListingEntry) Decode(listing []byte) (rest []byte, err error) {
	fields := fieldReader{rest: listing}
	e.Name = fields.readBytes()
	e.Reference = unpackReference(fields.readUint64())
	e.Attributes = fields.readBytes()
	if fields.failed {
		return nil, ErrMalformed
	}
	return fields.rest, nil
}

// AppendAttributes appends encoded Attributes, which may be empty, to a list of them.
func AppendAttributes(list, attributes []byte) []byte {
	return append(append(list, byte(len(attributes))), attributes...)
}

// CutAttributes returns the first element of a list that AppendAttributes built, and the remaining elements.
func CutAttributes(list []byte) (attributes, rest []byte, err error) {
	fields := fieldReader{rest: list}
	if attributes = fields.readBytes(); fields.failed {
		return nil, nil, ErrMalformed
	}
	return attributes, fields.rest, nil
}
