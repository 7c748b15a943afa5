package agent

import (
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// maxShutdownContactAge is the longest silence of the managers after which a shutdown is recorded.
const maxShutdownContactAge = 3 * time.Second

// RecordShutdown lets the next run vote without its silent peers, even after a reboot. Call it when the host has closed.
// That run needs either the managers or its peers, so nothing is recorded while the managers are down.
func (a *Agent) RecordShutdown() error {
	if a.Node.GetClusterVersion() < schema.Version3 || !a.hasManagerContact(maxShutdownContactAge) {
		return nil
	}
	return a.Node.Store.RecordCleanShutdown(a.term.Load())
}

// hasManagerContact reports whether the managers have accepted a heartbeat that was sent within maxAge.
func (a *Agent) hasManagerContact(maxAge time.Duration) bool {
	contactTime := time.Duration(a.managerContactTime.Load())
	return contactTime != 0 && a.Node.Clock.Now()-contactTime < maxAge
}

// buildClaim returns the record of the clean shutdown. Without one, this run claims its start sequence, which gains it nothing
// but voids every earlier record. A failed start may have erased one that nobody has claimed, and that a backup still has.
func (a *Agent) buildClaim() *pb.CleanShutdown {
	if record, _ := a.Node.Store.GetCleanShutdown(); record != nil {
		return record
	}
	return &pb.CleanShutdown{Sequence: a.Node.Store.StartSequence()}
}

// isDiskCurrent reports whether result shows that no other run has started from the clean shutdown on this disk. Rebuilt
// managers have forgotten such runs, so only the counter can rule them out then.
func (a *Agent) isDiskCurrent(result *pb.ServerHeartbeatResult) bool {
	record, wasCaughtUp := a.Node.Store.GetCleanShutdown()
	return record != nil && result.IsDiskCurrent && (wasCaughtUp || result.Term/route.RebuildMargin == record.GetManagerTerm()/route.RebuildMargin)
}
