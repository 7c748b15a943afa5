package transaction

import (
	"context"
	"errors"
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/inode"
	"github.com/mulberry-render-works/rangefs/internal/namespace"
	"github.com/mulberry-render-works/rangefs/internal/partition"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

var (
	errLocked     = fmt.Errorf("%w: another transaction holds a lock", ErrRetry)
	errConflict   = fmt.Errorf("%w: a concurrent mutation changed what the transaction read", ErrRetry)
	errRemoteRead = errors.New("the plan reads another partition")
	errStaleRoute = fmt.Errorf("%w: the server's route is out of date", ErrRetry)
)

// recordingView is a namespace.View of the whole file system. It records each read as a check.
type recordingView struct {
	ctx    context.Context
	driver *Driver
	// isLocalOnly makes a read of another partition fail, so that the view never blocks.
	isLocalOnly bool
	checks      []*pb.Step
	// inodes makes repeated reads of an inode consistent.
	inodes map[uint64]*pb.Response
	// err is the first failure, after which the plan is void.
	err error
}

// fetch reads an inode, or with a name a dentry, in its partition. After a failure it returns "absent".
func (v *recordingView) fetch(number uint64, name []byte) *pb.Response {
	response, key := &pb.Response{}, &pb.LeaseKey{Parent: number, Name: name}
	if v.err != nil {
		return response
	}
	var disposition partition.Disposition
	v.driver.replica.Inspect(func(state *partition.Partition) {
		view := state.NewView()
		disposition = view.Fetch(key, response)
	})
	switch {
	case disposition == partition.Done:
		return response
	case disposition == partition.Locked:
		v.err = errLocked
	case v.isLocalOnly:
		v.err = errRemoteRead
	default:
		var owner uint64
		if owner, v.err = v.driver.findRemoteOwner(number); v.err == nil {
			response, v.err = v.driver.call(v.ctx, owner, &pb.TransactionRequest{Fetch: key})
		}
	}
	if v.err != nil {
		return &pb.Response{}
	}
	return response
}

func (v *recordingView) GetInode(number uint64) (attributes inode.Attributes, found bool) {
	response, isRecorded := v.inodes[number]
	if !isRecorded {
		response = v.fetch(number, nil)
		if v.inodes == nil {
			v.inodes = map[uint64]*pb.Response{}
		}
		v.inodes[number] = response
	}
	if found = len(response.Attributes) > 0; found {
		v.err = errors.Join(v.err, attributes.Decode(response.Attributes))
	}
	if !isRecorded {
		v.checks = append(v.checks, &pb.Step{
			Kind: pb.StepKind_STEP_KIND_CHECK_INODE, Inode: number, Attributes: namespace.GetFingerprint(attributes, found),
		})
	}
	return attributes, found
}

func (v *recordingView) GetDentry(parent uint64, name []byte) inode.Reference {
	response := v.fetch(parent, name)
	v.checks = append(v.checks, &pb.Step{Kind: pb.StepKind_STEP_KIND_CHECK_DENTRY, Inode: parent, Name: name, Child: response.Inode})
	return inode.Reference{Number: response.Inode, Type: inode.Type(response.Type)}
}

func (v *recordingView) IsEmpty(directory uint64) bool {
	v.GetInode(directory)
	check := &pb.Step{Kind: pb.StepKind_STEP_KIND_CHECK_EMPTY, Inode: directory}
	if v.inodes[directory].HasMore {
		check.Kind = pb.StepKind_STEP_KIND_CHECK_NOT_EMPTY
	}
	v.checks = append(v.checks, check)
	return check.Kind == pb.StepKind_STEP_KIND_CHECK_EMPTY
}

// findRemoteOwner returns the partition of an inode that the local partition does not own.
func (d *Driver) findRemoteOwner(number uint64) (uint64, error) {
	if owner := d.peers.FindOwner(number); owner != 0 && owner != d.partitionID {
		return owner, nil
	}
	return 0, errStaleRoute
}

// call sends a request to another partition, and turns every status but STATUS_OK into an error.
func (d *Driver) call(ctx context.Context, partitionID uint64, request *pb.TransactionRequest) (*pb.Response, error) {
	response, err := d.peers.Call(ctx, partitionID, request)
	if err != nil {
		return nil, fmt.Errorf("%w: partition %d: %s", ErrRetry, partitionID, err.Error())
	}
	switch response.Status {
	case pb.Status_STATUS_OK:
		return response, nil
	case pb.Status_STATUS_CONFLICT:
		return response, errConflict
	case pb.Status_STATUS_REDIRECT:
		return response, errStaleRoute
	default:
		return response, fmt.Errorf("%w: partition %d: %s %s", ErrRetry, partitionID, response.Status, response.Message)
	}
}
