package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// deleteFileSystem also completes a request that repeats an unfinished deletion.
func (s *State) deleteFileSystem(request *pb.FileSystemRequest) error {
	if s.IsRequestCompleted(request.RequestId) {
		return nil
	}
	if s.FindUnfinishedDeletion(request) == nil {
		fileSystem, err := s.FindDeletionTarget(request)
		if err != nil {
			return err
		}
		if s.GetClusterVersion() >= schema.Version3 {
			s.FileSystemDeletions[request.Name] = s.DescribeDeletion(fileSystem)
		}
		s.removeFileSystem(fileSystem)
	}
	s.completeRequest(request.RequestId)
	return nil
}

// DescribeDeletion returns the record with which the deletion of fileSystem begins.
func (s *State) DescribeDeletion(fileSystem *FileSystem) *pb.FileSystemDeletion {
	deletion := &pb.FileSystemDeletion{FileSystemId: fileSystem.Record.Id, Name: fileSystem.Record.Name}
	for _, entry := range fileSystem.Route.Entries() {
		partition := &pb.DeletedPartition{Id: entry.PartitionId}
		for _, voter := range entry.Replicas {
			partition.VoterStoreIds = append(partition.VoterStoreIds, voter.StoreId)
		}
		deletion.Partitions = append(deletion.Partitions, partition)
	}
	return deletion
}

// FindUnfinishedDeletion returns the deletion that has the name and the ExpectedId of request, or nil.
func (s *State) FindUnfinishedDeletion(request *pb.FileSystemRequest) *pb.FileSystemDeletion {
	if deletion := s.FileSystemDeletions[request.Name]; request.ExpectedId == 0 || request.ExpectedId == deletion.GetFileSystemId() {
		return deletion
	}
	return nil
}

// FindDeletionTarget returns the file system that has the name and the ExpectedId of request. It may be unverified.
func (s *State) FindDeletionTarget(request *pb.FileSystemRequest) (*FileSystem, error) {
	fileSystem := s.FileSystemsByName[request.Name]
	if fileSystem == nil || fileSystem.IsLoading() {
		return s.FindFileSystem(request.Name)
	}
	if request.ExpectedId != 0 && request.ExpectedId != fileSystem.Record.Id {
		return nil, fmt.Errorf("%w: file system %q was replaced meanwhile (id %d, expected %d); nothing was deleted",
			ErrInvalid, request.Name, fileSystem.Record.Id, request.ExpectedId)
	}
	return fileSystem, nil
}

// finishDeletion releases the name of a deleted file system.
func (s *State) finishDeletion(fileSystemID uint64) {
	maps.DeleteFunc(s.FileSystemDeletions, func(_ string, deletion *pb.FileSystemDeletion) bool { return deletion.FileSystemId == fileSystemID })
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
