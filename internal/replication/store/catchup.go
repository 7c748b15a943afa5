package store

import (
	"encoding/binary"
	"slices"
)

// catchUpKey holds the ids of the groups that have yet to catch up. It is valid only together with the counter,
// which shows that it was written in this boot and not rolled back.
const catchUpKey = "store/catch-up/1"

// NeedsGroupCatchUp is NeedsCatchUp for the replica of groupID, which need not exist.
func (s *Store) NeedsGroupCatchUp(groupID uint64) bool {
	isListed := true
	if groupIDs := s.own.catchUpGroupIDs.Load(); groupIDs != nil {
		_, isListed = slices.BinarySearch(*groupIDs, groupID)
	}
	return isListed && s.NeedsCatchUp()
}

// LimitCatchUp is MarkCaughtUp for every group that is not in groupIDs, which it takes over. A restart sees the
// effect only if all earlier writes are durable, such as the terms and votes of the catch-up. It does not block, and
// only one goroutine may call it.
func (s *Store) LimitCatchUp(groupIDs []uint64) {
	slices.Sort(groupIDs)
	groupIDs = slices.DeleteFunc(slices.Compact(groupIDs), func(id uint64) bool { return !s.NeedsGroupCatchUp(id) })
	if previous := s.own.catchUpGroupIDs.Swap(&groupIDs); previous != nil && len(*previous) == len(groupIDs) {
		return
	}
	if len(groupIDs) == 0 {
		s.NotifyDurable(s.MarkCaughtUp)
	} else {
		value, _ := binary.Append(nil, binary.LittleEndian, groupIDs) // It cannot fail for this type.
		_ = s.QueueMetadata(catchUpKey, value)                        // Without the record, a restart repeats the catch-up.
	}
}

func (s *Store) loadCatchUpLimit() {
	if value := s.metadata[catchUpKey]; s.own.hasCounter && len(value) > 0 {
		groupIDs := make([]uint64, len(value)/8)
		_, _ = binary.Decode(value, binary.LittleEndian, groupIDs) // value is long enough.
		s.own.catchUpGroupIDs.Store(&groupIDs)
	}
}

// clearFormerCatchUpLimit reports whether it has queued the removal of the limit of an earlier boot. That record must
// be the first of this run, and durable before the counter is set.
func (s *Store) clearFormerCatchUpLimit() bool {
	value, _ := s.GetMetadata(catchUpKey)
	return !s.own.hasCounter && len(value) > 0 && s.QueueMetadata(catchUpKey, nil) == nil
}
