package telemetry

import (
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Operation classifies a request. Reads and mutations are numbered by their kind, so a new kind needs no change here.
type Operation uint8

const (
	// kindLimit exceeds every pb.ReadKind and pb.MutationKind.
	kindLimit = 25

	firstRead            Operation = 0
	firstMutation        Operation = kindLimit
	operationMkdir       Operation = 2 * kindLimit
	operationTransaction Operation = 2*kindLimit + 1
	operationOther       Operation = 2*kindLimit + 2
	// OperationCount exceeds every Operation.
	OperationCount Operation = 2*kindLimit + 3
)

func classifyRequest(request *pb.Request) Operation {
	readKind, mutationKind := request.GetRead().GetKind(), request.GetMutation().GetKind()
	switch {
	case readKind > 0 && readKind < kindLimit:
		return firstRead + Operation(readKind)
	case mutationKind == pb.MutationKind_MUTATION_KIND_CREATE && inode.TypeOf(request.Mutation.Mode) == inode.TypeDirectory:
		return operationMkdir
	case mutationKind > 0 && mutationKind < kindLimit:
		return firstMutation + Operation(mutationKind)
	case request.Transaction != nil:
		return operationTransaction
	}
	return operationOther
}

func (o Operation) isRead() bool     { return o < firstMutation }
func (o Operation) isMutation() bool { return o >= firstMutation && o <= operationMkdir }

// String returns the value of the metric label.
func (o Operation) String() string {
	switch {
	case o.isRead():
		return formatLabel(pb.ReadKind(o-firstRead).String(), "READ_KIND_")
	case o == operationMkdir:
		return "mkdir"
	case o.isMutation():
		return formatLabel(pb.MutationKind(o-firstMutation).String(), "MUTATION_KIND_")
	case o == operationTransaction:
		return "transaction"
	}
	return "other"
}

// findDirectory returns the directory whose entries the request reads or changes, or zero.
func findDirectory(request *pb.Request) uint64 {
	switch request.GetRead().GetKind() {
	case pb.ReadKind_READ_KIND_LOOKUP, pb.ReadKind_READ_KIND_LIST, pb.ReadKind_READ_KIND_LIST_NAMES:
		return request.Read.Inode
	}
	mutation := request.GetMutation()
	if kind := mutation.GetKind(); len(mutation.GetName()) == 0 ||
		kind == pb.MutationKind_MUTATION_KIND_SET_XATTR || kind == pb.MutationKind_MUTATION_KIND_REMOVE_XATTR {
		return 0
	}
	return mutation.Inode
}

// Status is a pb.Status, except that STATUS_OK with an errno has a value of its own.
type Status uint8

const (
	statusOK    Status = 0
	statusErrno Status = StatusCount - 1
	// StatusCount exceeds every Status.
	StatusCount Status = 16
)

func classifyResponse(response *pb.Response) Status {
	if response.Status == pb.Status_STATUS_OK && response.Errno != 0 {
		return statusErrno
	}
	return Status(response.Status) % StatusCount
}

// String returns the value of the metric label.
func (s Status) String() string {
	if s == statusErrno {
		return "errno"
	}
	return formatLabel(pb.Status(s).String(), "STATUS_")
}

func formatLabel(enumName, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(enumName, prefix))
}
