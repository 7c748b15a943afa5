package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// FindFileSystem returns the file system called name.
func (s *State) FindFileSystem(name string) (*FileSystem, error) {
	fileSystem := s.FileSystemsByName[name]
	if fileSystem == nil {
		return nil, fmt.Errorf("file system %.255q %w", name, ErrNotFound)
	}
	if fileSystem.IsLoading() {
		return nil, fmt.Errorf("file system %q %w yet: it is being loaded", name, ErrNotFound)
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
	if settings.ThresholdInodes != old.ThresholdInodes || settings.ThresholdBytes != old.ThresholdBytes || settings.GetInodeQuota() != old.GetInodeQuota() {
		for _, entry := range fileSystem.Route.Entries() {
			record := s.Partitions[entry.PartitionId].CloneVT()
			if record.AssignmentVersion++; settings.GetInodeQuota() == 0 || old.GetInodeQuota() == 0 {
				record.InodeGrant = nil
			}
			s.putPartition(record.Id, record)
		}
	}
	return nil
}

func (s *State) deleteFileSystem(request *pb.FileSystemRequest) error {
	if s.IsRequestCompleted(request.RequestId) {
		return nil
	}
	fileSystem, err := s.FindDeletionTarget(request)
	if err != nil {
		return err
	}
	s.removeFileSystem(fileSystem)
	s.completeRequest(request.RequestId)
	return nil
}

// FindDeletionTarget returns the file system that has the name and the ExpectedId of request.
func (s *State) FindDeletionTarget(request *pb.FileSystemRequest) (*FileSystem, error) {
	fileSystem, err := s.FindFileSystem(request.Name)
	if err == nil && request.ExpectedId != 0 && request.ExpectedId != fileSystem.Record.Id {
		return nil, fmt.Errorf("%w: file system %q was replaced meanwhile (id %d, expected %d); nothing was deleted",
			ErrInvalid, request.Name, fileSystem.Record.Id, request.ExpectedId)
	}
	return fileSystem, err
}

func (s *State) removeFileSystem(fileSystem *FileSystem) {
	for _, id := range slices.Sorted(maps.Keys(fileSystem.Creating)) {
		s.deletePartition(s.Partitions[id])
	}
	for _, entry := range fileSystem.Route.Entries() {
		s.deletePartition(s.Partitions[entry.PartitionId])
	}
	if id := fileSystem.Record.Id; GetGeneration(id) < GetGeneration(s.Counters.FileSystemId) && s.GetClusterVersion() >= schema.Version2 {
		s.Counters.DeletedFileSystemIds = append(s.Counters.DeletedFileSystemIds, id)
	}
	delete(s.FileSystems, fileSystem.Record.Id)
	delete(s.FileSystemsByName, fileSystem.Record.Name)
	s.changes.FileSystems = append(s.changes.FileSystems, fileSystem.Record.Id)
}
