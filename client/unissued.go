package client

import (
	"errors"
	"syscall"

	pb "github.com/mulberry-render-works/rangefs/proto"
)

// isUnissued reports whether the redirect of x proves that no partition had issued x.owner at x.firstSentAt. The
// partition's limit only grows, so it suffices that the managers have confirmed it as the tail since then.
// See journal/bug-unissued-number-times-out.md.
func (o *operation) isUnissued(x *exchange) bool {
	o.mutex.Lock()
	confirmedAt := o.refresh.confirmedAt
	o.mutex.Unlock()
	entry := o.route.Load().Lookup(x.owner)
	if x.mayApply || confirmedAt <= x.firstSentAt || entry.End != 0 || entry.PartitionId != x.entry.PartitionId {
		return false
	}
	if !x.isMutation() {
		return true
	}
	// A deposed leader with an old limit may redirect a mutation. The redirect of a read follows a read barrier.
	probe := o.client.acquireExchange()
	defer o.client.releaseExchange(probe)
	probe.setRead(pb.ReadKind_READ_KIND_GET_INDEX, x.owner, "")
	probe.firstSentAt = x.firstSentAt
	return errors.Is(o.execute(probe), syscall.ESTALE)
}
