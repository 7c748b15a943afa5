package agent

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// A leader that reaches no manager learns of no new partition, and its own can neither grow nor be repaired. So it passes its
// partitions to followers that reach the managers. See journal/bugs/leader-without-managers-stops-growth.md.

const (
	// isolationInterval separates the checks. It allows for one failed heartbeat, so a server also has that long to follow its peers
	// when the managers return.
	isolationInterval = heartbeatTimeout + heartbeatInterval
	maxIsolationCalls = 64
)

func (a *Agent) checkManagerContact(context.Context, *rpc.Peer, *pb.Empty) (*pb.Response, error) {
	if a.hasManagerContact(heartbeatTimeout) {
		return &pb.Response{}, nil
	}
	return &pb.Response{Status: pb.Status_STATUS_RETRY}, nil
}

func (a *Agent) runIsolationChecks(ctx context.Context) {
	var connectedAddresses []string
	for clock.Sleep(ctx, isolationInterval) == nil {
		if a.hasManagerContact(isolationInterval) || a.isStalled() {
			connectedAddresses = nil
			continue
		}
		followers := a.listVotingFollowers()
		a.transferLeaderships(ctx, followers, connectedAddresses)
		connectedAddresses = a.findConnectedFollowers(ctx, followers)
	}
}

// listVotingFollowers returns the other voters of each partition that this server leads.
func (a *Agent) listVotingFollowers() map[uint64][]*pb.GroupMember {
	followers := map[uint64][]*pb.GroupMember{}
	for _, group := range a.Host.Groups() {
		status := group.Status()
		for _, member := range status.Descriptor.GetMembers() {
			if status.IsServing && !member.IsLearner && member.ReplicaId != group.ReplicaID() {
				followers[group.ID()] = append(followers[group.ID()], member)
			}
		}
	}
	return followers
}

// findConnectedFollowers returns the addresses of the followers that reach the managers.
func (a *Agent) findConnectedFollowers(ctx context.Context, followers map[uint64][]*pb.GroupMember) (addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatInterval)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	isAsked := map[string]bool{}
	for _, members := range followers {
		for _, member := range members {
			if isAsked[member.Address] {
				continue
			}
			isAsked[member.Address] = true
			calls.Go(func() {
				var response pb.Response
				err := a.Node.Pool.Call(ctx, member.Address, rpc.Method(pb.Method_METHOD_CHECK_MANAGER_CONTACT), &pb.Empty{}, &response)
				if err == nil && response.Status == pb.Status_STATUS_OK {
					mutex.Lock()
					defer mutex.Unlock()
					addresses = append(addresses, member.Address)
				}
			})
		}
	}
	calls.Wait()
	return addresses
}

// transferLeaderships passes each partition to its first follower among addresses that accepts it. The next check repeats a failure.
func (a *Agent) transferLeaderships(ctx context.Context, followers map[uint64][]*pb.GroupMember, addresses []string) {
	if len(addresses) > 0 && len(followers) > 0 {
		a.Node.Logger.Warn("this server reaches no manager, but its peers do; handing over its leaderships", "partition_count", len(followers))
	}
	var transfers errgroup.Group
	transfers.SetLimit(maxIsolationCalls)
	for partitionID, members := range followers {
		transfers.Go(func() error {
			for _, member := range members {
				if slices.Contains(addresses, member.Address) && a.Partitions.TransferLeadership(ctx, partitionID, member.ReplicaId) == nil {
					break
				}
			}
			return nil
		})
	}
	_ = transfers.Wait() // No task returns an error.
}
