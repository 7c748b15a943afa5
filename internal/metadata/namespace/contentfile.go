package namespace

import (
	"bytes"
	"cmp"
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// planLayerRecords maintains the extended attributes that tell a data layer which stores its contents by itself what
// other clients have done to a file's size.
func (p *Planner) planLayerRecords(tables *Tables, number uint64, attributes *inode.Attributes, previousSize uint64) syscall.Errno {
	if p.operation.Rules.TracksContents {
		p.planExtension(tables, number, attributes, previousSize)
		p.planOutdatedLayout(tables, number, attributes)
	}
	return p.planDiscard(tables, number, attributes, previousSize)
}

// planExtension widens inode.ExtendedXattr, or removes it if the data layer changes the size.
func (p *Planner) planExtension(tables *Tables, number uint64, attributes *inode.Attributes, previousSize uint64) {
	const dataLayerFields = pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT | pb.AttributeField_ATTRIBUTE_FIELD_REQUIRE_NO_DISCARDED |
		pb.AttributeField_ATTRIBUTE_FIELD_ABANDONED_ERASED
	var earlier inode.ExtendedRange
	if attributes.HasXattrs {
		earlier = inode.DecodeExtendedRange(tables.GetXattr(number, []byte(inode.ExtendedXattr)))
	}
	change, extended := p.operation.Change, inode.ByteRange{Start: previousSize, End: attributes.Size}
	switch isFromDataLayer := hasField(change, dataLayerFields) || !hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_RECORD_DISCARDED); {
	case !hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_SIZE):
	case isFromDataLayer && !earlier.IsEmpty():
		p.addStep(pb.StepKind_STEP_KIND_REMOVE_XATTR, number).Name = []byte(inode.ExtendedXattr)
	case !isFromDataLayer && attributes.HasLayout && !extended.IsEmpty():
		merged := inode.ExtendedRange{ByteRange: extended.MergeRange(earlier.ByteRange), ChangeTime: cmp.Or(earlier.ChangeTime, attributes.ChangeTime)}
		step := p.addStep(pb.StepKind_STEP_KIND_SET_XATTR, number)
		step.Name, step.Value, attributes.HasXattrs = []byte(inode.ExtendedXattr), merged.Encode(), true
	}
}

// planOutdatedLayout maintains inode.OutdatedLayoutXattr for a change of the size or the layout.
func (p *Planner) planOutdatedLayout(tables *Tables, number uint64, attributes *inode.Attributes) {
	switch change := p.operation.Change; {
	case hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT):
		if attributes.HasXattrs && len(tables.GetXattr(number, []byte(inode.OutdatedLayoutXattr))) > 0 {
			p.addStep(pb.StepKind_STEP_KIND_REMOVE_XATTR, number).Name = []byte(inode.OutdatedLayoutXattr)
		}
	case attributes.HasLayout && !hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_RECORD_DISCARDED):
		if fields, found := bytes.CutPrefix(tables.GetLayout(number), []byte(inode.StoreLayout)); found && len(fields) > 0 {
			step := p.addStep(pb.StepKind_STEP_KIND_SET_XATTR, number)
			step.Name, step.Value, attributes.HasXattrs = []byte(inode.OutdatedLayoutXattr), []byte{1}, true
		}
	}
}

// planDiscard widens the range that the data layer must erase, so that a later extension reads as zeros.
func (p *Planner) planDiscard(tables *Tables, number uint64, attributes *inode.Attributes, previousSize uint64) syscall.Errno {
	change, discarded := p.operation.Change, inode.ByteRange{Start: attributes.Size, End: previousSize}
	isRecorded := attributes.HasLayout && !discarded.IsEmpty() && hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_RECORD_DISCARDED)
	requiresNone := hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_REQUIRE_NO_DISCARDED)
	if attributes.HasXattrs && (isRecorded || requiresNone) {
		if earlier := inode.DecodeByteRange(tables.GetXattr(number, []byte(inode.DiscardedXattr))); !earlier.IsEmpty() {
			if requiresNone {
				return syscall.EUCLEAN
			}
			discarded = discarded.MergeRange(earlier)
		}
	}
	if isRecorded {
		step := p.addStep(pb.StepKind_STEP_KIND_SET_XATTR, number)
		step.Name, step.Value, attributes.HasXattrs = []byte(inode.DiscardedXattr), discarded.Encode(), true
	}
	return 0
}
