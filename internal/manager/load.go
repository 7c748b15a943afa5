package manager

import (
	"context"
	"fmt"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

func newLoadCommand(request *pb.LoadRequest) *pb.ManagerCommand {
	return &pb.ManagerCommand{Operation: &pb.ManagerCommand_ControlLoad{ControlLoad: request}}
}

// controlLoad executes an action of a load, and renews the load. The last action returns once every partition has committed it.
func (m *manager) controlLoad(ctx context.Context, _ *rpc.Peer, request *pb.LoadRequest) (*pb.FileSystemInfo, error) {
	info := new(pb.FileSystemInfo)
	if settings := request.FileSystem.GetSettings(); settings != nil {
		settings.Holds = nil // A dump of release 65ef5a25 keeps them as an unknown field.
	}
	if request.Action != pb.LoadAction_LOAD_ACTION_RENEW {
		if err := m.commitCommands(ctx, newLoadCommand(request)); err != nil || request.Action == pb.LoadAction_LOAD_ACTION_ABORT {
			return info, err
		}
	}
	err := m.waitForController(ctx, func(c *controller) (string, error) {
		stored, err := c.state.FindLoad(request.FileSystem)
		if err != nil {
			return "", err
		}
		f := c.fileSystems[stored.Record.Id]
		f.loadDeadline, info = c.clock.Now()+state.LoadTimeout, f.describe()
		if request.Action != pb.LoadAction_LOAD_ACTION_FINISH {
			return "", nil
		}
		for _, entry := range f.Route.Entries() {
			if p := c.partitions[entry.PartitionId]; p.report.GetAssignmentVersion() < p.record.AssignmentVersion {
				return fmt.Sprintf("partition %d has not committed the end of the load; a majority of its servers must be up", p.record.Id), nil
			}
		}
		return "", nil
	})
	return info, err
}

// acceptFileSystem exposes an unverified file system, unless a partition shows that its load did not finish.
func (m *manager) acceptFileSystem(ctx context.Context, _ *rpc.Peer, request *pb.FileSystemRequest) (*pb.Empty, error) {
	err := m.withController(func(c *controller) error {
		if c.state.IsRequestCompleted(request.RequestId) {
			return nil
		}
		stored, err := c.state.FindUnverifiedFileSystem(request.Name)
		if err != nil {
			return err
		}
		for _, entry := range stored.Route.Entries() {
			if p := c.partitions[entry.PartitionId]; p.isServing() && p.report.State == pb.PartitionState_PARTITION_STATE_CREATING {
				return fmt.Errorf("%w: partition %d of file system %q lacks a part of the dump; delete the file system and load it again",
					state.ErrInvalid, p.record.Id, request.Name)
			}
		}
		return c.checkReportsComplete()
	})
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, m.commitCommands(ctx, &pb.ManagerCommand{Operation: &pb.ManagerCommand_AcceptFileSystem{AcceptFileSystem: request.Name}, RequestId: request.RequestId})
}

// reconcileLoad gives each range of the dump a partition, and aborts a load whose process has gone.
func (c *controller) reconcileLoad(f *fileSystem, plan *reservations) {
	now := c.clock.Now()
	if f.loadDeadline == 0 {
		f.loadDeadline = now + state.LoadTimeout
	}
	if now >= f.loadDeadline {
		c.logger.Warn("aborting a load that was not renewed", "file_system", f.Record.Name)
		c.addCommand(newLoadCommand(&pb.LoadRequest{Action: pb.LoadAction_LOAD_ACTION_ABORT,
			FileSystem: &pb.FileSystemRequest{Name: f.Record.Name, RequestId: f.Record.CreateRequestId}}))
		return
	}
	c.activatePartitions(f)
	if c.canPlace {
		c.createPartitions(f, c.partitions[f.GetTailID()], plan)
	}
}
