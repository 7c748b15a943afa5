package multiraft

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// This file puts running replicas into the state of Group.MayBeDiscarded. It does so only for a pause or a loss of the
// majority that begins no later than the loss of the managers, so that the groups which served then continue without
// them. See journal/bug-discarded-replicas-serve.md.

const (
	// ManagerContactTimeout is below the silence after which the managers allow a recovery without this server.
	ManagerContactTimeout = 2 * time.Second
	// suspicionPeriod, from the last contact, covers the detection of a fault that also ended that contact.
	suspicionPeriod = ManagerContactTimeout + time.Second
)

var errPaused = errors.New("this process was paused, so the frames of the connection may be old")

// SetManagerContactTime records the send time of a heartbeat that the managers have accepted.
func (h *Host) SetManagerContactTime(sendTime time.Duration) {
	h.managerContactTime.Store(int64(sendTime))
}

// GetManagerContactTime returns the last argument of SetManagerContactTime, or 0.
func (h *Host) GetManagerContactTime() time.Duration {
	return time.Duration(h.managerContactTime.Load())
}

// GetSuspicionTime returns the time after which a request must be sent for its answer to justify Group.ConfirmMembership.
func (h *Host) GetSuspicionTime() time.Duration {
	return time.Duration(max(h.pauseTime.Load(), h.quorumLossTime.Load()))
}

// hasUnhandledPause reports whether reviewSuspicion has not run for ManagerContactTimeout.
func (h *Host) hasUnhandledPause(now time.Duration) bool {
	contactTime, reviewTime := h.GetManagerContactTime(), time.Duration(h.suspicionReviewTime.Load())
	return contactTime != 0 && reviewTime != 0 && now-reviewTime >= ManagerContactTimeout && reviewTime-contactTime < suspicionPeriod
}

// reviewSuspicion runs on the liveness goroutine.
func (h *Host) reviewSuspicion(now time.Duration) {
	contactTime, reviewTime := h.GetManagerContactTime(), time.Duration(h.suspicionReviewTime.Load())
	if h.hasUnhandledPause(now) {
		h.pauseTime.Store(int64(now - ManagerContactTimeout/2))
		for _, g := range h.Groups() {
			g.mayBeDiscarded.Store(true)
		}
	} else if contactTime != 0 && now-contactTime >= ManagerContactTimeout && reviewTime-contactTime < suspicionPeriod {
		for _, g := range h.Groups() {
			if !g.MayBeDiscarded() && !IsQuorum(g.Status().Descriptor, func(voter *pb.GroupMember) bool { return !h.IsPeerDown(voter.StoreId) }) {
				h.quorumLossTime.Store(int64(now))
				g.mayBeDiscarded.Store(true)
			}
		}
	}
	h.suspicionReviewTime.Store(int64(now))
}

// precedesPause reports whether c may deliver messages from before a pause, or before reviewSuspicion has handled it.
func (c *connection) precedesPause() bool {
	return c.host.hasUnhandledPause(c.host.clock.Now()) || c.adoptedAt < time.Duration(c.host.pauseTime.Load())
}

// confirmByMessage takes a message of a leader or a candidate as a confirmation, unless it may predate a pause.
func (g *Group) confirmByMessage(m *message) {
	if g.MayBeDiscarded() && m.connectionTime >= time.Duration(g.host.pauseTime.Load()) {
		g.ConfirmMembership()
	}
}

// isSuspended reports whether a leader or a candidate must neither send requests nor count responses. It keeps its
// role, so that a pause of all processes needs no election.
func (g *Group) isSuspended() bool { return g.role != raft.StateFollower && g.MayBeDiscarded() }
