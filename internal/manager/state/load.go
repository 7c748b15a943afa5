package state

import (
	"cmp"
	"fmt"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
)

// LoadTimeout is how long a load may go without a renewal before it is aborted.
const LoadTimeout = 30 * time.Second

// IsLoading reports whether the file system is being loaded from a dump. It is invisible meanwhile.
func (f *FileSystem) IsLoading() bool { return len(f.Record.LoadLimits) > 0 }

// IsHidden reports whether clients cannot open the file system, because its load is not known to have finished.
func (f *FileSystem) IsHidden() bool { return f.IsLoading() || f.Record.IsUnverified }

// CountMissingRanges returns the count of ranges of the dump that have no partition yet.
func (f *FileSystem) CountMissingRanges() int {
	return len(f.Record.LoadLimits) - len(f.Route.Entries())
}

// FindLoad returns the file system that the load with this name and request id has created.
func (s *State) FindLoad(request *pb.FileSystemRequest) (*FileSystem, error) {
	fileSystem := s.FileSystemsByName[request.GetName()]
	if fileSystem == nil || fileSystem.Record.CreateRequestId != request.GetRequestId() {
		return nil, fmt.Errorf("the load of file system %.255q %w: it is aborted after %v without a renewal", request.GetName(), ErrNotFound, LoadTimeout)
	}
	return fileSystem, nil
}

func (s *State) controlLoad(request *pb.LoadRequest) error {
	if request.Action == pb.LoadAction_LOAD_ACTION_BEGIN {
		return s.beginLoad(request)
	}
	fileSystem, err := s.FindLoad(request.FileSystem)
	switch {
	case err != nil || !fileSystem.IsLoading():
		return err
	case request.Action == pb.LoadAction_LOAD_ACTION_ABORT:
		s.removeFileSystem(fileSystem)
	case request.Action == pb.LoadAction_LOAD_ACTION_FINISH && fileSystem.CountMissingRanges() == 0:
		s.exposeFileSystem(fileSystem)
	default:
		return fmt.Errorf("%w: load action %d with %d ranges missing", ErrInvalid, request.Action, fileSystem.CountMissingRanges())
	}
	return nil
}

// exposeFileSystem ends a load. From cluster version 3, each partition then commits an assignment without AwaitsLoad, from which
// a rebuild can tell that the load has finished.
func (s *State) exposeFileSystem(fileSystem *FileSystem) {
	fileSystem.Record = fileSystem.Record.CloneVT()
	fileSystem.Record.LoadLimits, fileSystem.Record.IsUnverified = nil, false
	s.changes.FileSystems = append(s.changes.FileSystems, fileSystem.Record.Id)
	if s.GetClusterVersion() >= schema.Version3 {
		s.raiseAssignmentVersions(fileSystem, false)
	}
}

// FindUnverifiedFileSystem returns the file system called name if it has FileSystemRecord.IsUnverified.
func (s *State) FindUnverifiedFileSystem(name string) (*FileSystem, error) {
	if fileSystem := s.FileSystemsByName[name]; fileSystem != nil && fileSystem.Record.IsUnverified {
		return fileSystem, nil
	}
	_, err := s.FindFileSystem(name)
	return nil, cmp.Or(err, fmt.Errorf("%w: file system %q is not unverified", ErrInvalid, name))
}

func (s *State) acceptFileSystem(name string, requestID uint64) error {
	if s.IsRequestCompleted(requestID) {
		return nil
	}
	fileSystem, err := s.FindUnverifiedFileSystem(name)
	if err == nil {
		s.exposeFileSystem(fileSystem)
		s.completeRequest(requestID)
	}
	return err
}

func (s *State) beginLoad(request *pb.LoadRequest) error {
	if request.FileSystem.GetRequestId() == 0 || len(request.RangeLimits) == 0 {
		return fmt.Errorf("%w: a load needs a request id and at least one range", ErrInvalid)
	}
	if s.IsRequestCompleted(request.FileSystem.RequestId) {
		return nil
	}
	start := uint64(inode.Root)
	for _, limit := range request.RangeLimits {
		if limit <= start || limit > maxInode {
			return fmt.Errorf("%w: range [%d, %d) of the dump is empty or exceeds %d", ErrInvalid, start, limit, maxInode)
		}
		start = limit
	}
	if err := s.createFileSystem(request.FileSystem); err != nil {
		return err
	}
	s.FileSystemsByName[request.FileSystem.Name].Record.LoadLimits = request.RangeLimits
	return nil
}
