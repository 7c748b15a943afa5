package inode

// A truncation id is random. From cluster version 4 on, a truncation that removes no byte changes only its low bits.
const keptSizeMask = 1<<12 - 1

// AdvanceTruncationID returns the id after a truncation to the same or a larger size.
func AdvanceTruncationID(id uint32) uint32 { return id&^keptSizeMask | (id+1)&keptSizeMask }

// MayHaveRemovedBytes reports whether a hole, or a truncation to a smaller size, may lie between two truncation ids.
func MayHaveRemovedBytes(first, second uint32) bool { return (first^second)&^keptSizeMask != 0 }
