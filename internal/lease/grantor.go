package lease

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

const (
	// maxKeysPerGrantSet bounds what a server records for one holder in one partition. At the bound the
	// set is revoked, and the client fetches again what it still uses.
	maxKeysPerGrantSet = 2048
)

// Grantor is the server's end of the path-cache leases. One mutex covers it, its holders and its tables.
// Methods that revoke return notices, which the caller must push to the holders.
type Grantor struct {
	mutex     sync.Mutex
	duration  time.Duration
	lastEpoch uint64
	seed      maphash.Seed
}

// NewGrantor returns a grantor whose epochs follow firstEpoch, which must differ between runs of a server.
func NewGrantor(duration time.Duration, firstEpoch uint64) *Grantor {
	return &Grantor{duration: duration, lastEpoch: firstEpoch, seed: maphash.MakeSeed()}
}

// GetClientDuration returns the duration to grant, so that with its margin a lease lasts fullWait.
func GetClientDuration(fullWait time.Duration) time.Duration {
	return time.Duration(float64(fullWait) / clock.MaxRateRatio)
}

// GetFullWait returns how long after a grant or renewal a client may still use it.
func (g *Grantor) GetFullWait() time.Duration {
	return time.Duration(float64(g.duration) * clock.MaxRateRatio)
}

// Connection delivers revocations to a client.
type Connection interface {
	PushRevocation(revocation *pb.LeaseRevocation)
}

// Holder is the record of one connection's grants.
type Holder struct {
	connection           Connection
	epoch                uint64
	sequence             uint64
	acknowledgedSequence uint64
	renewedAt, expiry    time.Duration
	sets                 map[*Table]*grantSet
	// waiters are the blocks that await an acknowledgement from this holder.
	waiters []*Block
}

// NewHolder returns a holder without grants.
func NewHolder(connection Connection) *Holder { return &Holder{connection: connection} }

// Notice is a revocation that has yet to be pushed.
type Notice struct {
	connection Connection
	revocation *pb.LeaseRevocation
}

// PushNotices delivers notices. Their order does not matter, since a client treats a gap as a loss.
func PushNotices(notices []Notice) {
	for _, notice := range notices {
		notice.connection.PushRevocation(notice.revocation)
	}
}

// Confirmation names the tables whose leadership a read barrier confirmed after Since, a time after the
// arrival of the request. The zero value names none.
type Confirmation struct {
	Tables []*Table
	Since  time.Duration
}

func (g *Grantor) hashKey(parent uint64, name []byte) uint64 {
	return maphash.Bytes(g.seed, name) ^ bits.RotateLeft64(maphash.Comparable(g.seed, parent), 32)
}

// Grant records the grants of a lookup, removes from response those that cannot be granted, and renews
// the holder's timer if asked and if that needs no revocation. The caller still holds the lock under which
// it read the data, so that no change can apply between the read and the record.
func (g *Grantor) Grant(holder *Holder, table *Table, names [][]byte, renew bool, confirmation Confirmation, now time.Duration, response *pb.Response) (notices []Notice) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// A grant is covered by the running timer, so leadership must have been confirmed after that timer started.
	isConfirmed := slices.Contains(confirmation.Tables, table) && holder.renewedAt <= confirmation.Since
	if len(response.Grants) > 0 && table.isGranting && (isConfirmed || table.hadLeaderLease(max(now, holder.renewedAt))) {
		if set := holder.sets[table]; set != nil && len(set.hashes) >= maxKeysPerGrantSet {
			notices = append(notices, table.revokeAll(holder, now))
		}
		response.Grants = slices.DeleteFunc(response.Grants, func(grant *pb.LeaseGrant) bool {
			return !table.recordGrant(holder, g.hashKey(grant.Parent, nil), g.hashKey(grant.Parent, GetGrantName(grant, names)))
		})
	} else {
		response.Grants = nil
	}
	if renew = renew && len(holder.findUnconfirmed(confirmation, now)) == 0; renew || len(response.Grants) > 0 {
		response.Lease = g.getStatus(holder, renew, now)
	}
	return notices
}

// GetGrantName returns the name in the lease key of grant. names are the components of its lookup.
func GetGrantName(grant *pb.LeaseGrant, names [][]byte) []byte {
	if len(grant.NameFilter) > 0 {
		return []byte(inode.NameFilterKey)
	}
	return names[grant.ComponentIndex]
}

// FindUnconfirmed returns the tables of the holder's grants that need a read barrier before a renewal.
func (g *Grantor) FindUnconfirmed(holder *Holder, now time.Duration) []*Table {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return holder.findUnconfirmed(Confirmation{}, now)
}

func (h *Holder) findUnconfirmed(confirmation Confirmation, now time.Duration) (tables []*Table) {
	for table := range h.sets {
		if !slices.Contains(confirmation.Tables, table) && !table.hadLeaderLease(now) {
			tables = append(tables, table)
		}
	}
	return tables
}

// Renew restarts the holder's timer. A renewal covers all of its grants, so it first revokes those of
// every partition whose leadership is not confirmed.
func (g *Grantor) Renew(holder *Holder, confirmation Confirmation, now time.Duration) (status *pb.LeaseStatus, notices []Notice) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, table := range holder.findUnconfirmed(confirmation, now) {
		notices = append(notices, table.revokeAll(holder, now))
	}
	return g.getStatus(holder, true, now), notices
}

func (g *Grantor) getStatus(holder *Holder, renew bool, now time.Duration) *pb.LeaseStatus {
	if holder.epoch == 0 {
		g.lastEpoch++
		holder.epoch = g.lastEpoch
	}
	status := &pb.LeaseStatus{Epoch: holder.epoch, RevocationSequence: holder.sequence}
	if renew {
		holder.renewedAt, holder.expiry = max(holder.renewedAt, now), max(holder.expiry, now+g.GetFullWait())
		status.RenewedNanoseconds = int64(g.duration)
	}
	return status
}

// Acknowledge records that the client has dropped what the revocations up to a sequence name.
func (g *Grantor) Acknowledge(holder *Holder, acknowledgement *pb.LeaseAcknowledgement) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if acknowledgement.Epoch == holder.epoch {
		holder.acknowledge(min(acknowledgement.Sequence, holder.sequence))
	}
}

func (h *Holder) acknowledge(sequence uint64) {
	h.acknowledgedSequence = max(h.acknowledgedSequence, sequence)
	for _, block := range h.waiters {
		block.notify()
	}
}

// Release forgets every grant of a holder that has dropped them, or whose timer has expired permanently.
func (g *Grantor) Release(holder *Holder) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for table := range holder.sets {
		table.removeHolder(holder)
	}
	// The gap makes a client that is still there drop its entries before any later renewal covers them.
	holder.sequence++
	holder.acknowledge(holder.sequence)
}
