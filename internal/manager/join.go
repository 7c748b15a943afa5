package manager

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/replication/store"
)

const managerHeartbeatInterval = time.Second

// sendHeartbeats registers this manager with the leader, which may be itself, and joins the group
// if this store has no replica. It fails if this manager has been removed or must replace its store.
func (m *manager) sendHeartbeats(ctx context.Context) error {
	deleteQuarantined := sync.OnceFunc(m.deleteQuarantined)
	for hasQuarantinedStore := true; ; {
		if hasQuarantinedStore { // The list only shrinks while this store runs.
			reports, _ := m.node.Store.ListQuarantined() // deleteQuarantined logs the error.
			hasQuarantinedStore = len(reports) > 0
		}
		heartbeat := &pb.ManagerHeartbeat{HasQuarantinedStore: hasQuarantinedStore,
			WalSequence: m.node.Store.SyncedSequence(), SupportedVersion: uint32(schema.CurrentVersion),
			Manager: &pb.ManagerRecord{StoreId: m.node.Store.StoreID(), Name: cmp.Or(m.node.Name, m.getAddress()), Address: m.getAddress()}}
		if group := m.host.GetGroup(GroupID); group != nil {
			heartbeat.Manager.ReplicaId, heartbeat.FailureCount = group.ReplicaID(), group.GetFailureCount()
			m.learnManagers(group.Status().Descriptor.GetMembers())
		}
		var result pb.ManagerHeartbeatResult
		callContext, cancel := context.WithTimeout(ctx, membershipTimeout)
		err := m.client.Call(callContext, pb.ManagerMethod_MANAGER_METHOD_MANAGER_HEARTBEAT, heartbeat, &result)
		cancel()
		if admin.IsRefusal(err) {
			return err
		}
		if err == nil {
			m.mutex.Lock()
			m.serverSilences, m.coldStartID = result.ServerSilenceNanoseconds, cmp.Or(result.ColdStartId, m.coldStartID)
			m.mutex.Unlock()
			for storeID, sequence := range result.ServerSequences {
				m.node.Store.ObserveSequence(storeID, sequence)
			}
			m.learnManagers(result.Managers)
			for _, member := range result.Managers {
				m.host.SetAddress(member.StoreId, member.Address)
			}
			if err := m.node.StoreMovedManagers(result.Managers); err != nil {
				m.node.Logger.Warn("cannot save the addresses of the managers", "error", err)
			}
		}
		if result.MustReplaceStore {
			return fmt.Errorf("%w: the replica of the managers' group has failed %d times", store.ErrDamaged, heartbeat.FailureCount)
		}
		if result.IsGroupWhole {
			deleteQuarantined()
		}
		if result.Group != nil {
			m.node.Logger.Info("joining the managers' group as a learner")
			if err := m.host.JoinGroup(result.Group); err != nil {
				return fmt.Errorf("join the managers' group: %w", err)
			}
		} else if err := clock.Sleep(ctx, managerHeartbeatInterval); err != nil {
			return err
		}
	}
}

func (m *manager) deleteQuarantined() {
	reports, err := m.node.Store.ListQuarantined()
	if err != nil {
		m.node.Logger.Warn("cannot list the quarantined stores", "error", err)
	}
	for _, report := range reports {
		// A store of another or an unknown cluster may hold the only copy of its state.
		if report.ClusterID == m.node.Store.ClusterID() {
			err := m.node.Store.DeleteQuarantined(report.StoreID)
			m.node.Logger.Info("deleted the files of a quarantined store, whose group is fully replicated again", "store_id", report.StoreID, "error", err)
		}
	}
}

func (m *manager) learnManagers(members []*pb.GroupMember) {
	addresses := []string{m.getAddress()} // A leader that has moved must register its address with itself.
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	m.client.LearnManagers(addresses)
}

// getColdStartID requires the mutex. A leader draws the id unless it has followed another leader since its start.
func (m *manager) getColdStartID() uint64 {
	if m.coldStartID == 0 {
		m.coldStartID = admin.NewRequestID()
	}
	return m.coldStartID
}
