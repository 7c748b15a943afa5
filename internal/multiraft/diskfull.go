package multiraft

import (
	"time"

	"github.com/mulberry-render-works/rangefs/internal/disk"
)

// diskFullPeriod is how long a disk counts as full after it had no space for a snapshot.
const diskFullPeriod = time.Minute

func (h *Host) observeSnapshotWriteError(err error) {
	if !disk.IsFull(err) {
		return
	}
	if !h.IsDiskFull() {
		h.logger.Warn("the disk has no space for a snapshot", "error", err)
	}
	h.diskFullUntil.Store(int64(h.clock.Now() + diskFullPeriod))
}

// IsDiskFull reports whether a snapshot could not be stored within the last diskFullPeriod for a lack of space.
func (h *Host) IsDiskFull() bool { return h.clock.Now() < time.Duration(h.diskFullUntil.Load()) }
