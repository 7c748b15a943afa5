package manager

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/mulberry-render-works/rangefs/client"
	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/daemon/monitor"
	"github.com/mulberry-render-works/rangefs/internal/manager/dashboard"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/tool/top"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

// maxFillLevel is the fill level of a partition at its threshold.
const maxFillLevel = 9

// serveMonitor publishes the manager's metrics and the dashboard until ctx ends.
func (m *manager) serveMonitor(ctx context.Context) error {
	if m.node.Monitor == nil {
		return nil
	}
	// A pool of its own keeps the dashboard's large replies from delaying heartbeats.
	pool := m.node.Transport.NewPool(rpc.PoolConfig{})
	defer pool.Close()
	managers := append([]string{m.getAddress()}, m.node.Managers...)
	connection, err := client.Dial(context.WithoutCancel(ctx), client.Config{
		Managers: managers, TLSDirectory: m.node.TLS.GetDirectory(), Credentials: &client.Credentials{}, DisablePathCache: true, Network: m.node.Network, Clock: m.node.Clock,
	})
	if err != nil {
		return fmt.Errorf("connect the dashboard: %w", err)
	}
	defer connection.Close()
	page := dashboard.New(admin.New(pool, managers), top.NewCollector(connection))
	defer m.node.Monitor.Attach(monitor.Source{Store: m.node.Store, Host: m.host, CollectMetrics: m.collectMetrics, CheckReady: m.checkReady, Dashboard: page})()
	page.Run(ctx)
	return nil
}

func (m *manager) checkReady() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.status.Leader == nil {
		return errNotLeader
	}
	return nil
}

// collectMetrics describes the cluster only on the leader, so that a sum over the managers is right.
func (m *manager) collectMetrics(emitter monitor.Emitter) {
	emitter.EmitCounter("manager_requests_total", "Requests and heartbeats that this manager has received.", m.requestCount.Load())
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	// An idle leader does not notice by itself that it has lost its majority.
	group := m.host.GetGroup(GroupID)
	isLeader := group != nil && group.Status().IsLeader && group.WaitReadBarrier(ctx) == nil
	emitter.EmitFlag("manager_leader", "Whether this manager leads a majority of the managers.", isLeader)
	if !isLeader {
		return
	}
	status, err := m.getStatus(ctx, nil, nil)
	if err != nil {
		return
	}
	stateCounts, downServerCount := map[pb.PartitionState]int{}, 0
	slowFlags := map[string]float64{}
	if m.withController(func(c *controller) error {
		for _, p := range c.partitions {
			stateCounts[p.getState()]++
		}
		for _, stored := range c.state.ServersByName {
			// A drained server may be stopped.
			s := c.servers[stored.Record.StoreId]
			if !s.isLive && (s.isActive() || len(s.Partitions) != 0) {
				downServerCount++
			}
			if slowFlags[s.Record.Name] = 0; s.isLive && s.isSlow() {
				slowFlags[s.Record.Name] = 1
			}
		}
		return nil
	}) != nil {
		return
	}
	for label, state := range map[string]pb.PartitionState{"creating": pb.PartitionState_PARTITION_STATE_CREATING,
		"open": pb.PartitionState_PARTITION_STATE_OPEN, "sealed": pb.PartitionState_PARTITION_STATE_SEALED, "full": pb.PartitionState_PARTITION_STATE_FULL} {
		emitter.EmitGauge("cluster_partitions", "Partitions by state.", float64(stateCounts[state]), "state", label)
	}
	downManagers := slices.DeleteFunc(slices.Clone(status.Managers), (*pb.ManagerInfo).GetIsLive)
	emitter.EmitGauge("cluster_managers", "Managers.", float64(len(status.Managers)))
	emitter.EmitGauge("cluster_down_managers", "Managers that send no heartbeats.", float64(len(downManagers)))
	emitter.EmitGauge("cluster_servers", "Registered servers.", float64(status.ServerCount))
	emitter.EmitGauge("cluster_down_servers", "Servers that send no heartbeats and are not drained.", float64(downServerCount))
	for name, flag := range slowFlags {
		emitter.EmitGauge("cluster_server_slow", "Whether a server is much slower than the others.", flag, "server", name)
	}
	emitter.EmitGauge("cluster_draining_servers", "Servers that take no new replicas.", float64(status.DrainingServerCount))
	emitter.EmitGauge("cluster_file_systems", "File systems.", float64(status.FileSystemCount))
	emitter.EmitGauge("cluster_unavailable_partitions", "Partitions without a serving leader.", float64(status.UnavailablePartitionCount))
	emitter.EmitGauge("cluster_under_replicated_partitions", "Partitions with too few live replicas.", float64(status.UnderReplicatedPartitionCount))
	emitter.EmitGauge("cluster_moving_partitions", "Partitions with a membership change in progress.", float64(status.MovingPartitionCount))
	emitClientRules(emitter, status.ClientRules)
	emitter.EmitGauge("cluster_inodes", "Inodes in all file systems.", float64(status.InodeCount))
	emitter.EmitGauge("cluster_metadata_bytes", "Size of one replica of every partition.", float64(status.SizeBytes))
}

// getState reports an unsealed partition that is surplus, and one without a report, as sealed.
func (p *partition) getState() pb.PartitionState {
	switch {
	case p.isCreating():
		return pb.PartitionState_PARTITION_STATE_CREATING
	case p.report == nil, p.report.State == pb.PartitionState_PARTITION_STATE_OPEN && p.fileSystem.open[p.record.Id] == nil:
		return pb.PartitionState_PARTITION_STATE_SEALED
	}
	return p.report.State
}

func (m *manager) getOverview(_ context.Context, _ *rpc.Peer, request *pb.OverviewRequest) (*pb.ClusterOverview, error) {
	overview := new(pb.ClusterOverview)
	return overview, m.withController(func(c *controller) error {
		if err := c.checkReportsComplete(); err != nil {
			return err
		}
		for _, id := range slices.Sorted(maps.Keys(c.fileSystems)) {
			f := c.fileSystems[id]
			summary := &pb.FileSystemOverview{Info: f.describe()}
			if request.IncludeRanges {
				for _, entry := range f.Route.Entries() {
					p := c.partitions[entry.PartitionId]
					summary.States, summary.FillLevels = append(summary.States, c.getStateLetter(p)), append(summary.FillLevels, '0'+p.getFillLevel())
				}
			}
			overview.FileSystems = append(overview.FileSystems, summary)
		}
		for _, p := range c.listBusiestPartitions(min(int(request.BusiestPartitionLimit), pageLength)) {
			overview.BusiestPartitions = append(overview.BusiestPartitions, &pb.PartitionLoad{FileSystemName: p.fileSystem.Record.Name, Partition: c.describePartition(p)})
		}
		return nil
	})
}

func (c *controller) listBusiestPartitions(limit int) (busiest []*partition) {
	for _, p := range c.partitions {
		if load := p.getTotalLoad(); load > 0 && (len(busiest) < limit || limit > 0 && load > busiest[limit-1].getTotalLoad()) {
			index, _ := slices.BinarySearchFunc(busiest, p, func(a, b *partition) int { return cmp.Compare(b.getTotalLoad(), a.getTotalLoad()) })
			busiest = slices.Insert(busiest, index, p)
			busiest = busiest[:min(len(busiest), limit)]
		}
	}
	return busiest
}

// getStateLetter returns an element of FileSystemOverview.States.
func (c *controller) getStateLetter(p *partition) byte {
	switch state := p.getState(); {
	case c.getDisplayedLeader(p) == nil:
		return 'u'
	case !c.isFullyReplicated(p):
		return 'd'
	case state == pb.PartitionState_PARTITION_STATE_OPEN:
		return 'o'
	case state == pb.PartitionState_PARTITION_STATE_FULL:
		return 'f'
	}
	return 's'
}

func (p *partition) getFillLevel() byte {
	settings := p.fileSystem.Record.Settings
	getLevel := func(used, threshold uint64) uint64 {
		return (used*maxFillLevel + threshold - 1) / max(threshold, 1)
	}
	return byte(min(maxFillLevel, max(getLevel(p.report.GetInodeCount(), settings.GetThresholdInodes()), getLevel(p.report.GetSizeBytes(), settings.GetThresholdBytes()))))
}

func (m *manager) getPartitionSlice(_ context.Context, peer *rpc.Peer, request *pb.PartitionSliceRequest) (*pb.PartitionList, error) {
	list := new(pb.PartitionList)
	return list, m.withFileSystem(peer, request.FileSystemName, func(c *controller, f *fileSystem) error {
		if err := c.checkReportsComplete(); err != nil {
			return err
		}
		list.FileSystemId, list.RouteVersion = f.Record.Id, f.Route.Version()
		entries := f.Route.Entries()
		entries = entries[min(len(entries), int(request.FirstIndex)):]
		for _, entry := range entries[:min(len(entries), int(request.Count), pageLength)] {
			list.Partitions = append(list.Partitions, c.describePartition(c.partitions[entry.PartitionId]))
		}
		return nil
	})
}
