package partition

import (
	"iter"
	"math"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Export iterates over the chunks of a dump of the snapshot, each valid until the next. They are equal on
// all replicas. Of the intents, those in committed take effect. Retained inodes count as deleted, since
// no client has them open in the file system that is loaded. So does the trash.
func (s *Snapshot) Export(committed []*pb.Resolve) iter.Seq[*pb.DumpChunk] {
	return func(yield func(*pb.DumpChunk) bool) {
		committedIndexes := map[TransactionKey]uint64{}
		for _, resolve := range committed {
			committedIndexes[GetTransactionKey(resolve.Id)] = resolve.CommittedIntentIndex
		}
		tables := s.Tables.Fork()
		defer tables.Free()
		tables.SetSnapshots(nil)
		for _, intent := range s.GetState().Intents {
			if committedIndexes[GetTransactionKey(intent.Prepare.Id)] == intent.Index {
				for _, step := range intent.Prepare.Steps {
					tables.Apply(step, getLateStepTime(tables, step, intent.Prepare.Time, math.MaxInt64))
				}
			}
		}
		tables.ReleaseAbandoned(func(uint64, uint64) bool { return true })
		tables.EmptyTrash()
		tables.ExpireRemovedInodes()
		tables.DeleteExpiredInodes(math.MaxInt)
		for records := range tables.Records() {
			if !yield(&pb.DumpChunk{Records: records}) {
				return
			}
		}
		yield(&pb.DumpChunk{Summary: &pb.RangeSummary{NextInode: s.state.NextInode, InodeCount: tables.InodeCount(), DentryCount: tables.DentryCount()}})
	}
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
