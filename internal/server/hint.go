package server

import (
	"bytes"

	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// A lookup that ends in a directory in the middle of a path needs no read barrier if the client takes it as a hint: the
// last request of the call checks every edge. See journal/unconfirmed-hints.md.

// answerUnconfirmed reports whether it has answered a read with Read.max_hint_count, without a barrier.
func (e *exchange) answerUnconfirmed() bool {
	switch {
	case e.replica.GetServingTerm() == 0:
		return false
	case e.read.Kind == pb.ReadKind_READ_KIND_GET_INDEX && e.isInodeOwned():
		e.onReadBarrier(nil)
	case e.read.Kind == pb.ReadKind_READ_KIND_LOOKUP && e.lookUpHint():
		e.response.IsHint = true
		e.reply()
	default:
		e.releaseValueBuffer()
		e.resetResponse()
		return false
	}
	return true
}

// isInodeOwned reports whether the read will not be redirected. A redirect needs a barrier, since the client takes one from the
// tail as proof that the number has not been issued.
func (e *exchange) isInodeOwned() bool {
	e.replica.mutex.RLock()
	defer e.replica.mutex.RUnlock()
	return e.replica.state.CheckOwnership(e.read.Inode) == partition.Done
}

// lookUpHint reports whether the response is a hint that is cheap to check. One that leads to another partition is that only
// if some partition has a copy of it. Otherwise a path that is used once would cost a registration, which is a commit.
func (e *exchange) lookUpHint() bool {
	r, response := e.replica, &e.response
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if e.request.RequestsEdgePermissions || e.readState() != partition.Done || response.Errno != 0 || inode.Type(response.Type) != inode.TypeDirectory {
		return false
	}
	count := len(response.ResolvedInodes)
	if count == 0 || count > int(e.read.MaxHintCount) {
		return false
	}
	var name []byte
	parent, child, rest := uint64(0), e.read.Inode, e.read.Path
	for _, resolved := range response.ResolvedInodes {
		if name, rest, _ = bytes.Cut(rest, []byte("/")); string(name) == "." || string(name) == ".." {
			return false
		}
		parent, child = child, resolved
	}
	return r.state.Owns(child) || e.view.GetTables().HasEdgeRecord(parent, name)
}
