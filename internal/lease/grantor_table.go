package lease

import (
	"slices"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Table is the record of one partition's grants.
type Table struct {
	grantor                   *Grantor
	fileSystemID, partitionID uint64
	hadLeaderLease            func(at time.Duration) bool

	// term is that of the leadership, or zero on a follower.
	term       uint64
	isGranting bool
	// inheritedUntil is when the last grant of an earlier leader expires.
	inheritedUntil time.Duration
	sets           []summarizedSet
	// blocked counts the blocks on each hash.
	blocked map[uint64]int
	pending []pendingRevocation
}

// pendingRevocation awaits its acknowledgement. Its deadline is fixed when it is issued: a later renewal
// carries its sequence, so it cannot extend the revoked grant.
type pendingRevocation struct {
	holder   *Holder
	sequence uint64
	deadline time.Duration
	// hashes is nil if every grant was revoked.
	hashes []uint64
}

func (p *pendingRevocation) isFinished(now time.Duration) bool {
	return p.holder.acknowledgedSequence >= p.sequence || p.deadline <= now
}

// NewTable returns the table of a replica that does not lead yet. hadLeaderLease reports, without blocking,
// whether the replica's leader lease covers a time that is not in the future.
func (g *Grantor) NewTable(fileSystemID, partitionID uint64, hadLeaderLease func(at time.Duration) bool) *Table {
	return &Table{grantor: g, fileSystemID: fileSystemID, partitionID: partitionID, hadLeaderLease: hadLeaderLease}
}

// PartitionID returns the id of the table's partition.
func (t *Table) PartitionID() uint64 { return t.partitionID }

// SetTerm starts the leadership of a term in which grants of earlier leaders last until inheritedUntil, or
// with a term of zero ends it. Every earlier grant is revoked.
func (t *Table) SetTerm(term uint64, inheritedUntil, now time.Duration) []Notice {
	t.grantor.mutex.Lock()
	defer t.grantor.mutex.Unlock()
	notices := t.revokeEveryHolder(now)
	t.term, t.isGranting, t.inheritedUntil, t.pending = term, term != 0, inheritedUntil, nil
	return notices
}

func (t *Table) revokeEveryHolder(now time.Duration) (notices []Notice) {
	for len(t.sets) > 0 {
		notices = append(notices, t.revokeAll(t.sets[0].set.holder, now))
	}
	return notices
}

func (t *Table) recordGrant(holder *Holder, parentHash, dentryHash uint64) bool {
	if t.blocked[parentHash] > 0 || t.blocked[dentryHash] > 0 {
		return false
	}
	set := holder.sets[t]
	if set == nil {
		if holder.sets == nil {
			holder.sets = map[*Table]*grantSet{}
		}
		set = &grantSet{holder: holder, index: len(t.sets)}
		t.sets, holder.sets[t] = append(t.sets, summarizedSet{set: set}), set
	}
	summarized := &t.sets[set.index]
	summarized.add(parentHash)
	summarized.add(dentryHash)
	return true
}

func (t *Table) removeHolder(holder *Holder) {
	index, last := holder.sets[t].index, len(t.sets)-1
	delete(holder.sets, t)
	t.sets[index] = t.sets[last]
	t.sets[index].set.index = index
	if t.sets = slices.Delete(t.sets, last, last+1); last == 0 {
		t.sets = nil
	}
}

func (t *Table) revokeAll(holder *Holder, now time.Duration) Notice {
	t.removeHolder(holder)
	if len(t.pending) == cap(t.pending) {
		t.dropFinished(now)
	}
	return t.revoke(holder, nil, nil, now)
}

func (t *Table) revoke(holder *Holder, keys []*pb.LeaseKey, hashes []uint64, now time.Duration) Notice {
	holder.sequence++
	if holder.expiry > now {
		t.pending = append(t.pending, pendingRevocation{holder, holder.sequence, holder.expiry, hashes})
	}
	return Notice{holder.connection, &pb.LeaseRevocation{
		Epoch: holder.epoch, Sequence: holder.sequence, FileSystemId: t.fileSystemID, PartitionId: t.partitionID, Keys: keys,
	}}
}

func (t *Table) dropFinished(now time.Duration) {
	t.pending = slices.DeleteFunc(t.pending, func(pending pendingRevocation) bool { return pending.isFinished(now) })
}

// Block prevents grants of some keys, and tracks the revocation of their existing grants.
type Block struct {
	table *Table
	// Term is the leadership in which the keys were revoked, or zero if the replica did not lead.
	Term           uint64
	hashes         []uint64
	inheritedUntil time.Duration
	pending        []pendingRevocation
	// Changed receives a value when GetRemainingWait may have dropped.
	Changed chan struct{}
}

// Revoke stops granting keys until the block is released, and revokes their grants.
func (t *Table) Revoke(keys []*pb.LeaseKey, now time.Duration) (block *Block, notices []Notice) {
	t.grantor.mutex.Lock()
	defer t.grantor.mutex.Unlock()
	if t.blocked == nil {
		t.blocked = map[uint64]int{}
	}
	hashes := make([]uint64, len(keys))
	for index, key := range keys {
		hashes[index] = t.grantor.hashKey(key.Parent, key.Name)
		t.blocked[hashes[index]]++
	}
	for index := range t.sets {
		if summarized := &t.sets[index]; summarized.remove(hashes) {
			notices = append(notices, t.revoke(summarized.set.holder, keys, hashes, now))
		}
	}
	return t.newBlock(hashes, now), notices
}

// RevokeForTransfer revokes every grant, and stops granting for the rest of the term: the successor may take
// over at any later time, even if the transfer seems to have failed.
func (t *Table) RevokeForTransfer(now time.Duration) (*Block, []Notice) {
	t.grantor.mutex.Lock()
	defer t.grantor.mutex.Unlock()
	t.isGranting = false
	notices := t.revokeEveryHolder(now)
	return t.newBlock(nil, now), notices
}

// newBlock returns a block that awaits the revocations of hashes, or all revocations if that is nil. Those of
// earlier blocks count, since their holders may not have answered.
func (t *Table) newBlock(hashes []uint64, now time.Duration) *Block {
	block := &Block{table: t, Term: t.term, hashes: hashes, inheritedUntil: t.inheritedUntil, Changed: make(chan struct{}, 1)}
	t.dropFinished(now)
	for _, pending := range t.pending {
		if hashes == nil || pending.hashes == nil || intersects(pending.hashes, hashes) {
			block.pending = append(block.pending, pending)
			pending.holder.waiters = append(pending.holder.waiters, block)
		}
	}
	return block
}

func intersects(many, few []uint64) bool {
	return slices.ContainsFunc(few, func(hash uint64) bool { return slices.Contains(many, hash) })
}

func (b *Block) notify() {
	select {
	case b.Changed <- struct{}{}:
	default:
	}
}

// HasInheritedWait reports whether a client may still use a grant of an earlier leader.
func (b *Block) HasInheritedWait(now time.Duration) bool { return now < b.inheritedUntil }

// LimitInheritedWait states that no earlier leader's grant of the block's keys lasts beyond deadline.
func (b *Block) LimitInheritedWait(deadline time.Duration) {
	b.inheritedUntil = min(b.inheritedUntil, deadline)
}

// GetRemainingWait returns how long a client may still use a revoked grant. Zero means that none can.
func (b *Block) GetRemainingWait(now time.Duration) time.Duration {
	b.table.grantor.mutex.Lock()
	defer b.table.grantor.mutex.Unlock()
	deadline := max(now, b.inheritedUntil)
	for index := range b.pending {
		if pending := &b.pending[index]; !pending.isFinished(now) {
			deadline = max(deadline, pending.deadline)
		}
	}
	return deadline - now
}

// Release allows grants of the keys again. The command that changes them must have applied or failed.
func (b *Block) Release() {
	table := b.table
	table.grantor.mutex.Lock()
	defer table.grantor.mutex.Unlock()
	for _, hash := range b.hashes {
		if table.blocked[hash]--; table.blocked[hash] == 0 {
			delete(table.blocked, hash)
		}
	}
	for _, pending := range b.pending {
		pending.holder.waiters = slices.DeleteFunc(pending.holder.waiters, func(block *Block) bool { return block == b })
	}
}
