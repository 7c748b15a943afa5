package namespace

import (
	"bytes"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// validateExtentChange is ValidateMutation for MUTATION_KIND_CHANGE_EXTENTS.
func validateExtentChange(mutation *pb.Mutation) syscall.Errno {
	change := mutation.ExtentChange
	if change == nil || hasField(mutation.Change, contentFields) {
		return syscall.EINVAL
	}
	if len(change.Extents) > inode.MaxChangedExtents || len(change.ExpectedExtents) > inode.MaxChangedExtents {
		return syscall.E2BIG
	}
	end := change.Start
	for _, encoded := range change.Extents {
		extent := inode.DecodeExtent(encoded)
		if extent.Length == 0 || extent.ObjectID == 0 || !isWithinObject(extent) || extent.Offset < end ||
			change.Kind == pb.ExtentChangeKind_EXTENT_CHANGE_KIND_APPEND && extent.Offset != end {
			return syscall.EINVAL
		}
		if extent.Offset > math.MaxInt64-extent.Length {
			return syscall.EFBIG
		}
		end = extent.End()
	}
	switch change.Kind {
	case pb.ExtentChangeKind_EXTENT_CHANGE_KIND_WRITE, pb.ExtentChangeKind_EXTENT_CHANGE_KIND_APPEND:
		return errnoUnless(change.Start == 0 && change.End == 0 && len(change.ExpectedExtents) == 0, syscall.EINVAL)
	case pb.ExtentChangeKind_EXTENT_CHANGE_KIND_PUNCH_HOLE:
		return errnoUnless(change.Start < change.End && len(change.Extents)+len(change.ExpectedExtents) == 0, syscall.EINVAL)
	case pb.ExtentChangeKind_EXTENT_CHANGE_KIND_REPLACE:
		return errnoUnless(change.Start < change.End && end <= change.End, syscall.EINVAL)
	default:
		return syscall.EINVAL
	}
}

func checkRegularFile(attributes *inode.Attributes) syscall.Errno {
	return getFirstErrno(errnoUnless(!attributes.IsDirectory(), syscall.EISDIR), errnoUnless(attributes.Type() == inode.TypeFile, syscall.EINVAL))
}

func isOpenForWrite(change *pb.AttributeChange) bool {
	return hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_OPEN_FOR_WRITE)
}

func (p *Planner) checkWritableFile(attributes *inode.Attributes) syscall.Errno {
	mayWrite := isOpenForWrite(p.operation.Change) || attributes.Permits(p.operation.Caller, inode.PermissionWrite)
	return getFirstErrno(checkRegularFile(attributes), errnoUnless(mayWrite, syscall.EACCES))
}

// getTolerance returns nil if the change has none that applies.
func (p *Planner) getTolerance() *pb.ContentsTolerance {
	if p.operation.Version < pb.CommandVersion_COMMAND_VERSION_4 {
		return nil
	}
	return p.operation.Change.GetTolerance()
}

// hasToleratedVersion reports whether a pb.ContentsTolerance admits a change of attributes.
func (p *Planner) hasToleratedVersion(tables *Tables, number uint64, attributes *inode.Attributes) bool {
	tolerance, contents := p.getTolerance(), tables.getContents(number, attributes)
	return tolerance != nil && contents.format == pb.LayoutFormat_LAYOUT_FORMAT_EXTENTS && contents.version == tolerance.Version
}

// hasToleratedExtents reports whether a pb.ContentsTolerance admits a change of extents.
func (p *Planner) hasToleratedExtents(tables *Tables, contents *fileContents) bool {
	tolerance, change := p.getTolerance(), p.operation.ExtentChange
	if tolerance == nil || contents.truncationID != tolerance.TruncationId || inode.GetTurnDuration(contents.version) > 0 {
		return false
	}
	if change.Kind != pb.ExtentChangeKind_EXTENT_CHANGE_KIND_WRITE {
		return change.Kind == pb.ExtentChangeKind_EXTENT_CHANGE_KIND_APPEND
	}
	var digest uint64
	for _, written := range change.Extents {
		for replaced := range tables.listExtents(p.operation.Inode, contents, written.Offset, written.Offset+written.Length) {
			digest += replaced.Intersect(written.Offset, written.Offset+written.Length).Hash()
		}
	}
	return digest == tolerance.ExtentsDigest
}

// interruptsTurn reports whether a write without a condition falls within a turn. It comes from an earlier release, which knows no
// turns, but repeats a change after EKEYEXPIRED.
func (p *Planner) interruptsTurn(attributes *inode.Attributes, contents *fileContents) bool {
	// A change of attributes advances the change time, and keeps the turn.
	age := max(time.Duration(p.operation.Time-attributes.ChangeTime).Abs(), inode.GetMinTurnAge(contents.version, p.operation.Time))
	change := p.operation.ExtentChange
	return p.operation.Version >= pb.CommandVersion_COMMAND_VERSION_4 && change.ExpectedVersion == nil && len(change.Extents) > 0 &&
		change.Kind != pb.ExtentChangeKind_EXTENT_CHANGE_KIND_REPLACE && age < inode.GetTurnDuration(contents.version)
}

func (p *Planner) planExtentChange(view LocalView) syscall.Errno {
	operation, tables := &p.operation, view.GetTables()
	number, change := operation.Inode, operation.ExtentChange
	attributes, found := view.GetInode(number)
	if !found {
		return syscall.ESTALE
	}
	contents, isReplacement := tables.getContents(number, &attributes), change.Kind == pb.ExtentChangeKind_EXTENT_CHANGE_KIND_REPLACE
	isExpected := (change.ExpectedVersion == nil || *change.ExpectedVersion == contents.version) && hasExpectedTimes(&attributes, operation.Change)
	if errno := getFirstErrno(p.checkWritableFile(&attributes),
		errnoUnless(isExpected || p.hasToleratedExtents(tables, &contents), syscall.EUCLEAN),
		errnoUnless(!isReplacement || change.End <= attributes.Size && tables.hasExpectedExtents(number, &contents, change), syscall.EUCLEAN),
		errnoUnless(len(change.Extents) == 0 || change.UploadEpoch == tables.contents.UploadEpoch, syscall.EKEYEXPIRED),
		errnoUnless(!p.interruptsTurn(&attributes, &contents), syscall.EKEYEXPIRED)); errno != 0 {
		return errno
	}
	if operation.Version >= pb.CommandVersion_COMMAND_VERSION_4 && tables.reusesObject(number, &contents, change) {
		return syscall.EINVAL
	}
	if growth := getExtentGrowth(change); growth > 0 && int(contents.extentCount)+growth > inode.MaxFileExtents {
		return syscall.ETOOMANYREFS
	}
	if errno := p.planConversion(tables, number, &attributes, &contents); errno != 0 {
		return errno
	}
	if change.Kind == pb.ExtentChangeKind_EXTENT_CHANGE_KIND_APPEND {
		change = change.CloneVT()
		for _, extent := range change.Extents {
			if extent.Offset+extent.Length > math.MaxInt64-attributes.Size {
				return syscall.EFBIG
			}
			extent.Offset += attributes.Size
		}
	}
	isHole := change.Kind == pb.ExtentChangeKind_EXTENT_CHANGE_KIND_PUNCH_HOLE
	if !isReplacement {
		p.replaceVersion(&contents, isHole)
		if milliseconds := operation.Change.GetTurnMilliseconds(); milliseconds > 0 && operation.Version >= pb.CommandVersion_COMMAND_VERSION_4 {
			contents.version = inode.EncodeTurn(contents.version, milliseconds, operation.Time)
		}
	}
	p.addExtentStep(number, &contents, change)
	isWrite := isHole || !isReplacement && len(change.Extents) > 0
	if isWrite || operation.Change.GetFields()&^uint32(pb.AttributeField_ATTRIBUTE_FIELD_OPEN_FOR_WRITE) != 0 {
		advanceChangeTime(&attributes, operation.Time)
	}
	if isWrite {
		for _, extent := range change.Extents {
			attributes.Size = max(attributes.Size, extent.Offset+extent.Length)
		}
		recordWrite(&attributes, operation.Caller, attributes.ChangeTime)
	}
	if errno := changeAttributes(&attributes, operation.Change, operation.Caller, attributes.ChangeTime, isOpenForWrite(operation.Change)); errno != 0 {
		return errno
	}
	p.Result = Result{Inode: number, Attributes: attributes}
	p.addInodeStep(pb.StepKind_STEP_KIND_SET_ATTRIBUTES, number)
	return 0
}

// reusesObject reports whether change names an object that the file already has, whose count of extents it would corrupt.
func (t *Tables) reusesObject(number uint64, contents *fileContents, change *pb.ExtentChange) bool {
	if contents.extentCount == 0 || len(change.Extents) == 0 {
		return false
	}
	objectIDs := make([]uint64, 0, 1)
	for _, extent := range change.Extents {
		if len(objectIDs) == 0 || objectIDs[len(objectIDs)-1] != extent.ObjectId {
			objectIDs = append(objectIDs, extent.ObjectId)
		}
	}
	if t.hasObjectIndex(number) {
		return slices.ContainsFunc(objectIDs, func(objectID uint64) bool {
			key := encodePair(number, objectID)
			return t.getValue(tableExtentCounts, key[:]) != nil
		})
	}
	slices.Sort(objectIDs)
	for extent := range t.listStoredExtents(number, 0, math.MaxUint64) {
		if _, found := slices.BinarySearch(objectIDs, extent.ObjectID); found {
			return true
		}
	}
	return false
}

// hasExpectedExtents reports whether exactly the expected extents of change intersect its range. So its gaps are
// the expected ones too.
func (t *Tables) hasExpectedExtents(number uint64, contents *fileContents, change *pb.ExtentChange) bool {
	expected := change.ExpectedExtents
	for extent := range t.listExtents(number, contents, change.Start, change.End) {
		if len(expected) == 0 || inode.DecodeExtent(expected[0]) != extent {
			return false
		}
		expected = expected[1:]
	}
	return len(expected) == 0
}

// getExtentGrowth returns an upper bound of the extents that change adds to a file. A new extent or a hole can split one.
func getExtentGrowth(change *pb.ExtentChange) int {
	switch change.GetKind() {
	case pb.ExtentChangeKind_EXTENT_CHANGE_KIND_WRITE:
		return 2 * len(change.Extents)
	case pb.ExtentChangeKind_EXTENT_CHANGE_KIND_PUNCH_HOLE:
		return 1
	}
	growth := len(change.GetExtents())
	for _, replaced := range change.GetExpectedExtents() {
		if growth--; replaced.Offset < change.Start {
			growth++
		}
		if replaced.Offset+replaced.Length > change.End {
			growth++
		}
	}
	return growth
}

// planConversion prepares a file for its first step of STEP_KIND_CHANGE_EXTENTS, which gives it a header. attributes has the
// size from before any write.
func (p *Planner) planConversion(tables *Tables, number uint64, attributes *inode.Attributes, contents *fileContents) syscall.Errno {
	switch contents.format {
	case pb.LayoutFormat_LAYOUT_FORMAT_FOREIGN:
		if attributes.Size > 0 {
			return syscall.EMEDIUMTYPE
		}
	case pb.LayoutFormat_LAYOUT_FORMAT_CONTENT_FILE:
		if !tables.contents.IsUpgraded {
			return syscall.EROFS
		}
		// An extent without bytes is not stored, and so queues the content file.
		p.addExtentStep(number, contents, &pb.ExtentChange{Extents: []*pb.Extent{contents.getContentFileExtent().Encode()}})
		if attributes.HasXattrs {
			for _, name := range []string{inode.DiscardedXattr, inode.ExtendedXattr, inode.OutdatedLayoutXattr} {
				p.addStep(pb.StepKind_STEP_KIND_REMOVE_XATTR, number).Name = []byte(name)
			}
		}
	}
	attributes.HasLayout = true
	return 0
}

func (p *Planner) replaceVersion(contents *fileContents, isTruncation bool) {
	if contents.version = DeriveRandom(p.operation.Random, contents.version); isTruncation {
		contents.truncationID = uint32(DeriveRandom(contents.version))
	}
}

func (p *Planner) addExtentStep(number uint64, contents *fileContents, change *pb.ExtentChange) {
	step := p.addStep(pb.StepKind_STEP_KIND_CHANGE_EXTENTS, number)
	step.Value, step.ExtentChange = contents.encode(), change
}

// planResize is the part of a change of attributes that concerns extents. previous and attributes are the inode before and after.
// isManaged is false if the file is left to another data layer.
func (p *Planner) planResize(tables *Tables, number uint64, previous, attributes *inode.Attributes) (isManaged bool, errno syscall.Errno) {
	change := p.operation.Change
	if tables.contents == nil || !hasField(change, contentFields|pb.AttributeField_ATTRIBUTE_FIELD_EXTENTS) {
		return false, 0
	}
	contents := tables.getContents(number, previous)
	requestsExtents := hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_EXTENTS)
	isManaged = requestsExtents || tables.isManaged(&contents)
	if hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT) {
		return isManaged, getFirstErrno(checkClientLayout(change), errnoUnless(!isManaged, syscall.EBUSY),
			errnoUnless(!tables.contents.IsUpgraded || !bytes.HasPrefix(change.Layout, []byte(inode.StoreLayout)), syscall.EROFS))
	}
	if !isManaged {
		return false, 0
	}
	// A foreign layout can be replaced if none of its bytes remains.
	remaining := *previous
	remaining.Size = min(previous.Size, attributes.Size)
	if errno := getFirstErrno(p.checkWritableFile(previous), p.planConversion(tables, number, &remaining, &contents)); errno != 0 {
		return true, errno
	}
	var removal *pb.ExtentChange
	isTruncation := hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_SIZE) && !hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_GROW_ONLY)
	if isTruncation {
		removal = &pb.ExtentChange{Start: attributes.Size, End: math.MaxUint64}
	}
	keepsBytes := isTruncation && attributes.Size >= previous.Size && p.operation.Version >= pb.CommandVersion_COMMAND_VERSION_4
	if keepsBytes {
		contents.truncationID = inode.AdvanceTruncationID(contents.truncationID)
	}
	if isTruncation || attributes.Size != previous.Size || !tables.isManaged(&contents) {
		p.replaceVersion(&contents, isTruncation && !keepsBytes)
	}
	attributes.HasLayout = true
	p.addExtentStep(number, &contents, removal)
	return true, 0
}

// checkClientLayout refuses a layout that only the servers may set.
func checkClientLayout(change *pb.AttributeChange) syscall.Errno {
	return errnoUnless(!hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT) ||
		!hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_EXTENTS) && !bytes.HasPrefix(change.Layout, []byte(inode.ExtentsLayout)), syscall.EINVAL)
}

// planInitialLayout returns the header of a new file that the mutation creates with extents, or nil.
func (p *Planner) planInitialLayout(attributes *inode.Attributes) (layout []byte, errno syscall.Errno) {
	change := p.operation.Change
	if p.operation.Version < pb.CommandVersion_COMMAND_VERSION_3 {
		return nil, 0
	}
	if errno := checkClientLayout(change); errno != 0 || !hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_EXTENTS) {
		return nil, errno
	}
	var contents fileContents
	p.replaceVersion(&contents, false)
	attributes.HasLayout = true
	return contents.encode(), checkRegularFile(attributes)
}
