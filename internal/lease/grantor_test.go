package lease

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// grantorFixture is one holder and one table, whose partition is led in term 2.
type grantorFixture struct {
	*Grantor
	holder         *Holder
	table          *Table
	hasLeaderLease bool
	pushed         []*pb.LeaseRevocation
}

const grantorTestDuration = 5 * time.Second

func newGrantorFixture() *grantorFixture {
	f := &grantorFixture{Grantor: NewGrantor(grantorTestDuration, 10), hasLeaderLease: true}
	f.holder, f.table = NewHolder(f), f.NewTable(1, 2, func(time.Duration) bool { return f.hasLeaderLease })
	f.table.SetTerm(2, 0, 0)
	return f
}

func (f *grantorFixture) PushRevocation(revocation *pb.LeaseRevocation) {
	f.pushed = append(f.pushed, revocation)
}

func (f *grantorFixture) requestGrant(name string, confirmation Confirmation, now time.Duration) *pb.Response {
	response := &pb.Response{Grants: []*pb.LeaseGrant{{Parent: 1}}}
	PushNotices(f.Grant(f.holder, f.table, [][]byte{[]byte(name)}, true, confirmation, now, response))
	return response
}

func (f *grantorFixture) isGranted(name string, now time.Duration) bool {
	return len(f.requestGrant(name, Confirmation{}, now).Grants) == 1
}

func (f *grantorFixture) revoke(name string, now time.Duration) *Block {
	block, notices := f.table.Revoke([]*pb.LeaseKey{{Parent: 1, Name: []byte(name)}}, now)
	PushNotices(notices)
	return block
}

func TestGrantsStayBlockedUntilRelease(t *testing.T) {
	f := newGrantorFixture()
	require.True(t, f.isGranted("a", 0))
	require.Zero(t, f.revoke("unleased", 0).GetRemainingWait(0))
	block := f.revoke("a", time.Second)
	require.Equal(t, f.GetFullWait()-time.Second, block.GetRemainingWait(time.Second))
	f.Acknowledge(f.holder, &pb.LeaseAcknowledgement{Epoch: f.pushed[0].Epoch + 1, Sequence: 1})
	require.Positive(t, block.GetRemainingWait(time.Second))
	f.Acknowledge(f.holder, &pb.LeaseAcknowledgement{Epoch: f.pushed[0].Epoch, Sequence: 1})
	require.Len(t, block.Changed, 1)
	require.Zero(t, block.GetRemainingWait(time.Second))
	require.False(t, f.isGranted("a", time.Second))
	require.True(t, f.isGranted("b", time.Second))
	block.Release()
	require.True(t, f.isGranted("a", time.Second))

	// The permission bits of the parent cover every grant below it.
	require.Positive(t, f.revoke("", time.Second).GetRemainingWait(time.Second))
	require.False(t, f.isGranted("c", time.Second))
}

// The grant has no network delay and its revocation is lost, so only the margin separates the two expiries.
func TestGrantExpiresInTheClientBeforeAServerWithAFastClockStopsWaiting(t *testing.T) {
	const clientStart = time.Hour
	f, cache := newGrantorFixture(), NewCache(10)
	reply := newCacheReply("a", 0, 0, clientStart, 1, "x", 2)
	reply.Status = f.requestGrant("x", Confirmation{}, 0).Lease
	cache.ApplyReply(reply, clientStart)
	require.True(t, isCached(cache, 1, "x", clientStart+grantorTestDuration-1))
	for name, serverWait := range map[string]time.Duration{"revocation": f.revoke("x", 0).GetRemainingWait(0), "failover": f.GetFullWait()} {
		require.False(t, isCached(cache, 1, "x", clientStart+time.Duration(float64(serverWait)/clock.MaxRateRatio)), name)
	}
}

func TestRenewalDoesNotMoveTheDeadlineOfARevocation(t *testing.T) {
	f := newGrantorFixture()
	f.isGranted("a", 0)
	f.revoke("a", time.Second).Release()
	status, _ := f.Renew(f.holder, Confirmation{}, 4*time.Second)
	require.EqualValues(t, 1, status.RevocationSequence)
	// A second mutation waits for the unanswered revocation of the first.
	require.Equal(t, f.GetFullWait()-4*time.Second, f.revoke("a", 4*time.Second).GetRemainingWait(4*time.Second))
}

func TestRenewalRevokesUnconfirmedPartitions(t *testing.T) {
	f := newGrantorFixture()
	f.isGranted("a", 0)
	f.hasLeaderLease = false
	require.Nil(t, f.requestGrant("b", Confirmation{}, time.Second).Lease)
	confirmation := Confirmation{Tables: f.FindUnconfirmed(f.holder, time.Second), Since: time.Second}
	_, notices := f.Renew(f.holder, confirmation, 2*time.Second)
	require.Empty(t, notices)
	// The timer started after this barrier, so it must not cover a grant that rests on the barrier.
	require.Empty(t, f.requestGrant("b", confirmation, 2*time.Second).Grants)

	status, notices := f.Renew(f.holder, Confirmation{}, 3*time.Second)
	PushNotices(notices)
	require.Empty(t, f.pushed[0].Keys)
	require.Equal(t, f.pushed[0].Sequence, status.RevocationSequence)
}

func TestTransferStopsGrantsAndPassesOnTheWait(t *testing.T) {
	f := newGrantorFixture()
	f.isGranted("a", 0)
	block, notices := f.table.RevokeForTransfer(time.Second)
	require.Len(t, notices, 1)
	require.Equal(t, f.GetFullWait()-time.Second, block.GetRemainingWait(time.Second))
	block.Release()
	require.False(t, f.isGranted("b", time.Second))

	f.table.SetTerm(4, 9*time.Second, 2*time.Second)
	require.True(t, f.isGranted("b", 2*time.Second))
	require.Equal(t, 7*time.Second, f.revoke("unleased", 2*time.Second).GetRemainingWait(2*time.Second))
}

func TestGrantSetIsBounded(t *testing.T) {
	f := newGrantorFixture()
	for index := range maxKeysPerGrantSet {
		f.isGranted(time.Duration(index).String(), 0)
	}
	require.Len(t, f.pushed, 1)
	require.Len(t, f.holder.sets[f.table].hashes, 2)
	require.Positive(t, f.revoke("0s", 0).GetRemainingWait(0))
}

func TestRevocationReachesExactlyTheHolders(t *testing.T) {
	f := newGrantorFixture()
	holders := make([]*Holder, 300)
	for index := range holders {
		f.holder = NewHolder(f)
		holders[index] = f.holder
		for offset := range 100 {
			f.isGranted(strconv.Itoa(index+offset), 0)
		}
	}
	f.Release(holders[100])
	f.Release(holders[0])
	f.revoke("150", 0)
	f.revoke("150", 0)
	for index, holder := range holders[1:100] {
		require.Equal(t, index+1 > 50, holder.sequence == 1, "holder %d", index+1)
	}
	require.Len(t, f.pushed, 99)
}
