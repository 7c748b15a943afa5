package manager

import (
	"context"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

func newLoadCommand(request *pb.LoadRequest) *pb.ManagerCommand {
	return &pb.ManagerCommand{Operation: &pb.ManagerCommand_ControlLoad{ControlLoad: request}}
}

// controlLoad executes an action of a load, and renews the load.
func (m *manager) controlLoad(ctx context.Context, _ *rpc.Peer, request *pb.LoadRequest) (*pb.FileSystemInfo, error) {
	info := new(pb.FileSystemInfo)
	if request.Action != pb.LoadAction_LOAD_ACTION_RENEW {
		if err := m.commitCommands(ctx, newLoadCommand(request)); err != nil || request.Action == pb.LoadAction_LOAD_ACTION_ABORT {
			return info, err
		}
	}
	err := m.withController(func(c *controller) error {
		stored, err := c.state.FindLoad(request.FileSystem)
		if err == nil {
			f := c.fileSystems[stored.Record.Id]
			f.loadDeadline, info = c.clock.Now()+state.LoadTimeout, f.describe()
		}
		return err
	})
	return info, err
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
