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
//	turnMarker: 24 bits | binary logarithm of the duration in ms: 4 bits | start in seconds, modulo 16: 4 bits | random: 32 bits
const (
	turnMarker, turnMarkerShift = 0x7475e2, 40
	turnExponentShift           = 36
	turnRandomBits              = 32
	maxTurnExponent             = 13
)

// EncodeTurn returns a turn of up to twice milliseconds, and at most about 8 s, with the low bits of a random version.
// now is in Unix nanoseconds.
func EncodeTurn(version uint64, milliseconds uint32, now int64) uint64 {
	exponent := uint64(min(bits.Len32(milliseconds), maxTurnExponent))
	return turnMarker<<turnMarkerShift | exponent<<turnExponentShift | uint64(now/int64(time.Second))&0xf<<turnRandomBits | version&(1<<turnRandomBits-1)
}

// GetTurnDuration returns zero unless version is a turn.
func GetTurnDuration(version uint64) time.Duration {
	if version>>turnMarkerShift != turnMarker {
		return 0
	}
	return time.Millisecond << min(version>>turnExponentShift&0xf, maxTurnExponent)
}

// GetMinTurnAge returns a lower bound of the age of a turn at now, in Unix nanoseconds. It restarts at zero every 16 s.
func GetMinTurnAge(version uint64, now int64) time.Duration {
	seconds := (uint64(now/int64(time.Second)) - version>>turnRandomBits) & 0xf
	return time.Duration(max(seconds, 1)-1) * time.Second
}

// Hash returns the term of the extent in pb.ContentsTolerance.ExtentsDigest.
func (e Extent) Hash() uint64 {
	var buffer [4 * 8]byte
	for index, field := range [...]uint64{e.Offset, e.Length, e.ObjectID, e.ObjectOffset} {
		binary.LittleEndian.PutUint64(buffer[8*index:], field)
	}
	return xxhash.Sum64(buffer[:])
}
