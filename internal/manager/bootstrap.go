package manager

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/replication/multiraft"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	bootstrapKey     = "manager/bootstrap/1"
	probeInterval    = 25 * time.Millisecond
	probeTimeout     = time.Second
	probeLogInterval = 5 * time.Second
)

func (m *manager) loadBootstrap() error {
	encoded, found := m.node.Store.GetMetadata(bootstrapKey)
	if !found {
		return nil
	}
	m.bootstrap = new(pb.ManagerBootstrap)
	if err := m.bootstrap.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode the bootstrap record: %w", err)
	}
	return nil
}

func (m *manager) answerProbe(context.Context, *rpc.Peer, *pb.Empty) (*pb.ManagerProbe, error) {
	probe := &pb.ManagerProbe{StoreId: m.node.Store.StoreID(), Address: m.getAddress()}
	m.mutex.Lock()
	probe.Bootstrap = m.bootstrap
	m.mutex.Unlock()
	if probe.Bootstrap != nil {
		return probe, nil
	}
	if len(m.config.RebuildFrom) > 0 { // An answer would let the other empty managers create a new cluster.
		return nil, errors.New("this manager is starting a rebuild")
	}
	quarantined, err := m.node.Store.ListQuarantined()
	probe.HasQuarantinedStore = len(quarantined) > 0
	return probe, err
}

// joinCluster returns once this store belongs to a cluster, and has created its replica if it is an
// initial voter. Any other store gets a replica through its heartbeats.
func (m *manager) joinCluster(ctx context.Context) error {
	bootstrap := m.bootstrap // written only by this goroutine
	if bootstrap == nil {
		var err error
		if bootstrap, err = m.findBootstrap(ctx); err != nil {
			return err
		}
		encoded, err := bootstrap.MarshalVT()
		if err != nil {
			return err
		}
		if err := m.node.Store.PutMetadata(bootstrapKey, encoded); err != nil {
			return err
		}
		m.mutex.Lock()
		m.bootstrap = bootstrap
		m.mutex.Unlock()
	}
	if err := m.node.SetClusterID(bootstrap.ClusterId); err != nil {
		return err
	}
	if state.FindStore(bootstrap.Group, m.node.Store.StoreID()) == nil || m.host.GetGroup(GroupID) != nil {
		return nil
	}
	if err := m.host.CreateGroups([]*pb.GroupDescriptor{bootstrap.Group}); !errors.Is(err, multiraft.ErrReplicaDeleted) {
		return err
	}
	return nil
}

// findBootstrap waits for the record of an existing cluster, or else for an answer from every
// configured manager. All managers derive the same record from those answers.
func (m *manager) findBootstrap(ctx context.Context) (*pb.ManagerBootstrap, error) {
	if len(m.config.RebuildFrom) > 0 {
		return m.startRebuild(ctx)
	}
	nextLogTime := m.node.Clock.Now() + probeLogInterval
	for {
		probes, err := m.probeManagers(ctx)
		if index := slices.IndexFunc(probes, func(probe *pb.ManagerProbe) bool { return probe.Bootstrap != nil }); index >= 0 {
			return probes[index].Bootstrap, nil
		}
		if err == nil {
			if index := slices.IndexFunc(probes, (*pb.ManagerProbe).GetHasQuarantinedStore); index >= 0 {
				return nil, fmt.Errorf("refusing to create an empty cluster: no manager has the cluster's state, and the one at %s has quarantined "+
					"an old or damaged store; see \"Every manager has quarantined its store\" in docs/operations.md", probes[index].Address)
			}
			bootstrap := deriveBootstrap(probes)
			if state.FindStore(bootstrap.Group, m.node.Store.StoreID()) != nil {
				m.node.Logger.Info("bootstrapping a new cluster", "cluster_id", bootstrap.ClusterId, "manager_count", len(bootstrap.Group.Members))
				return bootstrap, nil
			}
			err = fmt.Errorf("no cluster exists yet, and this manager (%s) is not in the list of managers", m.getAddress())
		}
		if now := m.node.Clock.Now(); now >= nextLogTime {
			m.node.Logger.Warn("waiting for the other managers; a new cluster needs all of them once", "error", err)
			nextLogTime = now + probeLogInterval
		}
		if err := clock.Sleep(ctx, probeInterval); err != nil {
			return nil, err
		}
	}
}

// probeManagers returns one probe per configured manager and per element of otherAddresses, which is empty if that one failed.
func (m *manager) probeManagers(ctx context.Context, otherAddresses ...string) ([]*pb.ManagerProbe, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	addresses := slices.Concat(m.listConfiguredManagers(), otherAddresses)
	probes, failures := make([]*pb.ManagerProbe, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		probes[index] = new(pb.ManagerProbe)
		calls.Go(func() {
			err := m.node.Pool.Call(ctx, address, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_PROBE), &pb.Empty{}, probes[index])
			if err != nil {
				failures[index] = fmt.Errorf("manager %s: %w", address, err)
			}
		})
	}
	calls.Wait()
	return probes, errors.Join(failures...)
}

func deriveBootstrap(probes []*pb.ManagerProbe) *pb.ManagerBootstrap {
	slices.SortFunc(probes, func(a, b *pb.ManagerProbe) int { return cmp.Compare(a.StoreId, b.StoreId) })
	probes = slices.CompactFunc(probes, func(a, b *pb.ManagerProbe) bool { return a.StoreId == b.StoreId })
	group := &pb.GroupDescriptor{GroupId: GroupID, ConfigurationVersion: 1}
	var storeIDs []byte
	for index, probe := range probes {
		group.Members = append(group.Members, &pb.GroupMember{ReplicaId: uint64(index + 1), StoreId: probe.StoreId, Address: probe.Address})
		storeIDs = binary.LittleEndian.AppendUint64(storeIDs, probe.StoreId)
	}
	return &pb.ManagerBootstrap{ClusterId: xxhash.Sum64(storeIDs) | 1, Group: group}
}
