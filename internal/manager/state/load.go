package state

import (
	"fmt"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/protocol/inode"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// LoadTimeout is how long a load may go without a renewal before it is aborted.
const LoadTimeout = 30 * time.Second

// IsLoading reports whether the file system is being loaded from a dump. It is invisible meanwhile.
func (f *FileSystem) IsLoading() bool { return len(f.Record.LoadLimits) > 0 }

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
		fileSystem.Record = fileSystem.Record.CloneVT()
		fileSystem.Record.LoadLimits = nil
		s.changes.FileSystems = append(s.changes.FileSystems, fileSystem.Record.Id)
	default:
		return fmt.Errorf("%w: load action %d with %d ranges missing", ErrInvalid, request.Action, fileSystem.CountMissingRanges())
	}
	return nil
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
