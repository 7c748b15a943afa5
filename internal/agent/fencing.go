package agent

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/clock"
	"github.com/mulberry-render-works/rangefs/internal/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/rpc"
	pb "github.com/mulberry-render-works/rangefs/proto"
)

// This file deletes the replicas that a recovery has discarded, while no manager can order that.
// See journal/bug-discarded-replicas-serve.md.

const (
	recoveryCheckInterval = 200 * time.Millisecond
	recoveryQueryTimeout  = time.Second
	maxRecoveryQueries    = 64
)

func (a *Agent) listRecoveredGroups(context.Context, *rpc.Peer, *pb.Empty) (*pb.RecoveredGroupList, error) {
	list := new(pb.RecoveredGroupList)
	for _, replica := range a.Node.Store.Replicas() {
		if descriptor := replica.Descriptor(); multiraft.CountRecoveries(descriptor) > 0 {
			list.Groups = append(list.Groups, descriptor)
		}
	}
	return list, nil
}

// runRecoveryChecks queries each peer that may have been recovered without this server: all of them after a start
// or a pause of the process, and otherwise those that have been unreachable. It is idle while heartbeats succeed.
func (a *Agent) runRecoveryChecks(ctx context.Context) {
	pending, answerTimes := map[uint64]bool{}, map[uint64]time.Duration{}
	for wasStopped := true; ; {
		if contactTime := a.Host.GetManagerContactTime(); contactTime != 0 && a.Node.Clock.Now()-contactTime < multiraft.ManagerContactTimeout {
			clear(pending)
		} else {
			addresses, queryTime := a.listPeerAddresses(), a.Node.Clock.Now()
			isUnconfirmed := slices.ContainsFunc(a.Host.Groups(), (*multiraft.Group).MayBeDiscarded)
			maps.DeleteFunc(addresses, func(storeID uint64, _ string) bool {
				return !wasStopped && (!isUnconfirmed || answerTimes[storeID] > a.Host.GetSuspicionTime()) && !pending[storeID] && !a.Host.IsPeerDown(storeID)
			})
			pending = a.queryRecoveries(ctx, addresses)
			for storeID, hasFailed := range pending {
				if !hasFailed {
					answerTimes[storeID] = queryTime
				}
			}
			a.confirmMemberships(func(storeID uint64) time.Duration { return answerTimes[storeID] })
		}
		sleepTime := a.Node.Clock.Now()
		if clock.Sleep(ctx, recoveryCheckInterval) != nil {
			return
		}
		wasStopped = a.Node.Clock.Now()-sleepTime >= multiraft.ManagerContactTimeout
	}
}

// confirmMemberships lets each replica campaign whose group has no silent member. getQueryTime returns the send time of
// the last request whose answer ruled out a recovery from storeID, or 0.
func (a *Agent) confirmMemberships(getQueryTime func(storeID uint64) time.Duration) {
	isSilent := func(member *pb.GroupMember) bool {
		return member.StoreId != a.Node.Store.StoreID() && getQueryTime(member.StoreId) <= a.Host.GetSuspicionTime()
	}
	for _, group := range a.Host.Groups() {
		if group.MayBeDiscarded() && !slices.ContainsFunc(group.Status().Descriptor.GetMembers(), isSilent) {
			group.ConfirmMembership()
		}
	}
}

func isDeletion(instruction *pb.Instruction) bool {
	return instruction.Kind == pb.InstructionKind_INSTRUCTION_KIND_DELETE_REPLICA
}

// listPeerAddresses returns the address of each other store that shares a group, by store id.
func (a *Agent) listPeerAddresses() map[uint64]string {
	addresses := map[uint64]string{}
	for _, group := range a.Host.Groups() {
		for _, member := range group.Status().Descriptor.GetMembers() {
			addresses[member.StoreId] = member.Address
		}
	}
	delete(addresses, a.Node.Store.StoreID())
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for storeID, address := range addresses {
		addresses[storeID] = cmp.Or(a.movedStores[storeID].GetAddress(), address)
	}
	return addresses
}

// queryRecoveries applies the answers of the stores in addresses, and returns the ids of those to query again.
func (a *Agent) queryRecoveries(ctx context.Context, addresses map[uint64]string) map[uint64]bool {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxRecoveryQueries)
	failed := map[uint64]bool{}
	for storeID, address := range addresses {
		calls.Go(func() error {
			err := a.deleteDiscardedReplicas(ctx, address)
			mutex.Lock()
			defer mutex.Unlock()
			failed[storeID] = err != nil
			return nil
		})
	}
	_ = calls.Wait() // failed has the errors
	return failed
}

// deleteDiscardedReplicas deletes each local replica whose group the server at address has recovered without it.
func (a *Agent) deleteDiscardedReplicas(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryQueryTimeout)
	defer cancel()
	var list pb.RecoveredGroupList
	if err := a.Node.Pool.Call(ctx, address, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_LIST_RECOVERED_GROUPS), &pb.Empty{}, &list); err != nil {
		return err
	}
	for _, recovered := range list.Groups {
		local := a.Node.Store.GetReplica(recovered.GroupId)
		if local == nil || multiraft.CountRecoveries(recovered) <= multiraft.CountRecoveries(local.Descriptor()) ||
			slices.ContainsFunc(recovered.Members, func(member *pb.GroupMember) bool { return member.ReplicaId == local.ReplicaID() }) {
			continue
		}
		a.Node.Logger.Warn("deleting a replica that a recovery has discarded", "partition_id", recovered.GroupId, "peer", address)
		if err := a.Host.DeleteReplica(recovered.GroupId, local.ReplicaID()); err != nil {
			return err
		}
	}
	return nil
}
