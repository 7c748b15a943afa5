package namespace

import (
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// View is the state that a plan reads. A view that cannot answer, because the data is locked or out of its
// reach, records that and answers "absent"; its owner then discards the plan.
type View interface {
	GetInode(number uint64) (attributes inode.Attributes, found bool)
	GetDentry(parent uint64, name []byte) inode.Reference
	IsEmpty(directory uint64) bool
	// GetTrashEntry returns an entry of a directory of the mutation's own partition, or nil. The step that restores it checks it.
	GetTrashEntry(directory, sequence uint64) *pb.TrashEntry
	// CheckRestorable returns why an inode that GetInode has not found cannot be taken from the trash, or zero.
	CheckRestorable(number uint64) syscall.Errno
	// GetTrashedSize returns what an inode in the trash would add to usage.
	GetTrashedSize(number uint64) uint64
	// CheckQuotas returns EDQUOT if a quota that the mutation's own partition knows forbids growth in a directory.
	CheckQuotas(directory uint64, growth Growth) syscall.Errno
}

// LocalView is a View of one partition.
type LocalView interface {
	View
	Owns(number uint64) bool
	// GetTables gives access to the values and the extents of an inode that GetInode has returned.
	GetTables() *Tables
}

// Operation is a validated mutation with its context.
type Operation struct {
	*pb.Mutation
	Caller   *pb.Credentials
	ClientID uint64
	// Time is in nanoseconds since the Unix epoch.
	Time  int64
	Rules Rules
	// Version is the highest version that the log has reached.
	Version pb.CommandVersion
	// Random is the source of new content versions.
	Random uint64
	// RefusedGrowth is pb.PartitionCommand.RefusedGrowth.
	RefusedGrowth *pb.RefusedGrowth
}

// Result is the outcome of a mutation.
type Result struct {
	// Inode is the inode that Attributes describes, or zero.
	Inode      uint64
	Attributes inode.Attributes
	Errno      syscall.Errno
	// IsIndirect reports that the client must resolve the name itself.
	IsIndirect bool
	// Contents, which is immutable, is set if the mutation asks for it.
	Contents *pb.ContentsView
}

// Encode returns the stored form of the result.
func (r *Result) Encode() *pb.Result {
	encoded := &pb.Result{Errno: uint32(r.Errno), Inode: r.Inode, IsIndirect: r.IsIndirect, Contents: r.Contents}
	if r.Inode != 0 {
		encoded.Attributes = r.Attributes.Append(nil)
	}
	return encoded
}

// DecodeResult is the inverse of Result.Encode.
func DecodeResult(encoded *pb.Result) (result Result, err error) {
	result = Result{Errno: syscall.Errno(encoded.GetErrno()), Inode: encoded.GetInode(), IsIndirect: encoded.GetIsIndirect(), Contents: encoded.GetContents()}
	if result.Inode != 0 {
		err = result.Attributes.Decode(encoded.Attributes)
	}
	return result, err
}

// Planner applies the POSIX rules to mutations. The zero value is ready for use. Steps and Result are valid
// until the next plan, and alias the mutation.
type Planner struct {
	// Steps are the effects of the mutation; there are none if it fails.
	Steps  []*pb.Step
	Result Result
	// ConcernsDirectory is false if no step replaces or removes the dentry of a directory, or sets its attributes.
	ConcernsDirectory bool

	view      View
	operation Operation
	encoded   [inode.MaxEncodedSize]byte
}

// ChangesEntries reports whether a mutation changes dentries, and so may span partitions.
func ChangesEntries(kind pb.MutationKind) bool {
	return kind >= pb.MutationKind_MUTATION_KIND_CREATE && kind <= pb.MutationKind_MUTATION_KIND_LINK
}

// ReturnsContents reports whether the result of a mutation that has succeeded describes the contents of its inode.
func ReturnsContents(mutation *pb.Mutation) bool {
	return mutation.Kind == pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS || hasField(mutation.Change, pb.AttributeField_ATTRIBUTE_FIELD_EXTENTS)
}

// PlanEntryChange plans a mutation for which ChangesEntries holds.
func (p *Planner) PlanEntryChange(view View, operation Operation) {
	p.begin(view, operation)
	if operation.RepairsSurplusName {
		p.finish(p.planSurplusNameRepair())
		return
	}
	switch operation.Kind {
	case pb.MutationKind_MUTATION_KIND_CREATE:
		p.finish(p.planCreate())
	case pb.MutationKind_MUTATION_KIND_LINK:
		if operation.TrashSequence != 0 {
			p.finish(p.planRestore())
		} else {
			p.finish(p.planLink())
		}
	case pb.MutationKind_MUTATION_KIND_RENAME:
		p.finish(p.planRename())
	default:
		p.finish(p.planRemove(operation.Kind == pb.MutationKind_MUTATION_KIND_RMDIR))
	}
}

// PlanInodeChange plans a change of the attributes, the extents or the extended attributes of one local inode.
func (p *Planner) PlanInodeChange(view LocalView, operation Operation) {
	p.begin(view, operation)
	switch operation.Kind {
	case pb.MutationKind_MUTATION_KIND_SET_ATTRIBUTES:
		p.finish(p.planSetAttributes(view))
	case pb.MutationKind_MUTATION_KIND_CHANGE_EXTENTS:
		p.finish(p.planExtentChange(view))
	default:
		p.finish(p.planXattrChange(view))
	}
	p.finish(p.checkResizes(view))
}

// SetNewInode fills in the number that was allocated for the new inode.
func (p *Planner) SetNewInode(number uint64) {
	SetNewInode(p.Steps, number)
	p.Result.Inode = number
}

func (p *Planner) begin(view View, operation Operation) {
	p.view, p.operation, p.Steps, p.Result, p.ConcernsDirectory = view, operation, p.Steps[:0], Result{}, false
}

func (p *Planner) finish(errno syscall.Errno) {
	if errno != 0 {
		p.Steps, p.Result = p.Steps[:0], Result{Errno: errno}
	}
}

// addStep appends a step, reusing one of an earlier plan.
func (p *Planner) addStep(kind pb.StepKind, number uint64) *pb.Step {
	index := len(p.Steps)
	if index < cap(p.Steps) && p.Steps[:index+1][index] != nil {
		p.Steps = p.Steps[:index+1]
	} else {
		p.Steps = append(p.Steps, new(pb.Step))
	}
	*p.Steps[index] = pb.Step{Kind: kind, Inode: number}
	return p.Steps[index]
}

// addInodeStep appends a step that stores Result.Attributes, and the layout if the mutation sets it.
func (p *Planner) addInodeStep(kind pb.StepKind, number uint64) *pb.Step {
	step := p.addStep(kind, number)
	step.Attributes = p.Result.Attributes.AppendWithACLs(p.encoded[:0])
	if change := p.operation.Change; hasField(change, pb.AttributeField_ATTRIBUTE_FIELD_LAYOUT) {
		step.HasLayout, step.Layout = true, change.Layout
	}
	return step
}

// setParents records in which directories the inode of step gets and loses a name. Each may be zero.
func (p *Planner) setParents(step *pb.Step, newParent, formerParent uint64) *pb.Step {
	if p.operation.Version >= pb.CommandVersion_COMMAND_VERSION_3 {
		step.NewParent, step.FormerParent = newParent, formerParent
	}
	return step
}

func (p *Planner) setDentry(parent uint64, name []byte, target inode.Reference) *pb.Step {
	step := p.addStep(pb.StepKind_STEP_KIND_SET_DENTRY, parent)
	step.Name, step.Child, step.Type = name, target.Number, uint32(target.Type)
	return step
}

func (p *Planner) touchDirectory(number uint64, linkDelta int32) *pb.Step {
	step := p.addStep(pb.StepKind_STEP_KIND_TOUCH_DIRECTORY, number)
	step.LinkDelta = linkDelta
	return step
}

// getSearchableDirectory returns a directory in which the caller may look up names.
func getSearchableDirectory(view View, caller *pb.Credentials, number uint64) (inode.Attributes, syscall.Errno) {
	directory, found := view.GetInode(number)
	return directory, getFirstErrno(
		errnoUnless(found, syscall.ENOENT),
		errnoUnless(directory.IsDirectory(), syscall.ENOTDIR),
		checkPermission(&directory, caller, inode.PermissionExecute))
}

func checkPermission(attributes *inode.Attributes, caller *pb.Credentials, required inode.Permission) syscall.Errno {
	return errnoUnless(attributes.Permits(caller, required), syscall.EACCES)
}

func isRoot(caller *pb.Credentials) bool { return caller.GetUid() == 0 }

func isOwnerOrRoot(caller *pb.Credentials, attributes *inode.Attributes) bool {
	return isRoot(caller) || caller.Uid == attributes.UID
}
