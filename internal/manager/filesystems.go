package manager

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/mulberry-render-works/rangefs/internal/access/admin"
	"github.com/mulberry-render-works/rangefs/internal/manager/state"
	"github.com/mulberry-render-works/rangefs/internal/platform/clock"
	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
	"github.com/mulberry-render-works/rangefs/internal/protocol/schema"
	"github.com/mulberry-render-works/rangefs/internal/transport/rpc"
)

const (
	// pageLength keeps a page of partitions with five replicas and the longest names within a frame.
	pageLength = 2000

	creationPollInterval = 2 * time.Millisecond
	// initialOpenTimeout is how long a create waits for the other open partitions once the root serves.
	initialOpenTimeout = 500 * time.Millisecond
)

func (m *manager) createFileSystem(ctx context.Context, _ *rpc.Peer, request *pb.FileSystemRequest) (*pb.FileSystemInfo, error) {
	request.Settings = state.MergeSettings(state.GetDefaultSettings(), request.Settings)
	if err := m.waitForInitialVersion(ctx); err != nil {
		return nil, err
	}
	isCommitted := false
	err := m.withController(func(c *controller) error {
		if isCommitted = c.state.IsRequestCompleted(request.RequestId); isCommitted {
			return nil
		}
		if err := cmp.Or(c.state.CheckCreation(request), c.checkSettingsVersion(request.Settings)); err != nil {
			return err
		}
		if c.liveServerCount == 0 || c.needsInitialVersion() { // The first server may have registered since the wait.
			return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "file system %q cannot be created while no server is up", request.Name)
		}
		return nil
	})
	if err == nil && !isCommitted {
		err = m.commitCommands(ctx, &pb.ManagerCommand{Operation: &pb.ManagerCommand_CreateFileSystem{CreateFileSystem: request}})
	}
	if err != nil {
		return nil, err
	}
	return m.waitUntilServing(ctx, request)
}

func (m *manager) waitUntilServing(ctx context.Context, request *pb.FileSystemRequest) (*pb.FileSystemInfo, error) {
	var info *pb.FileSystemInfo
	for deadline := time.Duration(0); ; {
		isComplete := false
		err := m.withController(func(c *controller) error {
			stored := c.state.FileSystemsByName[request.Name]
			if stored == nil || stored.Record.CreateRequestId != request.RequestId {
				return admin.NewError(pb.ManagerCode_MANAGER_CODE_NOT_FOUND, "file system %q was deleted while it was being created", request.Name)
			}
			f := c.fileSystems[stored.Record.Id]
			if root := c.partitions[stored.Route.Lookup(1).GetPartitionId()]; root != nil && root.isServing() {
				info, isComplete = f.describe(), len(f.open) >= f.openTarget
			}
			return nil
		})
		if info != nil && deadline == 0 {
			deadline = m.node.Clock.Now() + initialOpenTimeout
		}
		if err != nil || isComplete || info != nil && (m.node.Clock.Now() >= deadline || ctx.Err() != nil) {
			return info, err
		}
		if clock.Sleep(ctx, creationPollInterval) != nil && info == nil {
			return nil, admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY,
				"file system %q exists, but its root partition does not serve yet; a majority of its servers must be up", request.Name)
		}
	}
}

func (m *manager) setFileSystem(ctx context.Context, peer *rpc.Peer, request *pb.FileSystemRequest) (*pb.FileSystemInfo, error) {
	if err := state.ValidateFileSystemName(request.Name); err != nil {
		return nil, err
	}
	if err := m.withController(func(c *controller) error { return c.checkSettingsVersion(request.Settings) }); err != nil {
		return nil, err
	}
	if err := m.commitCommands(ctx, &pb.ManagerCommand{Operation: &pb.ManagerCommand_SetFileSystem{SetFileSystem: request}}); err != nil {
		return nil, err
	}
	if len(request.ReleaseHold) > 0 && len(request.AddHold) == 0 && request.Settings == nil { // A rebuild that undoes a release loses nothing.
		return m.getFileSystem(ctx, peer, request)
	}
	if err := m.waitForCatalog(ctx, request.RequestId, audienceQuorum); err != nil {
		return nil, err
	}
	if settings := request.Settings; settings != nil && cmp.Or(settings.TrashRetentionSeconds, settings.InodeQuota) != nil {
		if err := m.waitForAssignments(ctx, request.Name); err != nil {
			return nil, err
		}
	}
	return m.getFileSystem(ctx, peer, request)
}

// waitForAssignments returns once every partition of a file system has applied its present assignment, which has the settings.
func (m *manager) waitForAssignments(ctx context.Context, name string) error {
	var pendingVersions map[uint64]uint64
	return m.waitForController(ctx, func(c *controller) (string, error) {
		stored, err := c.state.FindFileSystem(name)
		if err != nil {
			return "", err
		}
		if pendingVersions == nil {
			pendingVersions = map[uint64]uint64{}
			for _, entry := range stored.Route.Entries() {
				pendingVersions[entry.PartitionId] = c.state.Partitions[entry.PartitionId].AssignmentVersion
			}
		}
		maps.DeleteFunc(pendingVersions, func(id, version uint64) bool {
			p := c.partitions[id]
			return p == nil || p.report.GetAssignmentVersion() >= version
		})
		if len(pendingVersions) == 0 {
			return "", nil
		}
		ids := slices.Sorted(maps.Keys(pendingVersions))
		return fmt.Sprintf("the change is applied, but %d partitions still use the former settings, among them %v; each needs a leader that reaches the managers",
			len(ids), ids[:min(len(ids), maxListedPartitions)]), nil
	})
}

// checkSettingsVersion refuses a setting that a manager of an earlier release could not apply.
func (c *controller) checkSettingsVersion(settings *pb.FileSystemSettings) error {
	if settings != nil && cmp.Or(settings.ContentsRetentionSeconds, settings.TrashRetentionSeconds) != nil && c.state.GetClusterVersion() < schema.Version3 {
		return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "the retention of contents or of the trash needs cluster version 3; finish the upgrade of all managers and servers")
	}
	return nil
}

// withFileSystem calls use with the mutex held, if this manager leads and peer may access the file system.
func (m *manager) withFileSystem(peer *rpc.Peer, name string, use func(*controller, *fileSystem) error) error {
	if err := checkAccess(peer, name); err != nil {
		return err
	}
	return m.withController(func(c *controller) error {
		stored, err := c.state.FindFileSystem(name)
		if err != nil {
			return err
		}
		return use(c, c.fileSystems[stored.Record.Id])
	})
}

func (m *manager) getFileSystem(_ context.Context, peer *rpc.Peer, request *pb.FileSystemRequest) (info *pb.FileSystemInfo, err error) {
	err = m.withFileSystem(peer, request.Name, func(c *controller, f *fileSystem) error {
		if f.Route == nil {
			return admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "file system %q is still being created", request.Name)
		}
		info = f.describe()
		info.HasUncheckedRecovery, info.ClusterId, info.ColdStartId = f.uncheckedCount > 0, m.node.Store.ClusterID(), m.getColdStartID()
		if info.ClusterVersion = c.state.Counters.ClusterVersion; request.IncludesRoute {
			info.FirstReadReplicaIds = c.listFirstReadReplicas(f, peer)
			info.EncodedRoute, err = c.encodeRoutePage(f, &pb.RouteRequest{FileSystemId: f.Record.Id})
		}
		return err
	})
	return info, err
}

func (m *manager) listFileSystems(_ context.Context, peer *rpc.Peer, request *pb.PageRequest) (*pb.FileSystemList, error) {
	list := new(pb.FileSystemList)
	return list, m.withController(func(c *controller) error {
		for _, id := range slices.Sorted(maps.Keys(c.fileSystems)) {
			if len(list.FileSystems) == pageLength {
				list.NextId = id
				break
			}
			if f := c.fileSystems[id]; id >= request.FirstId && !f.IsHidden() && peer.CanAccessFileSystem(f.Record.Name) {
				info := f.describe()
				info.HasUnavailablePartition = slices.ContainsFunc(f.Route.Entries(), func(entry *pb.RouteEntry) bool {
					return c.isUnavailable(c.partitions[entry.PartitionId])
				})
				list.FileSystems = append(list.FileSystems, info)
			}
		}
		return c.checkReportsComplete()
	})
}

func (f *fileSystem) describe() *pb.FileSystemInfo {
	return &pb.FileSystemInfo{Id: f.Record.Id, Name: f.Record.Name, Settings: f.Record.Settings, RouteVersion: f.Route.Version(),
		PartitionCount: uint64(len(f.Route.Entries())), OpenPartitionCount: uint64(len(f.open)),
		InodeCount: f.inodeCount, SizeBytes: f.sizeBytes, RequestsPerSecond: float64(f.load)}
}

// getRoute also works on a follower, whose route may be behind and has no leader hints.
func (m *manager) getRoute(_ context.Context, peer *rpc.Peer, request *pb.RouteRequest) (rpc.Bytes, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored := m.state.FileSystems[request.FileSystemId]
	// Clients take ErrNotFound as a deletion, so it requires a state that is known to be complete.
	if stored == nil && (m.controller == nil || state.GetGeneration(request.FileSystemId) > state.GetGeneration(m.state.Counters.FileSystemId)) {
		return nil, admin.NewError(pb.ManagerCode_MANAGER_CODE_RETRY, "this manager does not have the state of file system %d yet", request.FileSystemId)
	}
	if stored == nil {
		return nil, fmt.Errorf("file system %d %w", request.FileSystemId, state.ErrNotFound)
	}
	if !peer.CanAccessFileSystem(stored.Record.Name) {
		return nil, admin.NewError(pb.ManagerCode_MANAGER_CODE_PERMISSION_DENIED, "the certificate does not cover file system %d", request.FileSystemId)
	}
	if m.controller == nil {
		return stored.Route.GetPage(request).MarshalVT()
	}
	return m.controller.encodeRoutePage(m.controller.fileSystems[request.FileSystemId], request)
}

// encodeRoutePage keeps the first page of the whole route, which every client of a starting job requests.
func (c *controller) encodeRoutePage(f *fileSystem, request *pb.RouteRequest) (rpc.Bytes, error) {
	isFullRoute := request.SinceVersion == 0 && request.FirstStart == 0
	if isFullRoute && f.encodedRoute != nil && f.encodedVersion == f.Route.Version() {
		return f.encodedRoute, nil
	}
	page := f.Route.GetPage(request)
	c.addLeaderHints(page)
	encoded, err := page.MarshalVT()
	if isFullRoute {
		f.encodedRoute, f.encodedVersion = encoded, page.Version
	}
	return encoded, err
}

func (c *controller) addLeaderHints(delta *pb.RouteDelta) {
	for index, entry := range delta.Entries {
		if p := c.partitions[entry.PartitionId]; p.leader != nil {
			delta.Entries[index] = &pb.RouteEntry{PartitionId: entry.PartitionId, Start: entry.Start, End: entry.End, Version: entry.Version,
				Replicas: entry.Replicas, LeaderReplicaId: p.leader.hosted[entry.PartitionId], LeaderTerm: p.term}
		}
	}
}

// listPartitions pages by the start of the range. Only the tail can change its range, and it is on
// the last page, so the pages together are one version of the ranges.
func (m *manager) listPartitions(_ context.Context, peer *rpc.Peer, request *pb.PartitionListRequest) (*pb.PartitionList, error) {
	list := new(pb.PartitionList)
	return list, m.withFileSystem(peer, request.FileSystemName, func(c *controller, f *fileSystem) error {
		if err := c.checkReportsComplete(); err != nil {
			return err
		}
		list.FileSystemId, list.RouteVersion = f.Record.Id, f.Route.Version()
		entries := f.Route.Entries()
		entries = entries[sort.Search(len(entries), func(i int) bool { return entries[i].Start >= request.FirstId }):]
		if len(entries) > pageLength {
			entries, list.NextId = entries[:pageLength], entries[pageLength].Start
		}
		for _, entry := range entries {
			list.Partitions = append(list.Partitions, c.describePartition(c.partitions[entry.PartitionId]))
		}
		return nil
	})
}

func (c *controller) describePartition(p *partition) *pb.PartitionInfo {
	record := p.record
	info := &pb.PartitionInfo{Id: record.Id, Start: record.Start, End: record.End, AllocationLimit: record.AllocationLimit,
		State: p.getState(), Report: p.report, RequestsPerSecond: float64(p.getTotalLoad()), ConfigurationVersion: record.Group.ConfigurationVersion}
	if p.report == nil {
		info.Report = &pb.PartitionReport{}
	}
	if leader := c.getDisplayedLeader(p); leader != nil {
		info.LeaderName, info.LeaderAddress = leader.Record.Name, leader.Record.Address
	}
	for _, member := range record.Group.Members {
		info.Replicas = append(info.Replicas, &pb.ReplicaInfo{Member: member,
			ServerName: c.servers[member.StoreId].Record.Name, IsLive: c.isReplicaLive(p, member)})
	}
	return info
}
