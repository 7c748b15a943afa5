package server

import (
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

var knownAttributeFields = getKnownAttributeFields()

func getKnownAttributeFields() (fields uint32) {
	for field := range pb.AttributeField_name {
		fields |= uint32(field)
	}
	return fields
}

// validateMutation returns the errno of a mutation that must not enter the log, or zero. The state machine cannot
// refuse it, since logs of the first release may contain it.
func (e *exchange) validateMutation() syscall.Errno {
	if e.mutation.Kind == pb.MutationKind_MUTATION_KIND_ACKNOWLEDGE_DELETED && e.credentials.Uid != 0 {
		return syscall.EPERM
	}
	if e.mutation.Change.GetFields()&^knownAttributeFields != 0 {
		return syscall.EINVAL
	}
	return 0
}

func (e *exchange) awaitsClusterVersion() bool {
	return namespace.NeedsVersion3(&e.mutation) && e.server.node.GetClusterVersion() < schema.Version3
}
