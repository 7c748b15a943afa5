package client

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// ErrSessionExpired accompanies [ErrUnknownOutcome] if the partition has discarded the result of a [PendingChange]. The
// change may have applied, but none of its attempts can apply any more.
var ErrSessionExpired = errors.New("the partition has discarded the results of this client")

// PendingChange is a mutation of one inode that can be repeated or cancelled until its result is known. All attempts have
// one sequence, so it applies at most once. Until it has a result or is closed, its client can begin only 4,095 further
// mutations in that partition. It is not safe for concurrent use.
type PendingChange struct {
	fileSystem *FileSystem
	exchange   exchange
	// isFinal is set once info and err are the result.
	isFinal bool
	info    FileInfo
	err     error
}

func (f *FileSystem) newPendingChange(kind pb.MutationKind, number uint64, change *AttributeChange) *PendingChange {
	pending := &PendingChange{fileSystem: f}
	pending.exchange.setMutation(kind, number, "")
	if err := pending.exchange.setChange(change); err != nil {
		pending.setResult(DirEntry{}, err)
	}
	return pending
}

// PrepareAttributeChange returns a change of the attributes of an inode, which has not been sent yet.
func (f *FileSystem) PrepareAttributeChange(number uint64, change AttributeChange) *PendingChange {
	return f.newPendingChange(pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES, number, &change)
}

// Send sends the change, or repeats it, and returns its result. If it gives up with [ErrUnavailable], or with
// [ErrUnknownOutcome] but not [ErrSessionExpired], the caller may call Send again, or Cancel.
func (p *PendingChange) Send(ctx context.Context) (FileInfo, error) {
	if p.isFinal {
		return p.info, p.err
	}
	o, x := p.fileSystem.newOperation(ctx), &p.exchange
	x.response.Status = pb.Status_STATUS_NOT_LEADER
	err := o.sendInTurn(x, o.client.timeout)
	if err == nil {
		err = o.waitForResult(x)
	}
	switch {
	case err == nil:
		p.setResult(x.decodeEntry(x.owner))
	case errors.Is(err, errOwnerChanged):
		p.setResult(DirEntry{}, syscall.ECANCELED)
	case o.isDeleted.Load():
		p.setResult(DirEntry{}, errFileSystemDeleted)
	case x.mayApply && x.response.Status == pb.Status_STATUS_SESSION_EXPIRED:
		p.setResult(DirEntry{}, fmt.Errorf("%w: %w", ErrUnknownOutcome, ErrSessionExpired))
	case x.mayApply && x.response.Status != pb.Status_STATUS_OK:
		if !errors.Is(err, ErrUnknownOutcome) {
			err = newAbandonedError(true, err, nil)
		}
		return FileInfo{}, p.wrapError(err)
	case errors.Is(err, ErrUnavailable):
		o.endMutation(x)
		return FileInfo{}, p.wrapError(err)
	default:
		p.setResult(DirEntry{}, err)
	}
	return p.info, p.err
}

// Cancel fails with ECANCELED once no attempt has applied or will. If one has, it returns that result. It gives up as
// Send does. After its first call, Send is the same as Cancel.
func (p *PendingChange) Cancel(ctx context.Context) (FileInfo, error) {
	x := &p.exchange
	if !p.isFinal && !x.mayApply {
		p.setResult(DirEntry{}, syscall.ECANCELED)
	}
	x.mutation = pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_CANCEL, Inode: x.owner}
	return p.Send(ctx)
}

// Close ends the sequence of a change that has no result. An earlier attempt may still apply.
func (p *PendingChange) Close() {
	if !p.isFinal {
		p.setResult(DirEntry{}, newAbandonedError(p.exchange.mayApply, nil, nil))
	}
}

func (p *PendingChange) setResult(entry DirEntry, err error) {
	o := p.fileSystem.newOperation(context.Background())
	o.endMutation(&p.exchange)
	p.isFinal, p.info, p.err = true, entry.getFileInfo(), nil
	if err != nil {
		p.err = p.wrapError(err)
	}
}

func (p *PendingChange) wrapError(err error) error {
	return wrapPathError("change", formatInode(p.exchange.owner), err)
}
