package partition

import (
	"iter"
	"math"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Export iterates over the chunks of a dump of the snapshot, each valid until the next. They are equal on all replicas.
// There are none if admit refuses the memory for reverting to the request's snapshot.
func (s *Snapshot) Export(request *pb.ExportRequest, admit namespace.Admission) iter.Seq[*pb.DumpChunk] {
	return func(yield func(*pb.DumpChunk) bool) {
		var tables *namespace.Tables
		summary := &pb.RangeSummary{NextInode: s.state.NextInode}
		if id := request.GetSnapshotId(); id != 0 {
			if tables = extractSnapshot(s.Tables, id, admit); tables == nil {
				return
			}
			summary.LinkBalance = tables.GetLinkBalance()
		} else {
			tables = s.forkSettledTables(request.GetCommitted())
		}
		defer tables.Free()
		for records := range tables.Records() {
			if !yield(&pb.DumpChunk{Records: records}) {
				return
			}
		}
		summary.InodeCount, summary.DentryCount, summary.TrashRowCount = tables.InodeCount(), tables.DentryCount(), uint64(tables.TrashRowCount())
		if s.state.Assignment.GetStart() == inode.Root {
			summary.SnapshotCount = uint32(len(tables.GetSnapshots()))
		}
		yield(&pb.DumpChunk{Summary: summary})
	}
}

// forkSettledTables applies the intents in committed. Retained inodes count as deleted, since no client has them open in
// the file system that is loaded. The caller must free the result.
func (s *Snapshot) forkSettledTables(committed []*pb.Resolve) *namespace.Tables {
	committedIndexes := map[TransactionKey]uint64{}
	for _, resolve := range committed {
		committedIndexes[GetTransactionKey(resolve.Id)] = resolve.CommittedIntentIndex
	}
	tables := s.Tables.Fork()
	tables.DropUnservedSnapshots()
	for _, intent := range s.GetState().Intents {
		if committedIndexes[GetTransactionKey(intent.Prepare.Id)] == intent.Index {
			applyCommittedIntent(tables, intent.Prepare)
		}
	}
	tables.ReleaseAbandoned(func(uint64, uint64) bool { return true })
	tables.ExpireDueTrash()
	tables.ExpireRemovedInodes()
	tables.DeleteExpiredInodes(math.MaxInt)
	return tables
}

// applyLoad stores a chunk of a dump. The summary ends the load, so a delayed duplicate of a chunk cannot
// overwrite a later mutation.
func (p *Partition) applyLoad(chunk *pb.DumpChunk, random uint64) Outcome {
	if p.assignment == nil {
		return Outcome{Disposition: NoRange}
	}
	if !p.isLoading {
		return Outcome{}
	}
	start, limit := p.assignment.Start, p.assignment.AllocationLimit
	highestNumber, err := p.tables.PutRecords(chunk.Records, start, limit)
	p.nextInode = max(p.nextInode, highestNumber+1)
	if err != nil {
		return Outcome{Disposition: Malformed}
	}
	if summary := chunk.Summary; summary != nil {
		root, _ := p.tables.GetInode(inode.Root)
		if summary.InodeCount != p.tables.InodeCount() || summary.DentryCount != p.tables.DentryCount() ||
			summary.NextInode > limit || start == inode.Root && !root.IsDirectory() {
			return Outcome{Disposition: Malformed}
		}
		p.nextInode, p.isLoading = max(p.nextInode, summary.NextInode), false
		p.tables.StartHistory(random)
		p.tables.StartUsageScan()
	}
	return Outcome{}
}
