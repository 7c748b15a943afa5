package inode

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A turn is a version of a file that asks other clients to delay their changes, so that a slow one can commit. It affects no result:
// a client that ignores it, or takes a random version for one, costs only time. See journal/conditional-commits.md.
//
//	turnMarker: 24 bits | binary logarithm of the duration in ms: 4 bits | random: 36 bits
const (
	turnMarker, turnMarkerShift = 0x7475e2, 40
	turnRandomBits              = 36
	maxTurnExponent             = 13
)

// EncodeTurn returns a turn of up to twice milliseconds, and at most about 8 s, with the low bits of a random version.
func EncodeTurn(version uint64, milliseconds uint32) uint64 {
	exponent := uint64(min(bits.Len32(milliseconds), maxTurnExponent))
	return turnMarker<<turnMarkerShift | exponent<<turnRandomBits | version&(1<<turnRandomBits-1)
}

// GetTurnDuration returns zero unless version is a turn.
func GetTurnDuration(version uint64) time.Duration {
	if version>>turnMarkerShift != turnMarker {
		return 0
	}
	return time.Millisecond << min(version>>turnRandomBits&0xf, maxTurnExponent)
}

// Hash returns the term of the extent in pb.ContentsTolerance.ExtentsDigest.
func (e Extent) Hash() uint64 {
	var buffer [4 * 8]byte
	for index, field := range [...]uint64{e.Offset, e.Length, e.ObjectID, e.ObjectOffset} {
		binary.LittleEndian.PutUint64(buffer[8*index:], field)
	}
	return xxhash.Sum64(buffer[:])
}
