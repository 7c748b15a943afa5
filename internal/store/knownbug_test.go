package store

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/disk/memorydisk"
	"github.com/mulberry-render-works/rangefs/internal/knownbug"
)

func TestKnownBugFullDiskCannotDeleteAReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := memorydisk.New(1)
		s := openStore(t, newTestConfig(device))
		r := createReplica(t, s, 1)
		commitCheckpoint(t, r, appendEntries(t, r, 1), strings.Repeat("x", 1<<20))
		device.SetCapacity(device.UsedBytes())
		for s.GetSyncStall() == 0 {
			queueEntries(r, 1, nil)
			time.Sleep(time.Millisecond)
		}
		go s.DeleteReplica(1, 1) //nolint:errcheck // It returns when the store closes.
		time.Sleep(time.Minute)
		var violation error
		if stall := s.GetSyncStall(); stall > 0 {
			violation = fmt.Errorf("the WAL has waited for %v, although a deleted replica has a checkpoint of 1 MiB", stall)
		}
		knownbug.ExpectFailure(t, "full-disk-without-spare-segment", violation)
	})
}
