package mount

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThreadsThatShareSlotKeepTheirState(t *testing.T) {
	table := new(threadTable)
	getThreadID := func(index int) uint32 { return uint32(7 + index*threadSlotCount) }
	for index := range threadsPerSlot + 1 {
		lookup := lastLookup{number: uint64(100 + index), isRetry: true}
		table.recordLookup(getThreadID(index), &lookup)
		table.claimName(getThreadID(index), &lookup, false, time.Now())
	}
	require.Len(t, table.claims.byNumber, threadsPerSlot, "an evicted thread loses its claim")
	for index := 1; index <= threadsPerSlot; index++ {
		state := table.beginRequest(getThreadID(index), opcodeFlush, true)
		require.EqualValues(t, 100+index, state.lookup.number)
		require.True(t, state.isRetrying())
		require.Equal(t, threadState{threadID: getThreadID(index), steps: []walkStep{}, isWalking: true}, table.beginRequest(getThreadID(index), opcodeFlush, true))
	}
	require.Zero(t, table.beginRequest(getThreadID(0), opcodeFlush, true).lookup, "the least recently used thread is evicted")
	require.Empty(t, table.claims.byNumber)
}

func TestClaimLastsThroughASlowPathWalk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, threadID := new(threadTable), uint32(os.Getpid())
		isContended := func() bool {
			return table.claims.isContended(7, threadID+1, &lastLookup{parent: 1, name: "other"}, new(systemCallReader).isLinking)
		}
		table.beginRequest(threadID, opcodeLookup, false)
		table.claimName(threadID, &lastLookup{parent: 1, name: "source", number: 7}, false, time.Now())
		state := table.beginRequest(threadID, opcodeLookup, false)
		time.Sleep(2 * claimDuration)
		require.True(t, isContended(), "during the lookup of the new name")
		table.endRequest(&state)
		require.True(t, isContended(), "after its reply")
		time.Sleep(2 * claimDuration)
		require.False(t, isContended())
	})
}
