package state

import (
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// FindFileSystem returns the file system called name.
func (s *State) FindFileSystem(name string) (*FileSystem, error) {
	fileSystem := s.FileSystemsByName[name]
	if s.FileSystemDeletions[name] != nil {
		return nil, fmt.Errorf("file system %q %w any more: it is being deleted", name, ErrNotFound)
	}
	if fileSystem == nil {
		return nil, fmt.Errorf("file system %.255q %w", name, ErrNotFound)
	}
	if fileSystem.IsLoading() {
		return nil, fmt.Errorf("file system %q %w yet: it is being loaded", name, ErrNotFound)
	}
	if fileSystem.Record.IsUnverified {
		return nil, fmt.Errorf("file system %q %w yet: a rebuild of the managers could not verify its load; see 'rangefs status'", name, ErrNotFound)
	}
	return fileSystem, nil
}

func (s *State) addFileSystem(record *pb.FileSystemRecord) {
	fileSystem := &FileSystem{Record: record, Creating: map[uint64]struct{}{}}
	s.FileSystems[record.Id], s.FileSystemsByName[record.Name] = fileSystem, fileSystem
	s.changes.FileSystems = append(s.changes.FileSystems, record.Id)
}

// CheckCreation returns the reason, if any, why a new request to create a file system would fail.
func (s *State) CheckCreation(request *pb.FileSystemRequest) error {
	if err := ValidateFileSystemName(request.Name); err != nil {
		return err
	}
	if err := validateSettings(request.Settings); err != nil {
		return err
	}
	if existing := s.FileSystemsByName[request.Name]; existing != nil && existing.IsLoading() {
		return fmt.Errorf("file system %q %w: it is being loaded; an interrupted load is removed after %v", request.Name, ErrExists, LoadTimeout)
	} else if existing != nil {
		return fmt.Errorf("file system %q %w", request.Name, ErrExists)
	}
	if s.FileSystemDeletions[request.Name] != nil {
		return fmt.Errorf("file system %q %w: its deletion has not finished; see 'rangefs status'", request.Name, ErrExists)
	}
	if len(s.FileSystems) >= MaxFileSystemCount {
		return fmt.Errorf("%w: the cluster has the maximum of %d file systems", ErrInvalid, MaxFileSystemCount)
	}
	return nil
}

func (s *State) createFileSystem(request *pb.FileSystemRequest) error {
	if s.IsRequestCompleted(request.RequestId) {
		return nil
	}
	if err := s.CheckCreation(request); err != nil {
		return err
	}
	s.Counters.FileSystemId++
	s.addFileSystem(&pb.FileSystemRecord{Id: s.Counters.FileSystemId, Name: request.Name,
		Settings: request.Settings, CreateRequestId: request.RequestId})
	s.completeRequest(request.RequestId)
	return nil
}

func (s *State) setFileSystem(request *pb.FileSystemRequest) error {
	if s.IsRequestCompleted(request.RequestId) {
		return nil
	}
	fileSystem, err := s.FindFileSystem(request.Name)
	if err != nil {
		return err
	}
	old := fileSystem.Record.Settings
	settings := MergeSettings(old, request.Settings)
	settings.RootUid, settings.RootGid = old.RootUid, old.RootGid
	if settings.Holds, err = s.changeHolds(old.Holds, request); err != nil {
		return err
	}
	if request.ResetOpenPartitions {
		settings.OpenPartitions = 0
	}
	if err := validateSettings(settings); err != nil {
		return err
	}
	fileSystem.Record = fileSystem.Record.CloneVT()
	fileSystem.Record.Settings = settings
	s.completeRequest(request.RequestId)
	s.changes.FileSystems = append(s.changes.FileSystems, fileSystem.Record.Id)
	if settings.ThresholdInodes != old.ThresholdInodes || settings.ThresholdBytes != old.ThresholdBytes || settings.GetInodeQuota() != old.GetInodeQuota() ||
		settings.TrashRetentionSeconds != old.TrashRetentionSeconds { // The pointers differ if the request has the field.
		s.raiseAssignmentVersions(fileSystem, settings.GetInodeQuota() == 0 || old.GetInodeQuota() == 0)
	}
	return nil
}

// raiseAssignmentVersions makes every partition of fileSystem commit its assignment again.
func (s *State) raiseAssignmentVersions(fileSystem *FileSystem, clearsGrants bool) {
	for _, entry := range fileSystem.Route.Entries() {
		record := s.Partitions[entry.PartitionId].CloneVT()
		if record.AssignmentVersion++; clearsGrants {
			record.InodeGrant = nil
		}
		s.putPartition(record.Id, record)
	}
}
