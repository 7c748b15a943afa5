package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadsThatShareSlotKeepTheirState(t *testing.T) {
	table := new(threadTable)
	getThreadID := func(index int) uint32 { return uint32(7 + index*threadSlotCount) }
	for index := range threadsPerSlot + 1 {
		table.recordStale(getThreadID(index))
		table.recordLookup(getThreadID(index), lastLookup{number: uint64(100 + index), isRetry: true})
	}
	for index := 1; index <= threadsPerSlot; index++ {
		require.EqualValues(t, 100+index, table.takeLookup(getThreadID(index)).number)
		require.False(t, table.isRetrying(getThreadID(index)))
		require.Zero(t, table.takeLookup(getThreadID(index)))
	}
	require.Zero(t, table.takeLookup(getThreadID(0)), "the least recently used thread is evicted")
}
