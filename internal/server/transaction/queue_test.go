package transaction

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func claimInode(table *queueTable, sequence uint64) *ticket {
	claimant := table.takeTicket(operationID{1, sequence}, priority{firstAttemptTime: time.Now().UnixNano()})
	table.claim(claimant, []key{{inode: 1}}, false)
	return claimant
}

func TestWaitForTurn(t *testing.T) {
	for name, test := range map[string]struct {
		// act runs beside the wait of a ticket behind three older ones.
		act              func(table *queueTable, older []*ticket)
		expectedDuration time.Duration
		expectsTurn      bool
	}{
		"the queue stalls": {func(*queueTable, []*ticket) {}, minStallTimeout, true},
		"the older ones finish": {func(table *queueTable, older []*ticket) {
			for _, finished := range older {
				time.Sleep(100 * time.Millisecond)
				table.returnTicket(finished, false)
			}
		}, 300 * time.Millisecond, true},
		"the queue advances too slowly": {func(table *queueTable, older []*ticket) {
			for _, finished := range older {
				time.Sleep(150 * time.Millisecond)
				table.returnTicket(finished, false)
			}
		}, maxTurnWait, false},
		"the older ones are refused and do not return": {func(table *queueTable, older []*ticket) {
			for _, refused := range older {
				table.returnTicket(refused, true)
			}
		}, claimDuration, true},
		"an older one is refused and returns after its claim has ended": {func(table *queueTable, older []*ticket) {
			table.returnTicket(older[0], false)
			table.returnTicket(older[1], true)
			time.Sleep(claimDuration + time.Millisecond)
			repeated := claimInode(table, older[1].id[1])
			table.returnTicket(older[2], false)
			time.Sleep(time.Millisecond)
			table.returnTicket(repeated, false)
		}, claimDuration + 2*time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var table queueTable
				older := []*ticket{claimInode(&table, 1), claimInode(&table, 2), claimInode(&table, 3)}
				waiter, startTime := claimInode(&table, 4), time.Now()
				go test.act(&table, older)
				require.Equal(t, test.expectsTurn, table.waitForTurn(t.Context(), waiter, waiter.keys, stallPolicy{minStallTimeout, true}))
				require.Equal(t, test.expectedDuration, time.Since(startTime))
				time.Sleep(ticketRetention)
			})
		})
	}
}

// A prepare yields to the reads that precede it, even if the clock of its coordinator makes it the oldest.
func TestPrepareYieldsOnlyToEarlierReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table queueTable
		startRead := func() *ticket {
			reader := table.takeTicket(operationID{}, priority{})
			table.claim(reader, []key{{inode: 1}}, true)
			return reader
		}
		reader, startTime := startRead(), time.Now()
		time.AfterFunc(time.Millisecond, func() {
			startRead()
			table.returnTicket(reader, false)
		})
		preparer := table.takeTicket(operationID{2, 1}, priority{firstAttemptTime: -1})
		require.True(t, table.waitForTurn(t.Context(), preparer, []key{{inode: 1, delaysOnlyPrepares: true}}, stallPolicy{minStallTimeout, true}))
		require.Equal(t, time.Millisecond, time.Since(startTime))
	})
}

func TestRepeatedClaimYieldsOnlyToReadsBeforeItsFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table queueTable
		table.returnTicket(table.takeTicket(operationID{2, 1}, priority{}), true)
		table.claim(table.takeTicket(operationID{}, priority{}), []key{{inode: 1}}, true)
		claimant := table.takeTicket(operationID{2, 1}, priority{})
		claimant.awaitsRunner = true
		require.True(t, table.waitForTurn(getCanceledContext(), claimant, []key{{inode: 1, delaysOnlyPrepares: true}}, stallPolicy{minStallTimeout, true}))
	})
}

// The waiters arrive from the youngest to the oldest, and each attempt outlasts the stall timeout.
func TestAttemptsOnOneKeyDoNotStartTogether(t *testing.T) {
	for releasesAll, expectedCounts := range map[bool][]int32{false: {1, 2}, true: {1, 10}} {
		synctest.Test(t, func(t *testing.T) {
			var table queueTable
			var startedCount atomic.Int32
			for age := range uint64(10) {
				waiter := table.takeTicket(operationID{age}, priority{firstAttemptTime: -int64(age)})
				waiter.isSerial = true
				table.claim(waiter, []key{{inode: 1}}, false)
				go func() {
					if table.waitForTurn(t.Context(), waiter, waiter.keys, stallPolicy{minStallTimeout, releasesAll}) {
						startedCount.Add(1)
					}
				}()
				synctest.Wait()
			}
			require.Equal(t, expectedCounts[0], startedCount.Load())
			time.Sleep(time.Second)
			require.Equal(t, expectedCounts[1], startedCount.Load())
		})
	}
}
