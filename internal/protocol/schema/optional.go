package schema

import "github.com/mulberry-render-works/rangefs/internal/protocol/pb"

// OmitLaterFields clears the optional fields of a mutation that version lacks. A server would refuse them, and a replica stop at them.
func OmitLaterFields(mutation *pb.Mutation, version Version) {
	if version >= Version4 {
		return
	}
	mutation.RemovalId, mutation.InnerRemovalId, mutation.InnerRemovalCount, mutation.IsTemporary = 0, 0, 0, false
	mutation.RemovalDepth, mutation.IsRecursiveRemoval = 0, false
	if mutation.Change != nil {
		mutation.Change.Tolerance, mutation.Change.TurnMilliseconds = nil, 0
	}
}
