package multiraft

import (
	"fmt"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// diskFullPeriod is how long a disk counts as full after it had no space for a snapshot.
	diskFullPeriod = time.Minute
	// That replica then refuses transfers for optionalSnapshotDelay, or for requiredSnapshotDelay if the quorum needs it.
	optionalSnapshotDelay = diskFullPeriod / 2
	requiredSnapshotDelay = time.Second
)

// checkSnapshotSpace is called before a transfer. Each attempt takes the last free space, which the WAL needs.
func (g *Group) checkSnapshotSpace(header *pb.RaftSnapshotHeader) error {
	delay := requiredSnapshotDelay
	if header.IsOptional {
		delay = optionalSnapshotDelay
	}
	if failureTime := time.Duration(g.diskFullTime.Load()); failureTime != 0 && g.host.clock.Now()-failureTime < delay {
		return fmt.Errorf("the disk had no space for a snapshot of group %d less than %v ago", g.id, delay)
	}
	return nil
}

func (g *Group) observeSnapshotWriteError(err error) {
	if !disk.IsFull(err) {
		return
	}
	h := g.host
	g.diskFullTime.Store(int64(h.clock.Now()))
	if !h.IsDiskFull() {
		h.logger.Warn("the disk has no space for a snapshot", "error", err)
	}
	h.diskFullUntil.Store(int64(h.clock.Now() + diskFullPeriod))
}

// IsDiskFull reports whether a snapshot could not be stored within the last diskFullPeriod for a lack of space.
func (h *Host) IsDiskFull() bool { return h.clock.Now() < time.Duration(h.diskFullUntil.Load()) }
