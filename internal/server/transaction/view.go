package transaction

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// maxAncestorCount bounds the ancestors that the move of a directory reads and locks. No path of inode.MaxPathLength names more.
const maxAncestorCount = (inode.MaxPathLength + 1) / 2

var (
	errRemoteRead       = fmt.Errorf("%w: the timeout ended before a read from another partition", ErrRetry)
	errTooManyAncestors = errors.New("the plan reads more than maxAncestorCount inodes")
)

// prefetchedReads are the results of one request for many keys. The slices are parallel.
type prefetchedReads struct {
	keys    []*pb.LeaseKey
	results []*pb.Fetched
}

// recordingView is a namespace.View of the whole file system. It records each read as a check.
type recordingView struct {
	// Once ctx has ended, a read of another partition that is not prefetched fails with errRemoteRead.
	ctx        context.Context
	executor   *Executor
	prefetched prefetchedReads
	// remoteReads are the reads of other partitions that the plan has used, if isAlone is set.
	isAlone     bool
	remoteReads prefetchedReads
	// overlay may be nil. A read of it needs no check.
	overlay *overlay
	// missingKey is the read that failed with errRemoteRead.
	missingKey *pb.LeaseKey
	checks     []*pb.Step
	// hasReadRemoteEdge is set by a dentry of another partition whose child is a directory or a symbolic link.
	hasReadRemoteEdge bool
	// firstInode and laterInodes make repeated reads of an inode consistent. Most plans read only one.
	firstInode  recordedInode
	laterInodes map[uint64]*recordedInode
	// err is the first failure, after which the plan is void.
	err error
	// quotaWait is set if a quota is the reason for err.
	quotaWait *partition.QuotaWait
}

type recordedInode struct {
	number        uint64
	attributes    inode.Attributes
	isRead, found bool
	// remote is nil for an inode of the coordinator.
	remote *pb.Fetched
}

// readLocal calls read with a view of the coordinator, and reports whether the data is in another partition.
func (v *recordingView) readLocal(read func(*partition.View)) (isRemote bool) {
	if v.err != nil {
		return false
	}
	view := v.executor.replica.LockState().NewView()
	read(&view)
	v.executor.replica.UnlockState()
	if view.Disposition == partition.Locked {
		v.err = errLocked
	}
	return view.Disposition == partition.NeedsTransaction
}

// fetchRemote reads an inode, or with a name a dentry, of another partition. After a failure it returns nil.
func (v *recordingView) fetchRemote(number uint64, name []byte) *pb.Fetched {
	for index, key := range v.prefetched.keys {
		switch {
		case key.Parent != number || !bytes.Equal(key.Name, name):
		case !v.prefetched.results[index].IsUnavailable:
			return v.recordRemoteRead(key, v.prefetched.results[index])
		case v.ctx.Err() != nil:
			v.err = errLocked
			return nil
		}
	}
	key := &pb.LeaseKey{Parent: number, Name: name}
	if v.ctx.Err() != nil {
		v.err, v.missingKey = errRemoteRead, key
		return nil
	}
	var owner uint64
	if owner, v.err = v.executor.findRemoteOwner(number); v.err != nil {
		return nil
	}
	var response *pb.Response
	if response, v.err = v.executor.call(v.ctx, owner, &pb.TransactionRequest{Fetch: key}); v.err != nil {
		return nil
	}
	return v.recordRemoteRead(key, &pb.Fetched{
		Attributes: response.Attributes, HasEntries: response.HasMore, Inode: response.Inode, Type: response.Type, Generation: response.Generation,
		RestoreErrno: response.RestoreErrno, TrashedSize: response.TrashedSize,
	})
}

func (v *recordingView) recordRemoteRead(key *pb.LeaseKey, fetched *pb.Fetched) *pb.Fetched {
	if v.isAlone {
		v.remoteReads = prefetchedReads{append(v.remoteReads.keys, key), append(v.remoteReads.results, fetched)}
	}
	return fetched
}

// recordInode reads an inode once per plan.
func (v *recordingView) recordInode(number uint64) *recordedInode {
	record := &v.firstInode
	switch {
	case !record.isRead:
	case record.number == number:
		return record
	case v.laterInodes[number] != nil:
		return v.laterInodes[number]
	default:
		if len(v.laterInodes) > maxAncestorCount && v.err == nil {
			v.err = errTooManyAncestors
		}
		if record = new(recordedInode); v.laterInodes == nil {
			v.laterInodes = map[uint64]*recordedInode{}
		}
		v.laterInodes[number] = record
	}
	record.number, record.isRead = number, true
	if v.readLocal(func(view *partition.View) { record.attributes, record.found = view.GetInode(number) }) {
		record.remote = v.fetchRemote(number, nil)
		if encoded := record.remote.GetAttributes(); len(encoded) > 0 {
			record.found, v.err = true, record.attributes.Decode(encoded)
		}
	}
	v.checks = append(v.checks, &pb.Step{
		Kind: pb.StepKind_STEP_KIND_CHECK_INODE, Inode: number, Attributes: namespace.AppendFingerprint(nil, record.attributes, record.found),
	})
	return record
}

// hasStaleOperand reports whether another partition has answered that the operand of mutation has another generation.
func (v *recordingView) hasStaleOperand(mutation *pb.Mutation) bool {
	if mutation.OperandGeneration == 0 || v.err != nil {
		return false
	}
	remote := v.recordInode(namespace.GetOperand(mutation)).remote
	return remote != nil && remote.Generation != mutation.OperandGeneration
}

func (v *recordingView) GetInode(number uint64) (attributes inode.Attributes, found bool) {
	if v.overlay != nil {
		if changed, isChanged := v.overlay.inodes[number]; changed != nil {
			return *changed, true
		} else if isChanged {
			v.err = errConflict
			return attributes, false
		}
	}
	record := v.recordInode(number)
	return record.attributes, record.found
}

func (v *recordingView) GetDentry(parent uint64, name []byte) (target inode.Reference) {
	if v.overlay != nil {
		if changed, isChanged := v.overlay.dentries[dentryName{parent, string(name)}]; isChanged {
			return changed
		}
	}
	if v.readLocal(func(view *partition.View) { target = view.GetDentry(parent, name) }) {
		fetched := v.fetchRemote(parent, name)
		target = inode.Reference{Number: fetched.GetInode(), Type: inode.Type(fetched.GetType())}
		v.hasReadRemoteEdge = v.hasReadRemoteEdge || target.Type == inode.TypeDirectory || target.Type == inode.TypeSymlink
	}
	v.checks = append(v.checks, &pb.Step{Kind: pb.StepKind_STEP_KIND_CHECK_DENTRY, Inode: parent, Name: name, Child: target.Number})
	return target
}

func (v *recordingView) GetTrashEntry(directory, sequence uint64) (entry *pb.TrashEntry) {
	v.readLocal(func(view *partition.View) { entry = view.GetTrashEntry(directory, sequence) })
	return entry
}

func (v *recordingView) CheckRestorable(number uint64) (errno syscall.Errno) {
	if remote := v.recordInode(number).remote; remote != nil {
		return syscall.Errno(remote.RestoreErrno)
	}
	v.readLocal(func(view *partition.View) {
		// A restore since the first read gives no errno, since the check of that read then fails.
		if _, found := view.GetInode(number); !found {
			errno = view.CheckRestorable(number)
		}
	})
	return errno
}

func (v *recordingView) GetTrashedSize(number uint64) (size uint64) {
	if remote := v.recordInode(number).remote; remote != nil {
		return remote.TrashedSize
	}
	v.readLocal(func(view *partition.View) { size = view.GetTrashedSize(number) })
	return size
}

func (v *recordingView) CheckQuotas(directory uint64, growth namespace.Growth) (errno syscall.Errno) {
	v.readLocal(func(view *partition.View) {
		errno = view.CheckQuotas(directory, growth)
		v.quotaWait = view.QuotaWait
	})
	return errno
}

func (v *recordingView) IsEmpty(directory uint64) (isEmpty bool) {
	if remote := v.recordInode(directory).remote; remote != nil {
		isEmpty = !remote.HasEntries
	} else {
		v.readLocal(func(view *partition.View) { isEmpty = view.IsEmpty(directory) })
	}
	check := &pb.Step{Kind: pb.StepKind_STEP_KIND_CHECK_NOT_EMPTY, Inode: directory}
	if isEmpty {
		check.Kind = pb.StepKind_STEP_KIND_CHECK_EMPTY
	}
	v.checks = append(v.checks, check)
	return isEmpty
}
