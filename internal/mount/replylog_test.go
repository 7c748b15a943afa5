package mount

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplyIsCurrentOnlyWithoutAnotherValueSinceItsRead(t *testing.T) {
	type reply struct{ value, sequence uint64 }
	for _, keyCount := range []uint64{3, 4 * replySetCount * repliesPerSet} {
		log, random, history := new(replyLog), rand.New(rand.NewPCG(1, keyCount)), map[uint64][]reply{}
		for range 100_000 {
			number, value := random.Uint64N(keyCount), random.Uint64N(8)/7
			log.recordReply(number, "name", value)
			replies := append(history[number], reply{value, log.sequence.Load()})
			history[number] = replies[max(len(replies)-64, 0):]

			sequence := log.beginRead()
			readAt, expected := sequence-random.Uint64N(min(sequence, keyCount)), true
			number, value = random.Uint64N(keyCount), random.Uint64N(2)
			for _, reply := range history[number] {
				expected = expected && (reply.sequence < readAt || reply.value == value)
			}
			// An eviction may only refuse more.
			if actual := log.isCurrent(number, "name", value, readAt); actual || keyCount < repliesPerSet {
				require.Equal(t, expected, actual)
			}
		}
	}
}
