package fsck

import (
	"sync"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/metadata/partition"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/cut"
)

// accountingChecker checks the trash, the usage and the snapshots of one file system, whose partitions it takes in any order.
type accountingChecker struct {
	findings *findings

	mutex sync.Mutex
	usage *namespace.UsageLedger
	// linkBalances is by the id of a snapshot.
	linkBalances map[uint64]uint64
	// snapshots are those of the root's partition.
	snapshots            []*pb.StoredSnapshot
	hasUncheckedRecovery bool
}

func newAccountingChecker(findings *findings) *accountingChecker {
	return &accountingChecker{findings: findings, usage: namespace.NewUsageLedger(), linkBalances: map[uint64]uint64{}}
}

func (c *accountingChecker) checkPartition(entry *pb.RouteEntry, content *cut.Content, listed *references) {
	if content.Assignment == nil {
		return
	}
	if err := content.Tables.VerifyAccounting(); err != nil {
		c.findings.addProblem(KindAccounting, "partition %d: %v", entry.PartitionId, err)
	}
	for _, snapshot := range content.Tables.GetSnapshots() {
		if namespace.IsServed(snapshot) {
			c.checkSnapshotShare(content.Tables, snapshot, listed)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.usage.AddPartition(content.Tables, namespace.Range{Start: entry.Start, Limit: content.Assignment.AllocationLimit})
	c.hasUncheckedRecovery = c.hasUncheckedRecovery || content.Assignment.UncheckedRecoveryVersion != 0
	if entry.Start == inode.Root {
		c.snapshots = content.Tables.GetSnapshots()
	}
}

func (c *accountingChecker) checkSnapshotShare(live *namespace.Tables, snapshot *pb.StoredSnapshot, listed *references) {
	copied := live.Snapshot()
	defer copied.Release()
	tables := partition.ExtractSnapshot(copied, snapshot.Id)
	defer tables.Free()
	var attributes inode.Attributes
	for number, encoded := range tables.Inodes() {
		err := attributes.Decode(encoded)
		if err == nil && attributes.HasLayout {
			err = tables.VerifyExtents(number)
			listed.addContentFile(live, tables, number)
		}
		if err != nil {
			c.findings.addProblem(KindSnapshot, "snapshot %q: inode %d: %v", snapshot.Name, number, err)
		}
	}
	balance := tables.GetLinkBalance()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.linkBalances[snapshot.Id] += balance
}

// finish checks what spans partitions. The repair of a recovery comes first, and counts the usage again.
func (c *accountingChecker) finish() {
	if c.hasUncheckedRecovery {
		return
	}
	for _, err := range c.usage.ListErrors() {
		c.findings.addProblem(KindAccounting, "%v; run 'rangefs quota recount %s'", err, c.findings.fileSystem)
	}
	for _, snapshot := range c.snapshots {
		if snapshot.State == pb.SnapshotState_SNAPSHOT_STATE_PUBLISHED && c.linkBalances[snapshot.Id] != 0 {
			c.findings.addProblem(KindSnapshot, "snapshot %q has names without inodes, or inodes without names, as after a recovery; "+
				"copy what it still has, and delete it", snapshot.Name)
		}
	}
}
