package manager

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// A deletion removes the file system at once, but reserves its name and is not acknowledged until no partition has a majority
// left. See journal/two-phase-deletion.md.

// maxListedPartitions bounds the ids in one message.
const maxListedPartitions = 16

func (m *manager) deleteFileSystem(ctx context.Context, _ *rpc.Peer, request *pb.FileSystemRequest) (*pb.Empty, error) {
	if err := state.ValidateFileSystemName(request.Name); err != nil {
		return nil, err
	}
	declared := declarations{stopped: request.StoppedServers}
	request.StoppedServers = nil
	if err := m.withController(func(c *controller) error { return c.checkDeletion(request, declared) }); err != nil {
		return nil, err
	}
	if err := m.commitCommands(ctx, &pb.ManagerCommand{Operation: &pb.ManagerCommand_DeleteFileSystem{DeleteFileSystem: request}}); err != nil {
		return nil, err
	}
	var deletion *pb.FileSystemDeletion
	err := m.waitForController(ctx, func(c *controller) (string, error) {
		deletion = c.state.FindUnfinishedDeletion(request)
		if obstacle := c.findDeletionObstacle(deletion, c.newTombstoneCheck(declared)); obstacle.exists() {
			return fmt.Sprintf("the deletion of file system %q continues in the background, but %s", request.Name, obstacle), nil
		}
		return "", nil
	})
	if err == nil && deletion != nil {
		err = m.commitCommands(ctx, newFinishDeletionCommand(deletion))
	}
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, m.waitForCatalog(ctx, request.RequestId, audienceLiveServers)
}

func newFinishDeletionCommand(deletion *pb.FileSystemDeletion) *pb.ManagerCommand {
	return &pb.ManagerCommand{Operation: &pb.ManagerCommand_FinishDeletion{FinishDeletion: deletion.FileSystemId}}
}

// checkDeletion returns the reason, if any, not to commit request yet.
func (c *controller) checkDeletion(request *pb.FileSystemRequest, declared declarations) error {
	if c.state.IsRequestCompleted(request.RequestId) {
		return nil
	}
	if len(declared.stopped) > 0 {
		if err := c.checkReportsComplete(); err != nil {
			return err
		}
		if err := c.checkDeclarations(declared); err != nil {
			return err
		}
	}
	if c.state.FindUnfinishedDeletion(request) != nil {
		return nil
	}
	target, err := c.state.FindDeletionTarget(request)
	if err != nil {
		return err
	}
	if err := c.checkCatalogQuorum(); err != nil || c.state.GetClusterVersion() >= schema.Version3 {
		return err
	}
	// An earlier cluster version cannot record an unfinished deletion, so one begins only if it can finish.
	obstacle := c.findDeletionObstacle(c.state.DescribeDeletion(target), func(s *server, _ uint64) bool { return c.isRunning(s) || c.isStopped(s, declared) })
	if obstacle.exists() {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "file system %q was not deleted, since %s", request.Name, obstacle)
	}
	return nil
}

// fenceCheck reports whether s cannot serve its replica of a partition.
type fenceCheck func(s *server, partitionID uint64) bool

func (c *controller) newTombstoneCheck(declared declarations) fenceCheck {
	return func(s *server, partitionID uint64) bool {
		return s.Deletions[partitionID] == 0 || c.isStopped(s, declared)
	}
}

// deletionObstacle holds the partitions of which no majority is fenced, and their unfenced voters that are down.
type deletionObstacle struct {
	partitionIDs []uint64
	downServers  []string
}

func (o deletionObstacle) exists() bool { return len(o.partitionIDs) > 0 }

func (o deletionObstacle) String() string {
	message := fmt.Sprintf("its partitions %v", o.partitionIDs[:min(len(o.partitionIDs), maxListedPartitions)])
	if omittedCount := len(o.partitionIDs) - maxListedPartitions; omittedCount > 0 {
		message += fmt.Sprintf(" and %d more", omittedCount)
	}
	if len(o.downServers) == 0 {
		return message + " may serve until their servers have deleted them; repeat the command to wait for that"
	}
	return fmt.Sprintf("%s may still serve; start or reconnect the servers %s, or end their processes and repeat the command with --stopped-servers %[2]s",
		message, strings.Join(o.downServers, ","))
}

// findDeletionObstacle accepts a nil deletion. A majority of the recorded voters also meets every majority of the next configuration.
func (c *controller) findDeletionObstacle(deletion *pb.FileSystemDeletion, isFenced fenceCheck) (obstacle deletionObstacle) {
	blocking := map[*server]struct{}{}
	for _, p := range deletion.GetPartitions() {
		var unfenced []*server
		for _, storeID := range p.VoterStoreIds {
			if s := c.servers[storeID]; !isFenced(s, p.Id) {
				unfenced = append(unfenced, s)
			}
		}
		if voterCount := len(p.VoterStoreIds); voterCount-len(unfenced) <= voterCount/2 {
			obstacle.partitionIDs = append(obstacle.partitionIDs, p.Id)
			for _, s := range unfenced {
				blocking[s] = struct{}{}
			}
		}
	}
	obstacle.downServers = listServerNames(slices.Collect(maps.Keys(blocking)), func(s *server) bool { return !c.isRunning(s) })
	return obstacle
}

// finishDeletions runs once per review, for the deletions whose command no longer waits.
func (c *controller) finishDeletions() {
	for _, deletion := range c.state.FileSystemDeletions {
		if !c.findDeletionObstacle(deletion, c.newTombstoneCheck(declarations{})).exists() {
			c.addCommand(newFinishDeletionCommand(deletion))
		}
	}
}

func (c *controller) listUnfinishedDeletions() (deletions []*pb.UnfinishedDeletion) {
	for _, name := range slices.Sorted(maps.Keys(c.state.FileSystemDeletions)) {
		deletion := c.state.FileSystemDeletions[name]
		deletions = append(deletions, &pb.UnfinishedDeletion{Name: name, FileSystemId: deletion.FileSystemId,
			DownServers: c.findDeletionObstacle(deletion, c.newTombstoneCheck(declarations{})).downServers})
	}
	return deletions
}
