package state

import (
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// updateGrants checks the sum itself, since an update whose commit had an unknown outcome may follow a later one.
func (s *State) updateGrants(update *pb.GrantUpdate) error {
	fileSystem := s.FileSystems[update.FileSystemId]
	if fileSystem == nil || fileSystem.Record.Settings.GetInodeQuota() == 0 {
		return ErrObsolete
	}
	grants, isRaise := map[uint64]*pb.InodeGrant{}, false
	for _, change := range update.Changes {
		old := s.Partitions[change.PartitionId]
		if old.GetFileSystemId() != update.FileSystemId || old.GetStart() == 0 || old.AssignmentVersion != change.ExpectedAssignmentVersion ||
			change.Grant == nil || change.Grant.Limit > change.Grant.Reserved {
			return ErrObsolete
		}
		grants[old.Id], isRaise = change.Grant, isRaise || change.Grant.Limit > old.InodeGrant.GetLimit()
	}
	var reserved uint64
	for _, entry := range fileSystem.Route.Entries() {
		grant := grants[entry.PartitionId]
		if grant == nil {
			grant = s.Partitions[entry.PartitionId].InodeGrant
		}
		reserved += grant.GetReserved()
	}
	if isRaise && reserved > fileSystem.Record.Settings.GetInodeQuota() {
		return ErrObsolete
	}
	for _, change := range update.Changes {
		record := s.Partitions[change.PartitionId].CloneVT()
		if record.InodeGrant == nil || record.InodeGrant.Limit != change.Grant.Limit {
			record.AssignmentVersion++
		}
		record.InodeGrant = change.Grant
		s.putPartition(record.Id, record)
	}
	return nil
}

// getInodeGrant returns PartitionAssignment.InodeGrant.
func (s *State) getInodeGrant(record *pb.PartitionRecord) *uint64 {
	if !s.UsesGrants(s.FileSystems[record.FileSystemId]) {
		return nil
	}
	return new(record.InodeGrant.GetLimit())
}

// UsesGrants reports whether the partitions of fileSystem need grants.
func (s *State) UsesGrants(fileSystem *FileSystem) bool {
	return fileSystem.Record.Settings.GetInodeQuota() != 0 && s.GetClusterVersion() >= schema.Version3
}
