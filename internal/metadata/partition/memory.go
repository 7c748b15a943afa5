package partition

import "github.com/mulberry-render-works/rangefs/internal/metadata/namespace"

// GetMemoryUsage is namespace.Tables.GetMemoryUsage.
func (p *Partition) GetMemoryUsage(trashedShare float64) namespace.MemoryUsage {
	return p.tables.GetMemoryUsage(trashedShare)
}

// GetContentBytes is namespace.Tables.GetContentBytes.
func (p *Partition) GetContentBytes() int64 { return p.tables.GetContentBytes() }

// SampleTrashedContents is namespace.Tables.SampleTrashedContents.
func (p *Partition) SampleTrashedContents() float64 { return p.tables.SampleTrashedContents() }

// SeekTrash is namespace.Tables.SeekTrash.
func (p *Partition) SeekTrash(sequence uint64) namespace.TrashPosition {
	return p.tables.SeekTrash(sequence)
}

// MeasureTrashedContents is namespace.Tables.MeasureTrashedContents.
func (p *Partition) MeasureTrashedContents(sequence uint64, maxBytes int64) int64 {
	return p.tables.MeasureTrashedContents(sequence, maxBytes)
}

// GetTrashSequence returns the sequence of the newest row that has entered the trash.
func (p *Partition) GetTrashSequence() uint64 { return p.tables.GetTrashSequence() }

// GetTrashRetentionSeconds returns zero if the trash is off.
func (p *Partition) GetTrashRetentionSeconds() uint64 { return p.tables.GetTrashRetentionSeconds() }

// GetTrashCutoffTime returns pb.ContentsState.trash_cutoff_time.
func (p *Partition) GetTrashCutoffTime() int64 {
	return p.tables.GetContentsState().GetTrashCutoffTime()
}

// GetOldestSnapshotName returns nil unless the partition serves a snapshot.
func (p *Partition) GetOldestSnapshotName() []byte {
	for _, snapshot := range p.tables.GetSnapshots() {
		if namespace.IsServed(snapshot) {
			return snapshot.Name
		}
	}
	return nil
}
