package object

import "context"

// spilledMask has the bits that are all set in the id of a spilled object, and in no result of drawID.
const spilledMask = 0xffff << 32

// WriteSpilled is [WriteAppended] for bytes that the caller drops before it commits them. A sweep leaves such an object to its writer for a
// day, whatever the retention, so that the writer can read it back after a new upload epoch.
func WriteSpilled(ctx context.Context, store Store, number uint64, parts ...[]byte) (id uint64, err error) {
	return write(ctx, store, number, drawID()&^1|spilledMask, parts)
}

// IsSpilled reports whether id is a result of [WriteSpilled].
func IsSpilled(id uint64) bool { return id&spilledMask == spilledMask }
