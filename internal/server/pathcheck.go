package server

import (
	"cmp"
	"context"
	"math"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/edge"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// maxRegistrationRounds bounds the registrations of a request whose copies are revoked before it has used them.
	maxRegistrationRounds = 3
	// A cached path takes about 300 bytes, and at most 2.7 KiB. The cache has one per memoryPerCachedPath of the memory limit.
	maxCachedPaths      = 32768
	memoryPerCachedPath = 128 << 10
)

// pathVerdict is the result of checking the edges of a request.
type pathVerdict uint8

const (
	pathValid pathVerdict = iota
	// pathPending means that an edge has no usable copy yet, or that an intent holds it.
	pathPending
	pathRefused
	pathNotServing
)

// pathCheck holds the edges of a request, and the result of their last check.
type pathCheck struct {
	// verified is an earlier result for the same edges, or nil. edges stays empty while that result serves.
	verified *edge.VerifiedPath
	edges    []edge.Edge
	// term is that of the check, or zero before it.
	term uint64
	// isChecked is set on a follower whose leader has checked the edges.
	isChecked bool
	verdict   pathVerdict
	// failedEdge is one more than the index of the edge that is refused or pending, or zero. It is past the last edge if the
	// wait for a registration has ended first.
	failedEdge int
	// isSearchDenied means that the refused edge is current.
	isSearchDenied bool
	// missingEdges has bit i set if edge i lacks a usable copy. It is zero if a registration would not end the wait.
	missingEdges uint64
	// permissions is as in edge.VerifiedPath. It may be empty unless the request asks for it.
	permissions []uint32
}

func newPathCache(memoryLimit uint64) *edge.PathCache {
	return edge.NewPathCache(int(min(cmp.Or(memoryLimit, math.MaxUint64)/memoryPerCachedPath, maxCachedPaths)))
}

func (p *pathCheck) reset() { *p = pathCheck{edges: p.edges[:0], permissions: p.permissions[:0]} }

// decodePath finds the edges of the request in the cache, or else decodes them.
func (e *exchange) decodePath() (err error) {
	if len(e.request.Edges) == 0 {
		return nil
	}
	if e.path.verified = e.server.paths.Find(e.request.PartitionId, e.request.Edges); e.path.verified == nil {
		e.path.edges, err = edge.Decode(e.path.edges, e.request.Edges)
	}
	return err
}

func (p *pathCheck) fillResponse(response *pb.Response, includesPermissions bool) {
	if includesPermissions {
		response.EdgePermissions = p.permissions
	}
	if p.term != 0 || p.isChecked {
		response.EdgesChecked, response.FailedEdge = true, uint32(p.failedEdge)
		response.IsSearchDenied = p.isSearchDenied
	}
}

func (p *pathCheck) setFailure(verdict pathVerdict, index int) {
	p.verdict, p.failedEdge, p.missingEdges = verdict, index+1, 0
}

func (r *replica) getPathVersion() edge.PathVersion {
	return edge.PathVersion{LocalChangeCount: r.getStatus().edgeChangeCount, CopyEpoch: r.holder.epoch.Load()}
}

// acceptVerifiedPath reports whether an earlier check of the same edges still holds for this caller. It needs no lock: both parts
// of the version only rise, so if they are unchanged, they were so together when the first was loaded.
func (e *exchange) acceptVerifiedPath() bool {
	path, verified := &e.path, e.path.verified
	if verified == nil {
		return false
	}
	if verified.Version == e.replica.getPathVersion() && !e.replica.getStatus().isRecoveryUnchecked && verified.Permits(&e.credentials) {
		if path.term = verified.Term; e.request.RequestsEdgePermissions {
			path.permissions = append(path.permissions[:0], verified.Permissions...)
		}
		return true
	}
	path.verified, path.term = nil, 0
	path.edges, _ = edge.Decode(path.edges, e.request.Edges) // They have been decoded before.
	return false
}

// checkEdges checks all edges and the search permission on their parents at one instant. The caller holds the replica's
// mutex. It returns Done unless it meets an intent or the replica does not serve; e.path has the verdict.
func (e *exchange) checkEdges() partition.Disposition {
	if e.acceptVerifiedPath() {
		return partition.Done
	}
	r, path := e.replica, &e.path
	r.holder.mutex.RLock()
	defer r.holder.mutex.RUnlock()
	*path = pathCheck{edges: path.edges, permissions: path.permissions[:0], term: r.holder.copies.Term}
	if path.term == 0 {
		path.verdict = pathNotServing
		return partition.NotServing
	}
	view := r.state.NewView()
	for index, assumed := range path.edges {
		var parent inode.Attributes
		var isCurrent bool
		if r.state.Owns(assumed.Parent) {
			// After a recovery, only a lookup can tell a former name from the current one.
			isCurrent = view.GetDentry(assumed.Parent, assumed.Name).Number == assumed.Child && !r.getStatus().isRecoveryUnchecked
			if view.Disposition != partition.Done {
				path.setFailure(pathPending, index)
				return view.Disposition
			}
			parent, _ = view.GetTables().GetInode(assumed.Parent) // No intent changes permissions.
		} else if found := r.holder.copies.Find(assumed.Parent, assumed.Name); found != nil && found.IsGranted() {
			isCurrent, parent = found.Child == assumed.Child, edge.DecodeParent(found.Grant)
			found.MarkUsed()
		} else {
			if path.missingEdges == 0 {
				path.setFailure(pathPending, index)
			}
			path.missingEdges |= 1 << index
			continue
		}
		// A denial is a refusal too, so that the client gets EACCES from a lookup, in the order of its walk.
		if parent.Mode |= syscall.S_IFDIR; !isCurrent || !parent.Permits(&e.credentials, inode.PermissionExecute) {
			path.setFailure(pathRefused, index)
			path.isSearchDenied = isCurrent
			break
		}
		path.permissions = edge.AppendPermissions(path.permissions, &parent)
	}
	if path.verdict == pathValid {
		e.server.paths.Add(r.group.ID(), e.request.Edges, r.getPathVersion(), path.term, path.permissions)
	}
	return partition.Done
}

// repeatUntilChecked calls execute, which calls checkEdges, until it meets neither an intent nor a missing copy, or until
// waiting has failed. number is the inode of the request.
func (e *exchange) repeatUntilChecked(ctx context.Context, number uint64, execute func() partition.Disposition) partition.Disposition {
	for round := 0; ; round++ {
		awaited := number
		if path := &e.path; path.verdict == pathPending && path.missingEdges == 0 {
			awaited = path.edges[path.failedEdge-1].Parent
		}
		disposition := e.repeatWhileLocked(ctx, awaited, execute)
		if disposition != partition.Done || e.path.missingEdges == 0 || round == maxRegistrationRounds || !e.waitForCopies(ctx) {
			return disposition
		}
	}
}

// checkMutationPath checks the edges of a mutation, and returns the term in which it may apply, or zero for any. Only
// without mayWait can the verdict be pathPending.
func (e *exchange) checkMutationPath(ctx context.Context, mayWait bool) (term uint64, verdict pathVerdict) {
	if len(e.request.Edges) == 0 || e.acceptVerifiedPath() {
		return e.path.term, pathValid
	}
	if !mayWait {
		e.lockAndCheckEdges()
	} else if e.repeatUntilChecked(ctx, e.mutation.Inode, e.lockAndCheckEdges); e.path.verdict == pathPending {
		e.path.verdict = pathRefused
	}
	return e.path.term, e.path.verdict
}

func (e *exchange) lockAndCheckEdges() partition.Disposition {
	e.replica.mutex.RLock()
	defer e.replica.mutex.RUnlock()
	return e.checkEdges()
}
