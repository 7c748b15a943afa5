package multiraft

import (
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
)

const (
	// supportDuration counts from when the follower's store received a heartbeat. A failover waits for it.
	supportDuration = 310 * time.Millisecond
	// leaseDuration counts from when the leader's store sent that heartbeat, on a clock that may be slower.
	leaseDuration = time.Duration(float64(supportDuration) / clock.MaxRateRatio)
)

// grant is the support that a peer has promised to this store. An epoch ends only after its last
// grant has expired, and is never used again.
type grant struct {
	epoch  uint64
	expiry time.Duration
}

// lease lists the voters that have acknowledged the leader's term, each under an epoch. It is immutable.
type lease struct {
	requiredCount    int
	acknowledgements []acknowledgement
}

type acknowledgement struct {
	peer  *peer
	epoch uint64
}

// support is a follower's promise neither to vote nor to campaign until the epoch has ended.
type support struct {
	acknowledgement
	leaderID, term uint64
}

// HasLease reports, without locking, whether a read of the applied state that is made after this
// call is linearizable.
func (g *Group) HasLease() bool { return g.HadLease(g.host.clock.Now()) }

// HadLease is HasLease for a time that the caller has read from the host's clock: the applied state includes
// every write that was acknowledged before that time.
func (g *Group) HadLease(now time.Duration) bool {
	l := g.lease.Load()
	if l == nil {
		return false
	}
	missingCount := l.requiredCount
	if missingCount == 0 {
		return true
	}
	for _, a := range l.acknowledgements {
		if grant := a.peer.grant.Load(); grant != nil && grant.epoch == a.epoch && now < grant.expiry {
			if missingCount--; missingCount == 0 {
				return true
			}
		}
	}
	return false
}

func (g *Group) publishLease() {
	if !g.isServing() || !g.isVoter || g.leadership.isLeaseRevoked || g.host.config.DisableLeaderLeases {
		g.lease.Store(nil)
		return
	}
	l := &lease{requiredCount: countVoters(g.descriptor) / 2}
	for _, m := range g.members {
		if m.isVoter() && m.epoch != 0 {
			l.acknowledgements = append(l.acknowledgements, acknowledgement{m.peer, m.epoch})
		}
	}
	g.lease.Store(l)
}

// promiseSupport binds this follower to its current leader, and returns the epoch, or 0 if it declines.
// It may replace a promise to an earlier leader: the election of a later one proves that lease ended.
func (g *Group) promiseSupport(leader *member) uint64 {
	if g.election.suspectsLeader {
		return 0
	}
	g.support = support{acknowledgement{leader.peer, leader.peer.supportEpoch.Load()}, g.leaderID, g.term}
	return g.support.epoch
}

// releaseSupport reports whether the replica is free to vote and campaign. If not, it will be within
// supportDuration.
func (g *Group) releaseSupport() bool {
	now := g.host.clock.Now()
	if g.support.peer != nil && !g.support.peer.endSupportEpoch(g.support.epoch, now) {
		return false
	}
	g.support = support{}
	return now >= g.election.votingStart
}

// endSupportEpoch stops renewing the given epoch, and reports whether it has ended.
func (p *peer) endSupportEpoch(epoch uint64, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if epoch != p.supportEpoch.Load() {
		return true
	}
	if now >= p.supportExpiry && !p.isWithdrawing {
		p.supportEpoch.Add(1)
		return true
	}
	if !p.isWithdrawing {
		p.isWithdrawing = true
		p.host.signalLiveness()
	}
	return p.completeWithdrawalLocked(now)
}

// completeWithdrawalLocked starts the next epoch if the one being withdrawn has expired.
func (p *peer) completeWithdrawalLocked(now time.Duration) bool {
	if !p.isWithdrawing || now < p.supportExpiry {
		return false
	}
	p.supportEpoch.Add(1)
	p.isWithdrawing, p.hasChanged = false, true
	return true
}

// exchangeSupportLocked processes the lease fields of a heartbeat. It reports whether support has
// just begun, in which case the peer should hear of it at once.
func (p *peer) exchangeSupportLocked(h heartbeat, now time.Duration) bool {
	if h.epoch != 0 && h.echo <= now {
		p.grant.Store(&grant{h.epoch, h.echo + leaseDuration})
	}
	p.completeWithdrawalLocked(now)
	if h.flags&flagRequestsSupport == 0 || p.isWithdrawing {
		return false
	}
	isNew := p.echoEpoch == 0 || now >= p.supportExpiry
	p.supportExpiry = now + supportDuration
	p.echo, p.echoEpoch = h.sentAt, p.supportEpoch.Load()
	return isNew
}
