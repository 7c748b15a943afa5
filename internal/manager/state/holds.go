package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// changeHolds returns a copy of holds with the changes of request.
func (s *State) changeHolds(holds [][]byte, request *pb.FileSystemRequest) ([][]byte, error) {
	holds = slices.DeleteFunc(slices.Clone(holds), func(hold []byte) bool { return bytes.Equal(hold, request.ReleaseHold) })
	index, found := slices.BinarySearchFunc(holds, request.AddHold, bytes.Compare)
	switch {
	case found || len(request.AddHold) == 0:
		return holds, nil
	case s.GetClusterVersion() < schema.Version4:
		return nil, fmt.Errorf("%w: the managers record holds from cluster version 4", ErrInvalid)
	case len(request.AddHold) > inode.MaxNameLength || len(holds) >= inode.MaxHolds:
		return nil, fmt.Errorf("%w: a file system can have %d holds, with names of at most %d bytes", ErrInvalid, inode.MaxHolds, inode.MaxNameLength)
	}
	return slices.Insert(holds, index, request.AddHold), nil
}
