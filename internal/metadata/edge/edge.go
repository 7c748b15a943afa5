// Package edge has the encoding of the edges that a client assumes, and a leader's copies of the edges of other partitions.
//
// An edge is a dentry whose child is a directory or a symbolic link. Its grantor is the partition of its parent. While
// the leader of another partition, the holder, has a usable copy, the grantor has a record of it and changes neither
// the edge nor the permissions of its parent. See journal/checked-paths.md.
package edge

import (
	"encoding/binary"
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
)

// MaxCount bounds the edges of one request.
const MaxCount = 64

// Edge states that the dentry (Parent, Name) refers to Child.
type Edge struct {
	Parent, Child uint64
	Name          []byte
}

// Key identifies an edge or, without a name, all edges of a directory.
type Key struct {
	Parent uint64
	Name   string
}

// Append appends an edge to the value of pb.Request.Edges: parent and child as uvarints, and the name after a length byte.
func Append(encoded []byte, parent uint64, name string, child uint64) []byte {
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, parent), child)
	return append(append(encoded, byte(len(name))), name...)
}

// Decode appends the edges of encoded to edges. Their names alias encoded.
func Decode(edges []Edge, encoded []byte) ([]Edge, error) {
	for index := 0; len(encoded) > 0; index++ {
		if index == MaxCount {
			return nil, fmt.Errorf("the request has more than %d edges", MaxCount)
		}
		parent, parentSize := binary.Uvarint(encoded)
		child, childSize := binary.Uvarint(encoded[max(parentSize, 0):])
		if parent == 0 || child == 0 {
			return nil, fmt.Errorf("edge %d lacks its parent or its child", index)
		}
		encoded = encoded[parentSize+childSize:]
		if len(encoded) == 0 || encoded[0] == 0 || int(encoded[0]) > min(len(encoded)-1, inode.MaxNameLength) {
			return nil, fmt.Errorf("edge %d has an empty or truncated name", index)
		}
		end := 1 + int(encoded[0])
		edges, encoded = append(edges, Edge{Parent: parent, Child: child, Name: encoded[1:end]}), encoded[end:]
	}
	return edges, nil
}
