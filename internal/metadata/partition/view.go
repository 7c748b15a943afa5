package partition

import (
	"syscall"

	"github.com/mulberry-render-works/rangefs/internal/metadata/namespace"
	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// View reads the tables of a partition and checks for intents on all that it reads. It implements
// namespace.ReadView.
type View struct {
	partition *Partition
	// Disposition is Done until a read meets an intent (Locked) or leaves the range (NeedsTransaction).
	Disposition Disposition
	// QuotaWait is set if a quota is the reason for Locked, from version 4 on.
	QuotaWait *QuotaWait
}

// NewView returns a view of the current state.
func (p *Partition) NewView() View { return View{partition: p} }

// Read executes a read in the view's partition. The response is meaningful only if it returns Done.
func (v *View) Read(caller *pb.Credentials, read *pb.Read, response *pb.Response) Disposition {
	if disposition := v.partition.CheckOwnership(read.Inode); disposition != Done {
		return disposition
	}
	if !v.partition.HasGeneration(read.Inode, read.Generation) {
		response.Errno = uint32(syscall.ESTALE)
		return Done
	}
	if read.Kind == pb.ReadKind_READ_KIND_CHECK_REFERENCES && v.partition.assignment.UncheckedRecoveryVersion != 0 {
		response.Errno = uint32(syscall.EUCLEAN)
		return Done
	}
	if read.Kind == pb.ReadKind_READ_KIND_LIST_SNAPSHOTS && v.partition.version >= pb.CommandVersion_COMMAND_VERSION_3 {
		response.Snapshots = v.partition.listSnapshots()
		return Done
	}
	var formerAttributes map[int][]byte
	var isAccepted bool
	if read.UsesRemovalHistory {
		formerAttributes, isAccepted = v.partition.findFormerAttributes(read)
	} else {
		isAccepted = v.partition.checkReadCondition(read)
	}
	if !isAccepted {
		response.Status = pb.Status_STATUS_INDIRECT
		return Done
	}
	v.partition.tables.Read(v, caller, read, response)
	if v.Disposition == Done {
		setFormerAttributes(read, response, formerAttributes)
		v.partition.completeContents(read, response)
	}
	if read.Kind == pb.ReadKind_READ_KIND_GET_INDEX {
		response.IntentIndex = v.partition.freeze.GetIndex()
	}
	return v.Disposition
}

// Fetch reads an inode or a dentry for a transaction, without a permission check.
func (v *View) Fetch(key *pb.LeaseKey, fetched *pb.Fetched) Disposition {
	if disposition := v.partition.CheckOwnership(key.Parent); disposition != Done {
		return disposition
	}
	if len(key.Name) > 0 {
		target := v.GetDentry(key.Parent, key.Name)
		fetched.Inode, fetched.Type = target.Number, uint32(target.Type)
		return v.Disposition
	}
	fetched.Generation = v.partition.getGeneration(key.Parent)
	if attributes, found := v.GetInode(key.Parent); found {
		fetched.Attributes = attributes.AppendWithACLs(make([]byte, 0, inode.MaxEncodedSize))
		// A pending entry makes this stale, which the transaction finds out when it checks the emptiness.
		fetched.HasEntries = attributes.IsDirectory() && !v.partition.tables.IsEmpty(key.Parent)
	} else {
		fetched.RestoreErrno, fetched.TrashedSize = uint32(v.partition.tables.CheckRestorable(key.Parent)), v.GetTrashedSize(key.Parent)
	}
	return v.Disposition
}

// admit reports whether the inode or dentry may be read.
func (v *View) admit(number uint64, name []byte, conflicts lockMode) bool {
	switch {
	case v.Disposition != Done:
	case !v.partition.Owns(number):
		v.Disposition = NeedsTransaction
	case v.partition.locks.isHeld(number, name, conflicts):
		v.Disposition = Locked
	}
	return v.Disposition == Done
}

// Owns implements namespace.LocalView.
func (v *View) Owns(number uint64) bool { return v.partition.Owns(number) }

// GetInode implements namespace.View. The times and the link count of a directory may be about to change.
func (v *View) GetInode(number uint64) (inode.Attributes, bool) {
	if !v.admit(number, nil, lockInodeWrite) {
		return inode.Attributes{}, false
	}
	return v.partition.tables.GetInode(number)
}

// GetDentry implements namespace.View.
func (v *View) GetDentry(parent uint64, name []byte) inode.Reference {
	if !v.admit(parent, name, lockDentryWrite) {
		return inode.Reference{}
	}
	return v.partition.tables.GetDentry(parent, name)
}

// IsEmpty implements namespace.View.
func (v *View) IsEmpty(directory uint64) bool {
	return v.admit(directory, nil, lockEntriesWrite) && v.partition.tables.IsEmpty(directory)
}

// GetTables implements namespace.LocalView.
func (v *View) GetTables() *namespace.Tables { return v.partition.tables }

// AppendAttributes implements namespace.ReadView.
func (v *View) AppendAttributes(buffer []byte, number uint64) []byte {
	if !v.admit(number, nil, lockInodeWrite|lockInodeTouch) {
		return buffer
	}
	return append(buffer, v.partition.tables.GetEncodedInode(number)...)
}

// CheckEntries implements namespace.ReadView.
func (v *View) CheckEntries(directory uint64) { v.admit(directory, nil, lockEntriesWrite) }

// IsSettled implements namespace.ReadView.
func (v *View) IsSettled(number uint64) bool {
	return v.partition.Owns(number) && !v.partition.locks.isHeld(number, nil, lockInodeWrite|lockInodeTouch)
}
