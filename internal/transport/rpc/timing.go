package rpc

import "time"

// The upper bits of a request id are the Timing of the request, in units of timingResolution. A reply repeats the whole id,
// so a server of an earlier release ignores them, and its clients leave them zero.
//
//	| timeout (12) | age (12) | sequence (40) |
const (
	sequenceBits, timingBits = 40, 12
	sequenceMask, timingMask = 1<<sequenceBits - 1, 1<<timingBits - 1
	timingResolution         = 16 * time.Millisecond
)

// Timing lets every queue on the path of a request order it by the start of its call, whichever attempt it is.
// See journal/overload-order.md.
type Timing struct {
	// Age is the time since the first attempt of the call.
	Age time.Duration
	// Timeout is the time for which the caller will wait for this attempt, or zero if it states none.
	Timeout time.Duration
}

// Advance returns the Timing after elapsed.
func (t Timing) Advance(elapsed time.Duration) Timing {
	if t.Age += elapsed; t.Timeout != 0 {
		t.Timeout = max(t.Timeout-elapsed, timingResolution)
	}
	return t
}

// encodeRequestID rounds the age down and the timeout up, and limits both to about a minute.
func encodeRequestID(sequence uint64, timing Timing) uint64 {
	age := min(max(timing.Age/timingResolution, 0), timingMask)
	timeout := min(max((timing.Timeout+timingResolution-1)/timingResolution, 0), timingMask)
	return sequence | uint64(age)<<sequenceBits | uint64(timeout)<<(sequenceBits+timingBits)
}

// GetTiming returns the Timing of a request at the time when it was written.
func GetTiming(requestID uint64) Timing {
	return Timing{
		Age:     time.Duration(requestID>>sequenceBits&timingMask) * timingResolution,
		Timeout: time.Duration(requestID>>(sequenceBits+timingBits)) * timingResolution,
	}
}
