package server

import (
	"syscall"

	pb "github.com/mulberry-render-works/rangefs/proto"
)

// validateMutation returns the errno of a mutation that must not enter the log, or zero. The state machine cannot
// refuse it, since logs of the first release may contain it.
func (e *exchange) validateMutation() syscall.Errno {
	if e.mutation.Kind == pb.MutationKind_MUTATION_KIND_ACKNOWLEDGE_DELETED && e.credentials.Uid != 0 {
		return syscall.EPERM
	}
	return 0
}
