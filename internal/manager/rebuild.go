package manager

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/route"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	inventoryTimeout         = 30 * time.Second
	maxConcurrentInventories = 64
	// heartbeatCollectionDuration is how long a rebuild without a catalog waits for heartbeats of unknown servers.
	heartbeatCollectionDuration = 8 * time.Second
)

// startRebuild returns a bootstrap record with this manager alone and the cluster id of the servers.
func (m *manager) startRebuild(ctx context.Context) (*pb.ManagerBootstrap, error) {
	pages, err := m.fetchInventory(ctx, m.config.RebuildFrom[0])
	if err != nil {
		return nil, err
	}
	if pages[0].ClusterId == 0 {
		return nil, fmt.Errorf("the server at %s has never belonged to a cluster", m.config.RebuildFrom[0])
	}
	if err := m.checkOldManagersStopped(ctx, pages, nil); err != nil {
		return nil, err
	}
	bootstrap := deriveBootstrap([]*pb.ManagerProbe{{StoreId: m.node.Store.StoreID(), Address: m.getAddress()}})
	bootstrap.ClusterId, bootstrap.IsRebuild = pages[0].ClusterId, true
	return bootstrap, nil
}

// checkOldManagersStopped fails if a manager that the inventories name runs with another bootstrap record than own.
func (m *manager) checkOldManagersStopped(ctx context.Context, inventories []*pb.ServerInventory, own *pb.ManagerBootstrap) error {
	var addresses []string
	for _, inventory := range inventories {
		addresses = append(addresses, inventory.ManagerAddresses...)
	}
	slices.Sort(addresses)
	probes, _ := m.probeManagers(ctx, slices.Compact(addresses)...) // the lost managers do not answer
	for _, probe := range probes {
		if probe.Bootstrap != nil && !probe.Bootstrap.EqualVT(own) {
			return fmt.Errorf("cannot rebuild while the manager at %s runs; stop every old manager permanently", probe.Address)
		}
	}
	return nil
}

// finishRebuild keeps the first manager of a rebuilt cluster from serving until it has the state.
func (m *manager) finishRebuild(ctx context.Context) error {
	if !m.bootstrap.IsRebuild || state.FindStore(m.bootstrap.Group, m.node.Store.StoreID()) == nil {
		return nil
	}
	for {
		m.mutex.Lock()
		isRebuilt, isServing := m.state.Counters.TermOffset != 0, m.status.IsServing
		m.mutex.Unlock()
		if isRebuilt {
			return nil
		}
		if isServing {
			break
		}
		if err := clock.Sleep(ctx, probeInterval); err != nil {
			return err
		}
	}
	if len(m.config.RebuildFrom) == 0 {
		return errors.New("the rebuild of this manager has not finished; give it the addresses of the servers again")
	}
	evidence, err := m.collectEvidence(ctx)
	if err != nil {
		return err
	}
	if err := m.checkOldManagersStopped(ctx, evidence.Inventories, m.bootstrap); err != nil {
		return err
	}
	command, err := state.Rebuild(evidence)
	if err != nil {
		return fmt.Errorf("rebuild the managers' state: %w", err)
	}
	if err := m.storeTermOffset(ctx, evidence); err != nil {
		return err
	}
	m.node.Logger.Warn("rebuilding the managers' state from the servers", "every_server_answered", evidence.IsComplete)
	return m.commitCommands(ctx, command)
}

// storeTermOffset precedes the commit, so that any later rebuild supersedes this one.
func (m *manager) storeTermOffset(ctx context.Context, evidence state.Evidence) error {
	request := &pb.StoredControlState{Term: evidence.GetTermOffset()}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentInventories)
	for _, page := range evidence.Inventories {
		if page.NextId != 0 {
			continue
		}
		calls.Go(func() error {
			err := m.callServer(ctx, page.Server.Address, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_STORE_TERM), request, &pb.Empty{})
			if err != nil {
				return fmt.Errorf("store the managers' term on server %q: %w", page.Server.Name, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

// collectEvidence asks the configured servers, which must all answer, and then every server that
// the evidence names or that has sent a heartbeat.
func (m *manager) collectEvidence(ctx context.Context) (state.Evidence, error) {
	m.setHeartbeatSenders(map[uint64]*pb.ServerRecord{})
	defer m.setHeartbeatSenders(nil)
	evidence := state.Evidence{Routes: map[uint64]*route.Table{}, LostServers: m.config.LostServers}
	asked := map[string]bool{}
	for addresses := m.config.RebuildFrom; len(addresses) > 0; {
		if err := m.askServers(ctx, addresses, &evidence); err != nil && len(asked) == 0 {
			return evidence, err
		}
		if err := evidence.SelectCatalog(); err != nil {
			return evidence, err
		}
		if evidence.Catalog == nil && len(asked) == 0 {
			if err := clock.Sleep(ctx, heartbeatCollectionDuration); err != nil {
				return evidence, err
			}
		}
		for _, address := range addresses {
			asked[address] = true
		}
		m.mutex.Lock()
		candidates := slices.AppendSeq(evidence.ListSilentServers(), maps.Values(m.heartbeatSenders))
		m.mutex.Unlock()
		addresses = nil
		for _, record := range candidates {
			if !asked[record.Address] {
				addresses, asked[record.Address] = append(addresses, record.Address), true
			}
		}
	}
	evidence.IsComplete = len(evidence.ListSilentServers()) == 0
	return evidence, ctx.Err()
}

func (m *manager) setHeartbeatSenders(senders map[uint64]*pb.ServerRecord) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.heartbeatSenders = senders
}

func (m *manager) recordHeartbeatSender(sender *pb.ServerRecord) {
	if len(m.config.RebuildFrom) == 0 || state.ValidateServer(sender) != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.heartbeatSenders != nil {
		m.heartbeatSenders[sender.StoreId] = sender
	}
}

// askServers adds the inventories and the routes of the servers that answer, and returns the first failure.
func (m *manager) askServers(ctx context.Context, addresses []string, evidence *state.Evidence) error {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentInventories)
	for _, address := range addresses {
		calls.Go(func() error {
			pages, err := m.fetchInventory(ctx, address)
			if err != nil {
				m.node.Logger.Warn("a server did not answer during the rebuild", "error", err)
				return err
			}
			for id := range listFileSystemIDs(pages) {
				mutex.Lock()
				sinceVersion := evidence.Routes[id].Version()
				mutex.Unlock()
				// A server that restarted may have no route. The assignments then give the ranges.
				delta, _ := route.Fetch(id, sinceVersion, func(request *pb.RouteRequest) (*pb.RouteDelta, error) {
					page := new(pb.RouteDelta)
					return page, m.callServer(ctx, address, rpc.Method(pb.Method_METHOD_GET_ROUTE), request, page)
				})
				mutex.Lock()
				evidence.Routes[id], _ = evidence.Routes[id].Apply(delta) // an invalid delta leaves the table as it is
				mutex.Unlock()
			}
			mutex.Lock()
			defer mutex.Unlock()
			evidence.Inventories = append(evidence.Inventories, pages...)
			return nil
		})
	}
	return calls.Wait()
}

func listFileSystemIDs(pages []*pb.ServerInventory) map[uint64]struct{} {
	ids := map[uint64]struct{}{}
	for _, page := range pages {
		for _, replica := range page.Replicas {
			var identity pb.PartitionIdentity
			if identity.UnmarshalVT(replica.Group.GetContext()) == nil {
				ids[identity.FileSystemId] = struct{}{}
			}
		}
	}
	return ids
}

func (m *manager) fetchInventory(ctx context.Context, address string) (pages []*pb.ServerInventory, err error) {
	for request := new(pb.PageRequest); ; {
		page := new(pb.ServerInventory)
		if err := m.callServer(ctx, address, rpc.Method(pb.ManagerMethod_MANAGER_METHOD_GET_INVENTORY), request, page); errors.Is(err, rpc.ErrNoHandler) {
			return nil, fmt.Errorf("the process at %s is no server, or still checks its disk after a reboot: %w", address, err)
		} else if err != nil {
			return nil, fmt.Errorf("read the inventory of the server at %s: %w", address, err)
		}
		if pages, request.FirstId = append(pages, page), page.NextId; page.NextId == 0 {
			return pages, nil
		}
	}
}

func (m *manager) callServer(ctx context.Context, address string, method rpc.Method, request rpc.Message, response rpc.Decodable) error {
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	return m.node.Pool.Call(ctx, address, method, request, response)
}
